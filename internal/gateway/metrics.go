package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pollard-pay/pollard/internal/platform/latency"
)

type metrics struct {
	durations *prometheus.HistogramVec
	errors    *prometheus.CounterVec
	relayed   prometheus.Counter
}

func newMetrics(factory promauto.Factory) *metrics {
	return &metrics{
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "pollard_api_call_duration_seconds", Help: "Duration of unary calls.",
			Buckets: latency.ListBuckets(),
		}, []string{"method"}),
		relayed: factory.NewCounter(prometheus.CounterOpts{
			Name: "pollard_api_relayed_calls_total", Help: "Calls that this node passed to a peer because it is slow.",
		}),
		errors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "pollard_api_errors_total", Help: "Calls that ended with an error.",
		}, []string{"method", "code"}),
	}
}
