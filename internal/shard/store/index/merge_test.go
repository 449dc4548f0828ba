package index

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// mergeFixture has one table per block, with hashed keys and the keys from 0 to 99.
type mergeFixture struct {
	*Tree
	t      *testing.T
	random *rand.Rand
	number uint64
}

func newMergeFixture(t *testing.T) *mergeFixture {
	tree, err := Open(Options{FS: vfs.NewMem(), Name: "test", HasFilter: true, SmallMergeEntries: 1000}, nil, Cold{})
	if err != nil {
		t.Fatal(err)
	}
	return &mergeFixture{Tree: tree, t: t, random: rand.New(rand.NewPCG(1, 1))}
}

func (f *mergeFixture) applyResult(edit Edit, err error) bool {
	if err != nil {
		f.t.Fatal(err)
	}
	f.ApplyEdit(edit)
	return !edit.IsEmpty()
}

func (f *mergeFixture) addTables(tableCount, hashedKeyCount int) {
	for range tableCount {
		f.number++
		for key := range uint64(100 + hashedKeyCount) {
			if key >= 100 {
				key = HashedKeyBit | f.random.Uint64()
			}
			f.AddEntries([]Entry{{Key: key, Number: f.number}})
		}
		f.FreezeMemtable()
		f.applyResult(f.FlushMemtable(new([]Entry)))
	}
}

func TestSmallMergeAndTrimRunDuringLargeMerge(t *testing.T) {
	t.Parallel()
	f := newMergeFixture(t)
	f.addTables(4, 1000)
	f.SetCold(Cold{Number: 4, KeyLimit: math.MaxUint64})
	isFirstPage := true
	f.applyResult(f.MergeTables(LargeMerge, func() error {
		if isFirstPage {
			isFirstPage = false
			f.addTables(4, 1)
			if f.applyResult(f.TrimTables(t.Context().Err)) || f.GetMergeBytes(LargeMerge) > 0 || !f.applyResult(f.MergeTables(SmallMerge, t.Context().Err)) {
				t.Error("expected only the small merge to find tables")
			}
		}
		return nil
	}))
	if len(f.tables) != 2 || f.tables[0].EntryCount != 4400 || f.tables[1].EntryCount != 404 {
		t.Fatalf("the tables are %+v, expected the outputs of both merges", f.ApplyEdit(Edit{}))
	}
}

func TestRemaindersOfTrimsStayFew(t *testing.T) {
	t.Parallel()
	const blockCount = 200
	f := newMergeFixture(t)
	for range blockCount {
		f.addTables(1, 2)
		for f.SetCold(Cold{Number: f.number, KeyLimit: 100}); f.applyResult(f.TrimTables(t.Context().Err)); {
		}
		if len(f.tables) > 8 || slices.ContainsFunc(f.tables, func(trimmed *table) bool { return trimmed.KeyRanges.contains(0) }) {
			t.Fatalf("the tables are %+v, expected at most 8 without a cold key", f.ApplyEdit(Edit{}))
		}
	}
	if count := countEntries(f.tables); count != 2*blockCount {
		t.Fatalf("%d entries remain, expected %d", count, 2*blockCount)
	}
}
