package convert

import (
	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// BuildAccount returns the public form of an existing account.
func BuildAccount(result query.AccountResult) *pollardv1.Account {
	account := &pollardv1.Account{
		Id: uint64(result.ID), Balance: result.Balance, Incoming: result.Incoming, Held: result.Held,
		Available: result.GetAvailable(), Frozen: result.Frozen, Treasury: result.Treasury, Closed: result.Closed,
		Overdrawn: result.Overdrawn, OverdraftLimit: result.OverdraftLimit, DailyDebits: result.DailyDebits, DailyDebitsDay: result.FormatDebitDay(),
	}
	if result.HasDailyLimit {
		account.DailyDebitLimit = new(result.DailyDebitLimit)
	}
	return account
}

// ListClosedAccounts returns the IDs of those of accounts that are closed.
func ListClosedAccounts(accounts []*pollardv1.Account) (ids []block.AccountID) {
	for _, account := range accounts {
		if account.GetClosed() {
			ids = append(ids, block.AccountID(account.GetId()))
		}
	}
	return ids
}
