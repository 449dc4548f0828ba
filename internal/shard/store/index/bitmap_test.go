package index

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

const testBitmapKeyLimit = 1 << 31

// flushKeys adds a table of one block.
func flushKeys(t testing.TB, tree *Tree, number, localValue uint64, keys []uint64) {
	entries := make([]Entry, len(keys))
	for index, key := range keys {
		entries[index] = Entry{Key: key, Number: number, LocalValue: localValue}
	}
	tree.AddEntries(entries)
	tree.FreezeMemtable()
	edit, err := tree.FlushMemtable(new([]Entry))
	if err != nil {
		t.Fatal(err)
	}
	tree.ApplyEdit(edit)
}

func openBitmapTree(t testing.TB, options Options) *Tree {
	options.Name = "test"
	tree, err := Open(options, nil, Cold{})
	if err != nil {
		t.Fatal(err)
	}
	return tree
}

// drawDenseKeys returns keys in two distant ranges, and above the limit.
func drawDenseKeys(random *rand.Rand, count int) (keys []uint64) {
	for range count {
		keys = append(keys, [...]uint64{0, 1 << 30, testBitmapKeyLimit - 500}[random.IntN(3)]+random.Uint64N(2000))
	}
	return keys
}

func TestBitmapHasExactlyTheKeysOfItsTable(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	tree := openBitmapTree(t, Options{FS: vfs.NewMem(), BitmapKeyLimit: testBitmapKeyLimit, maxTableEntries: 8000})
	isPresent := map[uint64]bool{}
	for number := range uint64(mergeWidth) {
		keys := slices.DeleteFunc(drawDenseKeys(random, 3000), func(key uint64) bool { return key%7 == 0 })
		for _, key := range keys {
			isPresent[key] = true
		}
		flushKeys(t, tree, number+1, 1, keys)
	}
	edit, err := tree.MergeTables(LargeMerge, t.Context().Err)
	if infos := tree.ApplyEdit(edit); err != nil || len(infos) != 3 || slices.ContainsFunc(infos, func(info TableInfo) bool { return info.BitmapKeyLimit == 0 }) {
		t.Fatalf("the tables are %+v with error %v, expected 3 parts with bitmaps", infos, err)
	}
	for _, key := range append(drawDenseKeys(random, 20_000), 1<<29) {
		isCandidate, isFound := slices.ContainsFunc(tree.tables, func(part *table) bool {
			mayContain, err := part.mayContain(key)
			return mayContain && err == nil
		}), false
		err := tree.ScanEntries(Query{Key: key, Last: math.MaxUint64}, func(Entry) bool { isFound = true; return false })
		if err != nil || isFound != isPresent[key] || key < testBitmapKeyLimit && isCandidate != isFound {
			t.Fatalf("key %d is a candidate: %t, and is found: %t, with error %v, expected %t", key, isCandidate, isFound, err, isPresent[key])
		}
	}
}

func TestSmallTablesAndThoseOfEarlierVersionsHaveNoBitmap(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	tree := openBitmapTree(t, Options{FS: vfs.NewMem(), BitmapKeyLimit: testBitmapKeyLimit})
	flushKeys(t, tree, 1, 0, drawDenseKeys(random, 3000))
	flushKeys(t, tree, 2, 1, drawDenseKeys(random, 300))
	for _, written := range tree.tables {
		if written.BitmapKeyLimit != 0 || written.filterOffset != int(written.Size) {
			t.Errorf("the table is %+v, expected no bitmap", written.TableInfo)
		}
	}
}

func TestDamagedBitmapHidesNoKey(t *testing.T) {
	t.Parallel()
	tree := openBitmapTree(t, Options{FS: vfs.NewMem(), BitmapKeyLimit: testBitmapKeyLimit})
	flushKeys(t, tree, 1, 1, slices.Repeat([]uint64{0}, minEntriesPerBitmapBlock))
	damaged := tree.tables[0]
	damaged.mapping.Data[damaged.filterOffset] = 0
	if err := tree.ScanEntries(Query{Last: 1}, func(Entry) bool { return true }); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("the scan returned %v, expected ErrCorrupt", err)
	}
	verifier, err := NewTableVerifier(func(offset int64, size int) ([]byte, error) { return damaged.mapping.Data[offset:][:size], nil }, 0, damaged.TableInfo)
	for isDone := false; !isDone && err == nil; {
		isDone, err = verifier.VerifyNext(1 << 20)
	}
	if !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("the verification returned %v, expected ErrCorrupt", err)
	}
}

// BenchmarkDormantKey scans for a key without entries. 400 tables are a week of a shard at 30,000 records a second, but each of
// those has 200 times the entries, and stays out of the page cache.
func BenchmarkDormantKey(b *testing.B) {
	const keyCount, tableEntries = 625_000, 230_000
	for _, keyLimit := range []uint64{0, testBitmapKeyLimit} {
		random, keys := rand.New(rand.NewPCG(1, 1)), make([]uint64, tableEntries)
		tree := openBitmapTree(b, Options{FS: vfs.Default, Directory: b.TempDir(), BitmapKeyLimit: keyLimit})
		for _, tableCount := range []int{4, 40, 400} {
			for len(tree.tables) < tableCount {
				for index := range keys {
					keys[index] = random.Uint64N(keyCount/4) * 4
				}
				flushKeys(b, tree, uint64(len(tree.tables)+1), 1, keys)
			}
			b.Run(fmt.Sprintf("bitmap=%t/tables=%d", keyLimit != 0, tableCount), func(b *testing.B) {
				for b.Loop() {
					err := tree.ScanEntries(Query{Key: random.Uint64N(keyCount) | 1, Last: math.MaxUint64, IsDescending: true}, func(Entry) bool {
						b.Fatal("an odd key has an entry")
						return false
					})
					if err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
