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

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

// buildTree returns a tree with tables of several levels and both memtables, and its entries by key.
func buildTree(t *testing.T, random *rand.Rand, blockCount uint64, maxTableEntries int) (*Tree, map[uint64][]Entry) {
	tree, err := Open(Options{FS: vfs.NewMem(), Name: "test", HasFilter: true, maxTableEntries: maxTableEntries}, nil, Cold{})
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
			applyEdit(tree.MergeTables(LargeMerge, t.Context().Err))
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
	var matches []Entry
	err := tree.FindEntries([]uint64{query.Key}, func(_ int, entry Entry) bool {
		matches = append(matches, entry)
		return true
	})
	if err == nil && !slices.Equal(matches, entries) {
		t.Fatalf("FindEntries(%d) = %v, expected %v", query.Key, matches, entries)
	}
	return cmp.Or(scanErr, err)
}

func TestTreeMatchesModel(t *testing.T) {
	t.Parallel()
	verifyTree(t, 0)
}

// TestTreeWithSplitMergesMatchesModel has tables so small that a frequent key spans several parts.
func TestTreeWithSplitMergesMatchesModel(t *testing.T) {
	t.Parallel()
	const maxTableEntries = 2 * pageEntries
	tables := verifyTree(t, maxTableEntries).tables
	if count := len(groupParts(tables)[0]); count < 10 || count != tables[0].PartCount || tables[0].EntryCount > maxTableEntries {
		t.Fatalf("the oldest table is %+v, in a group of %d, expected at least 10 parts of at most %d entries", tables[0].TableInfo, count, maxTableEntries)
	}
}

func TestPartFillsItsFilterEvenly(t *testing.T) {
	t.Parallel()
	const keyCount, blockCount = 100_000, 10
	info, random := TableInfo{FilterBlockCount: blockCount, PartCount: 6}, rand.New(rand.NewPCG(1, 1))
	counts := make([]int, blockCount)
	for range keyCount {
		counts[info.getFilterOffset(HashedKeyBit+HashedKeyBit/3+random.Uint64N(HashedKeyBit/5))/filterBlockBytes]++
	}
	if limit := keyCount / blockCount * 9 / 8; slices.Max(counts) > limit {
		t.Fatalf("filter blocks have %v keys, expected at most %d each", counts, limit)
	}
}

func verifyTree(t *testing.T, maxTableEntries int) *Tree {
	const blockCount = 400
	random := rand.New(rand.NewPCG(1, 1))
	tree, model := buildTree(t, random, blockCount, maxTableEntries)
	if tables := tree.ApplyEdit(Edit{}); len(groupParts(tree.tables)) > 9 || tables[0].Level != 2 {
		t.Fatalf("tables are %+v, expected at most 9 groups, from level 2", tables)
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

// TestEveryByteOfTableIsVerified flips a bit in each byte of the pages, fences and filter.
func TestEveryByteOfTableIsVerified(t *testing.T) {
	t.Parallel()
	tree, model := buildTree(t, rand.New(rand.NewPCG(1, 1)), 25, 0)
	keys, data := slices.Sorted(maps.Keys(model)), tree.tables[1].mapping.Data
	if tree.tables[1].pageCount < 2 {
		t.Fatal("the table must have several pages")
	}
	lastFence := data[tree.tables[1].filterOffset-fenceBytes:]
	paddingOffset := int(binary.LittleEndian.Uint32(lastFence[16:]) + binary.LittleEndian.Uint32(lastFence[24:]))
	for offset := range data {
		if offset >= paddingOffset && offset < tree.tables[1].fenceOffset {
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
		parsed.decode(&second)
		if first != second {
			t.Fatalf("page decodes to %v, expected %v", second, first)
		}
	})
}
