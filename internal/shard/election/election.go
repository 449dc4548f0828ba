package election

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/peers"
)

// TickInterval is the time between calls of Tick.
const TickInterval = 100 * time.Millisecond

const (
	// graceTicks is the time that a new epoch's leader has to show that it leads.
	graceTicks = 5
	// rankTicks separates the claims of candidates, so that normally only one claims.
	rankTicks = 3
	// firstEpochRankTicks replaces rankTicks in a new cluster, whose nodes start at different times.
	firstEpochRankTicks = 50
	// openingTicks is how long after its start a replica leaves a shard to a more preferred one that still opens its store.
	openingTicks = 30
	// claimRetryTicks is the wait before a claim is repeated.
	claimRetryTicks = 3
	// On slow machines, graceSteps of Input.StepDelay replace graceTicks, and claimSteps the waits between claims.
	graceSteps, claimSteps = 4, 2
	// stableTicks is how long an epoch must last to reset the backoff, and how long a replica must have been
	// healthy to get its shard back.
	stableTicks = 50
	// maxBackoffShift limits each backoff to 16 times its base.
	maxBackoffShift = 4
)

// Input is what one replica knows about its shard.
type Input struct {
	Shard *chain.ShardStatus
	// Own is this replica. Its TrustedEpoch is ignored.
	Own peers.Member
	// Voters are the placement's replicas, the preferred leader first. They include Own unless it is a learner.
	Voters []peers.Member
	// IsStopping means that the process is about to exit.
	IsStopping bool
	// UnreplicatedTicks is how long one block of this leader has been the oldest that lacks a majority of copies,
	// less the time in which it was in transit to a majority.
	UnreplicatedTicks int
	// IsChainElecting means that no claim can be ordered now, so the absence of one says nothing about a better candidate.
	IsChainElecting bool
	StepDelay       detector.StepDelay
}

// Decision is what the replica should publish and do.
type Decision struct {
	// TrustedEpoch is the replica's vote.
	TrustedEpoch block.Epoch
	// ShouldClaim asks for a claim of the next epoch, with the best of the replica's own list and those of Supporters.
	ShouldClaim bool
	Supporters  []peers.Member
	// Successor is the replica to which this leader should hand over, or "".
	Successor string
	// IsStalled means that this leader cannot get its blocks copied to a majority.
	IsStalled bool
	// IsFirstCandidate means that this replica would be the first to claim, now or once it is warm. IsSuccessor means that
	// the leader has named it.
	IsFirstCandidate, IsSuccessor bool
}

// Election is one replica's state. The zero value is ready for use.
type Election struct {
	ticks int
	// The replica learned of epoch, which leader holds, at epochTick.
	epoch     block.Epoch
	leader    string
	epochTick int
	isStarted bool
	// hasSeenLeader is set once any epoch has had a working leader since this replica's start.
	hasSeenLeader bool
	// backoffShift grows with each epoch that ends within stableTicks.
	backoffShift int
	// A majority has voted against the leader since majorityTick, if hasMajority is set.
	hasMajority  bool
	majorityTick int
	// nextClaimTick is the earliest tick for another claim in this epoch.
	nextClaimTick int
	// successor is the one that this replica last named in epoch.
	successor string
	records   map[string]*record
}

// Tick advances the time, and then is Step.
func (e *Election) Tick(input *Input) Decision {
	e.ticks++
	e.observeVoters(input)
	return e.Step(input)
}

