package store

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// newReferenceHistory returns blocks of cluster version 3 that bind references of every length.
func newReferenceHistory() *history {
	h := &history{generator: newGenerator(1, 40, 0)}
	h.builder.Configure(state.Settings{Format: block.Format3})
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
	return h
}

// archiveAndFindRecords archives up to height, and requires every record. isDeleted is expected of the block at half that height.
func (f *fixture) archiveAndFindRecords(height int, activeVersion uint32, isDeleted bool) {
	t := f.t
	t.Helper()
	f.store.SetHistory(&wire.Config{ArchivedHeight: uint64(height), ActiveVersion: activeVersion})
	f.scheduler.RunFor(time.Second)
	if _, _, err := f.store.ReadBlock(block.Number(height / 2)); errors.Is(err, ErrArchived) != isDeleted {
		t.Fatalf("the read of block %d has the error %v, expected its deletion to be %t", height/2, err, isDeleted)
	}
	for _, committed := range f.blocks {
		for _, expected := range committed.body.Operations {
			var actual *block.Operation
			requireNoError(t, f.store.FindRecords([]block.Key{expected.Key()}, func(_ int, record Record) { actual = record.Operation }))
			if !reflect.DeepEqual(actual, &expected) {
				t.Fatalf("the record is %+v, expected %+v", actual, expected)
			}
		}
	}
}

func TestUniqueReferencesOutliveAnArchive(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newReferenceHistory(), 1)
	requireNoError(t, f.openStore())
	f.commitThrough(len(f.blocks))
	f.archiveAndFindRecords(len(f.blocks), version.V4-1, true)
}

func TestUniqueReferencesThatWereIndexedWithoutCopiesOutliveAnArchive(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newReferenceHistory(), 1)
	smallTuning := f.tuning
	f.tuning.MemtableEntries = 1 << 16 // The history tree stays in memory, where the test can replace it.
	requireNoError(t, f.openStore())
	f.commitThrough(len(f.blocks))
	var entries []index.Entry
	requireNoError(t, f.store.trees[historyTree].VisitRange(index.KeyRange{Last: math.MaxUint64}, 1, math.MaxUint64, func(entry index.Entry) {
		if entry.Key < firstCopyKey || entry.Key >= firstCopyKey+creditFlag {
			entries = append(entries, entry)
		}
	}))
	slices.Reverse(entries)
	tree, err := index.Open(f.store.options.getTreeOptions(historyTree, f.store.catalog.seed), nil, index.Cold{})
	requireNoError(t, err)
	tree.AddEntries(entries)
	f.store.trees[historyTree], f.store.options.Tuning, f.tuning = tree, smallTuning, smallTuning

	f.archiveAndFindRecords(len(f.blocks)/3, version.V4-1, false)
	for _, height := range []int{len(f.blocks) / 3, len(f.blocks)} {
		f.archiveAndFindRecords(height, version.V4, true)
		f.restartProcess()
		requireNoError(t, f.openStore())
		f.archiveAndFindRecords(height, version.V4, true)
	}
	listed := f.store.catalog.getManifest()
	if count := len(listed.CopyTables); count < 3 {
		t.Errorf("the manifest has %d tables of copies, expected several for each archive", count)
	}
	for _, file := range listed.listFiles(0)[1:] {
		requireNoError(t, verifyFile(f.fs, testDirectory, &listed, file))
	}
}
