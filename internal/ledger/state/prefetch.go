package state

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/merkle"
	"github.com/pollard-pay/pollard/internal/platform/prefetch"
)

// prefetchBatchSize is the number of accounts that are loaded together. Their cache lines and page translations must
// stay in the processor until they are used, which those of a whole block do not.
const prefetchBatchSize = 128

// prefetcher loads records into the processor's cache. Its cache misses overlap, whereas execution would wait for
// each in turn.
type prefetcher struct {
	state *State
	array *recordArray
	// overlays are those of array while a block holds their mutexes. Otherwise their Builders may be changing them.
	overlays  []*overlay
	positions [prefetchBatchSize]uint32
	count     int
}

func (p *prefetcher) addAccount(id block.AccountID) {
	s := p.state
	if index := id.Index(s.shardCount); index < s.accountCount && s.GetAccountID(index) == id {
		p.addRecord(index)
	}
}

func (p *prefetcher) addRecord(position uint64) {
	p.positions[p.count] = uint32(position)
	p.count++
	if p.count == prefetchBatchSize {
		p.loadRecords()
	}
}

// loadRecords loads first the fixed records, and then the long ones.
func (p *prefetcher) loadRecords() {
	var buffer [2 * prefetchBatchSize]*byte
	array, addresses := p.array, buffer[:0]
	for _, dependent := range p.overlays {
		dependent.groups.prefetchBuckets(p.positions[:p.count])
	}
	if array.overlay != nil {
		array.overlay.prefetchRecords(p.positions[:p.count])
	} else {
		prefetch.Elements(array.records, array.recordBytes, p.positions[:p.count])
	}
	for index := 0; index < p.count && array.long.count > 0; index++ {
		if handle, isLong := array.findLongHandle(array.getRecordAt(int(p.positions[index]))); isLong {
			slot := array.long.getSlot(handle)
			addresses = append(addresses, &slot[0], &slot[len(slot)-1])
		}
	}
	sumBytes(addresses)
	p.count = 0
}

// PrefetchAccounts loads the payers and payees of a few hundred operations at most, which are about to run, and the holds that
// executed ones name.
func (s *State) PrefetchAccounts(operations []block.Operation) {
	if s.accounts.isPartial() {
		return
	}
	p := prefetcher{state: s, array: &s.accounts, overlays: s.accounts.overlays}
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
	p.loadRecords()
	p.array, p.overlays = &s.holds, nil
	for index := 0; index < len(operations) && s.holdSlotCount > 0; index++ {
		if slot := operations[index].GetDetails().Resolved.HoldSlot; slot != 0 && slot <= uint64(s.holds.LeafCount()) {
			p.addRecord(slot - 1)
		}
	}
	p.loadRecords()
}

func (s *State) prefetchPayees(credits []block.Credit) {
	if s.accounts.isPartial() {
		return
	}
	p := prefetcher{state: s, array: &s.accounts, overlays: s.accounts.overlays}
	for index := range credits {
		p.addAccount(credits[index].To)
	}
	p.loadRecords()
}

// prefetchHashes loads the hashes of the long records whose markers are in leaves.
func (h longHashes) prefetchHashes(format *leafFormat, leaves []byte) {
	var buffer [prefetchBatchSize]*byte
	addresses := buffer[:0]
	for ; len(leaves) > 0 && len(addresses) < len(buffer); leaves = leaves[merkle.LeafBytes:] {
		if handle, isLong := format.findLongHandle(leaves); isLong {
			addresses = append(addresses, &h.getHash(handle)[0])
		}
	}
	sumBytes(addresses)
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

// GetAccounts sets accounts[i] to GetAccount(indexes[i]). Their cache misses overlap.
func (s *State) GetAccounts(indexes []uint64, accounts []Account) {
	p := prefetcher{state: s, array: &s.accounts}
	for first := 0; first < len(indexes); first += prefetchBatchSize {
		batch := indexes[first:min(first+prefetchBatchSize, len(indexes))]
		for _, index := range batch {
			if index < s.accountCount && !s.accounts.isPartial() {
				p.addRecord(index)
			}
		}
		p.loadRecords()
		for position, index := range batch {
			accounts[first+position] = s.GetAccount(index)
		}
	}
}
