package store

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

func TestQueriesMatchHistoryAcrossRestarts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f := newFixture(t, newHistory(t, seed, 150, 30), seed)
		for number := 0; number <= len(f.blocks); number += 25 {
			requireNoError(t, f.openStore())
			if tip := int(f.store.Tip().Header.Number); tip != max(number-25, 0) {
				t.Fatalf("tip after Close and Open is %d, expected %d", tip, number-25)
			}
			f.commitThrough(number)
			requireNoError(t, f.verifyStore(t, f.store))
			f.waitFor(f.store.Close)
			requireNoError(t, f.process.Err())
			f.disk.LosePower()
			f.restartProcess()
		}
		requireNoError(t, f.openStore())
		current := f.store.catalog.current
		if current.Snapshot.Number < 100 || current.Tables[idTree][0].Level < 2 {
			t.Fatalf("snapshots or merges lag: %+v", current)
		}
		if files := f.disk.ListFiles(); len(files) != len(current.getNameSet()) {
			t.Fatalf("files are %v, expected %v", files, current.getNameSet())
		}
	}
}

func TestSavedBodyLifecycle(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 40, 10), 1)
	requireNoError(t, f.openStore())
	future, superseded := (&block.Body{Epoch: 1, Number: 100}).Encode(), (&block.Body{Epoch: 1, Number: 2}).Encode()
	futureHash, supersededHash := block.HashBody(future), block.HashBody(superseded)
	f.store.SaveBody(supersededHash, superseded, func() {})
	f.store.SaveBody(futureHash, future, func() {})
	if f.store.HasBody(futureHash) || f.store.HasBody(supersededHash) || len(f.store.ListSavedBodies()) != 2 {
		t.Fatal("before the fsync, both bodies must be listed and neither durable")
	}
	f.waitFor(func(done func()) { f.store.SaveBody(futureHash, future, done) })
	if !f.store.HasBody(futureHash) {
		t.Fatal("a repeated SaveBody was acknowledged before the fsync")
	}
	if f.store.Commit(&f.blocks[0].entry, f.blocks[0].body) == nil {
		t.Fatal("Commit accepted a body that is not saved")
	}
	f.waitFor(func(done func()) { f.store.SaveBody(f.blocks[1].entry.Header.BodyHash, f.blocks[1].encoded, done) })
	if f.store.Commit(&f.blocks[1].entry, nil) == nil {
		t.Fatal("Commit accepted block 2 at genesis")
	}
	f.finishAndVerify()
	f.waitFor(f.store.Close)
	f.disk.LosePower()
	f.restartProcess()
	requireNoError(t, f.openStore())
	if saved := f.store.ListSavedBodies(); !slices.Equal(saved, []SavedBody{{futureHash, 1, 100}}) || !f.store.HasBody(futureHash) {
		t.Fatalf("saved bodies after flushes and a restart are %v, expected only block 100", saved)
	}
	_, err := f.store.ReadBody(2, supersededHash)
	requireError(t, err, ErrNotFound)
	f.store.DiscardBodies(func(epoch block.Epoch, _ block.Number) bool { return epoch < 1 })
	_, err = f.store.ReadBody(100, futureHash)
	requireNoError(t, err)
	f.store.DiscardBodies(func(epoch block.Epoch, _ block.Number) bool { return epoch < 2 })
	_, err = f.store.ReadBody(100, futureHash)
	requireError(t, err, ErrNotFound)
	_, err = f.store.GetAccountsAt([]uint64{0}, 41)
	requireError(t, err, ErrNotFound)
}

func TestConcurrentSavesShareOneSync(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 20, 1), 1)
	f.tuning = Tuning{}
	requireNoError(t, f.openStore())
	syncCount, doneCount := 0, 0
	f.disk.BeforeWrite = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			syncCount++
		}
		return nil
	}
	for _, next := range f.blocks {
		f.store.SaveBody(next.entry.Header.BodyHash, next.encoded, func() { doneCount++ })
	}
	f.scheduler.RunFor(time.Second)
	if syncCount != 2 || doneCount != len(f.blocks) {
		t.Fatalf("%d saves completed in %d batches, expected %d in 2", doneCount, syncCount, len(f.blocks))
	}
}

func TestFingerprintCollisionIsNotAMatch(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 1, 10), 1)
	requireNoError(t, f.openStore())
	f.commitThrough(1)
	tree, seed, absent := f.store.trees[idTree], f.store.catalog.seed, block.Key{From: 1, ID: f.drawID()}
	requireNoError(t, tree.FindEntries([]uint64{computeFingerprint(&f.keys[0], seed)}, func(_ int, entry index.Entry) bool {
		entry.Key = computeFingerprint(&absent, seed)
		tree.AddEntries([]index.Entry{entry})
		return false
	}))
	requireNoError(t, f.store.FindRecords([]block.Key{absent}, func(_ int, record Record) { t.Errorf("found %+v", record) }))
}

