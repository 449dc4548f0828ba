package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	factory   promauto.Factory
	durations *prometheus.HistogramVec
	errors    *prometheus.CounterVec
	refusals  *prometheus.CounterVec
	submitted prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		factory: factory,
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "pollard_api_call_duration_seconds", Help: "Duration of unary calls.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 15),
		}, []string{"method"}),
		errors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "pollard_api_errors_total", Help: "Calls that ended with an error.",
		}, []string{"method", "code"}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "pollard_api_refused_operations_total", Help: "Operations that were refused before they reached a shard.",
		}, []string{"reason"}),
		submitted: factory.NewCounter(prometheus.CounterOpts{
			Name: "pollard_api_submitted_operations_total", Help: "Operations that were routed to a shard.",
		}),
	}
}

// newCapacity returns a capacity whose use is exported.
func (m *metrics) newCapacity(name string, limit int64) *capacity {
	c := &capacity{name: name, limit: limit}
	m.factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "pollard_api_capacity_used_ratio", Help: "Work in flight as a share of its limit.",
		ConstLabels: prometheus.Labels{"class": name},
	}, func() float64 { return float64(c.used.Load()) / float64(c.limit) })
	return c
}
