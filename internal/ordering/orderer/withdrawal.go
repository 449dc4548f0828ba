package orderer

import (
	"time"

	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// minWithdrawalTime, or withdrawalSteps commits, lets the other orderers repeat their recovery and elect a leader.
	minWithdrawalTime = 10 * time.Second
	withdrawalSteps   = 32
)

// withdrawal replaces a stalled leader whose uncommitted entries are the required position of restarted orderers. The
// leader steps down and answers no recovery request for a while, so they recover through the nodes, as if it had crashed.
// To the protocol that is a loss of messages, so nothing in this file affects safety.
type withdrawal struct {
	raft *raftNode
	// observations has an element for each orderer that has sent a heartbeat.
	observations map[*peer]peerObservation
	// remainingTime counts down while this orderer is withdrawn.
	remainingTime time.Duration
	// stallTimer lengthens the stall before each further withdrawal without a commit, so that a slow append completes.
	stallTimer detector.ProgressTimer
}

// peerObservation summarizes the heartbeats of one incarnation.
type peerObservation struct {
	incarnation      uint64
	hasBeenCandidate bool
	// position is the newest reported one. It may be behind the end of the log.
	position *wire.LogPosition
}

func newWithdrawal(node *raftNode) withdrawal {
	return withdrawal{raft: node, observations: map[*peer]peerObservation{}, stallTimer: detector.ProgressTimer{MaxDoublingCount: maxStallPenaltyDoublings}}
}

func (w *withdrawal) isActive() bool { return w.remainingTime > 0 }

func (w *withdrawal) observeHeartbeat(sender *peer) {
	observation := w.observations[sender]
	if observation.incarnation != sender.incarnation {
		observation = peerObservation{incarnation: sender.incarnation}
	}
	observation.hasBeenCandidate = observation.hasBeenCandidate || sender.heartbeat.GetCanLead()
	observation.position = wire.MaxPosition(observation.position, wire.MaxPosition(sender.heartbeat.GetLeaderlessPosition(), sender.digest.GetPosition()))
	w.observations[sender] = observation
}

func (w *withdrawal) tick() {
	w.remainingTime = max(0, w.remainingTime-tickInterval)
	if w.raft.getLeader() != nil {
		w.remainingTime = 0
	}
}

func (w *withdrawal) start(step detector.StepDelay) {
	w.remainingTime = step.GetTimeout(minWithdrawalTime, withdrawalSteps)
	w.stallTimer.Expire()
}

// isNeeded reports whether only their required positions keep the other orderers from electing a leader. Enough of them
// must have the committed entries: otherwise a copy explains the stall, and another leader would only restart it.
func (w *withdrawal) isNeeded(commitIndex uint64) bool {
	peers, committed := w.raft.peers, w.raft.log.getPosition(commitIndex)
	voterCount, caughtUpCount := 0, 0
	for _, other := range peers.listOthers() {
		observation := w.observations[other]
		if other.silence.IsSilent() || other.digest == nil || observation.hasBeenCandidate && !peers.canLead(other) {
			continue
		}
		voterCount++
		if !observation.position.IsBefore(committed) {
			caughtUpCount++
		}
	}
	return peers.countOtherCandidates() < peers.getMajority() && voterCount >= peers.getMajority() && caughtUpCount >= peers.getMajority()-1
}
