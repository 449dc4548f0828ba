package worker

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pollard-pay/pollard/internal/prover"
)

type serverMetrics struct {
	proofs, refusals, cancellations, rejections prometheus.Counter
	busyWorkers                                 prometheus.Gauge
	busySeconds, witnessSeconds                 prometheus.Counter
}

func newServerMetrics(registerer prometheus.Registerer, workerCount int) serverMetrics {
	factory := prover.NewMetricFactory(registerer, "pollard_prover_")
	factory.NewGauge("workers", "Proofs that can run concurrently.").Set(float64(workerCount))
	return serverMetrics{
		proofs:         factory.NewCounter("proofs_total", "Completed proofs."),
		refusals:       factory.NewCounter("refusals_total", "Jobs with an invalid block."),
		cancellations:  factory.NewCounter("cancellations_total", "Jobs that a node cancelled, or that no node renewed while another waited."),
		rejections:     factory.NewCounter("busy_rejections_total", "Jobs that found no free worker."),
		busyWorkers:    factory.NewGauge("busy_workers", "Proofs in progress."),
		busySeconds:    factory.NewCounter("busy_seconds_total", "Time that workers spent on jobs."),
		witnessSeconds: factory.NewCounter("witness_seconds_total", "Time spent re-executing blocks."),
	}
}
