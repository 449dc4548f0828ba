package uploader

import (
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
)

const (
	// A node that has not run for maxTickGap may have missed a probe, and so a takeover.
	maxTickGap = location.ProbeTimeout / 2
	// fenceCheckTimeout is how long such a node waits for its location, whose outage must stop no payment.
	fenceCheckTimeout = 2 * time.Second
)

// fenceCheck is the first read of the location after a start, a pause or a reclaim. It belongs to the loop.
type fenceCheck struct {
	tickTime, startTime time.Time
	isPending           bool
}

// update is called at each tick. readTime is the start of the last poll whose result the monitor has acted on, or zero.
func (c *fenceCheck) update(now, readTime time.Time) {
	if c.tickTime.IsZero() || now.Sub(c.tickTime) > maxTickGap {
		c.startTime, c.isPending = now, true
	} else if !readTime.Before(c.startTime) || now.Sub(c.startTime) >= fenceCheckTimeout {
		c.isPending = false
	}
	c.tickTime = now
}

// GetFenceState tells what the chain's configuration may not show yet. isUnchecked means that the node has not read the
// location since it started, resumed or saw a reclaim, and hasCause that the location fences the cluster.
func (s *Service) GetFenceState() (isUnchecked, hasCause bool) {
	status := s.status.Load()
	return status.fenceCheck.tickTime.IsZero() || status.fenceCheck.isPending || s.Loop.Now().Sub(status.fenceCheck.tickTime) > maxTickGap, status.IsFenced
}
