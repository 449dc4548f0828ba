package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// snapshotReplacer replaces the snapshots from the first damaged one on by a single new one.
type snapshotReplacer struct {
	repair   *location.Repair
	genesis  *wire.Genesis
	chainID  block.Hash
	progress ProgressFunc
	// isIntact has the snapshots that have passed verifySnapshot, as have all before them.
	isIntact map[string]bool
	// damage is the reason for a replacement, or nil. base is the snapshot that the replacement continues, and may be nil.
	damage error
	base   *wire.HistorySnapshot
	// minHeight, if not 0, is the cluster's archived height. Only a location with a snapshot from there on can become the cluster's.
	minHeight block.Height
	// replacement is the result of the previous pass, or nil.
	replacement *wire.HistorySnapshot
}

var (
	errObsoleteLoss = errors.New("the snapshots lack the index of blocks that are no longer lost")
	errLostRecord   = errors.New("the block at the newest snapshot's height, or the one before it, is lost")
)

// newSnapshotReplacer returns a replacer that keeps no snapshot if hasFoundBlocks is set.
func newSnapshotReplacer(ctx context.Context, repair *location.Repair, hasFoundBlocks bool, progress ProgressFunc) (_ *snapshotReplacer, err error) {
	r := &snapshotReplacer{repair: repair, progress: progress, isIntact: map[string]bool{"": true}}
	if r.genesis, err = repair.ReadGenesis(ctx); err != nil {
		return nil, err
	}
	r.chainID = chain.ComputeChainID(r.genesis)
	if hasFoundBlocks && repair.Snapshot != "" {
		r.damage = errObsoleteLoss
	}
	return r, nil
}

func isDamage(err error) bool {
	return errors.Is(err, location.ErrDamaged) || errors.Is(err, store.ErrInvalidSnapshot)
}

// replaceSnapshots returns a snapshot that it has read back, or nil if those of the repair's head are intact. After the head has
// changed, another call handles only what is new.
func (r *snapshotReplacer) replaceSnapshots(ctx context.Context) (*wire.HistorySnapshot, error) {
	lineage, missingErr, err := r.readLineage(ctx)
	if err != nil {
		return nil, err
	}
	if r.damage == nil {
		if r.damage, err = r.findReplacementCause(ctx, lineage, missingErr); r.damage == nil || err != nil {
			return nil, err
		}
	}
	previous := cmp.Or(r.replacement, r.base)
	next, err := r.replaceShards(ctx, lineage, missingErr == nil, previous)
	if err != nil {
		return nil, err
	}
	// Equal blocks usually export to equal objects, which then have taken the place of the damaged ones.
	if r.replacement == nil && !errors.Is(r.damage, errObsoleteLoss) {
		base := r.base
		if damage, err := r.findReplacementCause(ctx, lineage, missingErr); damage == nil || err != nil {
			r.damage = nil
			return nil, err
		}
		r.base = base
	}
	if next.Name, err = r.repair.WriteSnapshot(ctx, next); err != nil {
		return nil, err
	}
	if err := r.verifyReplacement(ctx, next, previous); err != nil {
		return nil, fmt.Errorf("read back %s: %w", next.GetName(), err)
	}
	r.replacement = next
	return next, nil
}

// findReplacementCause is findDamage, and also counts the lack of a snapshot from minHeight on.
func (r *snapshotReplacer) findReplacementCause(ctx context.Context, lineage []*wire.HistorySnapshot, missingErr error) (cause, _ error) {
	if damage, err := r.findDamage(ctx, lineage, missingErr); damage != nil || err != nil {
		return damage, err
	}
	if r.minHeight > 0 && (len(lineage) == 0 || block.Height(lineage[0].GetHeight()) < r.minHeight) {
		return fmt.Errorf("no snapshot reaches the cluster's archived height %d", r.minHeight), nil
	}
	return nil, nil
}

