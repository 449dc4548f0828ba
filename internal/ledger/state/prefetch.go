package state

import "github.com/pollard-pay/pollard/internal/ledger/block"

// prefetchBatchSize is the number of accounts that are loaded together. Their cache lines and page translations must
// stay in the processor until they are used, which those of a whole block do not.
const prefetchBatchSize = 128

// prefetcher loads records into the processor's cache. Its cache misses overlap, whereas execution would wait for
// each in turn.
type prefetcher struct {
	state     *State
	addresses [prefetchBatchSize]*byte
	count     int
}

func (p *prefetcher) addAccount(id block.AccountID) {
	s := p.state
	if index := id.Index(s.shardCount); index < s.accountCount && s.GetAccountID(index) == id && !s.accounts.isPartial() {
		p.addAddress(&s.accounts.records[index*accountBytes])
	}
}

func (p *prefetcher) addAddress(address *byte) {
	p.addresses[p.count] = address
	p.count++
	if p.count == prefetchBatchSize {
		p.loadAddresses()
	}
}

func (p *prefetcher) loadAddresses() {
	sumBytes(p.addresses[:p.count])
	p.count = 0
}

// PrefetchAccounts loads the payers and payees of a few hundred operations at most, which are about to run.
func (s *State) PrefetchAccounts(operations []block.Operation) {
	p := prefetcher{state: s}
	for index := range operations {
		p.addAccount(operations[index].From)
		p.addAccount(operations[index].To)
		if details := operations[index].Details; details != nil {
			p.addAccount(details.Resolved.Account)
			for _, leg := range details.Legs {
				p.addAccount(leg.To)
			}
		}
	}
	p.loadAddresses()
	if s.holdSlotCount > 0 && !s.holds.isPartial() {
		p.loadHolds(operations)
	}
}

// loadHolds loads the holds that executed operations name: first their fixed records, and then the long ones.
func (p *prefetcher) loadHolds(operations []block.Operation) {
	holds := &p.state.holds
	visitRecords := func(visit func(record []byte)) {
		for index := range operations {
			if slot := operations[index].GetDetails().Resolved.HoldSlot; slot != 0 && slot <= uint64(holds.LeafCount()) {
				visit(holds.getRecordAt(int(slot - 1)))
			}
		}
		p.loadAddresses()
	}
	visitRecords(func(record []byte) { p.addAddress(&record[0]) })
	visitRecords(func(record []byte) {
		if handle, isLong := holds.findLongHandle(record); isLong {
			p.addAddress(&holds.long.getSlot(handle)[0])
		}
	})
}

func (s *State) prefetchPayees(credits []block.Credit) {
	p := prefetcher{state: s}
	for index := range credits {
		p.addAccount(credits[index].To)
	}
	p.loadAddresses()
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
