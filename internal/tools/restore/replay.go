package restore

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/node"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/shard/store"
	"github.com/pollard-pay/pollard/internal/tools/replay"
	"github.com/pollard-pay/pollard/internal/tools/survivors"
)

func (r *restorer) newStoreOptions(shard block.ShardID) store.Options {
	options := store.Options{
		FS: vfs.Default, Directory: node.GetShardDirectory(vfs.Default, r.workDirectory, shard),
		ChainID: r.state.ChainID, Shard: shard, ShardCount: len(r.state.Shards),
	}
	if r.reader != nil {
		options.Location = r.reader
	}
	return options
}

// replayBlocks applies each block above the snapshot to the ordering state and to its shard's store.
func (r *restorer) replayBlocks(ctx context.Context, history *survivors.History, loadGenesis func(block.ShardID) (*state.State, error)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	process := eventloop.NewProcess(ctx)
	ctx = process.Context()
	stores := make([]replay.Store, len(r.state.Shards))
	err := r.runForShards(ctx, func(shard block.ShardID) (err error) {
		options := r.newStoreOptions(shard)
		options.Loop, options.LoadGenesis = process.NewLoop("store"), func() (*state.State, error) { return loadGenesis(shard) }
		stores[shard], err = replay.OpenStore(options)
		return err
	})
	if err != nil {
		return err
	}
	err = disk.WriteFile(vfs.Default, filepath.Join(r.workDirectory, recordsFileName), func(records io.Writer) error {
		if r.snapshot != nil {
			if _, err := protodelim.MarshalTo(records, r.coldRecord); err != nil {
				return err
			}
		}
		return r.commitBlocks(ctx, history, stores, records)
	})
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	if err := cmp.Or(r.keepNewestLimitRules(stores), r.recordLastLosses(ctx, stores)); err != nil {
		return err
	}
	return r.runForShards(ctx, func(shard block.ShardID) error { return verifyAndClose(ctx, stores[shard], r.state.Shards[shard].Root) })
}

// keepNewestLimitRules gives the configuration any later rules that a shard has. It may lack them if a block has survived
// without the configuration of its time.
func (r *restorer) keepNewestLimitRules(stores []replay.Store) error {
	for _, restored := range stores {
		rules, err := restored.GetLimitRulesAt(restored.Tip().Header.Number)
		if err != nil {
			return err
		}
		if rules.GetID().Version > chain.GetLimitRules(r.state.Config).GetID().Version {
			r.state.Config = proto.CloneOf(r.state.Config)
			r.state.Config.LimitRules = rules.GetEncoding()
		}
	}
	return nil
}

// pendingBlock is a block on its way from its source to its store.
type pendingBlock struct {
	location.DecodedBlock
	encodedBody []byte
	err         error
	// done is closed once the fields above are set.
	done chan struct{}
}

// commitBlocks decodes blocks in parallel, and commits them in order.
func (r *restorer) commitBlocks(ctx context.Context, history *survivors.History, stores []replay.Store, records io.Writer) error {
	group, ctx := errgroup.WithContext(ctx)
	queue, pending := make(chan *pendingBlock, replay.MaxPendingBlocks), semaphore.NewWeighted(replay.MaxPendingBlocks)
	group.Go(func() error {
		defer close(queue)
		for raw, err := range history.ReadBlocks(ctx, r.Height) {
			if err = cmp.Or(err, pending.Acquire(ctx, 1)); err != nil {
				return err
			}
			next := &pendingBlock{encodedBody: raw.GetBody(), done: make(chan struct{})}
			go func() {
				defer close(next.done)
				next.DecodedBlock, next.err = location.DecodeBlock(raw, len(stores), new(block.BodyDecoder))
			}()
			queue <- next
		}
		return pending.Acquire(ctx, replay.MaxPendingBlocks)
	})
	group.Go(func() error {
		for next := range queue {
			height := r.state.Height + 1
			<-next.done
			if next.err == nil {
				_, writeErr := protodelim.MarshalTo(records, next.Record)
				next.err = cmp.Or(next.Replay(r.state), writeErr)
			}
			if next.err != nil {
				return fmt.Errorf("block at height %d: %w", height, next.err)
			}
			r.noteCallers(&next.DecodedBlock)
			stores[next.Entry.Header.Shard].CommitBlock(&next.DecodedBlock, next.encodedBody, func() { pending.Release(1) })
			r.Progress("Re-executed", height, r.Height)
		}
		return nil
	})
	return group.Wait()
}

func verifyAndClose(ctx context.Context, s replay.Store, expectedRoot block.Hash) error {
	state, _ := s.CloneState()
	if root := state.ComputeRoot(); root != expectedRoot {
		return fmt.Errorf("shard %d has state root %s, expected %s", state.Shard(), root, expectedRoot)
	}
	return s.Close(ctx)
}
