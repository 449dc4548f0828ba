package index

import "math/bits"

// A filter is a blocked Bloom filter. A block is one cache line that ends with its own checksum, so a
// probe costs one cache miss and verifies every bit that it relies on.
const (
	filterBlockBytes = 64
	filterBlockBits  = (filterBlockBytes - checksumBytes) * 8
	filterBlockKeys  = 30 // 16 bits per key
	filterProbeCount = 5

	// hashMultiplier is 2^64 divided by the golden ratio.
	hashMultiplier = 0x9e3779b97f4a7c15
)

// getFilterOffset returns the offset of key's block in a filter of blockCount blocks.
func getFilterOffset(key uint64, blockCount int) int {
	// Hashed keys map to blocks in key order, so a merge fills the filter sequentially.
	fraction := key << 1
	if key < HashedKeyBit {
		fraction = key * hashMultiplier
	}
	index, _ := bits.Mul64(fraction, uint64(blockCount))
	return int(index) * filterBlockBytes
}

func hashFilterKey(key uint64) uint64 { return (key ^ key>>29) * 0xbf58476d1ce4e5b9 }

// getFilterBit maps the top 12 bits of hash to a bit of a block.
func getFilterBit(hash uint64) uint64 { return hash >> 52 * filterBlockBits >> 12 }

func addToFilterBlock(block *[filterBlockBytes]byte, key uint64) {
	hash := hashFilterKey(key)
	for range filterProbeCount {
		bit := getFilterBit(hash)
		block[bit/8%filterBlockBytes] |= 1 << (bit % 8)
		hash <<= 12
	}
}

func isInFilterBlock(block *[filterBlockBytes]byte, key uint64) bool {
	hash, isSet := hashFilterKey(key), byte(1)
	for range filterProbeCount {
		bit := getFilterBit(hash)
		isSet &= block[bit/8%filterBlockBytes] >> (bit % 8)
		hash <<= 12
	}
	return isSet != 0
}
