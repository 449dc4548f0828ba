package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/election"
	"github.com/pollard-pay/pollard/internal/shard/peers"
)

const (
	// A replica starts a standby after standbyStartTicks as the first candidate, when a failover no longer needs the
	// cores, and discards it after standbyEndTicks without a reason to keep it.
	standbyStartTicks = 20
	standbyEndTicks   = 20
	// A standby re-executes every block. It is not worth that once a shard commits more than this part of its account
	// count each second, and three quarters of that rate start one again.
	standbyRateDivisor = 128
)

// candidate runs the election: it collects the input, publishes the replica's status and carries out the decision.
type candidate struct {
	env        *environment
	storage    *storage
	cache      *blockCache
	repairer   *repairer
	standby    *standby
	leadership *leadership

	election        election.Election
	isStepScheduled bool
	// A standby has been worthwhile for usefulTicks, or not for uselessTicks.
	usefulTicks, uselessTicks int
	// problem is ReplicaStatus.Problem as of the last tick.
	problem string
}

func (c *candidate) step() { c.runElection(c.election.Step) }

func (c *candidate) scheduleStep() {
	if !c.isStepScheduled {
		c.isStepScheduled = true
		c.env.post(func() {
			c.isStepScheduled = false
			c.step()
		})
	}
}

// announceWarmth publishes at once that the standby has become warm, for which a handover waits.
func (c *candidate) announceWarmth() {
	if c.standby.isWarm() != c.env.own.Status.GetWarm() {
		c.step()
	}
}

func (c *candidate) tick() {
	decision := c.runElection(c.election.Tick)
	accountCount := c.env.getStatus().CountAccounts()
	maxRate := max(accountCount, defaultStandbyAccounts) / standbyRateDivisor
	if c.standby.current == nil {
		maxRate -= maxRate / 4
	}
	c.standby.commitRate -= c.standby.commitRate / uint64(time.Second/election.TickInterval)
	isUseful := decision.IsFirstCandidate && accountCount >= c.env.Tuning.StandbyAccounts && c.standby.commitRate <= maxRate
	// A tree costs seconds of a core, which the survivors of a region's loss need for payments.
	isUseful = isUseful && (c.standby.current != nil || c.canSurviveLeader())
	if isUseful || decision.IsSuccessor || c.leadership.isLeading() {
		c.usefulTicks, c.uselessTicks = c.usefulTicks+1, 0
	} else {
		c.usefulTicks, c.uselessTicks = 0, c.uselessTicks+1
	}
	if isUseful && c.usefulTicks >= standbyStartTicks {
		c.standby.start(false)
	} else if c.uselessTicks >= standbyEndTicks {
		c.standby.discard()
	}
}

// canSurviveLeader reports whether the working followers are a majority, without which no failover can use a standby.
func (c *candidate) canSurviveLeader() bool {
	leaderName := c.env.getStatus().Leader
	return c.env.hasMajority(func(member *peers.Member) bool {
		return member.Name != leaderName && member.IsConnected && member.Status.GetEligible()
	})
}

func (c *candidate) runElection(step func(*election.Input) election.Decision) election.Decision {
	env := c.env
	env.condition = env.GetCondition(env.Shard)
	status := c.newStatus()
	env.refreshMembers(status)
	decision := step(&election.Input{
		Shard: env.getStatus(), Own: env.own, Voters: env.voters, IsStopping: env.condition.Stopping, IsChainElecting: env.Chain.IsElecting(),
		StepDelay: env.Chain.GetStepDelay(), UnreplicatedTicks: c.leadership.getUnreplicatedTicks(),
	})
	status.TrustedEpoch = uint64(decision.TrustedEpoch)
	if decision.TrustedEpoch < env.getStatus().Epoch {
		status.Held = c.cache.listUnordered()
	}
	if status.GetLeading() {
		c.leadership.recordStall(decision.IsStalled && decision.Successor != "")
		c.leadership.setSuccessor(decision.Successor)
	}
	status.Successor = c.leadership.successor
	env.Monitor.Publish(status, c.storage.saveLatency.Get())
	if decision.IsSuccessor || decision.ShouldClaim {
		c.uselessTicks = 0
		c.standby.start(decision.ShouldClaim)
	}
	if decision.ShouldClaim {
		c.claimEpoch(status.GetHeld(), decision.Supporters)
	}
	return decision
}

