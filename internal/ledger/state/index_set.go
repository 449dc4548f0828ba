package state

import (
	"math/bits"
	"slices"
	"sync"
)

// indexSet is a hash set with linear probing. Its size follows the block and not the state, so it stays in
// the processor's cache.
type indexSet struct {
	// slots hold an index plus 1, or 0. Their count is a power of two.
	slots []uint32
}

var indexSetPool = sync.Pool{New: func() any { return new(indexSet) }}

// reset empties the set and makes room for maxCount members.
func (s *indexSet) reset(maxCount int) {
	slotCount := 2 << bits.Len(uint(maxCount))
	s.slots = slices.Grow(s.slots[:0], slotCount)[:slotCount]
	clear(s.slots)
}

// add inserts index and reports whether it was absent.
func (s *indexSet) add(index uint32) bool {
	const hashMultiplier = 0x9e3779b1 // 2^32 divided by the golden ratio
	slotCount := uint64(len(s.slots))
	for position := uint64(index*hashMultiplier) * slotCount >> 32; ; position = (position + 1) & (slotCount - 1) {
		switch s.slots[position] {
		case 0:
			s.slots[position] = index + 1
			return true
		case index + 1:
			return false
		}
	}
}
