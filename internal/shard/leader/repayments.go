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

// isWithinDebt reports whether the payee of operations[index] owes its amount, and those that the earlier members of its
// linked group repay.
func (a *admission) isWithinDebt(operations []block.Operation, index int) bool {
	payee := operations[index].To
	debt := a.builder.GetAccount(payee.Index(len(a.env.View.Shards))).Overdrawn
	for position := index - int(operations[index].Details.Link.Index); position <= index; position++ {
		if member := &operations[position]; member.To == payee {
			if member.Amount > debt {
				return false
			}
			debt -= member.Amount
		}
	}
	return true
}