func (c *candidate) newStatus() *wire.ReplicaStatus {
	env, storeID, tipNumber := c.env, c.storage.id, c.storage.tip.Header.Number
	if c.storage.isRebuilding {
		storeID, tipNumber = 0, 0
	}
	// A state-only leader must refuse each operation that the missing history could hold or affect.
	missingNumber := c.storage.getMissingHistoryNumber()
	return &wire.ReplicaStatus{
		Shard: uint32(env.Shard), StoreId: storeID, Epoch: uint64(env.getStatus().Epoch), Number: uint64(tipNumber),
		Leading: c.leadership.isLeading(), Successor: c.leadership.successor, RefusedHash: c.leadership.refusal.hash, Warm: c.standby.isWarm(),
		Eligible:      c.storage.isInService() && !c.repairer.isCopying() && c.storage.countMissingBlocks() <= maxEligibleLag && !c.leadership.isHalted(),
		AvoidsLeading: env.condition.Stopping || env.condition.DiskLow || env.condition.IsStarved || chain.FindNode(env.view.Config, env.Name).GetDraining() || c.leadership.hasStalledRecently() || missingNumber > 0,
		LacksProver:   env.proverOutageTicks >= proverOutageTicks, DiskLow: env.condition.DiskLow, Problem: c.problem, MissingHistoryNumber: uint64(missingNumber),
		IsNodeCatchingUp: (env.isNodeCatchingUp() || env.condition.DelaysReturn) && chain.GetActiveVersion(env.view.Config) >= version.V5,
	}
}

// claimEpoch adopts the list that reaches furthest. The new leader fetches the blocks that only a supporter holds.
func (c *candidate) claimEpoch(own *wire.BlockList, supporters []peers.Member) {
	env, status := c.env, c.env.getStatus()
	best := c.removeRefused(own)
	for _, supporter := range supporters {
		if held := c.removeRefused(supporter.Status.GetHeld()); supporter.Status.GetEpoch() == uint64(status.Epoch) && getLastNumber(held) > getLastNumber(best) {
			best = held
		}
	}
	claim := &wire.EpochClaim{Shard: uint32(env.Shard), PreviousEpoch: uint64(status.Epoch), Leader: env.Name, Incarnation: env.Incarnation, Adopted: best}
	env.Logger.Info("claiming the next epoch", "epoch", status.Epoch, "previous_leader", status.Leader, "held_blocks", len(best.GetBlocks()))
	env.Dispatcher.CheckProvers()
	env.Chain.Propose(&wire.Command{Command: &wire.Command_EpochClaim{EpochClaim: claim}}, func(err error) {
		if err != nil {
			env.Logger.Debug("epoch claim failed", "previous_epoch", claim.GetPreviousEpoch(), "error", err)
		}
	})
}

// removeRefused ends list before the first block that any replica has had refused.
func (c *candidate) removeRefused(list *wire.BlockList) *wire.BlockList {
	index := slices.IndexFunc(list.GetBlocks(), func(id *wire.BlockID) bool {
		return slices.ContainsFunc(c.env.voters, func(voter peers.Member) bool { return bytes.Equal(voter.Status.GetRefusedHash(), id.GetHash()) })
	})
	if index < 0 {
		return list
	}
	return &wire.BlockList{ParentHash: list.GetParentHash(), Blocks: list.GetBlocks()[:index]}
}

func getLastNumber(list *wire.BlockList) uint64 {
	if blocks := list.GetBlocks(); len(blocks) > 0 {
		return blocks[len(blocks)-1].GetNumber()
	}
	return 0
}
