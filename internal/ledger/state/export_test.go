package state

import (
	"bytes"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// SetAccount lets a test play an executor that changes an account outside the rules.
func (b *Builder) SetAccount(index uint64, account Account) {
	b.state.SetAccount(b.state.settings.Format, index, account)
}

// SetAccount writes an account as a block of format would.
func (s *State) SetAccount(format block.Format, index uint64, account Account) {
	s.settings.Format = format
	var update accountUpdate
	s.loadAccount(index, &update)
	update.Account = account
	s.storeAccount(&update)
}

// CountLongRecords returns the number of long records of the accounts and the holds, and the bytes of their used and free slots.
func (s *State) CountLongRecords() (count, byteCount int) {
	for _, array := range s.listArrays() {
		count += array.long.count
		for _, slab := range array.long.slabs {
			byteCount += len(slab.slots)
		}
	}
	return count, byteCount
}

// ResetInboxHeight lets a test play an executor that consumes a segment again.
func (b *Builder) ResetInboxHeight() { b.state.inboxHeight = 0 }

// ShiftTimestamp lets a test play an executor that runs operations at another time than its block's.
func (b *Builder) ShiftTimestamp(micros int64) { b.state.timestamp += block.Timestamp(micros) }

// FillRange makes the summary claim that the range of asset, which must exist, is full.
func (b *Builder) FillRange(asset block.AssetID) {
	b.state.upperRanges[asset].accountCount = asset.GetMaxAccountCount()
}

// ForgeNewRange returns a witness in which the first account of its last array, which the block adds, starts with balance.
func ForgeNewRange(encodedWitness []byte, balance uint64) ([]byte, error) {
	proof, err := decodeWitness(encodedWitness)
	if err != nil {
		return nil, err
	}
	ShortWords{balance}.write(proof.proofs[len(proof.proofs)-1].records)
	return proof.encode(), nil
}

// HasEqualMemory reports whether the arrays have the same bytes, which includes the free slots of long records.
func (s *State) HasEqualMemory(other *State) bool {
	return slices.EqualFunc(s.listArrays(), other.listArrays(), func(a, b *recordArray) bool {
		return bytes.Equal(a.records, b.records) && a.long.count == b.long.count &&
			slices.EqualFunc(a.long.slabs, b.long.slabs, func(a, b slab) bool { return a.freeSlot == b.freeSlot && bytes.Equal(a.slots, b.slots) })
	})
}

// CountOverlayGroups returns the number of groups of accounts that the Builder does not share.
func (b *Builder) CountOverlayGroups() int { return b.state.accounts.overlay.groups.count }

// CountOverlays returns the number of Builders that share the state's accounts, as of its last block.
func (s *State) CountOverlays() int { return len(s.accounts.overlays) }
