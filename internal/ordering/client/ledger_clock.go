package client

import (
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/ledgertime"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// ledgerClock is the node's estimate of ledger time, from the heartbeats of the request target.
type ledgerClock struct {
	// sample has a LedgerTime of 0 before the first heartbeat.
	sample atomic.Pointer[ledgertime.Sample]
	// ordererLag is the duration by which that orderer may be behind the true time.
	ordererLag atomic.Int64
	suspends   suspendTracker
}

func (l *ledgerClock) initialize(readSuspendedTime func() time.Duration) {
	l.sample.Store(new(ledgertime.Sample))
	l.suspends.readSuspendedTime = readSuspendedTime
	l.suspends.coveredTime.Store(int64(l.suspends.getLag()))
}

// LedgerTime returns the node's estimate of ledger time, which a delayed heartbeat does not set back.
func (c *Client) LedgerTime() block.Timestamp {
	now := c.clock.sample.Load().Extrapolate(c.loop.Now())
	if view := c.View(); view != nil {
		now = max(now, view.GetNewestTime())
	}
	return now
}

// GetMaxLag returns how far a later result of LedgerTime may be behind the true time. It is 0 unless the orderers
// cannot tell a stop of theirs from wrong clocks, or this machine has just resumed from a suspend.
func (c *Client) GetMaxLag() time.Duration { return c.clock.suspends.getLag() + c.getOrdererLag() }

func (c *Client) getOrdererLag() time.Duration { return time.Duration(c.clock.ordererLag.Load()) }

func (c *Client) updateClock(heartbeat *wire.OrdererHeartbeat) {
	var lead time.Duration
	if view := c.stream.view; view != nil {
		lead = view.GetLead()
	}
	report := ledgertime.Sample{LedgerTime: block.Timestamp(heartbeat.GetLedgerTime()), At: c.loop.Now()}
	previous := c.clock.sample.Swap(new(c.clock.sample.Load().MergeReport(report, lead)))
	c.clock.ordererLag.Store(int64(time.Duration(heartbeat.GetMaxLag()) * time.Microsecond))
	c.clock.suspends.observeHeartbeat(report.At, report.LedgerTime.Time().Sub(previous.Extrapolate(report.At).Time()))
	c.metrics.clockOffset.Set(ledgertime.ComputeOffset(c.loop.WallTime(), c.LedgerTime()).Seconds())
}
