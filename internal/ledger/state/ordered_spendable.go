package state

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// GetSpendable returns the most that the account id, which must exist, could pay according to a read at o.Height.
func (o *OrderedState) GetSpendable(id block.AccountID) uint64 {
	account := o.State.GetAccount(id.Index(o.State.shardCount))
	projection, _ := o.projectCredits(slices.Values([]block.AccountID{id}))
	account.AddCredit(o.Incoming[id] - projection.GetExcess(id))
	return account.getSpendable()
}
