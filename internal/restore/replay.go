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

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/eventloop"
	"github.com/pollard-pay/pollard/internal/ledger"
	"github.com/pollard-pay/pollard/internal/node"
	"github.com/pollard-pay/pollard/internal/store"
	"github.com/pollard-pay/pollard/internal/store/disk"
	"github.com/pollard-pay/pollard/internal/wire"
)

// maxPendingBlocks limits the blocks that are read and not yet committed: about 400 MB if all are full.
const maxPendingBlocks = 512

// shardStore is a shard's store on its own loop, as in a node, so shards are rebuilt in parallel.
type shardStore struct {
	*store.Store
	loop eventloop.Loop
}

// replayBlocks applies each block of the backup to the ordering state and to its shard's store.
func (r *restorer) replayBlocks(ctx context.Context, loadGenesis func(block.ShardID) (*ledger.State, error)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	process := eventloop.NewProcess(ctx)
	ctx = process.Context()
	stores := make([]shardStore, len(r.state.Shards))
	err := r.runForShards(ctx, func(shard block.ShardID) (err error) {
		stores[shard].loop = process.NewLoop("store")
		stores[shard].Store, err = store.Open(store.Options{
			FS: vfs.Default, Directory: node.GetShardDirectory(vfs.Default, r.workDirectory, shard), Loop: stores[shard].loop,
			ChainID: r.state.ChainID, Shard: shard, ShardCount: len(stores),
			LoadGenesis: func() (*ledger.State, error) { return loadGenesis(shard) },
		})
		return err
	})
	if err != nil {
		return err
	}
	err = disk.WriteFile(vfs.Default, filepath.Join(r.workDirectory, recordsFileName), func(records io.Writer) error {
		return r.commitBlocks(ctx, stores, records)
	})
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return r.runForShards(ctx, func(shard block.ShardID) error { return stores[shard].verifyAndClose(ctx, r.state.Shards[shard].Root) })
}

type decodedBlock struct {
	raw    *pollardv1.RawBlock
	entry  block.Entry
	body   *block.Body
	outbox block.Outbox
	err    error
	// done is closed once the fields above are set.
	done chan struct{}
}

func (b *decodedBlock) decode(shardCount int) {
	defer close(b.done)
	if b.entry, b.err = block.DecodeEntry(b.raw.GetEntry()); b.err != nil {
		return
	}
	if b.body, b.err = block.DecodeBody(b.raw.GetBody()); b.err == nil {
		b.outbox, b.err = ledger.BuildOutbox(b.body, shardCount)
	}
}

// commitBlocks decodes blocks in parallel, and commits them in order.
func (r *restorer) commitBlocks(ctx context.Context, stores []shardStore, records io.Writer) error {
	group, ctx := errgroup.WithContext(ctx)
	queue, pending := make(chan *decodedBlock, maxPendingBlocks), semaphore.NewWeighted(maxPendingBlocks)
	group.Go(func() error {
		defer close(queue)
		for raw, err := range r.Backup.ReadBlocks(ctx, 1, r.Height) {
			if err = cmp.Or(err, pending.Acquire(ctx, 1)); err != nil {
				return err
			}
			next := &decodedBlock{raw: raw, done: make(chan struct{})}
			go next.decode(len(stores))
			queue <- next
		}
		return pending.Acquire(ctx, maxPendingBlocks)
	})
	group.Go(func() error {
		for next := range queue {
			height := r.state.Height + 1
			if <-next.done; next.err == nil {
				next.err = cmp.Or(r.state.ReplayBlock(&next.entry, next.outbox), writeRecord(records, next.raw))
			}
			if next.err != nil {
				return fmt.Errorf("block at height %d: %w", height, next.err)
			}
			stores[next.entry.Header.Shard].commitBlock(next, func() { pending.Release(1) })
			r.Progress("Re-executed", height, r.Height)
		}
		return nil
	})
	return group.Wait()
}

func (s shardStore) commitBlock(next *decodedBlock, done func()) {
	s.loop.Post(func() {
		s.SaveBody(next.entry.Header.BodyHash, next.raw.GetBody(), func() {
			if err := s.Commit(&next.entry, next.body); err != nil {
				s.loop.Fail(err)
			}
			done()
		})
	})
}

func writeRecord(records io.Writer, raw *pollardv1.RawBlock) error {
	record := &wire.ChainRecord{Entry: raw.GetEntry(), Proof: raw.GetProof()}
	if encoded := raw.GetConfig(); len(encoded) > 0 {
		record.Config = new(wire.Config)
		if err := proto.Unmarshal(encoded, record.Config); err != nil {
			return err
		}
	}
	_, err := protodelim.MarshalTo(records, record)
	return err
}

func (s shardStore) verifyAndClose(ctx context.Context, expectedRoot block.Hash) error {
	state, _ := s.CloneState()
	if root := state.ComputeRoot(); root != expectedRoot {
		return fmt.Errorf("shard %d has state root %s, expected %s", state.Shard(), root, expectedRoot)
	}
	closed := make(chan struct{})
	s.loop.Post(func() { s.Close(func() { close(closed) }) })
	select {
	case <-closed:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
