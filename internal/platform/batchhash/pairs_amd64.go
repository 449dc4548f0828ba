package batchhash

import "math/bits"

// hashPairLanes is HashPairsAt for PairLaneCount indexes, which must be within their arrays. It reads all pairs before it writes.
func hashPairLanes(output, input []byte, outputIndexes, inputIndexes *[PairLaneCount]uint32) {
	runPairKernel(&output[0], &input[0], outputIndexes, inputIndexes, &initialHash, &roundConstants, &paddingConstants, &byteSwapIndexes, &transposeIndexes)
}

//go:noescape
func runPairKernel(output, input *byte, outputIndexes, inputIndexes *[PairLaneCount]uint32, initial *[8]uint32, constants, paddingConstants *[64]uint32, byteSwap *[4]uint32, transpose *[4][2][laneCount]uint32)

// paddingConstants has, for each round, its constant plus its word of the block that pads a pair (FIPS 180-4, section 6.2.2).
var paddingConstants = func() [64]uint32 {
	words := [64]uint32{0: 1 << 31, 15: 8 * PairBytes}
	for round := 16; round < len(words); round++ {
		early, late := words[round-15], words[round-2]
		words[round] = words[round-16] + (bits.RotateLeft32(early, -7) ^ bits.RotateLeft32(early, -18) ^ early>>3) +
			words[round-7] + (bits.RotateLeft32(late, -17) ^ bits.RotateLeft32(late, -19) ^ late>>10)
	}
	for round := range words {
		words[round] += roundConstants[round]
	}
	return words
}()
