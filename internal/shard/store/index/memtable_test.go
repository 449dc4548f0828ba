package index

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

// generateEntries mixes the keys of a history tree: mostly accounts, some of them busy, and a few far above those.
func generateEntries(random *rand.Rand, count int) []Entry {
	entries := make([]Entry, count)
	for index := range entries {
		key := random.Uint64N(15_625_000)
		switch random.IntN(100) {
		case 0:
			key = random.Uint64()
		case 1, 2:
			key %= 40
		}
		entries[index] = Entry{Key: key, Number: uint64(index)}
	}
	return entries
}

func TestSortEntriesIsStable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for count := 0; count < 100_000; count += count/4 + 1 {
		expected := generateEntries(random, count)
		memory := newMemtable(1)
		memory.addEntries(expected)
		actual := make([]Entry, count)
		sortEntries(slices.Concat(memory.listChunks()...), actual)
		slices.SortStableFunc(expected, func(a, b Entry) int { return cmp.Compare(a.Key, b.Key) })
		if !slices.Equal(actual, expected) {
			t.Fatalf("%d entries are not in stable order", count)
		}
	}
}

// BenchmarkMemtable fills 64 memtables in turn, as a node's shards do, and sorts them.
func BenchmarkMemtable(b *testing.B) {
	const entryCount, blockEntries = 128 << 10, 2048
	entries, buffer := generateEntries(rand.New(rand.NewPCG(1, 2)), entryCount), make([]Entry, 2*entryCount)
	memories := make([]memtable, 64)
	for index := range memories {
		memories[index] = newMemtable(entryCount)
	}
	measure := func(name string, run func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*entryCount*len(memories)), "ns/entry")
		})
	}
	measure("add", func() {
		for index := range memories {
			memories[index].removeEntries()
		}
		for added := range slices.Chunk(entries, blockEntries) {
			for index := range memories {
				memories[index].addEntries(added)
			}
		}
	})
	measure("sort", func() {
		for index := range memories {
			memories[index].copyEntries(buffer[entryCount:])
			sortEntries(buffer[entryCount:], buffer[:entryCount])
		}
	})
}
