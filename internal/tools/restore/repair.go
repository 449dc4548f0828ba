package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
	"github.com/pollard-pay/pollard/internal/tools/backup"
)

type snapshotRepairer struct {
	head     *location.Head
	reader   *location.Reader
	genesis  *wire.Genesis
	chainID  block.Hash
	progress backup.ProgressFunc
}

// RepairSnapshots writes head's damaged or missing snapshots, states and index tables again, from its blocks. Equal
// blocks export to equal objects, so no name changes. It continues after a failure, and returns the first one.
func RepairSnapshots(ctx context.Context, head *location.Head, progress backup.ProgressFunc) (firstErr error) {
	r := &snapshotRepairer{head: head, reader: head.NewReader(), progress: progress}
	if r.genesis, firstErr = head.ReadGenesis(ctx); firstErr != nil {
		return firstErr
	}
	r.chainID = chain.ComputeChainID(r.genesis)
	// A repair starts from the previous snapshot, so the oldest one goes first.
	var snapshots []*wire.HistorySnapshot
	byName := map[string]*wire.HistorySnapshot{"": {Shards: make([]*wire.ShardSnapshot, r.genesis.GetShardCount())}}
	for _, name := range []string{head.PendingSnapshot, head.Snapshot} {
		for byName[name] == nil {
			snapshot, err := head.RepairSnapshot(ctx, name)
			if firstErr = cmp.Or(firstErr, err); err != nil {
				break
			}
			snapshots, byName[name], name = append(snapshots, snapshot), snapshot, snapshot.GetPrevious()
		}
	}
	slices.SortStableFunc(snapshots, func(a, b *wire.HistorySnapshot) int { return cmp.Compare(a.GetHeight(), b.GetHeight()) })
	var baseChainState string
	for _, snapshot := range snapshots {
		if previous := byName[snapshot.GetPrevious()]; previous != nil {
			firstErr = cmp.Or(firstErr, head.RepairChainState(ctx, snapshot.GetChainState(), previous.GetChainState()))
			for shard, next := range snapshot.GetShards() {
				firstErr = cmp.Or(firstErr, r.repairShard(ctx, block.ShardID(shard), next, previous.GetShards()[shard]))
			}
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		baseChainState = snapshot.GetChainState()
		progress("Checked the snapshots of", block.Height(snapshot.GetHeight()), head.Height)
	}
	return cmp.Or(firstErr, head.RepairChainState(ctx, head.ChainState, baseChainState))
}

func (r *snapshotRepairer) repairShard(ctx context.Context, shard block.ShardID, snapshot, previous *wire.ShardSnapshot) error {
	damage := store.VerifySnapshot(ctx, r.reader, r.chainID, snapshot, previous)
	if !errors.Is(damage, location.ErrDamaged) {
		return damage
	}
	// Nothing records which release has indexed the blocks. After an upgrade, the first ones lack the copies of unique
	// references: as many entries as an export with all copies has in excess.
	omittedCounts := []int{0, math.MaxInt}
	for attempt := 0; attempt < len(omittedCounts); attempt++ {
		exported, err := r.exportAgain(ctx, shard, snapshot, previous, omittedCounts[attempt])
		if err != nil {
			return fmt.Errorf("%w, and its repair has failed: %w", damage, err)
		}
		if damage = store.VerifySnapshot(ctx, r.reader, r.chainID, snapshot, previous); !errors.Is(damage, location.ErrDamaged) {
			return damage
		}
		if attempt == 0 {
			actualCount, actualErr := store.CountHistoryEntries(ctx, r.reader, r.chainID, exported)
			expectedCount, expectedErr := store.CountHistoryEntries(ctx, r.reader, r.chainID, snapshot)
			if actualErr == nil && expectedErr == nil && actualCount > expectedCount {
				omittedCounts = slices.Insert(omittedCounts, 1, actualCount-expectedCount)
			}
		}
	}
	return fmt.Errorf("after another export of shard %d: %w", shard, damage)
}

// exportAgain re-executes the shard's blocks from previous to snapshot in a temporary directory, and exports the result.
func (r *snapshotRepairer) exportAgain(ctx context.Context, shard block.ShardID, snapshot, previous *wire.ShardSnapshot, omittedCount int) (result *wire.ShardSnapshot, err error) {
	directory, err := os.MkdirTemp("", "pollard-repair-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	process := eventloop.NewProcess(ctx)
	ctx = process.Context()
	options := store.Options{
		FS: vfs.Default, Directory: filepath.Join(directory, "shard"), Loop: process.NewLoop("store"), Location: r.reader,
		ChainID: r.chainID, Shard: shard, ShardCount: int(r.genesis.GetShardCount()), OmittedCopyEntryCount: omittedCount,
		LoadGenesis: func() (*state.State, error) {
			if r.genesis.GetUniformBalance() == 0 {
				return r.head.ReadOpeningState(ctx, shard)
			}
			return genesis.LoadState(r.genesis, "", shard)
		},
	}
	if err := store.InstallSnapshot(ctx, options, previous); err != nil {
		return nil, err
	}
	target := shardStore{loop: options.Loop}
	if target.Store, err = store.Open(options); err != nil {
		return nil, err
	}
	if err = r.commitBlocks(ctx, target, shard, block.Height(previous.GetHeight())+1, block.Height(snapshot.GetHeight())); err == nil {
		var exported *wire.ShardSnapshot
		done := make(chan error, 1)
		target.loop.Post(func() {
			target.ExportSnapshot(previous, func(next *wire.ShardSnapshot, err error) { exported = next; done <- err })
		})
		select {
		case err = <-done:
			result = exported
		case <-ctx.Done():
		}
	}
	return result, cmp.Or(target.close(ctx), err)
}

// commitBlocks commits the blocks of shard among the heights from first to last.
func (r *snapshotRepairer) commitBlocks(ctx context.Context, target shardStore, shard block.ShardID, first, last block.Height) error {
	pending := semaphore.NewWeighted(maxPendingBlocks)
	for raw, err := range r.head.ReadBlocks(ctx, first, last) {
		if err != nil {
			return err
		}
		entry, err := block.DecodeEntry(raw.GetEntry())
		if err != nil {
			return err
		} else if entry.Header.Shard != shard {
			continue
		}
		next := &pendingBlock{encodedBody: raw.GetBody()}
		next.DecodedBlock, err = location.DecodeBlock(raw, int(r.genesis.GetShardCount()), new(block.BodyDecoder))
		if err = cmp.Or(err, pending.Acquire(ctx, 1)); err != nil {
			return err
		}
		target.commitBlock(next, func() { pending.Release(1) })
		r.progress(fmt.Sprintf("Re-executed for shard %d", shard), entry.Height, last)
	}
	return pending.Acquire(ctx, maxPendingBlocks)
}
