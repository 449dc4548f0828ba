package shard

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/wire"
)

// election decides when this replica claims the shard's next epoch. It claims only if a majority of the
// replicas has stopped trusting the leader, so one replica's bad link deposes nobody. The chain's
// compare-and-swap settles competing claims.
type election struct {
	// epochTick is the tick at which the replica learned of the current epoch.
	epochTick int
	// backoffShift grows with each epoch that ends within stableTicks.
	backoffShift int
	// The leader of trustedEpoch was last seen to work at trustedTick.
	trustedEpoch block.Epoch
	trustedTick  int
	// majorityTick is the tick since which a majority has distrusted the leader, or 0.
	majorityTick int
	claimTick    int
	// refusalCount counts this replica's epochs in which the block after refusalNumber was refused.
	refusalCount  int
	refusalNumber block.Number
	refusal       error
}

func (r *Replica) enterEpoch() {
	r.stopLeading()
	state, status := &r.election, r.getStatus()
	if state.epochTick > 1 && r.ticks-state.epochTick < stableTicks+silenceTicks<<state.backoffShift {
		state.backoffShift = min(state.backoffShift+1, maxBackoffShift)
	} else {
		state.backoffShift = 0
	}
	state.epochTick, state.majorityTick = r.ticks, 0
	if status.Leader == r.Name && status.Incarnation == r.Incarnation && r.TakeEpoch(status.Epoch) {
		r.Logger.Info("leading", "epoch", status.Epoch, "number", status.Number)
		r.Metrics.elections.Inc()
		r.leader = newLeader(r)
	}
	r.executeEarlyForwards()
}

// observeLeader renews the trust in from if it leads and this replica could not do better.
func (r *Replica) observeLeader(from *peer) {
	heartbeat := from.heartbeat
	if !heartbeat.GetLeading() || !heartbeat.GetHearsRecipient() || block.Epoch(heartbeat.GetEpoch()) < r.election.trustedEpoch {
		return
	}
	canDoBetter := heartbeat.GetChainOutageTicks() >= outageTicks && r.health.chain.trueTicks >= outageTicks ||
		heartbeat.GetProverOutageTicks() >= outageTicks && r.health.provers.trueTicks >= outageTicks ||
		isDiskSlower(getPeerDiskLatency(heartbeat), r.getDiskLatency())
	if !canDoBetter {
		r.election.trustedEpoch, r.election.trustedTick = block.Epoch(heartbeat.GetEpoch()), r.ticks
	}
}

// handlePeerExit skips the wait for the leader's silence, and tells the other replicas at once.
func (r *Replica) handlePeerExit(exited *peer) {
	if exited.name == r.getStatus().Leader && r.hearsPeer(exited) {
		exited.heartbeatTick, r.election.trustedTick = r.ticks-silenceTicks, r.ticks-silenceTicks
		r.sendHeartbeats()
		r.maybeClaimEpoch()
	}
}

func isDiskSlower(latency, other time.Duration) bool {
	return latency > slowDiskLatency && latency > slowDiskRatio*other
}

// getTrustedEpoch returns this replica's vote. A leader with a problem votes against itself, so that
// one better replica is enough to replace it.
func (r *Replica) getTrustedEpoch() block.Epoch {
	switch {
	case r.leader == nil && r.ticks-r.election.trustedTick < silenceTicks:
		return r.election.trustedEpoch
	case r.leader != nil && r.getDiskLatency() <= slowDiskLatency &&
		max(r.health.chain.falseTicks, r.health.provers.falseTicks) < outageTicks:
		return r.leader.epoch
	}
	return 0
}

// isEpochVacant reports whether the current epoch is known to have no leader, so that waiting for
// one is pointless.
func (r *Replica) isEpochVacant() bool {
	status := r.getStatus()
	holder := r.findPeer(status.Leader)
	if holder == nil {
		return r.leader == nil
	}
	return r.hearsPeer(holder) && block.Epoch(holder.heartbeat.GetEpoch()) == status.Epoch && !holder.heartbeat.GetLeading()
}

