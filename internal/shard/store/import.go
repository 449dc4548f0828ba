package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// ErrInvalidSnapshot means that a snapshot's objects are intact, and that their content is wrong.
var ErrInvalidSnapshot = errors.New("the snapshot is invalid")

// LostError is an error of Location.ReadBlock for a block that the location records as lost.
type LostError interface {
	error
	IsLost() bool
}

func isLost(err error) bool {
	lost, isFound := errors.AsType[LostError](err)
	return isFound && lost.IsLost()
}

// errorRecorder keeps the first error of a Location's reads. ErrUnavailable hides whether a read has failed, an object is
// damaged, or its content is wrong.
type errorRecorder struct {
	Location
	firstErr atomic.Pointer[error]
}

func (r *errorRecorder) recordError(err error) error {
	if err != nil && !isLost(err) { // A snapshot may do without a lost block.
		r.firstErr.CompareAndSwap(nil, &err)
	}
	return err
}

func (r *errorRecorder) ReadObject(ctx context.Context, name string) ([]byte, error) {
	data, err := r.Location.ReadObject(ctx, name)
	return data, r.recordError(err)
}

func (r *errorRecorder) ReadRange(ctx context.Context, name string, offset int64, size int, verify func([]byte) error) ([]byte, error) {
	data, err := r.Location.ReadRange(ctx, name, offset, size, verify)
	return data, r.recordError(err)
}

func (r *errorRecorder) ReadBlock(ctx context.Context, height block.Height) (block.Entry, []byte, error) {
	entry, body, err := r.Location.ReadBlock(ctx, height)
	return entry, body, r.recordError(err)
}

// findCause returns the error of the location or of ctx that has led to err, or else an ErrInvalidSnapshot.
func (r *errorRecorder) findCause(ctx context.Context, err error) error {
	if readErr := r.firstErr.Load(); readErr != nil {
		return *readErr
	}
	return cmp.Or(ctx.Err(), fmt.Errorf("%w: %v", ErrInvalidSnapshot, err))
}

// VerifySnapshot reads back every object that snapshot adds to previous. It checks that the indexes have no gap, and
// that the state has the root of the block that location returns for the snapshot's height. It blocks. Its error is one of
// location or ctx, or else wraps ErrInvalidSnapshot.
func VerifySnapshot(ctx context.Context, location Location, chainID block.Hash, snapshot, previous *wire.ShardSnapshot) error {
	recorder := &errorRecorder{Location: location}
	if err := verifySnapshot(ctx, recorder, chainID, snapshot, previous); err != nil {
		return recorder.findCause(ctx, err)
	}
	return nil
}

func verifySnapshot(ctx context.Context, location Location, chainID block.Hash, snapshot, previous *wire.ShardSnapshot) error {
	if snapshot.GetName() == previous.GetName() && snapshot.GetNumber() == previous.GetNumber() && snapshot.GetIsIncomplete() == previous.GetIsIncomplete() {
		return nil
	}
	verified, err := readDescriptor(ctx, location, chainID, previous)
	if err != nil {
		return err
	}
	descriptor, err := readDescriptor(ctx, location, chainID, snapshot)
	if err == nil && descriptor.Number > 0 && (descriptor.StateObjects != nil || !snapshot.GetIsIncomplete()) {
		_, _, err = descriptor.readState(ctx, location, block.Height(snapshot.GetHeight()))
	}
	if err != nil {
		return err
	}
	converter := entryConverter{firstNumber: uint64(verified.Number) + 1}
	lostSpans := slices.DeleteFunc(slices.Clone(descriptor.Spans[historyTree]), func(span index.Span) bool { return span.HasTable() })
	visitors := [treeCount]func(index.Entry){idTree: func(index.Entry) {}, historyTree: func(entry index.Entry) {
		converter.skipLostBlocks(lostSpans)
		converter.convertHistoryEntry(&entry)
	}}
	for tree, visit := range visitors {
		if err := index.VerifySpans(ctx, location, descriptor.Spans[tree], verified.Spans[tree], visit); err != nil {
			return err
		}
	}
	converter.skipLostBlocks(lostSpans)
	return converter.checkBlocks(descriptor.Number)
}

// ListSnapshotObjects returns the state objects of snapshot, and its index tables and earlier states for the heights from
// first to last. It blocks.
func ListSnapshotObjects(ctx context.Context, location Location, chainID block.Hash, snapshot *wire.ShardSnapshot, first, last block.Height) (listed []index.ObjectInfo, _ error) {
	descriptor, err := readDescriptor(ctx, location, chainID, snapshot)
	if err != nil {
		return nil, err
	}
	for _, spans := range descriptor.Spans {
		objects, err := index.ListSpanObjects(ctx, location, spans, uint64(first), uint64(last))
		if err != nil {
			return nil, err
		}
		listed = append(listed, objects...)
	}
	for _, name := range descriptor.StateObjects {
		if object := (index.ObjectInfo{Name: name}); !slices.Contains(listed, object) {
			listed = append(listed, object)
		}
	}
	return listed, nil
}

