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
	// damageCheckTimeout replaces it while the location answers with a damaged manifest, which may be a takeover.
	damageCheckTimeout = 15 * time.Second
)

// fenceCheck is the first read of the location after a start, a pause or a reclaim. It belongs to the loop.
type fenceCheck struct {
	tickTime, startTime time.Time
	isPending           bool
	// isExaminingDamage is the monitor's, as of this tick.
	isExaminingDamage bool
}

// update is called at each tick. readTime is the start of the last poll whose result the monitor has acted on, or zero.
func (c *fenceCheck) update(now, readTime time.Time) {
	timeout := fenceCheckTimeout
	if c.isExaminingDamage {
		timeout = damageCheckTimeout
	}
	if c.tickTime.IsZero() || now.Sub(c.tickTime) > maxTickGap {
		c.startTime, c.isPending = now, true
	} else if !readTime.Before(c.startTime) || now.Sub(c.startTime) >= timeout {
		c.isPending = false
	}
	c.tickTime = now
}

// GetFenceState tells what the chain's configuration may not show yet. isUnchecked means that the node has not read the
// location since it started, resumed or saw a reclaim, and hasCause that the location fences the cluster. If both are set, it may do so.
func (s *Service) GetFenceState() (isUnchecked, hasCause bool) {
	status := s.status.Load()
	check := &status.fenceCheck
	return check.tickTime.IsZero() || check.isPending || s.Loop.Now().Sub(check.tickTime) > maxTickGap, status.IsFenced || check.isPending && check.isExaminingDamage
}
