package leader

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// A refusal leaves no record. If its reply is lost, the router resends the operation, which runs if the cause has gone by
// then. So after such a refusal a forward executes nothing more of that payer, and leaves it unanswered. The router's
// next forward has those operations again, and has the refused one ahead of them unless the refusal has arrived.

// withheld is the answer that no reply carries.
var withheld = receipt.Receipt{Status: receipt.StatusNotFound}

// mayRunInResend reports whether operation may run in a later forward, although answer is not a temporary refusal.
func mayRunInResend(operation *block.Operation, answer *receipt.Receipt) bool {
	if answer.Status != receipt.StatusRefused {
		return answer.Status == withheld.Status
	}
	// A conflict ends only if the block with the other request is dropped, and then so is every later operation.
	if answer.Refusal == receipt.RefusalConflict {
		return false
	}
	// Once another call ends the ID of a group's refused member, the other members run and are rejected.
	return answer.Refusal == receipt.RefusalUnknownAccount || answer.Refusal == receipt.RefusalArchived ||
		answer.Refusal == receipt.RefusalAccountClosed && operation.GetDetails().Force ||
		operation.GetDetails().Link.Count > 0 && answer.Refusal != receipt.RefusalInvalid && !answer.Refusal.IsTemporary()
}

func (c *call) withholdPayer(payer block.AccountID) {
	if c.withheldPayers == nil {
		c.withheldPayers = make(map[block.AccountID]bool)
	}
	c.withheldPayers[payer] = payer != 0
}

// mustWithhold reports whether the payer of one of operations has to wait for the next forward.
func (c *call) mustWithhold(operations []block.Operation) bool {
	return c.withheldPayers != nil && slices.ContainsFunc(operations, func(operation block.Operation) bool { return c.withheldPayers[operation.From] })
}

// needsResend reports whether the router is told to send the next forward now, instead of after its retry delay.
func (e *executor) needsResend(current *call) bool {
	return current.withheldCount > 0 && current.decidedCount == len(current.Operations) && chain.GetActiveVersion(e.env.View.Config) >= version.V4
}
