package orderer

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/pollard-pay/pollard/internal/platform/detector"
)

const (
	// minStallTimeout, or stallSteps commits at the leader's estimated latency, may pass without progress.
	minStallTimeout = 3 * time.Second
	stallSteps      = 8
	// minStallPenalty is how long a leader that has stalled leaves the leadership to others. It doubles with each stall.
	minStallPenalty          = 10 * time.Second
	maxStallPenaltyDoublings = 3
)

// stallDetector finds a leader whose heartbeats pass, but whose entries or proposals do not, as with a wrong MTU.
type stallDetector struct {
	raft       *raftNode
	withdrawal withdrawal

	commitIndex uint64
	// stallTime counts while the leader makes no progress, and timeout is the longest one that has applied during elapsed.
	stallTime, timeout time.Duration
	// elapsed is the last part of stallTime, in which the leader could be replaced.
	elapsed time.Duration
	// penalty counts down from the last stall.
	penalty      time.Duration
	penaltyTimer detector.ProgressTimer
}

func (d *stallDetector) isPenalized() bool { return d.penalty > 0 || d.withdrawal.isActive() }

// isStalled reports whether this orderer still leads after the timeout without progress.
func (d *stallDetector) isStalled() bool { return d.stallTime > 0 && d.stallTime >= d.timeout }

// tick reports whether this orderer leads, has stalled, and can be replaced. A penalized orderer is no candidate, so
// the leadership moves at most three times in a row if all five orderers are slow.
func (d *stallDetector) tick() bool {
	d.penalty = max(0, d.penalty-tickInterval)
	d.withdrawal.tick()
	peers, previousIndex := d.raft.peers, d.commitIndex
	d.commitIndex = d.raft.BasicStatus().GetCommit()
	if !d.raft.isLeader() {
		peers.resetUnreceivedForwards()
	}
	if d.commitIndex > previousIndex {
		d.withdrawal.stallTimer.Reset()
	}
	isWaiting := d.commitIndex == previousIndex && d.commitIndex < d.raft.log.getLastPosition().GetIndex() || peers.areForwardsLost()
	if !d.raft.isLeader() || !isWaiting {
		d.stallTime, d.elapsed, d.timeout = 0, 0, 0
		return false
	}
	step := detector.NewStepDelay(peers.self.getCommitLatency() + peers.widenedTimeout)
	if d.elapsed == 0 {
		d.timeout = 0
	}
	d.stallTime, d.elapsed, d.timeout = d.stallTime+tickInterval, d.elapsed+tickInterval, max(d.timeout, step.GetTimeout(minStallTimeout, stallSteps))
	switch {
	case d.withdrawal.isNeeded(d.commitIndex):
		if d.elapsed < d.withdrawal.stallTimer.GetTimeout(d.timeout) {
			return false
		}
		d.withdrawal.start(step)
	case !d.isReplaceable():
		d.elapsed = 0
		return false
	case d.elapsed < d.timeout:
		return false
	}
	d.penalty = d.penaltyTimer.GetTimeout(minStallPenalty)
	d.penaltyTimer.Expire()
	return true
}

// isReplaceable reports whether the other orderers can elect a leader, if necessary with this one's vote. A follower that
// still copies committed entries explains the stall of a bare majority, and another leader would only restart its copy.
func (d *stallDetector) isReplaceable() bool {
	peers, caughtUpCount := d.raft.peers, 0
	d.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if other := peers.findByID(id); other != nil && other != peers.self && peers.canLead(other) && progress.Match >= d.commitIndex {
			caughtUpCount++
		}
	})
	return peers.countOtherCandidates() >= peers.getMajority() || caughtUpCount >= max(1, peers.getMajority()-1)
}

// countOtherCandidates returns how many other orderers can lead.
func (s *peerSet) countOtherCandidates() (count int) {
	for _, other := range s.all {
		if other != s.self && s.canLead(other) {
			count++
		}
	}
	return count
}

// areForwardsLost reports whether runs fail to reach this leader. One report proves nothing, since a heartbeat can
// follow the run that it counts, and neither does one follower, whose own link may be faulty.
func (s *peerSet) areForwardsLost() bool {
	followerCount := 0
	for _, other := range s.all {
		if other.unreceivedForwardCount > 1 {
			followerCount++
		}
	}
	return followerCount > 1
}

func (s *peerSet) resetUnreceivedForwards() {
	for _, other := range s.all {
		other.unreceivedForwardCount = 0
	}
}
