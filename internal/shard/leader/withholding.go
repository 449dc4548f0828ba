package leader

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// This file has the rules of cluster version 4 for failures whose cause can lapse. Version 5 records those as rejections.
//
// A refusal leaves no record. If its reply is lost, the router resends the operation, which runs if the cause has gone by
// then. So after such a refusal a forward executes nothing more of that payer, and leaves it unanswered. The router's
// next forward has those operations again, and has the refused one ahead of them unless the refusal has arrived.

// withholding is the state of one call. decidedCount includes withheldCount.
type withholding struct {
	withheldPayers              map[block.AccountID]bool
	decidedCount, withheldCount int
}

// withheld is the answer that no reply carries.
var withheld = receipt.Receipt{Status: receipt.StatusNotFound}

// withholdAnswer takes each answer of current, and reports whether it is withheld.
func (e *executor) withholdAnswer(current *call, operation *block.Operation, answer *receipt.Receipt) bool {
	current.decidedCount++
	isWithheld := answer.Status == withheld.Status
	if !isWithheld && (answer.Status != receipt.StatusRefused || e.env.recordsFailures() || !mayRunInResend(operation, answer)) {
		return false
	}
	if current.withheldPayers == nil {
		current.withheldPayers = make(map[block.AccountID]bool)
	}
	current.withheldPayers[operation.From] = operation.From != 0
	if isWithheld {
		current.withheldCount++
		if current.needsResend() {
			e.queueReply(current)
		}
	}
	return isWithheld
}

// mayRunInResend reports whether operation may run in a later forward, although refused is not a temporary refusal.
func mayRunInResend(operation *block.Operation, refused *receipt.Receipt) bool {
	// A conflict ends only if the block with the other request is dropped, and then so is every later operation.
	if refused.Refusal == receipt.RefusalConflict {
		return false
	}
	// Once another call ends the ID of a group's refused member, the other members run and are rejected.
	return refused.Refusal == receipt.RefusalUnknownAccount ||
		refused.Refusal == receipt.RefusalAccountClosed && operation.GetDetails().Force ||
		operation.GetDetails().Link.Count > 0 && refused.Refusal != receipt.RefusalInvalid && !refused.Refusal.IsTemporary()
}

// mustWithhold reports whether the payer of one of operations has to wait for the next forward.
func (c *call) mustWithhold(operations []block.Operation) bool {
	return c.withheldPayers != nil && slices.ContainsFunc(operations, func(operation block.Operation) bool { return c.withheldPayers[operation.From] })
}

// needsResend reports whether the router is told to send the next forward now, instead of after its retry delay.
func (c *call) needsResend() bool {
	return c.withheldCount > 0 && c.decidedCount == len(c.Operations)
}

// isWithinDebt reports whether the payee of the repayment operations[index] owes its amount after the earlier members of its
// linked group.
func (a *admission) isWithinDebt(operations []block.Operation, index int) bool {
	repayment := &operations[index]
	return repayment.Amount <= a.builder.ComputeDebtAfter(operations[index-int(repayment.Details.Link.Index):index], repayment.To)
}
