package prover

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type serverMetrics struct {
	proofs, refusals, cancellations, rejections prometheus.Counter
	busyWorkers                                 prometheus.Gauge
	busySeconds, witnessSeconds                 prometheus.Counter
}

func newServerMetrics(registerer prometheus.Registerer, workerCount int) serverMetrics {
	factory := metricFactory{promauto.With(registerer), "pollard_prover_"}
	factory.newGauge("workers", "Proofs that can run concurrently.").Set(float64(workerCount))
	return serverMetrics{
		proofs:         factory.newCounter("proofs_total", "Completed proofs."),
		refusals:       factory.newCounter("refusals_total", "Jobs with an invalid block."),
		cancellations:  factory.newCounter("cancellations_total", "Jobs that a node cancelled."),
		rejections:     factory.newCounter("busy_rejections_total", "Jobs that found no free worker."),
		busyWorkers:    factory.newGauge("busy_workers", "Proofs in progress."),
		busySeconds:    factory.newCounter("busy_seconds_total", "Time that workers spent on jobs."),
		witnessSeconds: factory.newCounter("witness_seconds_total", "Time spent re-executing blocks."),
	}
}

type dispatcherMetrics struct {
	attempts, failures                          *prometheus.CounterVec
	provenBlocks, provenWeight                  prometheus.Counter
	queuedBlocks, reachableProvers, slowProvers prometheus.Gauge
	waitSeconds, proofSeconds                   prometheus.Histogram
}

func newDispatcherMetrics(registerer prometheus.Registerer) dispatcherMetrics {
	factory := metricFactory{promauto.With(registerer), "pollard_dispatcher_"}
	return dispatcherMetrics{
		attempts:         factory.newCounters("attempts_total", "Jobs sent to provers.", "kind", "first", "duplicate", "probe"),
		failures:         factory.newCounters("failures_total", "Attempts that gave no proof.", "cause", "busy", "lost", "unreachable", "refused", "invalid"),
		provenBlocks:     factory.newCounter("proven_blocks_total", "Blocks under verified proofs."),
		provenWeight:     factory.newCounter("proven_weight_total", "Proof capacity that verified proofs used."),
		queuedBlocks:     factory.newGauge("queued_blocks", "Sealed blocks without a proof."),
		reachableProvers: factory.newGauge("reachable_provers", "Provers that answer with their registered key."),
		slowProvers:      factory.newGauge("slow_provers", "Reachable provers that are avoided for their speed."),
		waitSeconds:      factory.newHistogram("wait_seconds", "Time from a run's first seal to its verified proof, less the proof time.", 0.0005, 2),
		proofSeconds:     factory.newHistogram("proof_seconds", "Proof time as the prover measured it.", 0.18, 1.25),
	}
}

type metricFactory struct {
	promauto.Factory
	prefix string
}

func (f metricFactory) newGauge(name, help string) prometheus.Gauge {
	return f.NewGauge(prometheus.GaugeOpts{Name: f.prefix + name, Help: help})
}

func (f metricFactory) newCounter(name, help string) prometheus.Counter {
	return f.NewCounter(prometheus.CounterOpts{Name: f.prefix + name, Help: help})
}

// newCounters exports every label value from the start, so that a rate includes its first increment.
func (f metricFactory) newCounters(name, help, label string, values ...string) *prometheus.CounterVec {
	counters := f.NewCounterVec(prometheus.CounterOpts{Name: f.prefix + name, Help: help}, []string{label})
	for _, value := range values {
		counters.WithLabelValues(value)
	}
	return counters
}

func (f metricFactory) newHistogram(name, help string, start, factor float64) prometheus.Histogram {
	return f.NewHistogram(prometheus.HistogramOpts{Name: f.prefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(start, factor, 16)})
}
