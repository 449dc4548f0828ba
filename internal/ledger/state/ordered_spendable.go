package state

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// GetFreeBalance returns that of the account id according to a read at o.Height.
func (o *OrderedState) GetFreeBalance(id block.AccountID) int64 {
	return new(o.readAccount(id)).getFreeBalance()
}

// GetSpendable returns the most that the account id could pay according to a read at o.Height.
func (o *OrderedState) GetSpendable(id block.AccountID) uint64 {
	return new(o.readAccount(id)).getSpendable()
}

// readAccount returns the account with the incoming money that it will keep.
func (o *OrderedState) readAccount(id block.AccountID) Account {
	account := o.State.GetAccount(id.Index(o.State.shardCount))
	projection, _ := o.projectCredits(slices.Values([]block.AccountID{id}))
	account.AddCredit(o.Incoming[id] - projection.GetExcess(id))
	return account
}
