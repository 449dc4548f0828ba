package store

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// Replacement describes how ReplaceSnapshot builds a shard's snapshot from damaged ones.
type Replacement struct {
	// Options need ChainID, Shard and Location.
	Options Options
	// Base is an intact snapshot, which may be empty. Sources are later ones, newest first, and may be damaged.
	Base    *wire.ShardSnapshot
	Sources []*wire.ShardSnapshot
	// LastNumber is the block of the result. Its height is at most MaxHeight.
	LastNumber block.Number
	MaxHeight  block.Height
	// IsDamage reports whether an error of the location means that it has answered, and lacks the data.
	IsDamage func(error) bool
	// Reexecute exports the blocks from previous to last. It starts with InstallState. Its error is damage, or wraps
	// ErrInvalidSnapshot, if the state of previous or one of those blocks is gone.
	Reexecute func(previous *wire.ShardSnapshot, last block.Number) (*wire.ShardSnapshot, error)
}

type replacer struct {
	Replacement
	ctx context.Context
	// leaves has the sources' spans of level 0 by their first block, those of newer sources first.
	leaves    [treeCount]map[uint64][]index.Span
	isVisited map[string]bool
	// idSpanLists has every list of ID spans that was read. An intact reference to a damaged parent still bounds its children's keys.
	idSpanLists [][]index.Span
	// sources has the intact descriptors by their block.
	sources map[block.Number]*snapshotDescriptor
	// current has the blocks so far, the last of which is at height. Its Entry is set only when it is written.
	current      snapshotDescriptor
	height       uint64
	isIncomplete bool
}

// ReplaceSnapshot writes a snapshot that lists only intact objects. For each range of blocks that one export has covered, it keeps
// the sources' objects, or else re-executes the blocks, or else lists a lost span, which makes the result incomplete. It blocks.
func ReplaceSnapshot(ctx context.Context, replacement Replacement) (*wire.ShardSnapshot, error) {
	r := &replacer{Replacement: replacement, ctx: ctx, isVisited: map[string]bool{}, sources: map[block.Number]*snapshotDescriptor{}}
	r.leaves = [treeCount]map[uint64][]index.Span{{}, {}}
	if r.LastNumber <= block.Number(r.Base.GetNumber()) {
		return r.Base, nil
	}
	if err := r.continueFrom(r.Base); err != nil {
		return nil, err
	}
	r.isIncomplete = r.Base.GetIsIncomplete()
	for _, source := range r.Sources {
		if err := r.addSource(source); err != nil {
			return nil, err
		}
	}
	for r.current.Number < r.LastNumber {
		if err := r.addNextRange(); err != nil {
			return nil, err
		}
	}
	snapshot, isInstallable, err := r.writeCurrent()
	if err == nil {
		snapshot.IsIncomplete = r.isIncomplete || !isInstallable
	}
	return snapshot, err
}

// readIfIntact calls read, and returns no error if that has found damage.
func (r *replacer) readIfIntact(read func(Location) error) (isIntact bool, _ error) {
	recorder := &errorRecorder{Location: r.Options.Location}
	err := read(recorder)
	if err == nil {
		return true, nil
	}
	return false, r.ignoreDamage(recorder.findCause(r.ctx, err))
}

func (r *replacer) ignoreDamage(err error) error {
	if r.IsDamage(err) || errors.Is(err, ErrInvalidSnapshot) {
		return nil
	}
	return err
}

func (r *replacer) continueFrom(snapshot *wire.ShardSnapshot) error {
	descriptor, err := readDescriptor(r.ctx, r.Options.Location, r.Options.ChainID, snapshot)
	if err == nil {
		r.current, r.height, r.sources[descriptor.Number] = *descriptor, snapshot.GetHeight(), descriptor
	}
	return err
}

func (r *replacer) addSource(snapshot *wire.ShardSnapshot) error {
	if snapshot.GetNumber() <= uint64(r.current.Number) || r.isVisited[snapshot.GetName()] {
		return nil
	}
	r.isVisited[snapshot.GetName()] = true
	var descriptor *snapshotDescriptor
	isIntact, err := r.readIfIntact(func(location Location) (err error) {
		descriptor, err = readDescriptor(r.ctx, location, r.Options.ChainID, snapshot)
		return err
	})
	if !isIntact {
		return err
	}
	if r.sources[descriptor.Number] == nil {
		r.sources[descriptor.Number] = descriptor
	}
	return errors.Join(r.addLeaves(idTree, descriptor.Spans[idTree]), r.addLeaves(historyTree, descriptor.Spans[historyTree]))
}

