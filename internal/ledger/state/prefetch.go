package state

import "github.com/pollard-pay/pollard/internal/ledger/block"

// prefetchBatchSize is the number of accounts that are loaded together. Their cache lines and page translations must
// stay in the processor until they are used, which those of a whole block do not.
const prefetchBatchSize = 128

// prefetcher loads accounts into the processor's cache. Its cache misses overlap, whereas execution would wait for
// each in turn.
type prefetcher struct {
	state     *State
	addresses [prefetchBatchSize]*byte
	count     int
}

func (p *prefetcher) addAccount(id block.AccountID) {
	s := p.state
	if index := id.Index(s.shardCount); index < s.accountCount && s.GetAccountID(index) == id && !s.accounts.isPartial() {
		p.addresses[p.count] = &s.accounts.records[index*accountBytes]
		if p.count++; p.count == prefetchBatchSize {
			p.loadAccounts()
		}
	}
}

func (p *prefetcher) loadAccounts() {
	sumBytes(p.addresses[:p.count])
	p.count = 0
}

// PrefetchAccounts loads the payers and payees of a few hundred operations at most, which are about to run.
func (s *State) PrefetchAccounts(operations []block.Operation) {
	p := prefetcher{state: s}
	for index := range operations {
		p.addAccount(operations[index].From)
		p.addAccount(operations[index].To)
	}
	p.loadAccounts()
}

func (s *State) prefetchPayees(credits []block.Credit) {
	p := prefetcher{state: s}
	for index := range credits {
		p.addAccount(credits[index].To)
	}
	p.loadAccounts()
}

// sumBytes is not inlined, so the compiler cannot remove its loads.
//
//go:noinline
func sumBytes(addresses []*byte) (sum byte) {
	for _, address := range addresses {
		sum += *address
	}
	return sum
}
