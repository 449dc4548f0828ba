package linking

import (
	"cmp"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// A router keeps the order of one payer's operations within what it is given at once. So a step starts either together with its
// payers' earlier steps, or after they have their outcomes. A remote member takes its place in its payer's order with its escrow.
//
// An escrow has a deadline, so it is funded only once its group is at most maxGroupDelay from its start.
//
// A step that is refused because of an unknown payer has no outcome, since the account can still be created. The steps that follow it
// wait until nothing runs, and it is then repeated together with them, so that their shard refuses them for good or runs all in order.

// delay estimates the time until a step can start. It does not depend on the proof time.
type delay int

const (
	// roundDelay is one round of finality.
	roundDelay delay = 8
	// localStepDelay is added for each unfinished localStep of a payer. One that overspends can take a round on its shard, which no
	// node can foresee.
	localStepDelay delay = 1
	// maxGroupDelay is at most 3 rounds, or 17 if every localStep takes one. Both are below block.EscrowTimeout with 3 s proofs. With
	// less, groups whose shared payer is local in some and remote in others would run one after the other.
	maxGroupDelay = 3 * roundDelay
	// excessiveDelay stands for every greater one.
	excessiveDelay = maxGroupDelay + 1
)

type stepKind uint8

const (
	// localStep is an operation, or a group whose payers are on one shard.
	localStep stepKind = iota
	// escrowStep is a remote member in block.StageEscrow.
	escrowStep
	// groupStep is a group with remote members, on its coordinator. It follows their steps.
	groupStep
	// cancellationStep ends the escrow that a cancellation has found.
	cancellationStep
)

// step is the part of a call that one shard decides at once: the operations from first to before end.
type step struct {
	kind       stepKind
	first, end int
	// coordinator and hash are those of the group of an escrowStep or a groupStep, and escrowCount counts the latter's remote members.
	coordinator block.ShardID
	hash        block.GroupHash
	escrowCount int
	// groupPosition is that of the groupStep of an escrowStep.
	groupPosition int
	// delay is that of a waiting step.
	delay delay
	// A step waits until isStarted is set, and then runs until openCount is 0.
	isStarted bool
	openCount int
	// hasEndedMember is set for a groupStep that no caller can complete any more.
	hasEndedMember bool
	// isRepeated is set once the step has finished and was reset.
	isRepeated bool
}

func (s *step) isFinished() bool { return s.isStarted && s.openCount == 0 }

func (s step) isRunning() bool { return s.openCount > 0 }

func (s *submission) addStep(added step) {
	s.steps, s.waitingCount = append(s.steps, added), s.waitingCount+1
}

func (s *submission) planSteps() {
	shardCount := s.routes.ShardCount
	for first, end := 0, 0; first < len(s.operations); first = end {
		end += block.CountLinked(s.operations[first:])
		group := s.operations[first:end]
		if !block.HasRemoteMember(group, shardCount) {
			s.addStep(step{kind: localStep, first: first, end: end})
			continue
		}
		whole := step{kind: groupStep, first: first, end: end, coordinator: group[0].From.Shard(shardCount), hash: block.HashGroup(group)}
		for index := first; index < end; index++ {
			if s.isRemote(&whole, index) {
				s.addStep(step{kind: escrowStep, first: index, end: index + 1, coordinator: whole.coordinator, hash: whole.hash})
				whole.escrowCount++
			}
		}
		for position := len(s.steps) - whole.escrowCount; position < len(s.steps); position++ {
			s.steps[position].groupPosition = len(s.steps)
		}
		s.addStep(whole)
	}
}

// isRemote reports whether current runs the operation at index on another shard than its payer's.
func (s *submission) isRemote(current *step, index int) bool {
	return current.kind == cancellationStep || current.kind == groupStep && s.operations[index].From.Shard(s.routes.ShardCount) != current.coordinator
}

// obstacle is what keeps a step from starting. The zero value is none.
type obstacle struct {
	// isDelayed means that a step which it must follow has not finished.
	isDelayed bool
	// refusal is set if such a step may run only in a resend. This one must then not run either. It is always
	// temporary, since only a shard knows whether an earlier call has run the step.
	refusal receipt.Refusal
	// delay also counts the steps with which it can start together.
	delay delay
}

func (o *obstacle) add(other obstacle) {
	o.isDelayed, o.refusal, o.delay = o.isDelayed || other.isDelayed, cmp.Or(o.refusal, other.refusal), max(o.delay, other.delay)
}

// findObstacle returns what the last receipt of an operation of payer means for the steps that must follow it.
func findObstacle(payer block.AccountID, answer *receipt.Receipt) obstacle {
	switch {
	case answer.Refusal.IsTemporary():
		return obstacle{refusal: answer.Refusal}
	case answer.Status.IsOrdered() || answer.Status == receipt.StatusRefused && !answer.BlocksPayer(payer):
		return obstacle{}
	}
	return obstacle{refusal: receipt.RefusalUnavailable}
}

// isRepeatable reports whether current was refused because of an unknown payer, and the caller has no receipt that a repetition could falsify.
func (s *submission) isRepeatable(current *step) (hasUnknownPayer bool) {
	for index := current.first; index < current.end && current.isFinished(); index++ {
		switch member := &s.members[index]; {
		case s.isRemote(current, index):
		case member.isDeferred:
			hasUnknownPayer = hasUnknownPayer || member.answer.GetUnknownPayer(s.operations[index].From) != 0
		case !member.answer.Status.IsOrdered():
			return false
		}
	}
	return hasUnknownPayer
}

// startSteps returns the operations of the steps that can start now, and refuses those that never can.
func (s *submission) startSteps(hasTime bool) (next batch) {
	// A call whose steps a scopeCheck has all decided must still leave the queues of its stream.
	if s.waitingCount == 0 && len(s.entries) == 0 || s.isCheckingScopes {
		return batch{}
	}
	next = s.startWaitingSteps(hasTime)
	if s.waitingCount > 0 && !slices.ContainsFunc(s.steps, step.isRunning) && !s.followsEarlierCall() {
		for position := range s.steps {
			if current := &s.steps[position]; s.isRepeatable(current) {
				current.isStarted, current.isRepeated, s.waitingCount = false, true, s.waitingCount+1
			}
		}
		next = s.startWaitingSteps(hasTime)
	}
	for index := 0; index < len(s.members) && s.waitingCount == 0; index++ {
		if member := &s.members[index]; member.isDeferred {
			member.isDeferred = false
			s.reportAnswer(index, member.answer, true)
		}
	}
	return next
}

func (s *submission) startWaitingSteps(hasTime bool) (next batch) {
	obstacles := s.listStreamObstacles(hasTime)
	var groupObstacle obstacle
	for position := range s.steps {
		current := &s.steps[position]
		if current.kind == escrowStep && (position == 0 || s.steps[position-1].kind != escrowStep) {
			groupObstacle = s.predictGroupObstacle(&s.steps[current.groupPosition], obstacles)
		}
		startsNow := false
		if !current.isStarted {
			found := s.sumObstacles(position, obstacles)
			if current.kind == escrowStep && !current.isRepeated && hasTime {
				found.add(groupObstacle)
			}
			current.delay = 0
			switch {
			case found.isDelayed:
				current.delay = found.delay
			case found.refusal != receipt.RefusalNone:
				s.refuseStep(current, found.refusal)
			case !hasTime:
				s.refuseStep(current, receipt.RefusalUnavailable)
			default:
				s.startStep(position, &next)
				startsNow = true
			}
		}
		s.addObstacles(current, startsNow, hasTime, obstacles)
	}
	s.updateStreamEntries(obstacles)
	return next
}

// addObstacles adds what current means for the later steps of its payers.
func (s *submission) addObstacles(current *step, startsNow, hasTime bool, obstacles map[block.AccountID]obstacle) {
	isSettled := current.isFinished() && (!hasTime || !s.isRepeatable(current))
	for index := current.first; index < current.end; index++ {
		payer := s.operations[index].From
		if payer == 0 || s.isRemote(current, index) {
			continue
		}
		var added obstacle
		switch {
		case isSettled:
			added = findObstacle(payer, &s.members[index].answer)
		case !current.isStarted:
			added = obstacle{isDelayed: true, delay: current.delay}
		case !startsNow:
			added = obstacle{isDelayed: true, delay: roundDelay}
		}
		if isSettled && added == (obstacle{}) {
			continue
		}
		added.add(obstacles[payer])
		if !isSettled && current.kind == localStep && !current.isRepeated {
			added.delay += localStepDelay
		}
		obstacles[payer] = added
	}
}

// predictGroupObstacle returns what keeps the escrows of group from being funded. obstacles are those before its first escrowStep.
func (s *submission) predictGroupObstacle(group *step, obstacles map[block.AccountID]obstacle) obstacle {
	var sum obstacle
	for index := group.first; index < group.end && !group.isStarted; index++ {
		found := obstacles[s.operations[index].From]
		if s.isRemote(group, index) {
			found.delay += roundDelay
		}
		sum.add(found)
	}
	if sum.delay > maxGroupDelay {
		return obstacle{isDelayed: true, delay: excessiveDelay}
	}
	return obstacle{refusal: sum.refusal}
}

// sumObstacles takes those that the earlier steps have left for each payer.
func (s *submission) sumObstacles(position int, obstacles map[block.AccountID]obstacle) (sum obstacle) {
	current := &s.steps[position]
	for index := current.first; index < current.end; index++ {
		if !s.isRemote(current, index) {
			sum.add(obstacles[s.operations[index].From])
		}
	}
	for _, escrow := range s.steps[position-current.escrowCount : position] {
		switch answer := &s.members[escrow.first].answer; {
		case !escrow.isFinished() && !escrow.isRepeated:
			sum.add(obstacle{isDelayed: true, delay: escrow.delay + roundDelay})
		case answer.Refusal.IsDenial() && !current.hasEndedMember: // The coordinator would reject a group that another caller may run.
			sum.add(obstacle{refusal: receipt.RefusalUnavailable})
		case answer.GetUnknownPayer(s.operations[escrow.first].From) == 0: // An unknown payer fails the group, which returns the other escrows.
			sum.add(findObstacle(s.operations[escrow.first].From, answer))
		}
	}
	return sum
}

func (s *submission) refuseStep(current *step, refusal receipt.Refusal) {
	current.isStarted = true
	s.waitingCount--
	for index := current.first; index < current.end; index++ {
		answer, payer := &s.members[index].answer, s.operations[index].From
		switch {
		case !s.isRemote(current, index):
			*answer, s.members[index].isDeferred = receipt.NewRefused(payer.Shard(s.routes.ShardCount), refusal), false
			s.reportAnswer(index, *answer, true)
		case answer.IsEscrow: // Its own step reports a remote member without an escrow.
			s.reportAnswer(index, answer.ToUndecided(), true)
		}
	}
}

func (s *submission) startStep(position int, next *batch) {
	current := &s.steps[position]
	current.isStarted, current.openCount = true, current.end-current.first
	s.waitingCount--
	for index := current.first; index < current.end; index++ {
		s.members[index].isDeferred = s.members[index].isDeferred && s.isRemote(current, index)
		next.operations, next.targets = append(next.operations, s.buildOperation(current, index)), append(next.targets, target{position, index})
	}
}

// buildOperation returns the operation at index as current runs it.
func (s *submission) buildOperation(current *step, index int) block.Operation {
	operation, answer, stage := &s.operations[index], &s.members[index].answer, block.StageFailed
	switch {
	case current.kind == cancellationStep:
		cancellation := block.NewEscrowCancellation(operation.Key(), answer.Account)
		cancellation.Caller, cancellation.Reference = operation.Caller, operation.Reference
		return cancellation
	case current.kind == escrowStep:
		stage = block.StageEscrow
	case !s.isRemote(current, index):
		return *operation
	case answer.IsEscrow:
		stage = block.StagePayout
	}
	return operation.WithStage(stage, current.coordinator, current.hash, s.routes.ShardCount)
}