// readLineage returns the head's snapshots, newest first. missingErr is set if a damaged object hides the earlier ones. It writes
// such an object again if a block records it.
func (r *snapshotReplacer) readLineage(ctx context.Context) (lineage []*wire.HistorySnapshot, missingErr, _ error) {
	for _, name := range []string{r.repair.PendingSnapshot, r.repair.Snapshot} {
		if slices.ContainsFunc(lineage, func(known *wire.HistorySnapshot) bool { return known.GetName() == name }) {
			continue
		}
		var found []*wire.HistorySnapshot
		for ; name != ""; name = found[len(found)-1].GetPrevious() {
			snapshot, err := r.readSnapshot(ctx, name)
			if errors.Is(err, location.ErrDamaged) {
				missingErr = err
				break
			} else if err != nil {
				return nil, nil, err
			}
			found = append(found, snapshot)
		}
		// A pending snapshot that does not continue the verified one will never be read back.
		if len(found) > 0 {
			lineage = found
		}
	}
	return lineage, missingErr, nil
}

func (r *snapshotReplacer) readSnapshot(ctx context.Context, name string) (*wire.HistorySnapshot, error) {
	snapshot, err := r.repair.ReadSnapshot(ctx, name)
	if !errors.Is(err, location.ErrDamaged) {
		return snapshot, err
	}
	index := slices.IndexFunc(r.repair.RecordedSnapshots, func(recorded *wire.HistorySnapshot) bool { return recorded.GetName() == name })
	if index < 0 {
		return nil, err
	}
	snapshot = proto.CloneOf(r.repair.RecordedSnapshots[index])
	snapshot.Name = ""
	if _, err := r.repair.WriteSnapshot(ctx, snapshot); err != nil {
		return nil, err
	}
	return r.repair.ReadSnapshot(ctx, name)
}

// findDamage returns the first damage in lineage, from the oldest snapshot on, and sets base to a snapshot before it.
func (r *snapshotReplacer) findDamage(ctx context.Context, lineage []*wire.HistorySnapshot, missingErr error) (damage, _ error) {
	r.base = nil
	for _, snapshot := range slices.Backward(lineage) {
		if !r.isIntact[snapshot.GetPrevious()] {
			break
		}
		if !r.isIntact[snapshot.GetName()] {
			if err := r.checkSnapshot(ctx, snapshot); isDamage(err) {
				return err, nil
			} else if err != nil {
				return nil, err
			}
		}
		r.isIntact[snapshot.GetName()] = true
		// The snapshot after an incomplete one has other spans for the same blocks.
		if !location.IsIncomplete(snapshot) {
			r.base = snapshot
		}
		r.progress("Checked the snapshots of", block.Height(snapshot.GetHeight()), r.repair.Height)
	}
	if missingErr != nil {
		return missingErr, nil
	}
	for _, snapshot := range lineage {
		if snapshot.GetName() != r.repair.Snapshot || location.IsIncomplete(snapshot) {
			continue
		}
		if mustMove, err := r.mustMoveUp(ctx, snapshot); mustMove || err != nil {
			return errLostRecord, err
		}
	}
	return nil, nil
}

// mustMoveUp reports whether lost blocks keep a restore from starting at snapshot, but not at the head's height.
func (r *snapshotReplacer) mustMoveUp(ctx context.Context, snapshot *wire.HistorySnapshot) (bool, error) {
	if isLost, err := r.repair.IsRecordLost(ctx, block.Height(snapshot.GetHeight())); !isLost {
		return false, err
	}
	isLost, err := r.repair.IsRecordLost(ctx, r.repair.Height)
	return !isLost && err == nil, err
}

// checkSnapshot is verifySnapshot, but first replaces a damaged state of the orderers, which then usually has its old name.
func (r *snapshotReplacer) checkSnapshot(ctx context.Context, snapshot *wire.HistorySnapshot) error {
	if _, err := r.repair.ReadChainState(ctx, snapshot.GetChainState()); errors.Is(err, location.ErrDamaged) {
		if _, _, err := r.writeChainState(ctx, block.Height(snapshot.GetHeight())); err != nil {
			return err
		}
	}
	return verifySnapshot(ctx, r.repair.Head, r.chainID, snapshot)
}

// writeChainState returns no state, and no error, if the one at height cannot be derived.
func (r *snapshotReplacer) writeChainState(ctx context.Context, height block.Height) (name string, _ *chain.State, _ error) {
	state, err := r.repair.DeriveChainState(ctx, height)
	if errors.Is(err, location.ErrDamaged) {
		return "", nil, nil
	} else if err != nil {
		return "", nil, err
	}
	name, err = r.repair.WriteChainState(ctx, state)
	return name, state, err
}

