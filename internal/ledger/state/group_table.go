package state

import (
	"math/bits"

	"github.com/pollard-pay/pollard/internal/ledger/merkle"
	"github.com/pollard-pay/pollard/internal/platform/prefetch"
)

const (
	minGroupBuckets = 16
	// chunkGroups values are allocated at a time.
	chunkGroups = 256
	// maxIdleGroups, about 3 MB, hold two full blocks. A table that has grown past that shrinks again.
	maxIdleGroups = 32 << 10
)

// groupTable is a hash table with linear probing from the index of a group to its accounts. A value keeps its address until it
// is removed or the table shrinks. A Go map could not be prefetched.
type groupTable struct {
	// The number of buckets is a power of two, and at least half of them are free.
	buckets []groupBucket
	shift   uint
	count   int
	// chunks has slotCount slots, of which freeSlots are unused.
	chunks    []*[chunkGroups]accountGroup
	slotCount uint32
	freeSlots []uint32
}

type groupBucket struct {
	// key is the group's index plus 1, or 0 in a free bucket.
	key, slot uint32
}

// newGroupTable returns a table with room for count groups.
func newGroupTable(count int) (t groupTable) {
	t.allocateBuckets(max(minGroupBuckets, 2<<bits.Len(uint(count))))
	return t
}

func (t *groupTable) allocateBuckets(bucketCount int) {
	t.buckets, t.shift = make([]groupBucket, bucketCount), uint(64-bits.TrailingZeros(uint(bucketCount)))
}

func (t *groupTable) getHomePosition(key uint32) uint32 {
	const hashMultiplier = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	return uint32(uint64(key) * hashMultiplier >> (t.shift & 63))
}

// findPosition returns the bucket of key, or the free one that it would take.
func (t *groupTable) findPosition(key uint32) uint32 {
	position := t.getHomePosition(key)
	for t.buckets[position].key != key && t.buckets[position].key != 0 {
		position = (position + 1) & uint32(len(t.buckets)-1)
	}
	return position
}

func (t *groupTable) getValue(slot uint32) *accountGroup {
	return &t.chunks[slot/chunkGroups][slot%chunkGroups]
}

// findGroup returns nil if the table lacks group.
func (t *groupTable) findGroup(group uint32) *accountGroup {
	if bucket := t.buckets[t.findPosition(group+1)]; bucket.key != 0 {
		return t.getValue(bucket.slot)
	}
	return nil
}

// findOrAddGroup returns a value with any content if isNew is set.
func (t *groupTable) findOrAddGroup(group uint32) (_ *accountGroup, isNew bool) {
	bucket := &t.buckets[t.findPosition(group+1)]
	if bucket.key != 0 {
		return t.getValue(bucket.slot), false
	}
	slot := t.allocateSlot()
	*bucket = groupBucket{key: group + 1, slot: slot}
	t.count++
	if 2*t.count > len(t.buckets) {
		t.growBuckets()
	}
	return t.getValue(slot), true
}

func (t *groupTable) growBuckets() {
	previous := t.buckets
	t.allocateBuckets(2 * len(previous))
	for _, bucket := range previous {
		if bucket.key != 0 {
			t.buckets[t.findPosition(bucket.key)] = bucket
		}
	}
}

func (t *groupTable) allocateSlot() (slot uint32) {
	if last := len(t.freeSlots) - 1; last >= 0 {
		slot, t.freeSlots = t.freeSlots[last], t.freeSlots[:last]
		return slot
	}
	if t.slotCount%chunkGroups == 0 {
		t.chunks = append(t.chunks, new([chunkGroups]accountGroup))
	}
	t.slotCount++
	return t.slotCount - 1
}

// removeGroup requires that the table has group. It moves back each later bucket whose probe would otherwise stop at the gap.
func (t *groupTable) removeGroup(group uint32) {
	gap, mask := t.findPosition(group+1), uint32(len(t.buckets)-1)
	t.freeSlots, t.count = append(t.freeSlots, t.buckets[gap].slot), t.count-1
	for position := (gap + 1) & mask; t.buckets[position].key != 0; position = (position + 1) & mask {
		if (position-t.getHomePosition(t.buckets[position].key))&mask >= (position-gap)&mask {
			t.buckets[gap], gap = t.buckets[position], position
		}
	}
	t.buckets[gap] = groupBucket{}
}

// maybeShrink returns the memory of a backlog that has ended.
func (t *groupTable) maybeShrink() {
	const minSparseness = 8
	if t.slotCount <= maxIdleGroups || t.count*minSparseness > int(t.slotCount) {
		return
	}
	smaller := newGroupTable(t.count)
	for _, bucket := range t.buckets {
		if bucket.key != 0 {
			value, _ := smaller.findOrAddGroup(bucket.key - 1)
			*value = *t.getValue(bucket.slot)
		}
	}
	*t = smaller
}

// prefetchBuckets takes the indexes of up to prefetchBatchSize records.
func (t *groupTable) prefetchBuckets(indexes []uint32) {
	var positions [prefetchBatchSize]uint32
	for offset, index := range indexes {
		positions[offset] = t.getHomePosition(index/merkle.GroupSize + 1)
	}
	prefetch.Items(t.buckets, positions[:len(indexes)])
}

// prefetchValues takes the indexes of up to merkle.BatchSize records.
func (t *groupTable) prefetchValues(indexes []uint32) {
	var buffer [merkle.BatchSize]*byte
	addresses := buffer[:0]
	for _, index := range indexes {
		if value := t.findGroup(index / merkle.GroupSize); value != nil {
			addresses = append(addresses, &value[0])
		}
	}
	sumBytes(addresses)
}
