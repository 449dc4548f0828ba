package shard

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/query"
	"github.com/pollard-pay/pollard/internal/store"
	"github.com/pollard-pay/pollard/internal/wire"
)

// pendingReads holds the reads that wait for a height or for their turn off the loop.
type pendingReads struct {
	waiters      []heightWaiter
	queued       []func()
	runningCount int
	incoming     query.IncomingIndex
}

type heightWaiter struct {
	height    block.Height
	startTick int
	done      func(error)
}

// HasHeightWaiters reports whether a read waits for the next update of the chain.
func (r *Replica) HasHeightWaiters() bool { return len(r.reads.waiters) > 0 }

func (r *Replica) hasApplied(height block.Height) bool {
	return r.applied.Store != nil && r.applied.Height >= height
}

// waitForHeight calls done with nil once the store has every block ordered at or below height.
func (r *Replica) waitForHeight(height block.Height, done func(error)) {
	switch {
	case r.hasApplied(height):
		done(nil)
	case r.store == nil || r.countMissingBlocks() > maxBodiesPerRequest || len(r.reads.waiters) >= maxHeightWaiters:
		done(r.newHeightError(height))
	default:
		r.reads.waiters = append(r.reads.waiters, heightWaiter{height: height, startTick: r.ticks, done: done})
	}
}

func (r *Replica) newHeightError(height block.Height) error {
	return fmt.Errorf("%s has not applied height %d of shard %d", r.Name, height, r.Shard)
}

// removeHeightWaiters returns the waiters that satisfy predicate.
func (r *Replica) removeHeightWaiters(predicate func(heightWaiter) bool) []heightWaiter {
	var removed []heightWaiter
	r.reads.waiters = slices.DeleteFunc(r.reads.waiters, func(waiter heightWaiter) bool {
		isRemoved := predicate(waiter)
		if isRemoved {
			removed = append(removed, waiter)
		}
		return isRemoved
	})
	return removed
}

func (r *Replica) releaseHeightWaiters() {
	for _, waiter := range r.removeHeightWaiters(func(waiter heightWaiter) bool { return r.hasApplied(waiter.height) }) {
		// An earlier waiter may have found damage and closed the store.
		r.waitForHeight(waiter.height, waiter.done)
	}
}

func (r *Replica) failHeightWaiters(predicate func(heightWaiter) bool) {
	for _, waiter := range r.removeHeightWaiters(predicate) {
		waiter.done(r.newHeightError(waiter.height))
	}
}

// Query answers request at height from the final state. An error means that this replica cannot answer.
func (r *Replica) Query(height block.Height, request *wire.ShardQuery, done func(*wire.ShardAnswer, error)) {
	r.waitForHeight(height, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		view, storeID := r.applied, r.storeID
		var answer *wire.ShardAnswer
		work := func() { answer, err = query.Answer(view, height, request) }
		finish := func() {
			if errors.Is(err, store.ErrCorrupt) {
				r.handleStoreError(storeID, err)
			}
			done(answer, err)
		}
		switch {
		case query.IsCheap(view, height, request):
			view.Incoming = &r.reads.incoming
			work()
			finish()
		case len(r.reads.queued) >= maxQueuedQueries:
			done(nil, fmt.Errorf("%s has %d queued queries for shard %d", r.Name, len(r.reads.queued), r.Shard))
		default:
			r.runOffLoop(work, finish)
		}
	})
}

// runOffLoop is Loop.Go with at most maxRunningQueries calls at a time.
func (r *Replica) runOffLoop(work, done func()) {
	reads := &r.reads
	if reads.runningCount >= maxRunningQueries {
		reads.queued = append(reads.queued, func() { r.runOffLoop(work, done) })
		return
	}
	reads.runningCount++
	r.Loop.Go(work, func() {
		reads.runningCount--
		if len(reads.queued) > 0 {
			next := reads.queued[0]
			reads.queued[0], reads.queued = nil, reads.queued[1:]
			next()
		}
		done()
	})
}

func (r *Replica) handleQueryRequest(from string, request *wire.QueryRequest) {
	r.Query(block.Height(request.GetHeight()), request.GetQuery(), func(answer *wire.ShardAnswer, err error) {
		reply := &wire.QueryReply{Shard: uint32(r.Shard), Id: request.GetId(), Answer: answer}
		if err != nil {
			reply.Error = err.Error()
		}
		if proto.Size(reply) > maxControlMessageBytes {
			r.Network.SendBulk(from, reply)
		} else {
			r.Network.Send(from, reply)
		}
	})
}