// addLeaves passes a damaged parent. An earlier source lists most of its children.
func (r *replacer) addLeaves(tree int, spans []index.Span) error {
	if tree == idTree {
		r.idSpanLists = append(r.idSpanLists, spans)
	}
	for _, span := range spans {
		if span.LastNumber <= uint64(r.current.Number) || r.isVisited[span.Name] {
			continue
		}
		r.isVisited[span.Name] = span.HasTable()
		if span.Level == 0 {
			if span.LastNumber <= uint64(r.LastNumber) {
				r.leaves[tree][span.FirstNumber] = append(r.leaves[tree][span.FirstNumber], span)
			}
			continue
		}
		var children []index.Span
		_, err := r.readIfIntact(func(location Location) (err error) {
			children, err = index.ReadChildren(r.ctx, location, &span)
			return err
		})
		if err == nil {
			err = r.addLeaves(tree, children)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findNextRange returns the last block of the range that follows current, and a height at or above that block's.
func (r *replacer) findNextRange() (last, maxHeight uint64) {
	first := uint64(r.current.Number) + 1
	if leaves := slices.Concat(r.leaves[historyTree][first], r.leaves[idTree][first]); len(leaves) > 0 {
		return leaves[0].LastNumber, leaves[0].LastHeight
	}
	last, maxHeight = uint64(r.LastNumber), uint64(r.MaxHeight)
	for start, leaves := range r.leaves[historyTree] {
		if first < start && start <= last {
			last, maxHeight = start-1, leaves[0].LastHeight-1
		}
	}
	// A source whose descriptor is damaged still shows where its export has ended.
	for _, source := range r.Sources {
		if first <= source.GetNumber() && source.GetNumber() <= last {
			last, maxHeight = source.GetNumber(), source.GetHeight()
		}
	}
	return last, maxHeight
}

func (r *replacer) addNextRange() error {
	first := uint64(r.current.Number) + 1
	last, maxHeight := r.findNextRange()
	var leaves [treeCount]index.Span
	var stateObjects []string
	isNewlyLost := false
	for tree := range leaves {
		var original *index.Span
		if position := slices.IndexFunc(r.leaves[tree][first], func(leaf index.Span) bool { return leaf.LastNumber == last }); position >= 0 {
			original = &r.leaves[tree][first][position]
		}
		isIntact := original != nil
		if isIntact && original.HasTable() {
			var err error
			if isIntact, err = r.readIfIntact(func(location Location) (err error) {
				stateObjects, err = index.VerifyLeaf(r.ctx, location, original) // The history tree, which has them, is the last.
				return err
			}); err != nil {
				return err
			}
		}
		if isIntact {
			leaves[tree] = *original
		} else {
			leaves[tree], isNewlyLost = index.NewLostSpan(first, last, maxHeight, original), true
		}
	}
	for _, spans := range r.idSpanLists {
		leaves[idTree].NarrowKeyRanges(spans)
	}
	isLost := leaves[idTree].IsLost || leaves[historyTree].IsLost
	if isLost {
		if isDone, err := r.reexecuteRange(block.Number(last)); isDone || err != nil {
			return err
		}
	}
	for tree, leaf := range leaves {
		leaf.IsLost = isLost
		var err error
		if r.current.Spans[tree], err = index.AppendSpan(r.ctx, r.Options.getTreeOptions(tree, 0), r.current.Spans[tree], leaf); err != nil {
			return err
		}
	}
	r.current.Number, r.current.StateObjects, r.height = block.Number(last), stateObjects, maxHeight
	r.isIncomplete = r.isIncomplete || isNewlyLost || !leaves[idTree].HasTable()
	return nil
}

// reexecuteRange reports whether it could bring current to the block last.
func (r *replacer) reexecuteRange(last block.Number) (isDone bool, _ error) {
	previous, isInstallable, err := r.writeCurrent()
	if err != nil || !isInstallable {
		return false, err
	}
	exported, err := r.Reexecute(previous, last)
	if err != nil {
		return false, r.ignoreDamage(err)
	}
	return true, r.continueFrom(exported)
}

// writeCurrent stores current. isInstallable reports whether the state and the entry of its last block exist.
func (r *replacer) writeCurrent() (_ *wire.ShardSnapshot, isInstallable bool, _ error) {
	if r.current.Number == 0 {
		return new(wire.ShardSnapshot), true, nil
	}
	descriptor := snapshotDescriptor{Number: r.current.Number, StateObjects: r.current.StateObjects, Spans: r.current.Spans}
	if source := r.sources[descriptor.Number]; source != nil {
		descriptor.Entry = source.Entry
		if descriptor.StateObjects == nil { // A lost span has no state.
			descriptor.StateObjects = source.StateObjects
		}
	}
	isInstallable, err := r.readIfIntact(func(location Location) error {
		descriptor.ChainID, descriptor.Shard = r.Options.ChainID.String(), r.Options.Shard
		_, entry, err := descriptor.readState(r.ctx, location, block.Height(r.height))
		if err == nil && entry.Header.Format >= block.Format5 {
			descriptor.Entry = entry.AppendEncoding(nil)
		}
		return err
	})
	if err != nil {
		return nil, false, err
	}
	if !isInstallable {
		descriptor.StateObjects = nil
	}
	snapshot, err := r.Options.writeDescriptor(r.ctx, descriptor, block.Height(r.height))
	return snapshot, isInstallable, err
}

// InstallState is InstallSnapshot without the download of any index entry, so it passes a span whose random IDs are lost. The store
// then looks up all IDs of its cold blocks in the location, for good, and refuses those that such a span may have had.
func InstallState(ctx context.Context, options Options, snapshot *wire.ShardSnapshot) error {
	return installWithKeyLimit(ctx, options, snapshot, math.MaxUint64)
}

// FindLostIDTime returns the time from which on a store of InstallState refuses no UUIDv7, or 0 if it refuses none. It blocks.
func FindLostIDTime(ctx context.Context, options Options, snapshot *wire.ShardSnapshot) (limit block.Timestamp, _ error) {
	descriptor, err := readDescriptor(ctx, options.Location, options.ChainID, snapshot)
	if err != nil {
		return 0, err
	}
	const fingerprintStepMicroseconds = 256_000
	for _, span := range descriptor.Spans[idTree] {
		if keys := span.KeyRanges[0]; span.LostKeyLimit > 0 && keys.First <= keys.Last {
			limit = max(limit, getFingerprintTime(min(keys.Last, span.LostKeyLimit-1))+fingerprintStepMicroseconds)
		}
	}
	return limit, nil
}
