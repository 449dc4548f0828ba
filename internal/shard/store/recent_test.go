package store

import (
	"reflect"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

func TestRecentOperationsAreCachedOnlyWhileTheyAreLookedUp(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 8*maxGenerationBlocks, 20), 1)
	requireNoError(t, f.openStore())
	var operation block.Operation
	countCached := func() int {
		return f.store.recent.generations[0].records.count + f.store.recent.generations[1].records.count
	}
	for index := range f.blocks {
		committed := &f.blocks[index]
		isLookedUp := index >= maxGenerationBlocks && index < 5*maxGenerationBlocks
		f.store.recent.budget = 0
		if isLookedUp {
			f.store.FindRecentOperation(block.Key{}, &operation)
		}
		f.waitFor(func(done func()) { f.store.SaveBody(committed.entry.Header.BodyHash, committed.encoded, done) })
		requireNoError(t, f.store.CommitEncoded(&committed.entry, nil, committed.encoded))
		for _, key := range f.keys {
			actual, isFound := f.store.FindRecentOperation(key, &operation)
			var expected Record
			for _, record := range f.records[key] {
				if record.Operation != nil && record.Operation.Key() == key && record.Operation.Kind != block.KindExpireHold && int(record.Number) <= index+1 {
					expected = record
				}
			}
			if isRequired := isLookedUp && int(expected.Number) == index+1; (isFound || isRequired) && !reflect.DeepEqual(actual, expected) {
				t.Fatalf("after block %d the record of %v is %+v, expected %+v", index+1, key, actual, expected)
			}
		}
		if (index < maxGenerationBlocks || index >= 7*maxGenerationBlocks) && countCached() != 0 {
			t.Fatalf("after block %d the cache has %d operations, expected none without lookups", index+1, countCached())
		}
	}
}

func TestRecentOperationWithTheSameTagIsNotFound(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 1, 20), 1)
	requireNoError(t, f.openStore())
	committed, operation := &f.blocks[0], block.Operation{}
	f.store.recent.budget = 1
	f.waitFor(func(done func()) { f.store.SaveBody(committed.entry.Header.BodyHash, committed.encoded, done) })
	requireNoError(t, f.store.CommitEncoded(&committed.entry, nil, committed.encoded))
	table, absent := &f.store.recent.generations[0].records, block.Key{From: 1 << 40}
	if table.count == 0 {
		t.Fatal("the block is not cached")
	}
	for slices.Collect(table.listCandidates(computeFingerprint(&absent, f.store.catalog.seed))) == nil {
		absent.From++
	}
	if record, isFound := f.store.FindRecentOperation(absent, &operation); isFound {
		t.Errorf("the absent key %v has the record %+v", absent, record.Operation)
	}
}

func TestRecentTableKeepsTheLargestValuesAsItGrows(t *testing.T) {
	const maxOffset = block.MaxWeight * block.MaxOperationBytes
	var table recentTable
	for position := range block.MaxWeight {
		table.reserve(position + 1)
		table.addRecord(newRecentRecord(^uint64(7*position), maxGenerationBlocks-1, position, maxOffset))
	}
	for position := range block.MaxWeight {
		found := slices.Collect(table.listCandidates(^uint64(7 * position)))
		if len(found) != 1 || found[0].getPosition() != position || found[0].getBlockIndex() != maxGenerationBlocks-1 || found[0].getOffset() != maxOffset {
			t.Fatalf("position %d has the candidates %x", position, found)
		}
	}
}
