package batchhash

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
)

const testPairCount = 3*PairLaneCount + 1

func createRandomPairs(count int) []byte {
	pairs := make([]byte, count*PairBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pairs)
	return pairs
}

func TestHashPairsEqualsSHA256(t *testing.T) {
	input, expected := createRandomPairs(testPairCount), []byte{}
	for count := 0; count <= testPairCount; count++ {
		if count > 0 {
			hash := sha256.Sum256(input[(count-1)*PairBytes:][:PairBytes])
			expected = append(expected, hash[:]...)
		}
		separate, inPlace := make([]byte, len(expected)), slices.Clone(input[:count*PairBytes])
		HashPairs(separate, inPlace)
		HashPairs(inPlace, inPlace)
		if !bytes.Equal(separate, expected) || !bytes.Equal(inPlace[:len(expected)], expected) {
			t.Fatalf("the hashes of %d pairs differ from crypto/sha256's", count)
		}
	}
}

func TestHashPairsAtWritesOnlyItsIndexes(t *testing.T) {
	input, random := createRandomPairs(testPairCount), rand.New(rand.NewPCG(1, 2))
	for count := 0; count <= PairLaneCount; count++ {
		var outputIndexes, inputIndexes []uint32
		actual, expected := make([]byte, len(input)/2), make([]byte, len(input)/2)
		for _, outputIndex := range random.Perm(testPairCount)[:count] {
			inputIndex := random.IntN(testPairCount)
			hash := sha256.Sum256(input[inputIndex*PairBytes:][:PairBytes])
			copy(expected[outputIndex*sha256.Size:], hash[:])
			outputIndexes, inputIndexes = append(outputIndexes, uint32(outputIndex)), append(inputIndexes, uint32(inputIndex))
		}
		HashPairsAt(actual, input, outputIndexes, inputIndexes)
		if !bytes.Equal(actual, expected) {
			t.Fatalf("the output at %v for the pairs %v differs from crypto/sha256's", outputIndexes, inputIndexes)
		}
	}
}

func TestHashPairsAtPanicsOutsideItsArrays(t *testing.T) {
	for name, sizes := range map[string][2]int{"short output": {PairLaneCount - 1, PairLaneCount}, "short input": {PairLaneCount, PairLaneCount - 1}} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("HashPairsAt did not panic")
				}
			}()
			HashPairsAt(make([]byte, sizes[0]*sha256.Size), make([]byte, sizes[1]*PairBytes), consecutiveIndexes[:], nil)
		})
	}
}

func BenchmarkHashPairs(b *testing.B) {
	pairs := createRandomPairs(4 * PairLaneCount)
	for b.Loop() {
		HashPairs(pairs, pairs)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(pairs)/PairBytes), "ns/hash")
}
