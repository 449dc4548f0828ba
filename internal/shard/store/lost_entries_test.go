package store

import (
	"errors"
	"math"
	"reflect"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestEarlyIDWhoseOperationIsAboveLostHistoryKeepsItsRecords(t *testing.T) {
	t.Parallel()
	const lostNumber, backdatedMilliseconds = 30, 5000
	g := newGenerator(1, 40, 0)
	g.futureIDPercent, g.futureMilliseconds = 50, math.MaxUint64-backdatedMilliseconds // The sum wraps.
	f := newFixture(t, g.buildHistory(t, 60, 8), 1)
	requireNoError(t, f.openStore())
	f.makeCold(f.exportAt(40, nil), lostNumber)
	// The export after an incomplete snapshot records the cold blocks as lost.
	snapshot := f.exportAt(60, &wire.ShardSnapshot{IsIncomplete: true})
	for _, coldNumber := range []int{lostNumber, 50} {
		f.makeCold(snapshot, coldNumber)
		f.requireColdNumber(coldNumber)
		unavailableCount := 0
		for _, key := range f.keys {
			var records []Record
			expected := f.records[key]
			err := f.store.WithContext(t.Context()).FindRecords([]block.Key{key}, func(_ int, record Record) { records = append(records, record) })
			isOwnedAboveLoss := expected[0].Operation != nil && expected[0].Number > lostNumber
			if errors.Is(err, ErrUnavailable) && !isOwnedAboveLoss {
				unavailableCount++
			} else if err != nil || !reflect.DeepEqual(records, expected) {
				t.Fatalf("key %v has the records %v and the error %v, expected %v", key, records, err, expected)
			}
		}
		unused := block.Key{From: 1, ID: g.drawIDAt(testStartMilliseconds + 1000)}
		requireError(t, f.store.WithContext(t.Context()).FindRecords([]block.Key{unused}, func(int, Record) {}), ErrUnavailable)
		if unavailableCount == 0 {
			t.Fatal("no key is unavailable, expected those of the lost blocks")
		}
	}
}

func TestOnlyACheckedOperationShowsThatItsKeyHasLostNothing(t *testing.T) {
	t.Parallel()
	key := block.Key{From: 1, ID: block.OperationID{1}}
	payout, recovered := new(block.Details), new(block.Details)
	payout.Stage, recovered.Resolved.IsRecovered = block.StagePayout, true
	for name, record := range map[string]Record{
		"a credit":              {Credit: &block.Credit{From: key.From, ID: key.ID}},
		"the void of its hold":  {Operation: &block.Operation{Kind: block.KindVoid, From: key.From, ID: block.OperationID{2}, Details: &block.Details{Target: key}}},
		"a payout":              {Operation: &block.Operation{From: key.From, ID: key.ID, Details: payout}},
		"a recovered operation": {Operation: &block.Operation{From: key.From, ID: key.ID, Details: recovered}},
	} {
		var losses lostEntries
		losses.addKey(0, ErrUnavailable)
		if losses.allowsRecord(0, key, &record) || losses.getError() == nil {
			t.Errorf("%s has cleared the loss of the key's earlier records", name)
		}
	}
}
