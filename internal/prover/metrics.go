package prover

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pollard-pay/pollard/internal/platform/latency"
)

// MetricFactory registers metrics whose names share a prefix.
type MetricFactory struct {
	factory promauto.Factory
	prefix  string
}

// NewMetricFactory returns a factory that registers with registerer, which may be nil.
func NewMetricFactory(registerer prometheus.Registerer, prefix string) MetricFactory {
	return MetricFactory{promauto.With(registerer), prefix}
}

// NewGauge registers a gauge.
func (f MetricFactory) NewGauge(name, help string) prometheus.Gauge {
	return f.factory.NewGauge(prometheus.GaugeOpts{Name: f.prefix + name, Help: help})
}

// NewCounter registers a counter.
func (f MetricFactory) NewCounter(name, help string) prometheus.Counter {
	return f.factory.NewCounter(prometheus.CounterOpts{Name: f.prefix + name, Help: help})
}

// NewCounters exports every label value from the start, so that a rate includes its first increment.
func (f MetricFactory) NewCounters(name, help, label string, values ...string) *prometheus.CounterVec {
	counters := f.factory.NewCounterVec(prometheus.CounterOpts{Name: f.prefix + name, Help: help}, []string{label})
	for _, value := range values {
		counters.WithLabelValues(value)
	}
	return counters
}

// NewHistograms registers a histogram of durations in seconds for each value of label.
func (f MetricFactory) NewHistograms(name, help, label string) *prometheus.HistogramVec {
	return f.factory.NewHistogramVec(prometheus.HistogramOpts{Name: f.prefix + name, Help: help, Buckets: latency.ListBuckets()}, []string{label})
}

// NewHistogram registers a histogram of durations in seconds.
func (f MetricFactory) NewHistogram(name, help string) prometheus.Histogram {
	return f.factory.NewHistogram(prometheus.HistogramOpts{Name: f.prefix + name, Help: help, Buckets: latency.ListBuckets()})
}
