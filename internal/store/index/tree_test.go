package index

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/store/disk"
)

// buildTree returns a tree with runs of several levels and both memtables, and its entries by key.
func buildTree(t *testing.T, random *rand.Rand, blockCount uint64, maxRunEntries int) (*Tree, map[uint64][]Entry) {
	tree, err := Open(Options{FS: vfs.NewMem(), Name: "test", HasFilter: true, maxRunEntries: maxRunEntries}, nil)
	if err != nil {
		t.Fatal(err)
	}
	applyEdit := func(edit Edit, err error) {
		if err != nil {
			t.Fatal(err)
		}
		tree.ApplyEdit(edit)
	}
	model := map[uint64][]Entry{}
	for number := uint64(1); number <= blockCount; number++ {
		entries := make([]Entry, random.IntN(40))
		for index := range entries {
			// Frequent keys span pages, and the shifts cover every column width.
			keys := [...]uint64{0, math.MaxUint64, random.Uint64N(20), random.Uint64(), random.Uint64() >> random.IntN(64)}
			key := keys[random.IntN(len(keys))]
			entries[index] = Entry{Key: key, Number: number, Values: [2]uint64{random.Uint64() >> (number % 65), uint64(index)}}
			model[key] = append(model[key], entries[index])
		}
		tree.AddEntries(entries)
		if number%10 == 5 {
			applyEdit(tree.FlushMemtable(new([]Entry)))
			applyEdit(tree.MergeRuns(t.Context()))
			tree.FreezeMemtable()
		}
	}
	return tree, model
}

// verifyKey fails the test on a wrong answer, and returns an error of the tree.
func verifyKey(t *testing.T, tree *Tree, query Query, entries []Entry) error {
	expected := slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return entry.Number < query.First || entry.Number > query.Last })
	if query.IsDescending {
		slices.Reverse(expected)
	}
	var actual []Entry
	scanErr := tree.ScanEntries(query, func(entry Entry) bool {
		actual = append(actual, entry)
		return true
	})
	if scanErr == nil && !slices.Equal(actual, expected) {
		t.Fatalf("ScanEntries(%+v) = %v, expected %v", query, actual, expected)
	}
	matches, err := tree.FindEntries([]uint64{query.Key})
	if err == nil && !slices.EqualFunc(matches, entries, func(match Match, entry Entry) bool { return match.Entry == entry }) {
		t.Fatalf("FindEntries(%d) = %v, expected %v", query.Key, matches, entries)
	}
	return cmp.Or(scanErr, err)
}

func TestTreeMatchesModel(t *testing.T) {
	t.Parallel()
	verifyTree(t, 0)
}

// TestTreeWithSplitMergesMatchesModel has runs so small that a frequent key spans several parts.
func TestTreeWithSplitMergesMatchesModel(t *testing.T) {
	t.Parallel()
	const maxRunEntries = 300
	runs := verifyTree(t, maxRunEntries).runs
	if count := len(groupParts(runs)[0]); count < 10 || count != runs[0].PartCount || runs[0].EntryCount > maxRunEntries {
		t.Fatalf("the oldest run is %+v, in a group of %d, expected at least 10 parts of at most %d entries", runs[0].RunInfo, count, maxRunEntries)
	}
}

func TestPartFillsItsFilterEvenly(t *testing.T) {
	t.Parallel()
	const keyCount, blockCount = 100_000, 10
	info, random := RunInfo{FilterBlockCount: blockCount, PartCount: 6}, rand.New(rand.NewPCG(1, 1))
	counts := make([]int, blockCount)
	for range keyCount {
		counts[info.getFilterOffset(HashedKeyBit+HashedKeyBit/3+random.Uint64N(HashedKeyBit/5))/filterBlockBytes]++
	}
	if limit := keyCount / blockCount * 9 / 8; slices.Max(counts) > limit {
		t.Fatalf("filter blocks have %v keys, expected at most %d each", counts, limit)
	}
}

func verifyTree(t *testing.T, maxRunEntries int) *Tree {
	const blockCount = 400
	random := rand.New(rand.NewPCG(1, 1))
	tree, model := buildTree(t, random, blockCount, maxRunEntries)
	if runs := tree.ApplyEdit(Edit{}); len(groupParts(tree.runs)) > 9 || runs[0].Level != 2 {
		t.Fatalf("runs are %+v, expected at most 9 groups, from level 2", runs)
	}
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(model)), slices.Repeat([]uint64{0, math.MaxUint64}, 200)) {
		for _, key := range []uint64{key, key + 1} {
			query := Query{Key: key, First: random.Uint64N(blockCount), IsDescending: random.IntN(2) == 0}
			query.Last = query.First + random.Uint64N(blockCount)
			if err := verifyKey(t, tree, query, model[key]); err != nil {
				t.Fatal(err)
			}
		}
	}
	return tree
}

// TestEveryByteOfRunIsVerified flips a bit in each byte of the pages, fences and filter.
func TestEveryByteOfRunIsVerified(t *testing.T) {
	t.Parallel()
	tree, model := buildTree(t, rand.New(rand.NewPCG(1, 1)), 25, 0)
	keys, data := slices.Sorted(maps.Keys(model)), tree.runs[1].mapping.Data
	if tree.runs[1].pageCount < 2 {
		t.Fatal("the run must have several pages")
	}
	lastFence := data[tree.runs[1].filterOffset-fenceBytes:]
	paddingOffset := int(binary.LittleEndian.Uint32(lastFence[16:]) + binary.LittleEndian.Uint32(lastFence[24:]))
	for offset := range data {
		if offset >= paddingOffset && offset < tree.runs[1].fenceOffset {
			continue
		}
		data[offset] ^= 1 << (offset % 8)
		var err error
		for _, key := range keys {
			if slices.ContainsFunc(model[key], func(entry Entry) bool { return entry.Number > 5 && entry.Number <= 15 }) {
				err = cmp.Or(verifyKey(t, tree, Query{Key: key, Last: math.MaxUint64, IsDescending: key%2 == 0}, model[key]), err)
			}
		}
		if !errors.Is(err, disk.ErrCorrupt) {
			t.Fatalf("error after a bit flip at offset %d is %v, expected ErrCorrupt", offset, err)
		}
		data[offset] ^= 1 << (offset % 8)
	}
}

func FuzzParsePage(f *testing.F) {
	f.Add((&pageValues{count: 2, columns: [columnCount][pageEntries]uint64{{1, 1000}}}).encode(new([maxPageBytes]byte)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var parsed page
		var first, second pageValues
		if !parsed.parse(data) {
			return
		}
		parsed.decode(&first)
		if !parsed.parse(first.encode(new([maxPageBytes]byte))) {
			t.Fatal("the encoded page does not parse")
		}
		if parsed.decode(&second); first != second {
			t.Fatalf("page decodes to %v, expected %v", second, first)
		}
	})
}
