package leader

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

func (e *environment) hasLostBlocks() bool { return chain.HasLostBlocks(e.View.Config, e.Shard) }

// markLostPayerCandidates also sets isCandidate for each of operations, a slice, whose ID a lost account may have paid under.
func (e *executor) markLostPayerCandidates(operations []block.Operation) {
	var isCandidate [sliceOperations]bool
	for offset := range operations {
		e.keys[offset] = block.NewLostPayerKey(operations[offset].ID)
	}
	e.env.MarkCandidates(e.keys[:len(operations)], 0, isCandidate[:])
	for offset := range operations {
		e.isCandidate[offset] = e.isCandidate[offset] || isCandidate[offset]
	}
}

// A substitute keeps only those members of a linked group that have paid another shard. One of them shows that the whole group has
// run, so no answer to its resend may say that the group has failed.

// hasRecoveredMember reports whether the group has run in a lost block. Every member must have its input.
func (g *group) hasRecoveredMember() bool {
	return slices.ContainsFunc(g.members, func(member *request) bool {
		input, operation := member.input, member.getOperation()
		switch {
		case input == nil:
			return false
		case input.Recorded == nil: // A hold is known by its recovered capture.
			return operation.Kind == block.KindHold && input.Outcome.Refusal == receipt.RefusalPartlyLost
		}
		return input.Recorded.IsRecovered() && input.Recorded.Result == block.ResultOK && input.Recorded.IsRecoveredFrom(operation)
	})
}

// markLostMembers takes the answers of a group with a recovered member, and replaces those that would deny its execution.
func markLostMembers(answers []receipt.Receipt) {
	for position, answer := range answers {
		if answer.Refusal == receipt.RefusalLinked || answer.Result == block.ResultLinkedOperationFailed || answer.Result == block.ResultExpired {
			answers[position] = receipt.NewRefused(answer.Shard, receipt.RefusalPartlyLost)
		}
	}
}
