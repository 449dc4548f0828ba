package state

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pollard-pay/pollard/internal/ledger/merkle"
	"github.com/pollard-pay/pollard/internal/platform/prefetch"
)

// accountGroupBytes is the size of merkle.GroupSize accounts, which is one cache line.
const accountGroupBytes = merkle.GroupSize * accountBytes

type accountGroup = [accountGroupBytes]byte

// overlay is a copy-on-write copy of a store's accounts, which a Builder uses instead of an array of its own. It holds only
// the groups in which the two differ, which are those of the blocks that one has executed and the other has not.
//
// Invariant: a group that groups lacks has the copy's value in base. Both sides add a group before they access it, and a group is
// removed only while it is equal on both. So the copy is exact whichever blocks either side executes, and in whichever order.
// See journal/shared-accounts.md.
type overlay struct {
	// mutex is held while base applies a block, and while the Builder replays one. The Builder's other methods take no lock, and
	// must not run during base's ApplyBody.
	mutex  sync.Mutex
	base   *recordArray
	groups groupTable
	// recordCount is the length of the copy.
	recordCount int
	// baseAccesses lists the records that base's running block has accessed.
	baseAccesses []uint32
	// isAbandoned is set once the Builder is unreachable. Until then, any task may still use it.
	isAbandoned atomic.Bool
}

// zeroGroup is never written.
var zeroGroup accountGroup

// getBaseGroup returns a group of base, which is zero past the array's end. The caller only reads it.
func (o *overlay) getBaseGroup(group uint32) *accountGroup {
	records, offset := o.base.records, int(group)*accountGroupBytes
	switch {
	case offset+accountGroupBytes <= len(records):
		return (*accountGroup)(records[offset:])
	case offset >= len(records):
		return &zeroGroup
	}
	padded := new(accountGroup)
	copy(padded[:], records[offset:])
	return padded
}

// getGroup returns a group of the copy. The caller only reads it.
func (o *overlay) getGroup(group uint32) *accountGroup {
	if own := o.groups.findGroup(group); own != nil {
		return own
	}
	return o.getBaseGroup(group)
}

// accessGroup returns a group of the copy in memory of its own, which stays valid until removeEqualGroups.
func (o *overlay) accessGroup(group uint32) *accountGroup {
	own, isNew := o.groups.findOrAddGroup(group)
	if isNew {
		*own = *o.getBaseGroup(group)
	}
	return own
}

func cutRecord(group *accountGroup, index uint32) []byte {
	return group[index%merkle.GroupSize*accountBytes:][:accountBytes]
}

// accessRecord is recordArray.accessRecord for the copy.
func (o *overlay) accessRecord(index uint32) []byte {
	o.recordCount = max(o.recordCount, int(index)+1)
	return cutRecord(o.accessGroup(index/merkle.GroupSize), index)
}

// copyGroups writes the group of each record at indexes to output.
func (o *overlay) copyGroups(output []byte, indexes []uint32) {
	for batch := range slices.Chunk(indexes, merkle.BatchSize) {
		o.groups.prefetchBuckets(batch)
		o.groups.prefetchValues(batch)
		for _, index := range batch {
			*(*accountGroup)(output) = *o.getGroup(index / merkle.GroupSize)
			output = output[accountGroupBytes:]
		}
	}
}

// prepareBaseAccess keeps the copy's value of a record that base may write next.
func (o *overlay) prepareBaseAccess(index uint32) {
	o.accessGroup(index / merkle.GroupSize)
	o.baseAccesses = append(o.baseAccesses, index)
}

// removeEqualGroups frees those groups of the records at indexes that base has too.
func (o *overlay) removeEqualGroups(indexes []uint32) {
	for batch := range slices.Chunk(indexes, merkle.BatchSize) {
		o.prefetchRecords(batch)
		o.groups.prefetchValues(batch)
		for _, index := range batch {
			group := index / merkle.GroupSize
			if own := o.groups.findGroup(group); own != nil && *own == *o.getBaseGroup(group) {
				o.groups.removeGroup(group)
			}
		}
	}
	o.groups.maybeShrink()
}

// prefetchRecords starts to load what an access of either side to the records at indexes needs first.
func (o *overlay) prefetchRecords(indexes []uint32) {
	o.groups.prefetchBuckets(indexes)
	prefetch.Elements(o.base.records, accountBytes, indexes)
}

// FinishShared is Finish for the state of a Builder. Once that has hashed the accounts, it drops its copy of them and reads the
// source's. Except for the methods that replay a block, it must then not be used during the source's ApplyBody, and
// its State cannot be cloned, written or read in ranges.
func (c *Cloner) FinishShared() *State {
	clone, base := c.Finish(), &c.source.accounts
	clone.pendingOverlay = &overlay{base: base, groups: newGroupTable(0), recordCount: base.LeafCount()}
	base.overlays = append(base.overlays, clone.pendingOverlay)
	runtime.AddCleanup(clone, func(o *overlay) { o.isAbandoned.Store(true) }, clone.pendingOverlay)
	return clone
}

// maybeShareAccounts requires that the state has applied no block since FinishShared.
func (s *State) maybeShareAccounts() {
	if s.pendingOverlay != nil {
		s.accounts.records, s.accounts.overlay, s.pendingOverlay = nil, s.pendingOverlay, nil
	}
}

// lockOverlays precedes a block of the array. It drops the overlays that nothing uses.
func (a *recordArray) lockOverlays() {
	a.overlays = slices.DeleteFunc(a.overlays, func(o *overlay) bool { return o.isAbandoned.Load() })
	for _, o := range a.overlays {
		o.mutex.Lock()
	}
}

// unlockOverlays follows the block.
func (a *recordArray) unlockOverlays() {
	for _, o := range a.overlays {
		o.removeEqualGroups(o.baseAccesses)
		o.baseAccesses = o.baseAccesses[:0]
		o.mutex.Unlock()
	}
}
