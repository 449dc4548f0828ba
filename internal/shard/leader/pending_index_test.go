package leader

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

func newSequenceKey(sequence int) (block.Key, location) {
	return block.Key{From: block.AccountID(sequence)}, location{block.Number(sequence / 100), int32(sequence % 100)}
}

func TestPendingIndexFindsExactlyThePresentEntries(t *testing.T) {
	random, index := rand.New(rand.NewPCG(1, 2)), newPendingIndex()
	first, end := 0, 0
	for round := range 60 {
		for range random.IntN(10 * (round + 1)) {
			index.add(newSequenceKey(end))
			end++
		}
		count := random.IntN(end - first + 1)
		index.removeOldest(count)
		first += count
		for sequence := range end + 10 {
			key, expected := newSequenceKey(sequence)
			if isFound := slices.Contains(slices.Collect(index.listCandidates(key)), expected); isFound != (first <= sequence && sequence < end) {
				t.Fatalf("entry %d: found is %t, with entries %d to %d present", sequence, isFound, first, end-1)
			}
		}
	}
}

// BenchmarkPendingIndex measures one lookup, insertion and removal, in turn on 22 shards with 8,192 entries each.
func BenchmarkPendingIndex(b *testing.B) {
	var indexes [22]pendingIndex
	for shard := range indexes {
		indexes[shard] = newPendingIndex()
	}
	for sequence := 0; b.Loop(); sequence++ {
		index := &indexes[sequence%len(indexes)]
		key, at := newSequenceKey(sequence)
		for candidate := range index.listCandidates(key) {
			if candidate == at {
				b.Fatal("found a key that was not added")
			}
		}
		index.add(key, at)
		if sequence >= len(indexes)*block.MaxWeight {
			index.removeOldest(1)
		}
	}
}