func (r *Replica) maybeClaimEpoch() {
	state, epoch := &r.election, r.getStatus().Epoch
	isDistrusting := func(trusted block.Epoch) bool { return trusted < max(epoch, 1) }
	isInGracePeriod := r.ticks-state.epochTick < silenceTicks<<state.backoffShift && (state.backoffShift > 0 || !r.isEpochVacant())
	if r.leader != nil || r.health.eligible.trueTicks == 0 || isInGracePeriod || !isDistrusting(r.getTrustedEpoch()) ||
		!r.hasMajority(true, func(member *peer) bool {
			return r.isConnected(member) && isDistrusting(block.Epoch(member.heartbeat.GetTrustedEpoch()))
		}) {
		state.majorityTick = 0
		return
	}
	if state.majorityTick == 0 || epoch == 0 && r.ticks < firstEpochOpeningTicks && r.isPreferredLeaderOpening() {
		state.majorityTick = r.ticks
	}
	delayPerRank := rankTicks
	if epoch == 0 {
		delayPerRank = firstEpochRankTicks
	}
	if r.ticks-state.majorityTick >= r.computeRank()*delayPerRank && r.ticks-state.claimTick >= 2 {
		state.claimTick = r.ticks
		r.Logger.Info("claiming the next epoch", "epoch", epoch, "previous_leader", r.getStatus().Leader)
		r.proposeEpoch(r.Name, r.Incarnation, func() {})
	}
}

// isPreferredLeaderOpening reports whether the placement's first replica is a running peer without a store.
func (r *Replica) isPreferredLeaderOpening() bool {
	preferred := r.findPeer(r.getPlacement().GetReplicas()[0])
	return preferred != nil && r.hearsPeer(preferred) && preferred.heartbeat.GetStoreId() == 0
}

// computeRank returns the number of better candidates.
func (r *Replica) computeRank() int {
	status, replicas := r.getStatus(), r.getPlacement().GetReplicas()
	ownIndex, avoidsLeading := slices.Index(replicas, r.Name), r.avoidsLeading()
	if status.Epoch == 0 {
		return ownIndex
	}
	rank := 0
	for _, member := range r.peers {
		heartbeat := member.heartbeat
		if !r.isConnected(member) || heartbeat.GetEligibleTicks() == 0 || heartbeat.GetLeading() {
			continue
		}
		if heartbeat.GetAvoidsLeading() == avoidsLeading && slices.Index(replicas, member.name) < ownIndex ||
			avoidsLeading && !heartbeat.GetAvoidsLeading() {
			rank++
		}
	}
	return rank
}

// proposeEpoch asks the chain to grant the next epoch to a process. done runs whatever the outcome.
func (r *Replica) proposeEpoch(name string, incarnation uint64, done func()) {
	claim := &wire.EpochClaim{Shard: uint32(r.Shard), PreviousEpoch: uint64(r.getStatus().Epoch), Leader: name, Incarnation: incarnation}
	r.Chain.Propose(&wire.Command{Command: &wire.Command_EpochClaim{EpochClaim: claim}}, func(err error) {
		if err != nil {
			r.Logger.Debug("epoch claim failed", "previous_epoch", claim.GetPreviousEpoch(), "error", err)
		}
		r.post(done)
	})
}

// recordRefusal gives up the epoch because a block could not be proven or ordered. The next leader
// starts again from the final state.
func (r *Replica) recordRefusal(err error) {
	state := &r.election
	if number := r.getStatus().Number; state.refusalNumber != number {
		state.refusalNumber, state.refusalCount = number, 0
	}
	state.refusalCount++
	state.refusal = err
	r.Metrics.refusedBlocks.Inc()
	r.Logger.Error("block was refused; dropping all unordered blocks and giving up the epoch", "error", err, "halted", r.isHalted())
	r.stopLeading()
}

// isHalted reports whether this replica's blocks keep being refused. A restart, or a block that
// another leader gets ordered, ends that.
func (r *Replica) isHalted() bool {
	return r.election.refusalCount >= maxProverRefusals && r.election.refusalNumber == r.getStatus().Number
}
