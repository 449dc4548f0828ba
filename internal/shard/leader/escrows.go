package leader

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// A coordinator decides a group with remote members like any other: see block/escrow.go. Such a member has an open escrow exactly
// until it has a record on this shard, which the deadline can add whenever a block opens.

// newFailedMemberAnswer returns the answer for a member in block.StageFailed. Its node reports that of its own shard instead.
func (e *executor) newFailedMemberAnswer() receipt.Receipt {
	return receipt.Receipt{Status: receipt.StatusRejected, Result: block.ResultLinkedOperationFailed, Shard: e.env.Shard}
}

// hasLostEscrow reports whether an admitted member at one of positions has lost its escrow since. It must then be decided again.
func (e *executor) hasLostEscrow(operations []block.Operation, positions []int) bool {
	return slices.ContainsFunc(positions, func(position int) bool { return e.sealer.builder.LacksEscrow(&operations[position]) })
}

// returnEscrows takes the answers of a group. If that is refused for good, it rejects the remote members, which returns their escrows.
func (e *executor) returnEscrows(g *group, answers []receipt.Receipt) progress {
	current, operations := g.members[0].call, g.members[0].listOperations()
	var positions []int
	for position := range operations {
		if member := &operations[position]; answers[position].Status == receipt.StatusRefused && member.GetStage() == block.StagePayout && !e.sealer.builder.LacksEscrow(member) {
			positions = append(positions, position)
		}
	}
	if len(positions) == 0 || slices.ContainsFunc(answers, isTemporary) || isOnlyDenied(answers) {
		return decided
	}
	switch result := e.sealer.prepareBlock(operations, current); {
	case result == decided:
		answers[positions[0]] = e.refuseForBacklog(current, g.members[positions[0]].index)
		return decided
	case result != needsExecution:
		return result
	case e.hasLostEscrow(operations, positions):
		return needsBudget
	}
	for _, position := range positions {
		member := operations[position]
		if answers[position].Refusal == receipt.RefusalAccountClosed {
			member.Details = new(*member.Details)
			member.Details.Resolved.ClosedPayee = answers[position].Account
		}
		answers[position] = e.sealer.executeOperation(&member, current.Forward) // It rejects a lone member.
	}
	return decided
}

// isOnlyDenied reports whether the group with answers is refused to this caller and no member has ended, so that another may complete it.
func isOnlyDenied(answers []receipt.Receipt) bool {
	return slices.ContainsFunc(answers, func(answer receipt.Receipt) bool { return answer.Refusal.IsDenial() }) &&
		!slices.ContainsFunc(answers, func(answer receipt.Receipt) bool { return answer.Status != receipt.StatusRefused })
}

// checkEscrowAccess returns the cause for which the operation of current at index may not learn that its ID has the receipt outcome,
// if any. With that receipt a node goes on to pay or to end the escrow, and the coordinator knows nothing of the payer.
func (e *executor) checkEscrowAccess(current *call, index int, outcome *receipt.Receipt) verdict {
	switch operation := &current.Operations[index]; {
	case !outcome.IsEscrow:
		return verdict{}
	case operation.Kind == block.KindCancel:
		return e.admission.checkAccounts(current.Forward, index)
	default:
		return e.admission.checkScope(current.Forward, operation)
	}
}
