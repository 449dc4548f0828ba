package leader

import (
	"cmp"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// A forced payment may repay the debt of a closed account. Only the leader of that account's shard knows the debt after
// every accepted repayment, so the payer must be on the same shard. See journal/repayments-overpay-closed-account.md.

// isRepayment reports whether the admission of operation depends on its payee's debt.
func (a *admission) isRepayment(operation *block.Operation) bool {
	view := cmp.Or(a.env.NodeView, a.env.View)
	return operation.GetDetails().Force && operation.To.Shard(len(view.Shards)) == a.env.Shard && a.env.View.HasAccount(operation.To) &&
		view.IsClosed(operation.To) && chain.GetBlockFormat(a.env.View.Config) >= block.Format4
}

// isWithinDebt reports whether the payee of operations[index] owes its amount after the earlier members of its linked group.
func (a *admission) isWithinDebt(operations []block.Operation, index int) bool {
	repayment := &operations[index]
	return repayment.Amount <= a.builder.ComputeDebtAfter(operations[index-int(repayment.Details.Link.Index):index], repayment.To)
}