// Step reacts to a change of input.
func (e *Election) Step(input *Input) Decision {
	if input.Shard.Epoch != e.epoch || !e.isStarted {
		e.enterEpoch(input)
	}
	decision := Decision{TrustedEpoch: findTrustedEpoch(input)}
	e.hasSeenLeader = e.hasSeenLeader || decision.TrustedEpoch > 0
	if input.Own.Status.GetLeading() {
		decision.Successor, decision.IsStalled = e.findSuccessor(input), input.UnreplicatedTicks >= input.getStallTicks()
		if decision.Successor == "" && input.IsStopping {
			decision.Successor = findFallbackSuccessor(input)
		}
		e.successor = decision.Successor
		return decision
	}
	rank := computeRank(input, true)
	decision.IsFirstCandidate, decision.IsSuccessor = rank == 0 || computeRank(input, false) == 0, findNamedSuccessor(input) == input.Own.Name
	supporters := listSupporters(input)
	if rank < 0 || decision.TrustedEpoch >= max(e.epoch, 1) || e.isInGracePeriod(input) || 1+len(supporters) < chain.ComputeMajority(len(input.Voters)) {
		e.hasMajority = false
		return decision
	}
	if e.awaitsOpeningVoter(input) {
		e.hasMajority = false
		return decision
	}
	if !e.hasMajority || input.IsChainElecting {
		e.hasMajority, e.majorityTick = true, e.ticks
	}
	delayPerRank := input.StepDelay.GetTicks(TickInterval, rankTicks, claimSteps)
	if e.epoch == 0 {
		delayPerRank = max(delayPerRank, firstEpochRankTicks)
	}
	retryTick := e.ticks + input.StepDelay.GetTicks(TickInterval, claimRetryTicks, claimSteps)
	e.nextClaimTick = min(e.nextClaimTick, retryTick) // The step delay may have fallen.
	if e.ticks >= max(e.majorityTick+rank*delayPerRank, e.nextClaimTick) {
		decision.ShouldClaim, decision.Supporters, e.nextClaimTick = true, supporters, retryTick
	}
	return decision
}

// awaitsOpeningVoter reports whether all replicas have just restarted, and a more preferred one will soon be eligible. The node that
// opens its stores first would otherwise lead most shards while callers resend their backlog. See journal/end-of-an-outage.md.
func (e *Election) awaitsOpeningVoter(input *Input) bool {
	if e.hasSeenLeader || e.epoch == 0 || e.ticks >= openingTicks {
		return false
	}
	return slices.ContainsFunc(input.Voters[:input.findVoter(input.Own.Name)], func(voter peers.Member) bool {
		isRunning := voter.IsConnected || voter.IsRecent && voter.Status == nil
		return isRunning && !voter.Status.GetEligible() && !voter.Status.GetAvoidsLeading() && voter.Status.GetProblem() == ""
	})
}

func (e *Election) enterEpoch(input *Input) {
	if e.epochTick > 0 && e.ticks-e.epochTick < stableTicks+graceTicks<<e.backoffShift {
		e.backoffShift = min(e.backoffShift+1, maxBackoffShift)
	} else {
		e.backoffShift = 0
	}
	e.recordDemotions(input)
	e.epoch, e.leader, e.epochTick, e.isStarted = input.Shard.Epoch, input.Shard.Leader, e.ticks, true
	e.hasMajority, e.nextClaimTick, e.successor = false, 0, ""
}

// findTrustedEpoch returns the newest epoch that a connected or stalled replica says it leads.
func findTrustedEpoch(input *Input) block.Epoch {
	var epoch uint64
	if input.Own.Status.GetLeading() {
		epoch = input.Own.Status.GetEpoch()
	}
	for _, voter := range input.Voters {
		if (voter.IsConnected || voter.IsStalled) && voter.Status.GetLeading() {
			epoch = max(epoch, voter.Status.GetEpoch())
		}
	}
	return block.Epoch(epoch)
}

// listSupporters returns the other voters that have voted against the current epoch.
func listSupporters(input *Input) (supporters []peers.Member) {
	for _, voter := range input.Voters {
		if voter.Name != input.Own.Name && voter.IsConnected && block.Epoch(voter.Status.GetTrustedEpoch()) < max(input.Shard.Epoch, 1) {
			supporters = append(supporters, voter)
		}
	}
	return supporters
}

func (input *Input) findVoter(name string) int {
	return slices.IndexFunc(input.Voters, func(voter peers.Member) bool { return voter.Name == name })
}

