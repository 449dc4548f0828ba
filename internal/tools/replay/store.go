// Package replay commits the blocks of a history location to a shard's store outside a node, for a restore or a repair.
package replay

import (
	"context"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

const (
	// MaxPendingBlocks limits the blocks that are read and not yet committed, or whose store is behind with its index:
	// about 400 MB if all are full.
	MaxPendingBlocks  = 512
	flushPollInterval = 20 * time.Millisecond
)

// Store is a shard's store on its own loop, as in a node, so shards are rebuilt in parallel. Its own methods are safe from any goroutine.
type Store struct {
	*store.Store
	loop eventloop.Loop
}

// OpenStore is store.Open.
func OpenStore(options store.Options) (Store, error) {
	opened, err := store.Open(options)
	return Store{Store: opened, loop: options.Loop}, err
}

// CommitBlock calls done once the store can take another block. A failure ends the loop's process.
func (s Store) CommitBlock(next *location.DecodedBlock, encodedBody []byte, done func()) {
	s.loop.Post(func() {
		// A shard's snapshot may be later than the orderers' state.
		if next.Entry.Header.Number <= s.Tip().Header.Number {
			done()
			return
		}
		s.SaveBody(next.Entry.Header.BodyHash, encodedBody, func() {
			if err := s.Commit(&next.Entry, next.Body); err != nil {
				s.loop.Fail(err)
			}
			s.waitForFlush(done)
		})
	})
}

// waitForFlush calls done on the loop once the store's memory allows further blocks.
func (s Store) waitForFlush(done func()) {
	if s.IsFlushBehind() {
		s.loop.AfterFunc(flushPollInterval, func() { s.waitForFlush(done) })
	} else {
		done()
	}
}

// Export is ExportSnapshot, and blocks.
func (s Store) Export(ctx context.Context, previous *wire.ShardSnapshot) (*wire.ShardSnapshot, error) {
	return rpc.Await(ctx, func(done func(*wire.ShardSnapshot, error)) {
		s.loop.Post(func() { s.ExportSnapshot(previous, done) })
	})
}

// Close blocks until the store has closed or ctx, which must be that of the loop's process, has ended.
func (s Store) Close(ctx context.Context) error {
	closed := make(chan struct{})
	s.loop.Post(func() { s.Store.Close(func() { close(closed) }) })
	select {
	case <-closed:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
