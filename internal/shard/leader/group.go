package leader

import (
	"cmp"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// group is the requests of one linked group. Each member waits in its own payer's queue and has its own read. Once
// none waits for anything but the group, one decision answers them all, in one reply: a router that had only some of
// the refusals would resend the group, which could then run. The members leave their queues afterwards.
//
// A caller's requests enter all queues in one order, so two groups cannot wait for each other.
type group struct {
	members []*request
	// followsMember is set for each member whose payer has an earlier member, which is then all that blocks it.
	followsMember []bool
	isAnswered    bool
}

func (g *group) isRunnable() bool {
	for position, member := range g.members {
		if !g.isAnswered && (!member.hasInputs() || member.previous != nil && !g.followsMember[position]) {
			return false
		}
	}
	return true
}

// holdGroup makes requests of the count operations from index on, or refuses them all.
func (e *executor) holdGroup(current *call, index, count int, isCandidate []bool) {
	operations, cause := current.Operations[index:index+count], CauseNone
	for position := range operations {
		if !e.admission.checkFields(&operations[position]) {
			cause = CauseInvalid
		}
	}
	if cause != CauseNone || count == 1 || block.ValidateGroup(operations, len(e.env.View.Shards)) != nil {
		cause = CauseInvalid
	}
	held := e.callers[current.queueName]
	for position := 0; position < count && held != nil && cause == CauseNone; position++ {
		cause = held.checkCapacity(operations[position].From, count)
	}
	if cause != CauseNone {
		for position := range operations {
			e.answerOperation(current, index+position, e.refuseOperation(current, index+position, verdict{cause: cause}))
		}
		return
	}
	g := new(group)
	for position := range operations {
		operation, member := &operations[position], e.queueOperation(current, index+position)
		hasSamePayer := func(earlier block.Operation) bool { return earlier.From == operation.From }
		member.group, g.members = g, append(g.members, member)
		g.followsMember = append(g.followsMember, slices.ContainsFunc(operations[:position], hasSamePayer))
		if isCandidate[position] || operation.Kind == block.KindRefund {
			e.requestRead(member)
		}
	}
	// The group runs now if it can, ahead of the forward's later slices.
	e.runRequests(g.members[0])
}

// decideGroup answers every member, unless it returns what the group lacks.
func (e *executor) decideGroup(g *group) progress {
	current, answers := g.members[0].call, make([]receipt.Receipt, len(g.members))
	e.checkCaller(current)
	refusalCounts := e.env.ready.RefusalCounts
	var lacking progress
	var fresh []int
	for position, member := range g.members {
		if member.getOperation().GetStage() == block.StageFailed {
			answers[position] = e.newFailedMemberAnswer()
			continue
		}
		var result progress
		answers[position], result = e.checkInput(member)
		if result == needsExecution {
			answers[position], result = e.admitOperation(current, member.index, member)
		}
		switch result {
		case decided:
		case needsExecution, needsVerdict:
			fresh = append(fresh, position)
		case needsRead:
			e.requestRead(member)
			lacking = max(lacking, needsMembers)
		default:
			lacking = max(lacking, result)
		}
	}
	if lacking == decided && len(fresh) > 0 {
		lacking = e.executeFreshMembers(g, fresh, answers)
	}
	if lacking == decided && !g.hasRecoveredMember() { // A member that is refused as partly lost gets no record before its deadline.
		lacking = e.returnEscrows(g, answers)
	}
	if lacking != decided {
		e.env.ready.RefusalCounts = refusalCounts // The answers are discarded.
		return lacking
	}
	unifyRefusals(g.members[0].listOperations(), answers)
	if g.hasRecoveredMember() {
		markLostMembers(answers)
	}
	g.isAnswered = true
	for position, member := range g.members {
		answer, payer := answers[position], member.getOperation().From
		switch _, isRefused := current.refusedPayers[payer]; {
		case isRefused:
		case isTemporary(answer):
			current.refusePayer(payer, verdict{cause: CauseWaitTimeout})
		case answer.BlocksPayer(payer):
			current.refusePayer(payer, verdict{CauseLinkedUnknownPayer, answer.Account})
		}
		e.answerOperation(current, member.index, answer)
	}
	return decided
}

// executeFreshMembers sets the answers of the members at the positions fresh, which have passed admission. Any other
// member has been refused, or its ID has ended already.
func (e *executor) executeFreshMembers(g *group, fresh []int, answers []receipt.Receipt) progress {
	current, first, operations := g.members[0].call, g.members[0].index, slices.Clone(g.members[0].listOperations())
	if slices.ContainsFunc(answers, refusesGroup) || len(fresh) < len(operations) && (e.hasForbiddenMember(g) || g.hasRecoveredMember()) {
		return e.refuseFreshMembers(current, fresh, answers)
	}
	if current.mustWithhold(operations) {
		for position := range answers {
			answers[position] = withheld
		}
		return decided
	}
	if e.ordering.findLock(operations, g.members[0]) != nil {
		return needsPayerLock
	}
	switch result := e.sealer.prepareBlock(operations, current); {
	case result == decided:
		answers[fresh[0]] = e.refuseForBacklog(current, first+fresh[0])
		return e.refuseFreshMembers(current, fresh, answers)
	case result != needsExecution:
		return result
	case e.hasLostEscrow(operations, fresh):
		return needsBudget
	case e.sealer.dependsOnLead(operations):
		answers[fresh[0]] = e.refuseOperation(current, first+fresh[0], verdict{cause: CauseClockLead})
		return e.refuseFreshMembers(current, fresh, answers)
	case e.mustFollowFinalCredits(current, operations):
		return needsConfirmation
	}
	hasUnknownPayee := false
	for _, position := range fresh {
		member := &operations[position]
		hasUnknownPayee = hasUnknownPayee || e.admission.findUnknownPayee(member) != 0
		if hasUnknownPayee || member.Kind == block.KindRefund || member.Kind == block.KindCapture {
			*member = e.resolveOperation(member, g.members[position], new(block.Details))
		}
	}
	if len(fresh) < len(operations) {
		for _, position := range fresh {
			answers[position] = e.sealer.executeOperation(&operations[position], current.Forward) // It rejects a lone member.
		}
		return decided
	}
	if hasUnknownPayee || e.sealer.builder.DependsOnNewCredits(operations) {
		var result progress
		operations, result = e.prepareRejection(current, operations)
		if result != needsExecution {
			return result
		}
	}
	copy(answers, e.sealer.executeGroup(operations, current.Forward))
	return decided
}

// hasForbiddenMember reports whether a member would be refused for good if its ID had not ended. An earlier forward of the
// group may then have been refused, and its payers' later operations have run, so the other members must stay unrecorded.
func (e *executor) hasForbiddenMember(g *group) bool {
	return e.env.recordsFailures() && slices.ContainsFunc(g.members, func(member *request) bool {
		cause := e.admission.checkAccounts(member.call.Forward, member.index).cause
		return cause == CauseTreasury || cause == CauseTreasuryOnly || cause == CausePayeeClosed || cause == CauseNUL
	})
}

// refuseFreshMembers refuses the members at the positions fresh because of another one.
func (e *executor) refuseFreshMembers(current *call, fresh []int, answers []receipt.Receipt) progress {
	// If this leader is deposed, the group may be final in a later epoch.
	if !slices.ContainsFunc(answers, isTemporary) && !e.confirmer.isConfirmed(current) {
		return needsConfirmation
	}
	for _, position := range fresh {
		if answers[position].Status != receipt.StatusRefused {
			answers[position] = receipt.NewRefused(e.env.Shard, receipt.RefusalLinked)
		}
	}
	return decided
}

// refusesGroup reports whether a member's answer leaves its ID unused, or may. After a conflict another request has
// the ID, unless a failover drops it; routers and the SDK therefore do not resend that group.
func refusesGroup(answer receipt.Receipt) bool {
	return answer.Status == receipt.StatusRefused && answer.Refusal != receipt.RefusalConflict || isTemporary(answer)
}

func isTemporary(answer receipt.Receipt) bool { return answer.Refusal.IsTemporary() }

// unifyRefusals gives all refused members of a group a temporary refusal if one has, so that the caller resends them together.
// Otherwise it names an unknown payer in each receipt.RefusalLinked, which then blocks that member's payer too.
func unifyRefusals(operations []block.Operation, answers []receipt.Receipt) {
	temporary := slices.IndexFunc(answers, isTemporary)
	var unknownPayer block.AccountID
	for position := range answers {
		unknownPayer = cmp.Or(unknownPayer, answers[position].GetUnknownPayer(operations[position].From))
	}
	for position := range answers {
		if answer := &answers[position]; answer.Status == receipt.StatusRefused && temporary >= 0 {
			*answer = answers[temporary]
		} else if answer.Refusal == receipt.RefusalLinked {
			answer.Account = unknownPayer
		}
	}
}