func TestLargestOperationFitsRecordBuffer(t *testing.T) {
	t.Parallel()
	const largest = math.MaxUint64
	operation := block.Operation{
		From: largest, To: largest, Amount: largest, Reference: strings.Repeat("x", block.MaxReferenceBytes),
		Details: &block.Details{
			ExpiresAt: largest, Target: block.Key{From: largest}, Shard: block.MaxShardCount,
			Legs:     slices.Repeat([]block.Leg{{To: largest, Amount: largest}}, block.MaxLegs),
			Resolved: block.Resolved{Account: largest, HoldSlot: largest, HoldAmount: largest, PaidAmount: largest, RefundedAmount: largest},
		},
	}
	if size := len(operation.AppendEncoding(nil)); size > block.MaxOperationBytes {
		t.Fatalf("largest operation has %d bytes, above block.MaxOperationBytes", size)
	}
}

func TestOpenRefusesForeignDirectory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 1, 1), 1)
	requireNoError(t, f.openStore())
	f.commitThrough(1)
	files := f.disk.ListFiles()
	requireRefusal := func(options Options, expected string) {
		_, err := Open(options)
		if err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), expected) || !slices.Equal(files, f.disk.ListFiles()) {
			t.Fatalf("error is %v, expected %q and no new file", err, expected)
		}
	}
	options := f.getOptions()
	options.ChainID[0]++
	requireRefusal(options, "expected shard 1 of chain 02")
	requireNoError(t, f.store.catalog.updateManifest(func(next *manifest) { next.Version = 4 }))
	requireRefusal(f.getOptions(), "format version is 4")
}

func TestSnapshotChecksOrderedRoot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 1, 10), 1)
	f.tuning.MemtableEntries, f.tuning.SnapshotEntries = 1, 1
	f.blocks[0].entry.Header.NewRoot[0]++
	requireNoError(t, f.openStore())
	f.commitThrough(1)
	f.scheduler.RunFor(time.Second)
	requireError(t, f.process.Err(), ErrCorrupt)
}

// TestReadsDuringCommitsOnRealDisk covers goroutines and memory-mapped files, which the simulator lacks.
func TestReadsDuringCommitsOnRealDisk(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 100, 30), 1)
	options, process := f.getOptions(), eventloop.NewProcess(t.Context())
	options.FS, options.Directory, options.Loop = vfs.Default, filepath.Join(t.TempDir(), "shard"), process.NewLoop("shard")
	s, err := Open(options)
	requireNoError(t, err)
	errClosed := errors.New("closed")
	var commitBlocks func(remaining []testBlock)
	commitBlocks = func(remaining []testBlock) {
		// Close cancels a flush that waits for its slot, which parallel tests share. The last check needs a table.
		if len(remaining) == 0 && s.flush.indexedNumber == 0 {
			options.Loop.AfterFunc(time.Millisecond, func() { commitBlocks(nil) })
			return
		}
		if len(remaining) == 0 {
			s.Close(func() { options.Loop.Fail(errClosed) })
			return
		}
		s.SaveBody(remaining[0].entry.Header.BodyHash, remaining[0].encoded, func() {
			if err := s.Commit(&remaining[0].entry, nil); err != nil {
				options.Loop.Fail(err)
			}
			commitBlocks(remaining[1:])
		})
	}
	options.Loop.Post(func() { commitBlocks(f.blocks) })
	for process.Context().Err() == nil {
		requireNoError(t, f.verifyStore(t, s))
	}
	requireError(t, context.Cause(process.Context()), errClosed)
	requireNoError(t, f.verifyStore(t, s))

	// The truncation of a mapped file raises SIGBUS, as an unreadable sector does.
	requireNoError(t, os.Truncate(s.catalog.getPath(s.catalog.getManifest().Tables[idTree][0].Name), 0))
	requireError(t, s.FindRecords(f.keys, func(int, Record) {}), ErrCorrupt)
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add((&manifest{Version: formatVersion, SealedSegments: []segmentInfo{{ID: 1}}}).encode()[manifestPrefixBytes:])
	f.Fuzz(func(t *testing.T, content []byte) {
		if decoded, err := decodeManifest(append([]byte(formatManifestPrefix(content)), content...)); err == nil {
			_, err = decodeManifest(decoded.encode())
			requireNoError(t, err)
		}
	})
}

func FuzzScanRecords(f *testing.F) {
	f.Add(appendRecord(nil, 0, 0, kindBody, []byte("payload")))
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded []byte
		size, err := scanRecords(data, 0, 0, true, func(start logPosition, kind recordKind, payload []byte) error {
			encoded = appendRecord(encoded, 0, start, kind, payload)
			return nil
		})
		if err == nil && !slices.Equal(encoded, data[:size]) {
			t.Fatalf("records encode to %x, expected %x", encoded, data[:size])
		}
	})
}
