package batchhash

import (
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/prysmaticlabs/gohashtree"

	"github.com/pollard-pay/pollard/internal/platform/prefetch"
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
			lanes := padLanes(consecutiveIndexes[:count])
			hashPairLanes(hashes, pairs, &lanes, &lanes)
		} else {
			hashWithLibrary(hashes, pairs)
		}
		output, input = output[len(hashes):], input[len(pairs):]
	}
}

// HashPairsAt sets the hash at outputIndexes[i] of output to that of the pair at inputIndexes[i] of input. It takes up to
// PairLaneCount indexes of each kind, and nil inputIndexes count from 0. It prefetches the outputs.
func HashPairsAt(output, input []byte, outputIndexes, inputIndexes []uint32) {
	if inputIndexes == nil {
		inputIndexes = consecutiveIndexes[:]
	}
	inputIndexes = inputIndexes[:len(outputIndexes)]
	if !hasKernel || len(outputIndexes) < minPairLanes {
		hashGathered(output, input, outputIndexes, inputIndexes)
		return
	}
	outputLanes, inputLanes := padLanes(outputIndexes), padLanes(inputIndexes)
	var lastOutput, lastInput uint32
	for lane := range len(outputIndexes) {
		lastOutput, lastInput = max(lastOutput, outputLanes[lane]), max(lastInput, inputLanes[lane])
	}
	if int(lastOutput) >= len(output)/sha256.Size || int(lastInput) >= len(input)/PairBytes {
		panic(fmt.Sprintf("hash %d is outside an output of %d bytes, or pair %d outside an input of %d", lastOutput, len(output), lastInput, len(input)))
	}
	hashPairLanes(output, input, &outputLanes, &inputLanes)
}

// padLanes takes 1 to PairLaneCount indexes. The spare lanes repeat the last one.
func padLanes(indexes []uint32) (lanes [PairLaneCount]uint32) {
	for lane := copy(lanes[:], indexes); lane < len(lanes); lane++ {
		lanes[lane] = indexes[len(indexes)-1]
	}
	return lanes
}

var gatherBuffers = sync.Pool{New: func() any { return new([PairLaneCount * PairBytes]byte) }}

// hashGathered is HashPairsAt without the kernel.
func hashGathered(output, input []byte, outputIndexes, inputIndexes []uint32) {
	buffer := gatherBuffers.Get().(*[PairLaneCount * PairBytes]byte)
	defer gatherBuffers.Put(buffer)
	prefetch.Elements(output, sha256.Size, outputIndexes)
	pairs := buffer[:0]
	for _, index := range inputIndexes {
		pairs = append(pairs, input[int(index)*PairBytes:][:PairBytes]...)
	}
	hashWithLibrary(pairs[:len(pairs)/2], pairs)
	for lane, index := range outputIndexes {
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