// readState returns the state of the descriptor's block, which is at height, after checking it against that block's entry.
func (d *snapshotDescriptor) readState(ctx context.Context, location Location, height block.Height) (*state.State, block.Entry, error) {
	entry, encoded, err := location.ReadBlock(ctx, height)
	if isLost(err) && d.Entry != nil {
		entry, err = block.DecodeEntry(d.Entry)
	}
	if err = checkLocationBlock(&entry, err, d.Shard, d.Number, height); err != nil {
		return nil, entry, err
	}
	exported, err := readStateObjects(ctx, location, d.StateObjects)
	if err != nil {
		return nil, entry, err
	}
	if root, expected := exported.ComputeRoot(), findStateRoot(&entry.Header, encoded); root != expected && (encoded != nil || exported.GetLostHeight() == 0) {
		return nil, entry, fmt.Errorf("the snapshot of block %d of shard %d has state root %v, expected %v", d.Number, d.Shard, root, expected)
	}
	return exported, entry, nil
}

// ReadSnapshotState returns the state of snapshot, which must have a block, and that block's entry. It blocks. Its errors are
// those of VerifySnapshot.
func ReadSnapshotState(ctx context.Context, location Location, chainID block.Hash, snapshot *wire.ShardSnapshot) (exported *state.State, entry block.Entry, _ error) {
	recorder := &errorRecorder{Location: location}
	descriptor, err := readDescriptor(ctx, recorder, chainID, snapshot)
	if err == nil {
		exported, entry, err = descriptor.readState(ctx, recorder, block.Height(snapshot.GetHeight()))
	}
	if err != nil {
		return nil, entry, recorder.findCause(ctx, err)
	}
	return exported, entry, nil
}

// InstallSnapshot replaces options.Directory with a store whose tip is the block of snapshot, and whose blocks are all
// cold. It reads the state and the entries of random and future-dated IDs. It blocks, and does nothing if snapshot
// has no block. A failed read returns the location's own error.
func InstallSnapshot(ctx context.Context, options Options, snapshot *wire.ShardSnapshot) error {
	return installWithKeyLimit(ctx, options, snapshot, 0)
}

// installWithKeyLimit downloads no ID entry below minKeyLimit.
func installWithKeyLimit(ctx context.Context, options Options, snapshot *wire.ShardSnapshot, minKeyLimit uint64) error {
	if snapshot.GetNumber() == 0 {
		return nil
	}
	installer, err := stageWithKeyLimit(ctx, options, snapshot, minKeyLimit)
	if err != nil {
		return err
	}
	return installer.Finish()
}

// StageSnapshot is InstallSnapshot without the last step, Installer.Finish. snapshot must have a block.
func StageSnapshot(ctx context.Context, options Options, snapshot *wire.ShardSnapshot) (*Installer, error) {
	return stageWithKeyLimit(ctx, options, snapshot, 0)
}

func stageWithKeyLimit(ctx context.Context, options Options, snapshot *wire.ShardSnapshot, minKeyLimit uint64) (*Installer, error) {
	recorder := &errorRecorder{Location: options.Location}
	options.Location = recorder
	installer, err := stageSnapshot(ctx, options, snapshot, minKeyLimit)
	if errors.Is(err, ErrUnavailable) {
		return nil, recorder.findCause(ctx, err)
	}
	return installer, err
}

func stageSnapshot(ctx context.Context, options Options, snapshot *wire.ShardSnapshot, minKeyLimit uint64) (*Installer, error) {
	descriptor, err := readDescriptor(ctx, options.Location, options.ChainID, snapshot)
	if err != nil {
		return nil, err
	}
	exported, entry, err := descriptor.readState(ctx, options.Location, block.Height(snapshot.GetHeight()))
	if err != nil {
		return nil, err
	}
	if descriptor.Shard != options.Shard {
		return nil, fmt.Errorf("snapshot %s belongs to shard %d, expected shard %d", snapshot.GetName(), descriptor.Shard, options.Shard)
	}
	installer, err := NewInstaller(options.FS, options.Directory)
	if err != nil {
		return nil, err
	}
	options.Directory = installer.staging
	installed := newEmptyManifest(&options)
	installed.IndexedNumber, installed.Cold = descriptor.Number, newColdInfo(&entry, descriptor)
	// A complete snapshot has such a span only if no replica has its entries: see InstallState.
	if !snapshot.GetIsIncomplete() && slices.ContainsFunc(descriptor.Spans[idTree], func(span index.Span) bool { return !span.HasTable() }) {
		minKeyLimit = math.MaxUint64
	}
	installed.Cold.IDKeyLimit = max(installed.Cold.IDKeyLimit, minKeyLimit)
	if installed.Snapshot, err = writeSnapshotFile(options.FS, options.Directory, exported, &entry); err != nil {
		return nil, err
	}
	if installed.Tables[idTree], err = index.DownloadTables(ctx, options.getTreeOptions(idTree, installed.getSeed()), installed.Cold.getTreePart(idTree)); err != nil {
		return nil, err
	}
	installed.Snapshot.IndexedEntries = installed.countIndexedEntries()
	if err := errors.Join(installer.Append(formatSegmentName(firstSegmentID), nil), installer.Append(manifestName, installed.encode())); err != nil {
		return nil, err
	}
	return installer, installer.Verify()
}

// findStateRoot returns the root of the state after the block with header and the body encoded. If the body of a substitute is nil,
// only the next block has that root.
func findStateRoot(header *block.Header, encoded []byte) block.Hash {
	if body, err := block.PeekBody(encoded); err == nil {
		return body.GetEffectiveHeader(header).NewRoot
	}
	return header.NewRoot
}
