// Package router carries one node's requests for one shard to the replica that can answer them, local or
// remote, and retries them through failures.
//
// A leader answers a forward only once, with a pending receipt that names a block. The router then
// watches the chain for that block, so the outcome reaches the caller even if the leader has died.
//
// Every function in this package runs on Options.Loop, which a local replica shares.
package router

import (
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/eventloop"
	"github.com/pollard-pay/pollard/internal/follower"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/receipt"
	"github.com/pollard-pay/pollard/internal/shard"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	// MaxBatchSize limits the operations or lookups of one call.
	MaxBatchSize = receipt.MaxEncodedCount
	// tickInterval is the resolution of timeouts and retries. A router without requests does not tick.
	tickInterval = 25 * time.Millisecond
	// maxScanInterval bounds how long a finished submission stays listed behind an unfinished one.
	maxScanInterval = 2 * time.Second
	// firstRetryDelay is the wait for a reply. It doubles up to maxRetryShift times, so that an overloaded
	// replica is not sent more work.
	firstRetryDelay = 200 * time.Millisecond
	maxRetryShift   = 3
	// maxUnansweredOperations limits the operations that wait for a leader: over a second at the
	// highest rate of one shard.
	maxUnansweredOperations = 16 * block.MaxWeight
)

// Options configure a Router.
type Options struct {
	Name        string
	Incarnation uint64
	Shard       block.ShardID
	Loop        eventloop.Loop
	Network     wire.Network
	Chain       *follower.Follower
	Logger      *slog.Logger
}

// Router routes requests to one shard.
type Router struct {
	Options
	// Local is this node's replica of the shard, or nil.
	Local *shard.Replica

	// status and config are zero before the first update of the chain.
	status ordering.ShardStatus
	config *wire.Config
	// lastID starts at a random value, so that a reply to an earlier incarnation matches no request.
	lastID    uint64
	isTicking bool

	// submissions are in the order of their arrival, and include finished ones for a while.
	submissions     []*submission
	unansweredCount int
	// scanTime is at or before the next deadline or retry of any submission.
	scanTime time.Time
	// forwards has the submissions that wait for a reply, by the ID of their newest forward.
	forwards map[uint64]*submission
	// watches are the blocks that pending receipts name.
	watches      []*watch
	updateBuffer []receipt.Update

	reads []*read
	// attempts has the unfinished reads, by the ID of each of their remote attempts.
	attempts map[uint64]*read
	// targets caches listTargets until targetsExpiry. Reads share it, so it is replaced and never modified.
	targets       []string
	targetsExpiry time.Time
}

// New returns a router. It holds requests until the first update of the chain.
func New(options Options) *Router {
	return &Router{
		Options: options, lastID: options.Incarnation >> 1,
		forwards: make(map[uint64]*submission), attempts: make(map[uint64]*read),
	}
}

// HandleMessage reports whether message is a reply to a router.
func (r *Router) HandleMessage(from string, message proto.Message) bool {
	var updates []receipt.Update
	var err error
	switch message := message.(type) {
	case *wire.ForwardReply:
		if updates, err = receipt.DecodeUpdates(message.GetUpdates()); err == nil {
			r.handleForwardReply(message.GetId(), updates)
		}
	case *wire.LookupReply:
		if updates, err = receipt.DecodeUpdates(message.GetUpdates()); err == nil {
			r.handleReadReply(message.GetId(), reply{updates: updates})
		}
	case *wire.QueryReply:
		r.handleReadReply(message.GetId(), newQueryReply(message))
	default:
		return false
	}
	if err != nil {
		r.Logger.Warn("ignored a malformed reply", "from", from, "error", err)
	}
	return true
}

// ApplyUpdate must be called with every update of the chain, after the local replica has applied it.
func (r *Router) ApplyUpdate(update *follower.Update) {
	previous := r.status
	if r.status = update.View.Shards[r.Shard]; r.config != update.View.Config {
		r.config, r.targets = update.View.Config, nil
	}
	if r.status.Number != previous.Number {
		for _, event := range update.Events {
			if event.Block != nil && event.Block.Entry.Header.Shard == r.Shard {
				r.resolveWatches(&event.Block.Entry)
			}
		}
	}
	if r.status.Epoch != previous.Epoch {
		r.checkWatches()
		now := r.Loop.Now()
		for _, current := range r.submissions {
			current.attemptCount = 0
			r.forwardSubmission(current, now)
			r.scheduleScan(current)
		}
	}
}

func (r *Router) allocateID() uint64 {
	r.lastID++
	return r.lastID
}

func computeRetryDelay(attemptCount int) time.Duration {
	return firstRetryDelay << min(attemptCount, maxRetryShift)
}

func (r *Router) startTicking() {
	if r.isTicking {
		return
	}
	r.isTicking = true
	eventloop.Repeat(r.Loop, tickInterval, func() bool {
		now := r.Loop.Now()
		r.checkWatches()
		r.tickSubmissions(now)
		r.tickReads(now)
		r.isTicking = len(r.submissions)+len(r.reads) > 0
		return r.isTicking
	})
}

// computeDeadline returns the time from which a tick ends a request, so that it ends within timeout.
func computeDeadline(now time.Time, timeout time.Duration) time.Time {
	return now.Add(timeout - tickInterval)
}
