package batchhash

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/prysmaticlabs/gohashtree"
)

const (
	// PairBytes is the size of two hashes, which is the input of a Merkle tree's node.
	PairBytes = 2 * sha256.Size
	// PairLaneCount pairs are hashed at once, so callers do best with multiples of it.
	PairLaneCount = 32
	// minPairLanes is the count from which the kernel is faster than hashing the pairs one by one.
	minPairLanes = 7
)

var consecutiveIndexes = func() (indexes [PairLaneCount]uint32) {
	for lane := range indexes {
		indexes[lane] = uint32(lane)
	}
	return indexes
}()

// HashPairs writes the SHA-256 hash of each PairBytes of input to output, which may start where input starts.
func HashPairs(output, input []byte) {
	for len(input) > 0 {
		count := min(len(input)/PairBytes, PairLaneCount)
		hashes, pairs := output[:count*sha256.Size], input[:count*PairBytes]
		if hasKernel && count >= minPairLanes {
			hashPaddedLanes(hashes, pairs, consecutiveIndexes[:count])
		} else {
			hashWithLibrary(hashes, pairs)
		}
		output, input = output[len(hashes):], input[len(pairs):]
	}
}

// HashPairsAt sets, for each of indexes, the hash at that index of output to that of the pair at that index of input. The
// arrays must not overlap.
func HashPairsAt(output, input []byte, indexes []uint32) {
	for batch := range slices.Chunk(indexes, PairLaneCount) {
		if hasKernel && len(batch) >= minPairLanes {
			hashPaddedLanes(output, input, batch)
		} else {
			hashGathered(output, input, batch)
		}
	}
}

// hashPaddedLanes takes 1 to PairLaneCount indexes. The spare lanes repeat the last one.
func hashPaddedLanes(output, input []byte, indexes []uint32) {
	if highest := int(slices.Max(indexes)); highest >= len(input)/PairBytes || highest >= len(output)/sha256.Size {
		panic(fmt.Sprintf("pair index %d is outside an input of %d bytes or an output of %d", highest, len(input), len(output)))
	}
	var lanes [PairLaneCount]uint32
	for lane := copy(lanes[:], indexes); lane < len(lanes); lane++ {
		lanes[lane] = lanes[lane-1]
	}
	hashPairLanes(output, input, &lanes)
}

var gatherBuffers = sync.Pool{New: func() any { return new([PairLaneCount * PairBytes]byte) }}

// hashGathered is hashPaddedLanes without the kernel.
func hashGathered(output, input []byte, indexes []uint32) {
	buffer := gatherBuffers.Get().(*[PairLaneCount * PairBytes]byte)
	defer gatherBuffers.Put(buffer)
	pairs := buffer[:0]
	for _, index := range indexes {
		pairs = append(pairs, input[int(index)*PairBytes:][:PairBytes]...)
	}
	hashWithLibrary(pairs[:len(pairs)/2], pairs)
	for lane, index := range indexes {
		copy(output[int(index)*sha256.Size:][:sha256.Size], pairs[lane*sha256.Size:])
	}
}

func hashWithLibrary(output, input []byte) {
	if len(input) == PairBytes {
		*(*[sha256.Size]byte)(output) = sha256.Sum256(input)
		return
	}
	if err := gohashtree.HashByteSlice(output, input); err != nil {
		panic(fmt.Sprintf("hash %d bytes into %d: %v", len(input), len(output), err))
	}
}
