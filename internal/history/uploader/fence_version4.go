package uploader

import (
	"errors"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// This file is the fence of cluster version 4, whose orderers know no seal. A node answers a restore's probe, and records
// a takeover as wire.HistoryConfig.IsFenced, which the gateways obey. A node of the previous release may reclaim the location.

const (
	// A node that has not run for maxTickGap may have missed a probe, and so a takeover.
	maxTickGap = location.ProbeTimeout / 2
	// fenceCheckTimeout is how long such a node waits for its location, whose outage must stop no payment.
	fenceCheckTimeout = 2 * time.Second
	// damageCheckTimeout replaces it while the location answers with a damaged manifest, which may be a takeover.
	damageCheckTimeout = 15 * time.Second
)

// fenceStatus is the part of Status that GetFenceState reads.
type fenceStatus struct {
	isFenced bool
	check    fenceCheck
	// isViewStale means that the chain may name another location.
	isViewStale bool
}

func (s *session) getFenceStatus() fenceStatus {
	return fenceStatus{isFenced: s.getHistory().GetIsFenced() || s.getConflict() != nil, check: s.fenceCheck, isViewStale: s.viewCheck.isPending()}
}

// tickFence precedes the monitor's tick. isMoved means that this tick has started the session of another location.
func (s *Service) tickFence(history *wire.HistoryConfig, isMoved bool) {
	s.updateViewCheck()
	if isMoved {
		s.fenceCheck = fenceCheck{isAfterMove: true} // A node may learn of a move after a restore from the new location.
	} else if s.session.tickHistory != nil && s.session.monitor.isOutdatedByReclaim(history) {
		s.fenceCheck = fenceCheck{} // The reclaim may have been ordered long after its own check of the location.
		s.startSession(history.GetLocation())
	}
	current := s.session
	current.tickHistory = history
	s.fenceCheck.isExaminingDamage = current.monitor.isExaminingDamage()
	s.fenceCheck.update(s.Loop.Now(), current.monitor.getReadTime())
	current.maybeFence()
}

// maybeFence records the manifest that the location must still have for a reclaim. That may be below an earlier reclaim's,
// since a location that has lost its last manifests uses their numbers again.
func (s *session) maybeFence() {
	number, cause := s.monitor.getConflict()
	if cause == nil || s.tickHistory.GetIsFenced() || s.isFencing {
		return
	}
	s.Logger.Error("this cluster accepts no more operations", "location", s.location, "cause", cause)
	s.isFencing = true
	s.changeConfig(func(config *wire.Config) bool {
		if chain.GetActiveVersion(config) >= version.V5 || config.History.GetFirstOwnedManifest() != s.tickHistory.GetFirstOwnedManifest() {
			return false // An upgrade or a reclaim during this tick overrules cause.
		}
		config.History.IsFenced, config.History.FirstOwnedManifest = true, number
		return true
	}, func() { s.Loop.AfterFunc(tickInterval, func() { s.isFencing = false }) })
}

// isOutdatedByReclaim reports whether history has a reclaim since the last tick, which overrules the damage or divergence
// that earlier polls have found. It overrules no later takeover. A node that lags may never see the fenced configuration.
func (m *monitor) isOutdatedByReclaim(history *wire.HistoryConfig) bool {
	firstOwned := history.GetFirstOwnedManifest()
	isReclaimed := !history.GetIsFenced() && (m.tickHistory.GetIsFenced() || firstOwned > m.tickHistory.GetFirstOwnedManifest())
	return isReclaimed && (!m.isForeign(m.head) || m.head.Number < firstOwned)
}

// canReplaceDamagedShared is canReplaceDamaged for a head of the shared prefix that has an owner.
func canReplaceDamagedShared(head *location.Head, view *chain.View) bool {
	history := view.Config.GetHistory()
	if head.IsProbe && (*head.Owner == view.Generation() || head.Number < history.GetVerifiedManifest()) {
		return true // A possible takeover must fence, also where lost numbers are used again.
	}
	// A damaged manifest may be the one that gave the location to this cluster.
	firstOwned := history.GetFirstOwnedManifest()
	return *head.Owner >= view.Generation() && (firstOwned <= head.Number-head.DamagedCount || firstOwned > head.Number)
}

// mayBeTakeover reports whether head, which may be nil, stands in for a damaged successor of a probe.
func mayBeTakeover(head *location.Head) bool { return head != nil && head.IsDamaged && head.IsProbe }

// answerProbe runs off the loop. If head is a probe of this cluster, it returns a successor. Every node that has not been
// removed answers, and needs neither a writer nor the orderers for it, so the time does not depend on the upload's backlog.
func (m *monitor) answerProbe(head *location.Head, view *chain.View) (*location.Head, error) {
	if !head.IsProbe || head.IsDamaged || head.ChainID != view.ChainID.String() || head.IsOwnedByOther(view.Generation()) ||
		view.Config.GetHistory().GetIsFenced() || chain.FindNode(view.Config, m.Name) == nil {
		return head, nil
	}
	answer, err := head.Amend(m.ctx, func(*location.Manifest) {})
	if errors.Is(err, location.ErrConflict) {
		return head.Refresh(m.ctx)
	}
	return answer, err
}

// isExaminingDamage reports whether a poll has found damage, and none has yet looked at what precedes it.
func (m *monitor) isExaminingDamage() bool {
	return (m.hasPollSeenDamage.Load() || errors.Is(m.err, location.ErrDamaged)) && m.damageCount <= damageAttempts
}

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
			check.isReading = false
			if err == nil {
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
	if watchesSuccessor(s.Chain.View()) {
		return false, false
	}
	status := s.status.Load()
	check := &status.fence.check
	if !check.tickTime.IsZero() && (status.fence.isViewStale || check.isAfterMove || status.location != s.getHistory().GetLocation()) {
		return true, true
	}
	return check.tickTime.IsZero() || check.isPending || s.Loop.Now().Sub(check.tickTime) > maxTickGap, status.fence.isFenced || check.isPending && check.isExaminingDamage
}
