package follower

import (
	"fmt"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/wire"
)

const readRetryInterval = 75 * time.Millisecond

var errReadTimeout = fmt.Errorf("%w: no majority confirmed the chain's height within %v", ErrUnavailable, requestTimeout)

type read struct {
	deadline time.Time
	// index is the log index that the node must expose before done runs.
	index uint64
	done  func(block.Height, error)
}

// reads batches ReadIndex calls. One request is in flight, and it serves only calls that preceded it.
type reads struct {
	queued, requested, confirmed []read
	// requestID is 0 while no request is in flight.
	requestID  uint64
	sentAt     time.Time
	retryCount int
}

// ReadIndex runs done with the node's height, after OnUpdate has delivered everything that was
// committed before the call. After requestTimeout it fails with ErrUnavailable.
func (f *Follower) ReadIndex(done func(block.Height, error)) {
	f.loop.Post(func() {
		if len(f.reads.queued) >= maxPendingRequests {
			done(0, fmt.Errorf("%w: %d reads are pending", ErrUnavailable, len(f.reads.queued)))
			return
		}
		f.reads.queued = append(f.reads.queued, read{deadline: f.loop.Now().Add(requestTimeout), done: done})
		f.maybeStartRead()
	})
}

// needsFirstRead reports whether the node has yet to learn how new its first snapshot must be. Its own
// disk may be old, so only a leader that a majority confirms can tell it.
func (f *Follower) needsFirstRead() bool {
	return f.stream.view == nil && f.stream.minSnapshotIndex == 0
}

func (f *Follower) maybeStartRead() {
	r := &f.reads
	if r.requestID == 0 && (len(r.queued) > 0 || f.needsFirstRead()) {
		r.requestID, r.requested, r.queued = f.allocateRequestID(), r.queued, nil
		f.sendReadRequest(0)
	}
}

func (f *Follower) sendReadRequest(retryCount int) {
	r := &f.reads
	r.sentAt, r.retryCount = f.loop.Now(), retryCount
	if target := f.chooseTarget(retryCount); target != nil && r.requestID != 0 {
		f.network.Send(target.name, &wire.ReadIndexRequest{RequestId: r.requestID})
	}
}

func (f *Follower) handleReadIndexReply(reply *wire.ReadIndexReply) {
	r := &f.reads
	if reply.GetRequestId() != r.requestID {
		return
	}
	if f.needsFirstRead() {
		f.witness.raiseRecord(witnessRecord{fenceTerm: reply.GetTerm()})
		f.stream.minSnapshotIndex = max(reply.GetIndex(), f.witness.record.position.GetIndex())
		f.maybeStartDownload()
	}
	for _, pending := range r.requested {
		pending.index = reply.GetIndex()
		r.confirmed = append(r.confirmed, pending)
	}
	r.requestID, r.requested = 0, nil
	f.maybeStartRead()
	f.completeReads()
}

func (f *Follower) completeReads() {
	f.reads.confirmed = slices.DeleteFunc(f.reads.confirmed, func(pending read) bool {
		isExposed := pending.index <= f.stream.exposedIndex && f.View() != nil
		if isExposed {
			pending.done(f.View().Height, nil)
		}
		return isExposed
	})
}

func (f *Follower) retryReads() {
	r, now := &f.reads, f.loop.Now()
	for _, list := range []*[]read{&r.confirmed, &r.requested, &r.queued} {
		for ; len(*list) > 0 && !now.Before((*list)[0].deadline); *list = (*list)[1:] {
			(*list)[0].done(0, errReadTimeout)
		}
	}
	f.maybeStartRead()
	if r.requestID != 0 && now.Sub(r.sentAt) >= readRetryInterval {
		f.sendReadRequest(r.retryCount + 1)
	}
}
