package dispatcher

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pollard-pay/pollard/internal/prover"
)

type dispatcherMetrics struct {
	attempts, failures                          *prometheus.CounterVec
	adoptedJobs, provenBlocks, provenWeight     prometheus.Counter
	queuedBlocks, reachableProvers, slowProvers prometheus.Gauge
	requiredWorkers                             prometheus.Gauge
	waitSeconds, proofSeconds                   prometheus.Histogram
	// These are the parts of waitSeconds without a fault.
	queueSeconds, deliverySeconds, verificationSeconds prometheus.Observer
}

func newDispatcherMetrics(registerer prometheus.Registerer) dispatcherMetrics {
	factory := prover.NewMetricFactory(registerer, "pollard_dispatcher_")
	stages := factory.NewHistograms("stage_seconds",
		"Time of a job in each stage: queue (until it is sent), delivery (until its first report) and verification (of its proof).", "stage")
	return dispatcherMetrics{
		attempts:         factory.NewCounters("attempts_total", "Jobs sent to provers.", "kind", "first", "duplicate", "move", "probe"),
		failures:         factory.NewCounters("failures_total", "Attempts that gave no proof.", "cause", "busy", "lost", "stalled", "unreachable", "refused", "invalid"),
		adoptedJobs:      factory.NewCounter("adopted_jobs_total", "Jobs of an earlier shard leader that were continued."),
		provenBlocks:     factory.NewCounter("proven_blocks_total", "Blocks under verified proofs."),
		provenWeight:     factory.NewCounter("proven_weight_total", "Proof capacity that verified proofs used."),
		queuedBlocks:     factory.NewGauge("queued_blocks", "Sealed blocks without a proof."),
		reachableProvers: factory.NewGauge("reachable_provers", "Provers that answer with their registered key."),
		slowProvers:      factory.NewGauge("slow_provers", "Reachable provers that are avoided for their speed."),
		requiredWorkers:  factory.NewGauge("required_workers", "Workers that one proof for each of this node's blocks would keep busy, averaged over about 10 s."),
		waitSeconds:      factory.NewHistogram("wait_seconds", "Time from a run's first seal to its verified proof, less the proof time."),
		proofSeconds:     factory.NewHistogram("proof_seconds", "Proof time as the prover measured it."),

		queueSeconds:        stages.WithLabelValues("queue"),
		deliverySeconds:     stages.WithLabelValues("delivery"),
		verificationSeconds: stages.WithLabelValues("verification"),
	}
}
