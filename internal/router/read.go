package router

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/receipt"
	"github.com/pollard-pay/pollard/internal/wire"
)

// maxRetriesPerTimeout lengthens the retry delay of a read with a long timeout, which may be a scan that
// should not run on several replicas at once.
const maxRetriesPerTimeout = 25

// read is a request without effects, so it can be tried on one replica after another. An attempt that
// is slow stays valid while the next one runs.
type read struct {
	// newMessage returns the request for a remote replica, and askLocal asks this node's.
	newMessage func(id uint64) proto.Message
	askLocal   func(done func(reply))
	// accept consumes a reply and reports whether the read is complete.
	accept func(reply) bool
	// finish is called once, when the read is complete or has timed out.
	finish func()

	timeout    time.Duration
	deadline   time.Time
	retryTime  time.Time
	isFinished bool
	// targets are the replicas that the current round has yet to try.
	targets    []string
	lastTarget string
	roundCount int
	attemptIDs []uint64
}

// reply is a replica's answer to a lookup or a query.
type reply struct {
	updates []receipt.Update
	answer  *wire.ShardAnswer
	err     error
}

func newQueryReply(message *wire.QueryReply) reply {
	if message.GetError() != "" {
		return reply{err: errors.New(message.GetError())}
	}
	return reply{answer: message.GetAnswer()}
}

// Query has request answered by any replica that has applied height.
func (r *Router) Query(height block.Height, request *wire.ShardQuery, timeout time.Duration, done func(*wire.ShardAnswer, error)) {
	last := reply{err: errNoReply}
	r.startRead(timeout, &read{
		newMessage: func(id uint64) proto.Message {
			return &wire.QueryRequest{Shard: uint32(r.Shard), Id: id, Height: uint64(height), Query: request}
		},
		askLocal: func(done func(reply)) {
			r.Local.Query(height, request, func(answer *wire.ShardAnswer, err error) { done(reply{answer: answer, err: err}) })
		},
		accept: func(next reply) bool {
			last = next
			return next.err == nil
		},
		finish: func() {
			if last.err != nil {
				last.err = fmt.Errorf("shard %d is unavailable at height %d: %w", r.Shard, height, last.err)
			}
			done(last.answer, last.err)
		},
	})
}

var errNoReply = errors.New("no replica answered in time")

// Lookup calls done with one receipt for each lookup. Those that no replica answers in time are unknown.
func (r *Router) Lookup(lookups []receipt.Lookup, timeout time.Duration, done func([]receipt.Receipt)) {
	receipts := slices.Repeat([]receipt.Receipt{{Status: receipt.StatusUnknown, Shard: r.Shard}}, len(lookups))
	r.startRead(timeout, &read{
		newMessage: func(id uint64) proto.Message {
			return &wire.LookupRequest{Shard: uint32(r.Shard), Id: id, Lookups: receipt.EncodeLookups(lookups)}
		},
		askLocal: func(done func(reply)) {
			r.Local.Lookup(lookups, func(updates []receipt.Update) { done(reply{updates: updates}) })
		},
		accept: func(next reply) bool {
			for _, update := range next.updates {
				if update.Index < len(receipts) && !receipts[update.Index].Status.IsOrdered() {
					receipts[update.Index] = update.Receipt
				}
			}
			return !slices.ContainsFunc(receipts, func(answer receipt.Receipt) bool {
				return answer.Status == receipt.StatusUnknown && answer.Refusal != receipt.RefusalArchived
			})
		},
		finish: func() { done(receipts) },
	})
}

func (r *Router) startRead(timeout time.Duration, current *read) {
	now := r.Loop.Now()
	current.timeout, current.deadline = timeout, computeDeadline(now, timeout)
	r.tryNextReplica(current, now)
	if !current.isFinished {
		r.reads = append(r.reads, current)
		r.startTicking()
	}
}

func (r *Router) tryNextReplica(current *read, now time.Time) {
	if len(current.targets) == 0 {
		if current.targets = r.listTargets(now); len(current.targets) == 0 {
			return
		}
		current.roundCount++
	}
	target, id := current.targets[0], r.allocateID()
	current.lastTarget, current.targets = target, current.targets[1:]
	current.retryTime = now.Add(max(computeRetryDelay(current.roundCount-1), current.timeout/maxRetriesPerTimeout))
	current.attemptIDs = append(current.attemptIDs, id)
	r.attempts[id] = current
	switch {
	case target != r.Name:
		r.Network.Send(target, current.newMessage(id))
	case r.Local != nil:
		current.askLocal(func(next reply) { r.handleReadReply(id, next) })
	default:
		r.handleReadReply(id, reply{err: errNoReply})
	}
}

func (r *Router) handleReadReply(id uint64, next reply) {
	current := r.attempts[id]
	if current == nil {
		return
	}
	delete(r.attempts, id)
	switch {
	case current.accept(next):
		r.finishRead(current)
	case id != current.attemptIDs[len(current.attemptIDs)-1]:
	case len(current.targets) > 0:
		r.tryNextReplica(current, r.Loop.Now())
	default:
		current.retryTime = r.Loop.Now().Add(tickInterval << min(current.roundCount, maxRetryShift))
	}
}

func (r *Router) finishRead(current *read) {
	current.isFinished = true
	for _, id := range current.attemptIDs {
		delete(r.attempts, id)
	}
	current.finish()
}

func (r *Router) tickReads(now time.Time) {
	for _, current := range r.reads {
		switch {
		case current.isFinished:
		case !now.Before(current.deadline):
			r.finishRead(current)
		case !now.Before(current.retryTime):
			if count := len(current.attemptIDs); count > 0 && r.attempts[current.attemptIDs[count-1]] != nil {
				r.avoidTarget(current.lastTarget, now)
			}
			r.tryNextReplica(current, now)
		}
	}
	r.reads = slices.DeleteFunc(r.reads, func(current *read) bool { return current.isFinished })
}
