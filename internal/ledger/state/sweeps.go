package state

import "github.com/pollard-pay/pollard/internal/ledger/block"

// A sweep is a transfer with UpTo. Its shortfall ends the ID as a rejection does, and so must rest on ordered state too.
// See journal/card-holds-and-sweeps.md.

// limitToAvailable returns what the sweep pays from the account at index, and records its shortfall.
func (s *State) limitToAvailable(sweep *block.Operation, index uint64, resolved *block.Resolved) uint64 {
	var payer accountUpdate
	s.loadAccount(index, &payer)
	amount := min(sweep.Amount, payer.GetAvailable())
	resolved.Shortfall = sweep.Amount - amount
	if resolved.Shortfall != 0 {
		s.copyAsOfHeight(sweep, resolved)
	}
	return amount
}

// getFreeBalance is GetAvailable without its lower bound of 0.
func (a *Account) getFreeBalance() int64 {
	return int64(a.Balance) - int64(min(a.Overdrawn+a.Held, block.MaxAmount))
}

// FreeBalances has the balance of some accounts, less their debts and holds.
type FreeBalances map[block.AccountID]int64

// ListShortPayers returns the tentative free balance of each payer whose sweep in group may have a shortfall.
func (b *Builder) ListShortPayers(group []block.Operation) (payers FreeBalances) {
	for index := range group {
		if sweep := &group[index]; sweep.GetDetails().UpTo && b.dependsOnFunds(group, index) {
			if payers == nil {
				payers = make(FreeBalances)
			}
			payers[sweep.From] = new(b.getPayer(sweep)).getFreeBalance()
		}
	}
	return payers
}
