package uploader

import (
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

const (
	// A node that has not run for maxTickGap may have missed a probe, and so a takeover.
	maxTickGap = location.ProbeTimeout / 2
	// fenceCheckTimeout is how long such a node waits for its location, whose outage must stop no payment.
	fenceCheckTimeout = 2 * time.Second
	// damageCheckTimeout replaces it while the location answers with a damaged manifest, which may be a takeover.
	damageCheckTimeout = 15 * time.Second
)

// fenceCheck is the first read of the location after a start, a pause, a reclaim or a move. It belongs to the loop.
type fenceCheck struct {
	tickTime, startTime time.Time
	isPending           bool
	// isExaminingDamage is the monitor's, as of this tick.
	isExaminingDamage bool
	// isAfterMove means that a move of the location began the check, maybe long after an operation began to wait.
	isAfterMove bool
}

// viewCheck confirms after a pause that the node knows the current location. It has no timeout, since no operation becomes
// final without the orderers. A node that starts needs none: its first view is current. It belongs to the loop.
type viewCheck struct {
	// resumeTime is the end of the last pause, and readTime the start of the last successful ReadIndex.
	resumeTime, readTime time.Time
	isReading            bool
}

func (c *viewCheck) isPending() bool { return c.readTime.Before(c.resumeTime) }

// updateViewCheck is called at each tick, before fenceCheck changes.
func (s *Service) updateViewCheck() {
	check, now := &s.viewCheck, s.Loop.Now()
	if tickTime := s.fenceCheck.tickTime; !tickTime.IsZero() && now.Sub(tickTime) > maxTickGap {
		check.resumeTime = now
	}
	if !check.isPending() || check.isReading {
		return
	}
	check.isReading = true
	s.Chain.ReadIndex(func(_ block.Height, err error) {
		s.Loop.Post(func() {
			if check.isReading = false; err == nil {
				check.readTime = now
			}
		})
	})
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
		c.isPending, c.isAfterMove = false, false
	}
	c.tickTime = now
}

// GetFenceState tells what the chain's configuration may not show yet. isUnchecked means that the node has not read the
// location since it started, resumed or saw a reclaim or a move, and hasCause that the location fences the cluster. If both are set, it may do so.
func (s *Service) GetFenceState() (isUnchecked, hasCause bool) {
	status := s.status.Load()
	check := &status.fenceCheck
	if !check.tickTime.IsZero() && (status.isViewStale || check.isAfterMove || status.location != s.getHistory().GetLocation()) {
		return true, true
	}
	return check.tickTime.IsZero() || check.isPending || s.Loop.Now().Sub(check.tickTime) > maxTickGap, status.IsFenced || check.isPending && check.isExaminingDamage
}
