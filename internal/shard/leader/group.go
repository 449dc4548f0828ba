package leader

import (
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
		if !g.isAnswered && (!member.hasInputs() || member.isBlocked && !g.followsMember[position]) {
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
	} else if held := e.callers[current.Caller]; held != nil && held.count+count > maxHeldOperations {
		cause = CauseHeldOperations
	}
	if cause != CauseNone {
		for position := range operations {
			e.answerOperation(current, index+position, e.refuseOperation(current, index+position, verdict{cause: cause}))
		}
		return
	}
	g := new(group)
	for position := range operations {
		operation, member := &operations[position], e.holdOperation(current, index+position)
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
		var result progress
		if answers[position], result = e.checkInput(member); result == needsExecution {
			answers[position], result = e.admitOperation(current, member.index, member)
		}
		switch result {
		case decided:
		case needsExecution:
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
	if lacking != decided {
		e.env.ready.RefusalCounts = refusalCounts // The answers are discarded.
		return lacking
	}
	unifyRefusals(answers)
	g.isAnswered = true
	for position, member := range g.members {
		if _, isRefused := current.refusedPayers[member.getOperation().From]; !isRefused && isTemporary(answers[position]) {
			current.refusePayer(member.index, verdict{cause: CauseWaitTimeout})
		}
		e.answerOperation(current, member.index, answers[position])
	}
	return decided
}

// executeFreshMembers sets the answers of the members at the positions fresh, which have passed admission. Any other
// member has been refused, or its ID has ended already.
func (e *executor) executeFreshMembers(g *group, fresh []int, answers []receipt.Receipt) progress {
	current, first := g.members[0].call, g.members[0].index
	operations := slices.Clone(current.Operations[first : first+len(g.members)])
	if !slices.ContainsFunc(answers, refusesGroup) {
		if current.mustWithhold(operations) {
			for position := range answers {
				answers[position] = withheld
			}
			return decided
		}
		if result := e.sealer.prepareBlock(operations, current); result == decided {
			answers[fresh[0]] = e.refuseForBacklog(current, first+fresh[0])
		} else if result != needsExecution {
			return result
		}
	}
	if !slices.ContainsFunc(answers, refusesGroup) && e.sealer.dependsOnLead(operations) {
		answers[fresh[0]] = e.refuseOperation(current, first+fresh[0], verdict{cause: CauseClockLead})
	}
	if slices.ContainsFunc(answers, refusesGroup) {
		// If this leader is deposed, the group may be final in a later epoch.
		if !slices.ContainsFunc(answers, isTemporary) && !e.confirmer.isConfirmed(current) {
			return needsConfirmation
		}
		for _, other := range fresh {
			if answers[other].Status != receipt.StatusRefused {
				answers[other] = receipt.NewRefused(e.env.Shard, receipt.RefusalLinked)
			}
		}
		return decided
	}
	for _, position := range fresh {
		if kind := operations[position].Kind; kind == block.KindRefund || kind == block.KindCapture {
			operations[position] = e.resolveOperation(&operations[position], g.members[position])
		}
	}
	if len(fresh) < len(operations) {
		for _, position := range fresh {
			answers[position] = e.sealer.executeOperation(&operations[position], current.Forward) // It rejects a lone member.
		}
		return decided
	}
	if !e.confirmer.isConfirmed(current) && e.sealer.builder.DependsOnNewCredits(operations) {
		return needsConfirmation
	}
	copy(answers, e.sealer.executeGroup(operations, current.Forward))
	return decided
}

// refusesGroup reports whether a member's answer leaves its ID unused, or may. After a conflict another request has
// the ID, unless a failover drops it; routers and the SDK therefore do not resend that group.
func refusesGroup(answer receipt.Receipt) bool {
	return answer.Status == receipt.StatusRefused && answer.Refusal != receipt.RefusalConflict || isTemporary(answer)
}

func isTemporary(answer receipt.Receipt) bool { return answer.Refusal.IsTemporary() }

// unifyRefusals gives all refused members of a group a temporary refusal if one has, so that the caller resends them together.
func unifyRefusals(answers []receipt.Receipt) {
	temporary := slices.IndexFunc(answers, isTemporary)
	for position := 0; position < len(answers) && temporary >= 0; position++ {
		if answers[position].Status == receipt.StatusRefused {
			answers[position] = answers[temporary]
		}
	}
}
