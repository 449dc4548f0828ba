package index

import (
	"encoding/binary"
	"math/bits"
	"runtime"
)

// A filter is a blocked Bloom filter. A block is one cache line that ends with its own checksum, so a
// probe costs one cache miss and verifies every bit that it relies on.
const (
	filterBlockBytes = 64
	filterBlockKeys  = 28
	// A key sets one bit in each of a block's first filterWordCount 64-bit words.
	filterWordCount = 6
	filterWrapCount = 8

	// hashMultiplier is 2^64 divided by the golden ratio.
	hashMultiplier = 0x9e3779b97f4a7c15
)

// getFilterOffset returns the offset of key's block in the table's filter.
func (i *TableInfo) getFilterOffset(key uint64) int {
	// Hashed keys map to blocks in key order, so a merge fills the filter sequentially. A part has only a
	// range of them, which wraps around its filter often enough to fill it evenly.
	fraction := key << 1 * uint64(max(1, filterWrapCount*i.PartCount))
	if key < HashedKeyBit {
		fraction = key * hashMultiplier
	}
	index, _ := bits.Mul64(fraction, uint64(i.FilterBlockCount))
	return int(index) * filterBlockBytes
}

func hashFilterKey(key uint64) uint64 { return (key ^ key>>29) * 0xbf58476d1ce4e5b9 }

// addToFilter adds the keys of one page. It first loads their blocks in a loop without stores or dependencies, so that
// the cache misses overlap.
func (i *TableInfo) addToFilter(filter []byte, keys []uint64) {
	var blocks [pageEntries]*[filterBlockBytes]byte
	for index, key := range keys {
		blocks[index] = (*[filterBlockBytes]byte)(filter[i.getFilterOffset(key):])
	}
	var sum byte
	for _, block := range blocks[:len(keys)] {
		sum += block[0]
	}
	runtime.KeepAlive(sum)
	for index, key := range keys {
		addToFilterBlock(blocks[index], key)
	}
}

func addToFilterBlock(block *[filterBlockBytes]byte, key uint64) {
	hash := hashFilterKey(key)
	for offset := 0; offset < filterWordCount*8; offset += 8 {
		word := block[offset : offset+8]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|1<<(hash>>58))
		hash <<= 6
	}
}

func isInFilterBlock(block *[filterBlockBytes]byte, key uint64) bool {
	hash, isSet := hashFilterKey(key), uint64(1)
	for offset := 0; offset < filterWordCount*8; offset += 8 {
		isSet &= binary.LittleEndian.Uint64(block[offset:offset+8]) >> (hash >> 58)
		hash <<= 6
	}
	return isSet != 0
}
