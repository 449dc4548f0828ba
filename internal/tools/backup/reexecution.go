package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
	"github.com/pollard-pay/pollard/internal/tools/replay"
)

// reexecuteBlocks is store.Replacement.Reexecute. It uses a temporary directory.
func (r *snapshotReplacer) reexecuteBlocks(ctx context.Context, options store.Options, start *wire.ShardSnapshot, last block.Number) (exported *wire.ShardSnapshot, err error) {
	directory, err := os.MkdirTemp("", "pollard-repair-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	process := eventloop.NewProcess(ctx)
	ctx = process.Context()
	options.FS, options.Directory, options.Loop = vfs.Default, filepath.Join(directory, "shard"), process.NewLoop("store")
	options.LoadGenesis = func() (*state.State, error) {
		if r.genesis.GetUniformBalance() == 0 {
			return r.repair.ReadOpeningState(ctx, options.Shard)
		}
		return genesis.LoadState(r.genesis, "", options.Shard)
	}
	if err := store.InstallState(ctx, options, start); err != nil {
		return nil, err
	}
	target, err := replay.OpenStore(options)
	if err != nil {
		return nil, err
	}
	if err = r.commitBlocks(ctx, target, options, start, last); err == nil {
		exported, err = target.Export(ctx, start)
	}
	return exported, cmp.Or(target.Close(ctx), err)
}

// commitBlocks commits the shard's blocks after start, up to last. It passes a lost range that has none of them.
func (r *snapshotReplacer) commitBlocks(ctx context.Context, target replay.Store, options store.Options, start *wire.ShardSnapshot, last block.Number) error {
	head, pending := r.repair.Head, semaphore.NewWeighted(replay.MaxPendingBlocks)
	next := block.Number(start.GetNumber()) + 1
	for raw, err := range head.ReadSurvivingBlocks(ctx, block.Height(start.GetHeight())+1, head.Height) {
		if err != nil {
			return err
		}
		entry, err := block.DecodeEntry(raw.GetEntry())
		if err != nil {
			return err
		} else if entry.Header.Shard != options.Shard {
			continue
		} else if entry.Header.Number != next {
			break
		}
		decoded, err := location.DecodeBlock(raw, options.ShardCount, new(block.BodyDecoder))
		if err = cmp.Or(err, pending.Acquire(ctx, 1)); err != nil {
			return err
		}
		target.CommitBlock(&decoded, raw.GetBody(), func() { pending.Release(1) })
		r.progress(fmt.Sprintf("Re-executed for shard %d", options.Shard), entry.Height, head.Height)
		if next == last {
			return pending.Acquire(ctx, replay.MaxPendingBlocks)
		}
		next++
	}
	return fmt.Errorf("%s is %w: it lacks block %d of shard %d", head.Objects(), location.ErrDamaged, next, options.Shard)
}