// chooseTarget returns the replacement without its shards' objects, and the block that each shard must reach. It has the height of
// newest, or the head's if newest is nil or a restore could not start from it. Either is at or above the cluster's cold height.
func (r *snapshotReplacer) chooseTarget(ctx context.Context, newest *wire.HistorySnapshot) (*wire.HistorySnapshot, []block.Number, error) {
	head := r.repair.Head
	mustMove, err := r.mustMoveUp(ctx, newest)
	if err != nil {
		return nil, nil, err
	}
	if newest != nil && !mustMove && block.Height(newest.GetHeight()) >= head.GetLastLostHeight() && !location.IsIncomplete(newest) {
		target, numbers := proto.CloneOf(newest), []block.Number(nil)
		for _, exported := range newest.GetShards() {
			numbers = append(numbers, block.Number(exported.GetNumber()))
		}
		_, err := head.ReadChainState(ctx, target.GetChainState())
		if errors.Is(err, location.ErrDamaged) {
			target.ChainState, _, err = r.writeChainState(ctx, block.Height(target.GetHeight()))
		}
		if err != nil || target.GetChainState() != "" {
			return target, numbers, err
		}
	}
	target := &wire.HistorySnapshot{Height: uint64(head.Height), Timestamp: uint64(head.GetLastTime()), Weight: head.Weight, Manifest: head.Number}
	numbers := slices.Clone(r.repair.LastNumbers)
	name, state, err := r.writeChainState(ctx, head.Height)
	if state != nil {
		for shard := range numbers {
			numbers[shard] = state.Shards[shard].Number
		}
	}
	target.ChainState = name
	return target, numbers, err
}

// replaceShards returns a snapshot after base, without its name. It takes the spans of previous, which may be nil, as they are.
func (r *snapshotReplacer) replaceShards(ctx context.Context, lineage []*wire.HistorySnapshot, isLineageWhole bool, previous *wire.HistorySnapshot) (*wire.HistorySnapshot, error) {
	var newest *wire.HistorySnapshot
	if isLineageWhole && len(lineage) > 0 && block.Height(lineage[0].GetHeight()) >= r.minHeight {
		newest = lineage[0]
	}
	next, numbers, err := r.chooseTarget(ctx, newest)
	if err != nil {
		return nil, err
	}
	recorded := slices.Clone(r.repair.RecordedSnapshots)
	slices.Reverse(recorded)
	next.Name, next.Previous, next.Shards = "", r.base.GetName(), nil
	for index, lastNumber := range numbers {
		shard := block.ShardID(index)
		replacement := store.Replacement{
			Options: store.Options{ChainID: r.chainID, Shard: shard, ShardCount: len(numbers), Location: r.repair.NewReader()},
			Base:    location.GetShardSnapshot(previous, index), LastNumber: lastNumber, MaxHeight: r.repair.Height, IsDamage: isDamage,
		}
		replacement.Reexecute = func(start *wire.ShardSnapshot, last block.Number) (*wire.ShardSnapshot, error) {
			return r.reexecuteBlocks(ctx, replacement.Options, start, last)
		}
		for _, source := range slices.Concat(lineage, recorded) {
			exported := location.GetShardSnapshot(source, index)
			replacement.Sources = append(replacement.Sources, exported)
			// A shard's last blocks may be lost, and so missing from numbers.
			replacement.LastNumber = max(replacement.LastNumber, block.Number(exported.GetNumber()))
		}
		exported, err := store.ReplaceSnapshot(ctx, replacement)
		if err != nil {
			return nil, fmt.Errorf("replace the snapshot of shard %d: %w", shard, err)
		}
		exported = proto.CloneOf(exported)
		exported.IsIncomplete = exported.GetIsIncomplete() || next.GetChainState() == ""
		next.Shards = append(next.Shards, exported)
	}
	return next, nil
}

func (r *snapshotReplacer) verifyReplacement(ctx context.Context, next, previous *wire.HistorySnapshot) error {
	if _, err := r.repair.ReadSnapshot(ctx, next.GetName()); err != nil {
		return err
	}
	return verifyShards(ctx, r.repair.Head, r.chainID, next, previous)
}
