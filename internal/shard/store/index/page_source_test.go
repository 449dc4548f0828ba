package index

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// newMergeInputs returns mergeWidth sorted lists. The keys of each have a range of keySpan, and start keyStep after those before.
func newMergeInputs(random *rand.Rand, maxCount int, keySpan, keyStep uint64) (inputs [][]Entry) {
	for number := range uint64(mergeWidth) {
		entries := make([]Entry, maxCount/2+random.IntN(maxCount/2))
		for index := range entries {
			entries[index] = Entry{Key: number*keyStep + random.Uint64N(keySpan), Number: number, Values: [2]uint64{uint64(index), random.Uint64()}, LocalValue: random.Uint64()}
		}
		inputs = append(inputs, sortByKey(entries))
	}
	return inputs
}

func sortByKey(entries []Entry) []Entry {
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Key, b.Key) })
	return entries
}

func mergeInputs(t testing.TB, inputs [][]Entry, visit func(*pageValues)) {
	var sources []pageSource
	for _, input := range inputs {
		sources = append(sources, newSliceSource(input))
	}
	m, err := newMerger(sources)
	for values := new(pageValues); err == nil && !m.isEmpty(); visit(values) {
		err = m.readPage(values)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestMergerIsAStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, keySpan := range []uint64{1, 3, 1000} {
		for _, keyStep := range []uint64{0, 1, 900, 1000} {
			inputs := newMergeInputs(random, 5*pageEntries, keySpan, keyStep)
			var merged []Entry
			mergeInputs(t, inputs, func(values *pageValues) {
				if len(merged)%pageEntries != 0 {
					t.Fatalf("a page follows one that is not full, after %d entries", len(merged))
				}
				for index := range values.count {
					merged = append(merged, values.getEntry(index))
				}
			})
			if !slices.Equal(merged, sortByKey(slices.Concat(inputs...))) {
				t.Errorf("the merge with keySpan %d and keyStep %d differs from a stable sort", keySpan, keyStep)
			}
		}
	}
}

// BenchmarkMerger has the keys of accounts with keyStep 0, and otherwise those of time-ordered IDs.
func BenchmarkMerger(b *testing.B) {
	for _, keyStep := range []uint64{0, 900_000} {
		b.Run(fmt.Sprint("keyStep=", keyStep), func(b *testing.B) {
			inputs, count := newMergeInputs(rand.New(rand.NewPCG(1, 2)), 20_000, 1_000_000, keyStep), 0
			for b.Loop() {
				mergeInputs(b, inputs, func(values *pageValues) { count += values.count })
			}
			b.ReportMetric(float64(b.Elapsed())/float64(count), "ns/entry")
		})
	}
}
