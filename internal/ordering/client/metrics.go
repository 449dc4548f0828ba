package client

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pollard-pay/pollard/internal/platform/latency"
)

type metrics struct {
	height, healthy, clockOffset  prometheus.Gauge
	subscriptions, snapshots      prometheus.Counter
	proposalSeconds, fsyncSeconds prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory, buckets := promauto.With(registerer), latency.ListBuckets()
	return metrics{
		height: factory.NewGauge(prometheus.GaugeOpts{
			Name: "pollard_follower_height", Help: "Newest global height that the node has received.",
		}),
		healthy: factory.NewGauge(prometheus.GaugeOpts{
			Name: "pollard_follower_healthy", Help: "1 while the node follows an orderer that has a leader.",
		}),
		clockOffset: factory.NewGauge(prometheus.GaugeOpts{
			Name: "pollard_follower_clock_offset_seconds", Help: "The node's wall clock minus ledger time.",
		}),
		subscriptions: factory.NewCounter(prometheus.CounterOpts{
			Name: "pollard_follower_subscriptions_total", Help: "Times that the chain stream was opened or moved.",
		}),
		snapshots: factory.NewCounter(prometheus.CounterOpts{
			Name: "pollard_follower_snapshots_total", Help: "Chain snapshots that the node has installed.",
		}),
		proposalSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "pollard_follower_proposal_seconds", Help: "Time from a proposal until the node has applied it.", Buckets: buckets,
		}),
		fsyncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "pollard_follower_fsync_seconds", Help: "Time to make the node's log position durable.", Buckets: buckets,
		}),
	}
}
