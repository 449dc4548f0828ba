package store

import (
	"reflect"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

func TestRecentOperationsAreCachedOnlyWhileTheyAreLookedUp(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 8*maxGenerationBlocks, 20), 1)
	requireNoError(t, f.openStore())
	var operation block.Operation
	countCached := func() int {
		return len(f.store.recent.generations[0].records) + len(f.store.recent.generations[1].records)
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
