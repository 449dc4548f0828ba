package store

import (
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestUniqueReferencesOutliveAnArchive(t *testing.T) {
	t.Parallel()
	h := &history{generator: newGenerator(1, 40, 0)}
	for length := range block.MaxReferenceBytes + 1 {
		text := strings.Repeat("r", block.MaxReferenceBytes-length)
		reservation := reference.NewReservation(text, testShard, math.MaxUint64, testShardCount)
		reservation.Details.Shard, reservation.Caller = testShard, math.MaxInt32
		h.builder.OpenBlock(1)
		h.builder.Execute(&reservation)
		for _, id := range []block.OperationID{reference.DeriveCreationID(text), reference.DeriveUniqueID(text)} {
			h.builder.Execute(&block.Operation{Kind: block.KindCreateAccount, ID: id, Reference: text, Details: &block.Details{Shard: testShard}})
		}
		sealed := h.builder.Seal()
		entry := block.Entry{Header: sealed.Header, Height: block.Height(length + 1), Timestamp: (testStartMilliseconds + 1000) * 1000}
		h.blocks = append(h.blocks, testBlock{entry: entry, body: sealed.Body, encoded: sealed.EncodedBody})
	}
	f := newFixture(t, h, 1)
	requireNoError(t, f.openStore())
	f.commitThrough(len(h.blocks))
	f.store.SetHistory(&wire.Config{ArchivedHeight: uint64(len(h.blocks))})
	f.scheduler.RunFor(time.Second)
	if _, _, err := f.store.ReadBlock(block.Number(len(h.blocks) / 2)); err == nil {
		t.Fatal("the archive has deleted less than half of the blocks")
	}
	for _, committed := range h.blocks {
		for _, expected := range committed.body.Operations {
			var actual *block.Operation
			requireNoError(t, f.store.FindRecords([]block.Key{expected.Key()}, func(_ int, record Record) { actual = record.Operation }))
			if !reflect.DeepEqual(actual, &expected) {
				t.Fatalf("the record is %+v, expected %+v", actual, expected)
			}
		}
	}
}
