package state

import (
	"math/bits"
	"slices"
)

const (
	radixBits = 8
	// minRadixSortCount is the length from which a radix sort is faster than comparisons.
	minRadixSortCount = 128
)

// sortAccesses sets sortKeys.
func (c *recordChanges) sortAccesses() {
	keys := c.sortKeys[:0]
	for position, index := range c.indexes {
		keys = append(keys, uint64(index)<<32|uint64(position))
	}
	if len(keys) < minRadixSortCount {
		slices.Sort(keys)
	} else {
		c.spareKeys = slices.Grow(c.spareKeys[:0], len(keys))[:len(keys)]
		for shift := 32; shift < 32+bits.Len(uint(c.leafCount)); shift += radixBits {
			sortByDigit(c.spareKeys, keys, shift)
			keys, c.spareKeys = c.spareKeys, keys
		}
	}
	c.sortKeys = slices.CompactFunc(keys, func(a, b uint64) bool { return a>>32 == b>>32 })
}

// sortByDigit is a stable sort by the radixBits from shift on.
func sortByDigit(destination, source []uint64, shift int) {
	var offsets [1 << radixBits]uint32
	for _, key := range source {
		offsets[uint8(key>>shift)]++
	}
	var start uint32
	for digit, count := range offsets {
		offsets[digit] = start
		start += count
	}
	for _, key := range source {
		offset := &offsets[uint8(key>>shift)]
		destination[*offset] = key
		*offset++
	}
}