// findHolderStatus returns the status of the replica that holds the current epoch, if it is connected and knows of that epoch.
func findHolderStatus(input *Input) *wire.ReplicaStatus {
	index := input.findVoter(input.Shard.Leader)
	if index < 0 || !input.Voters[index].IsConnected || block.Epoch(input.Voters[index].Status.GetEpoch()) != input.Shard.Epoch {
		return nil
	}
	return input.Voters[index].Status
}

// findFallbackSuccessor returns a voter that avoids leading, but would claim the shard after this leader's exit anyway, or "".
func findFallbackSuccessor(input *Input) (name string) {
	for _, voter := range input.Voters {
		switch {
		case voter.Name == input.Own.Name || !voter.IsConnected || !voter.Status.GetEligible() || voter.IsStopping:
		case voter.Status.GetMissingHistoryNumber() == 0:
			return voter.Name
		case name == "":
			name = voter.Name
		}
	}
	return name
}

func findNamedSuccessor(input *Input) string { return findHolderStatus(input).GetSuccessor() }

// isInGracePeriod reports whether the votes may still be about the previous epoch. An epoch that is known to have no
// leader needs no such wait, unless epochs keep ending quickly without a handover.
func (e *Election) isInGracePeriod(input *Input) bool {
	holder, index, periodTicks := findHolderStatus(input), input.findVoter(input.Shard.Leader), graceTicks<<e.backoffShift
	// A leader that has stalled before it learned of its epoch has the same timeout as any other.
	if index >= 0 && input.Voters[index].IsStalled && block.Epoch(input.Voters[index].Status.GetEpoch()) < input.Shard.Epoch {
		return true
	}
	// A leader that is connected may be slow to learn of its epoch.
	if holder == nil && index >= 0 && input.Voters[index].IsConnected {
		periodTicks = input.StepDelay.GetTicks(TickInterval, periodTicks, graceSteps)
	}
	isVacant := index < 0 || holder != nil && !holder.GetLeading()
	// Backoffs differ, as after a restart. A short one must not let this replica overtake a holder that will claim again.
	if isVacant && holder != nil && holder.GetSuccessor() == "" && input.Own.Status.GetAvoidsLeading() && isAvailable(&input.Voters[index]) {
		return e.ticks-e.epochTick < graceTicks<<maxBackoffShift
	}
	return e.ticks-e.epochTick < periodTicks && (!isVacant || e.backoffShift > 0 && holder.GetSuccessor() == "")
}

// computeRank returns the number of better candidates, or -1 if this replica is no candidate. With prefersWarm,
// a replica that must first hash the whole state ranks behind one that need not.
func computeRank(input *Input, prefersWarm bool) int {
	ownIndex := input.findVoter(input.Own.Name)
	switch {
	case ownIndex < 0 || !input.Own.Status.GetEligible():
		return -1
	case input.Shard.Epoch == 0:
		return ownIndex
	}
	isCandidate := func(voter peers.Member) bool {
		return voter.IsConnected && voter.Status.GetEligible() && !voter.Status.GetLeading()
	}
	lowestLatency := input.Own.Latency
	for _, voter := range input.Voters {
		if isCandidate(voter) {
			lowestLatency = min(lowestLatency, voter.Latency)
		}
	}
	successor := findNamedSuccessor(input)
	getPenalty := func(index int) int {
		switch voter := &input.Voters[index]; {
		case voter.Name == successor && voter.Status.GetWarm():
			return -1
		case voter.Status.GetMissingHistoryNumber() > 0:
			return 3*len(input.Voters) + index
		case voter.Status.GetAvoidsLeading() || voter.Status.GetLacksProver() || detector.IsOutlier(voter.Latency, lowestLatency):
			return 2*len(input.Voters) + index
		case prefersWarm && !voter.Status.GetWarm():
			return len(input.Voters) + index
		}
		return index
	}
	rank := 0
	for index, voter := range input.Voters {
		if isCandidate(voter) && getPenalty(index) < getPenalty(ownIndex) {
			rank++
		}
	}
	return rank
}
