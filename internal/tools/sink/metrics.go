package sink

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/history"
)

// Metrics are those of one sink.
type Metrics struct {
	eventCount prometheus.Counter
	// completeAt is the time up to which the destination has every event, in Unix microseconds. It is the start of the process
	// until the feed shows it.
	completeAt atomic.Int64
}

// NewMetrics registers the metrics. The lag is computed at each scrape, so it grows while the sink is blocked.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	m := &Metrics{eventCount: factory.NewCounter(prometheus.CounterOpts{Name: "pollard_sink_events_total", Help: "Events that this process has committed."})}
	m.recordProgress(time.Now())
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "pollard_sink_lag_seconds", Help: "Time since the ordering of the last committed event, or since the sink last had the ledger's height.",
	}, func() float64 { return max(0, time.Since(time.UnixMicro(m.completeAt.Load())).Seconds()) })
	return m
}

// recordProgress ignores the zero time.
func (m *Metrics) recordProgress(completeAt time.Time) {
	if !completeAt.IsZero() {
		m.completeAt.Store(completeAt.UnixMicro())
	}
}

// heightProbe dates the responses without events. Such a response does not show that the feed has caught up: each stream starts with
// one, also if its next block cannot be read.
type heightProbe struct {
	getChain func(context.Context, *uint64) (*pollardv1.GetChainResponse, error)
	// height was the ledger's at readAt.
	height uint64
	readAt time.Time
}

// findCompleteTime returns a time at which the ledger had no height above cursor, or the zero time.
func (p *heightProbe) findCompleteTime(ctx context.Context, cursor string) time.Time {
	cursorHeight, err := history.ParseCursorHeight(cursor)
	if err != nil || cursorHeight < p.height {
		return time.Time{}
	}
	previousAt, now := p.readAt, time.Now()
	chain, err := p.getChain(ctx, nil)
	if err != nil { // The lag grows, and the feed reports the failure.
		return previousAt
	}
	p.height, p.readAt = chain.GetHeight(), now
	if cursorHeight < p.height {
		return previousAt
	}
	return now
}
