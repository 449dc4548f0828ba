package store

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// deleteAsEarlierArchive deletes the log segments up to block number and keeps the indexes, as an archive did before cluster version 5.
func (f *fixture) deleteAsEarlierArchive(number int) {
	f.t.Helper()
	requireNoError(f.t, f.store.catalog.updateManifest(func(next *manifest) {
		count, _ := next.countObsoleteSegments(block.Number(number))
		next.SealedSegments = next.SealedSegments[count:]
		f.store.log.firstSegment.Store(next.getFirstSegment())
	}))
	_, _, err := f.store.ReadBlock(1)
	requireError(f.t, err, ErrUnavailable)
}

// A node of the previous release still raises the archived height without a location.
func TestOutcomeOfAnIDOutlivesAnArchive(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 60, 10), 1)
	requireNoError(t, f.openStore())
	f.commitThrough(30)
	f.location.IsDown.Store(true)
	f.store.SetHistory(&wire.Config{ArchivedHeight: uint64(f.store.Tip().Height)})
	f.finishAndVerify()
}

func TestEarlierArchiveIsReadFromTheLocationOrUnavailable(t *testing.T) {
	t.Parallel()
	const archivedNumber = 30
	f := newFixture(t, newHistory(t, 1, 60, 10), 1)
	requireNoError(t, f.openStore())
	f.finishAndVerify()
	f.deleteAsEarlierArchive(archivedNumber)
	f.waitFor(f.store.Close)
	requireNoError(t, f.openStore())
	f.finishAndVerify()

	f.location.IsDown.Store(true)
	if err := f.verifyStore(t, f.store); !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrCorrupt) || errors.Is(err, errSegmentDeleted) {
		t.Fatalf("without the location, the reads fail with %v, expected only ErrUnavailable", err)
	}
	_, err := f.store.GetStateAt(1, 0, math.MaxUint64)
	requireNoError(t, err)
	for _, key := range f.keys {
		isFound := false
		err := f.store.WithContext(t.Context()).FindRecords([]block.Key{key}, func(int, Record) { isFound = true })
		if number := f.records[key][0].Number; !isFound && (number > archivedNumber || !errors.Is(err, ErrUnavailable)) {
			t.Fatalf("key of block %d was not found, with error %v", number, err)
		}
	}
	requireNoError(t, f.store.FindRecords([]block.Key{{From: 1, ID: f.drawID()}}, nil))
}

func TestCopyTablesOfAnEarlierArchiveStayUntilTheirBlocksAreCold(t *testing.T) {
	t.Parallel()
	const copiedNumber = 20
	f := newFixture(t, newHistory(t, 1, 40, 8), 1)
	requireNoError(t, f.openStore())
	snapshot := f.exportAt(len(f.blocks), nil)
	tree, err := index.Open(index.Options{FS: f.fs, Directory: testDirectory, Name: "copies", Seed: f.store.catalog.seed}, nil, index.Cold{})
	requireNoError(t, err)
	tree.AddEntries(appendByteEntries(nil, firstCopyKey, copiedNumber, []byte("record")))
	tree.FreezeMemtable()
	edit, err := tree.FlushMemtable(&new(jobSlot).sortBuffer)
	requireNoError(t, err)
	tables := tree.ApplyEdit(edit)
	requireNoError(t, f.store.catalog.updateManifest(func(next *manifest) { next.CopyTables = tables }))
	f.waitFor(f.store.Close)
	requireNoError(t, f.openStore())
	for _, coldNumber := range []int{copiedNumber - 1, copiedNumber} {
		f.makeCold(snapshot, coldNumber)
		f.scheduler.RunFor(time.Second)
		if isKept := slices.Contains(f.disk.ListFiles(), f.fs.PathJoin(testDirectory, tables[0].Name)); isKept != (coldNumber < copiedNumber) {
			t.Errorf("at the cold number %d, the files are %v", coldNumber, f.disk.ListFiles())
		}
	}
	f.finishAndVerify()
}
