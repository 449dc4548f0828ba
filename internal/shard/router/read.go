package router

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// maxRetriesPerTimeout lengthens the retry delay of a read with a long timeout, which may be a scan that
// should not run on several replicas at once.
const maxRetriesPerTimeout = 25

// A replica may take lookupKeyTime for each key of a lookup, if they are cold and its machine is saturated. Another attempt
// during that time would only compete for the cores. minAttemptsPerTimeout bounds that wait, in case a message is lost.
const (
	lookupKeyTime         = 4 * time.Millisecond
	minAttemptsPerTimeout = 3
)

// pollsPerTick is about the number of reads that a tick visits without a deadline or a retry.
const pollsPerTick = 8

// read is a request without effects, so it can be tried on one replica after another. An attempt that
// is slow stays valid while the next one runs.
type read struct {
	scheduleEntry
	// newMessage returns the request of one attempt.
	newMessage func(id uint64) proto.Message
	// accept consumes a reply and reports whether the read is complete.
	accept func(reply) bool
	// finish is called once, when the read is complete or has timed out. It is nil from then on.
	finish func()

	options             query.Options
	deadline, retryTime time.Time
	// maxDeadline includes options.Extension.
	maxDeadline time.Time
	isLookup    bool
	// workTime is how long a replica may take for the newest message, or 0.
	workTime time.Duration
	// targets are the replicas that the current round has yet to try.
	targets    []string
	roundCount int
	attempts   []attempt
}

func (r *read) isFinished() bool { return r.finish == nil }

// extendDeadline follows progress, and leaves half of the timeout for more. So progress at the start extends nothing.
func (r *read) extendDeadline(now time.Time) {
	if extended := now.Add(r.options.Timeout / 2); extended.After(r.deadline) {
		r.deadline = getEarlier(extended, r.maxDeadline)
	}
}

type attempt struct {
	id     uint64
	target string
	// timeoutTime is the read's retryTime when the attempt was sent.
	timeoutTime time.Time
	// wasImpaired means that the target was already known to be silent or slow.
	wasImpaired bool
}

// reply is a replica's answer to a lookup or a query.
type reply struct {
	id      uint64
	updates []receipt.Update
	// isPartial means that the replica goes on with the lookup's other keys.
	isPartial bool
	answer    *wire.ShardAnswer
	err       error
}

func newQueryReply(message *wire.QueryReply) reply {
	if message.GetError() != "" {
		return reply{err: errors.New(message.GetError())}
	}
	if message.GetAnswer().GetIsArchived() {
		return reply{err: errors.New("a replica on the previous release has deleted the block, and no history location has it")}
	}
	return reply{answer: message.GetAnswer()}
}

// Query has request answered by any replica that has applied height.
func (r *Router) Query(height block.Height, request *wire.ShardQuery, options query.Options, done func(*wire.ShardAnswer, error)) {
	last, isPast := reply{err: errNoReply}, r.status != nil && height < r.status.Height
	r.startRead(options, &read{
		workTime: options.WorkTime,
		newMessage: func(id uint64) proto.Message {
			return &wire.QueryRequest{Shard: uint32(r.Shard), Id: id, Height: uint64(height), Query: request, Caller: options.Caller}
		},
		accept: func(next reply) bool {
			last = next
			return next.err == nil
		},
		finish: func() {
			if last.err != nil {
				last.err = fmt.Errorf("shard %d is unavailable at height %d: %w", r.Shard, height, last.err)
			}
			if loss := last.answer.GetLostBlocks(); loss != "" && isPast {
				last = reply{err: rpc.PermanentError(loss)}
			} else if loss != "" {
				last = reply{err: errors.New(loss)} // The shard has resumed during a read of the newest height.
			}
			done(last.answer, last.err)
		},
	})
}

var errNoReply = errors.New("no replica answered in time")

// Lookup calls done with one receipt for each lookup. Those that no replica answers in time are unknown.
func (r *Router) Lookup(lookups []receipt.Lookup, options query.Options, done func([]receipt.Receipt)) {
	receipts := slices.Repeat([]receipt.Receipt{{Status: receipt.StatusUnknown, Shard: r.Shard}}, len(lookups))
	isOpen := func(answer receipt.Receipt) bool { return answer.Status == receipt.StatusUnknown }
	current := &read{isLookup: true, finish: func() { done(receipts) }}
	// An attempt asks only for the open keys, since a replica that runs out of time answers the first ones.
	// attemptIndexes has their indexes for each of current.attempts.
	var attemptIndexes [][]int
	current.newMessage = func(id uint64) proto.Message {
		open, indexes := make([]receipt.Lookup, 0, len(lookups)), make([]int, 0, len(lookups))
		for index := range receipts {
			if isOpen(receipts[index]) {
				open, indexes = append(open, lookups[index]), append(indexes, index)
			}
		}
		attemptIndexes = append(attemptIndexes, indexes)
		current.workTime = min(time.Duration(len(open))*lookupKeyTime, options.Timeout/minAttemptsPerTimeout)
		return &wire.LookupRequest{
			Shard: uint32(r.Shard), Id: id, Lookups: receipt.EncodeLookups(open), Caller: options.Caller, AcceptsPartialReplies: true,
		}
	}
	current.accept = func(next reply) bool {
		indexes := attemptIndexes[slices.IndexFunc(current.attempts, func(other attempt) bool { return other.id == next.id })]
		known := next.updates[:0]
		for _, update := range next.updates {
			if update.Index >= len(indexes) {
				continue
			}
			switch index := indexes[update.Index]; {
			case update.IsHoldWithUnknownEnding() && isOpen(receipts[index]):
				receipts[index] = update.Receipt
			case !isOpen(update.Receipt) && !receipts[index].Status.IsOrdered():
				receipts[index] = r.applySeal(lookups[index], update.Receipt)
				known = append(known, receipt.Update{Index: index, Receipt: receipts[index]})
			}
		}
		isComplete := !slices.ContainsFunc(receipts, isOpen)
		if !isComplete && len(known) > 0 && options.OnProgress != nil {
			options.OnProgress(known)
		}
		if len(known) > 0 {
			current.extendDeadline(r.Loop.Now())
		}
		return isComplete
	}
	r.startRead(options, current)
}

// applySeal replaces a pending answer whose block will never be ordered with what a lookup gives after a failover.
func (r *Router) applySeal(lookup receipt.Lookup, answer receipt.Receipt) receipt.Receipt {
	switch {
	case !answer.Status.IsPending() || !r.isAboveSeal(answer.Number):
		return answer
	case lookup.Epoch != 0 && (lookup.Epoch.Generation() == answer.Epoch.Generation() || chain.WasRecoveredFrom(r.config, lookup.Epoch.Generation())):
		return r.newDroppedReceipt(lookup.Epoch)
	default:
		return receipt.Receipt{Status: receipt.StatusNotFound, Shard: r.Shard}
	}
}

func (r *Router) startRead(options query.Options, current *read) {
	now := r.Loop.Now()
	current.options, current.deadline = options, computeDeadline(now, options.Timeout)
	current.maxDeadline = current.deadline.Add(options.Extension)
	r.tryNextReplica(current, now)
	r.reads.addRequest(current)
	r.scheduleRead(current, now)
	r.StartTicking()
}

func (r *Router) tryNextReplica(current *read, now time.Time) {
	if len(current.targets) == 0 {
		current.targets = r.listTargets(now)
		if len(current.targets) == 0 {
			return
		}
		current.roundCount++
	}
	next := attempt{id: r.allocateID(), target: current.targets[0], wasImpaired: r.isImpaired(current.targets[0])}
	current.attempts, current.targets, r.attempts[next.id] = append(current.attempts, next), current.targets[1:], current
	message, delay := current.newMessage(next.id), max(r.computeRetryDelay(current.roundCount-1), current.options.Timeout/maxRetriesPerTimeout)
	if !next.wasImpaired {
		delay = max(delay, current.workTime)
	}
	current.retryTime = now.Add(delay)
	current.attempts[len(current.attempts)-1].timeoutTime = current.retryTime
	r.Network.Send(next.target, message)
	if lookup, isLookup := message.(*wire.LookupRequest); isLookup && next.target == r.status.Leader {
		r.maybeLookUpThroughRelay(current, lookup)
	}
}

func (r *Router) handleReadReply(from string, id uint64, next reply) {
	current := r.attempts[id]
	if current == nil {
		r.handleReadProbeReply(from, id, next)
		return
	}
	if !next.isPartial {
		delete(r.attempts, id)
	}
	next.id = id
	now, lastIndex := r.Loop.Now(), len(current.attempts)-1
	switch last := &current.attempts[lastIndex]; {
	case current.accept(next):
		if id == last.id && now.Before(last.timeoutTime) {
			r.hedges.recordTimelyAnswer(lastIndex)
		}
		source := readSource{from, current.isLookup}
		r.completedIDs[source] = max(r.completedIDs[source], id)
		r.finishRead(current)
		r.startHedges(now)
	case next.isPartial, id != last.id:
	case len(current.targets) > 0:
		r.tryNextReplica(current, now)
	default:
		current.retryTime = now.Add(TickInterval << min(current.roundCount, maxRetryShift))
	}
	r.scheduleRead(current, now)
}

// finishRead withdraws the attempts that have no reply.
func (r *Router) finishRead(current *read) {
	finish := current.finish
	for _, open := range current.attempts {
		if r.attempts[open.id] != nil {
			delete(r.attempts, open.id)
			r.Network.Send(open.target, &wire.ReadCancellation{Shard: uint32(r.Shard), Id: open.id})
		}
	}
	*current = read{} // The schedule may keep it for a while.
	finish()
}

// computePollDelay returns when a read next checks its context. It is at most a tick while reads are few.
func (r *Router) computePollDelay() time.Duration {
	return min(time.Duration(len(r.reads.all)/pollsPerTick)*TickInterval+time.Nanosecond, cancellationInterval)
}

// scheduleRead makes sure that a visit comes in time for the read's deadline and retry, and polls its context.
func (r *Router) scheduleRead(current *read, now time.Time) {
	visitTime := getEarlier(current.deadline, now.Add(max(current.retryTime.Sub(now), 0)))
	if current.options.Context != nil {
		visitTime = getEarlier(visitTime, now.Add(r.computePollDelay()))
	}
	r.reads.requestVisit(current, visitTime)
}

func (r *Router) tickReads(now time.Time) {
	if len(r.reads.all) == 0 {
		r.impairedNodes, r.overdueIDs = nil, nil
		return
	}
	previous := r.impairedNodes
	r.impairedNodes = r.ListImpairedNodes()
	if slices.ContainsFunc(r.impairedNodes, func(name string) bool { return !slices.Contains(previous, name) }) {
		for _, current := range r.reads.all {
			r.reads.requestVisit(current, now)
		}
	}
	r.reads.visitDue(now, r.visitRead)
	r.startHedges(now)
}

func (r *Router) visitRead(current *read, now time.Time) {
	var awaited *attempt
	if count := len(current.attempts); count > 0 && r.attempts[current.attempts[count-1].id] != nil {
		awaited = &current.attempts[count-1]
	}
	switch {
	case !now.Before(current.deadline) || current.options.Context != nil && current.options.Context.Err() != nil:
		r.finishRead(current)
	case awaited != nil && !awaited.wasImpaired && r.isImpaired(awaited.target):
		r.tryNextReplica(current, now)
	case now.Before(current.retryTime):
	case awaited == nil:
		r.tryNextReplica(current, now)
	default:
		r.avoidTarget(readSource{awaited.target, current.isLookup}, awaited.id, now)
		r.overdueIDs, current.retryTime = append(r.overdueIDs, awaited.id), current.deadline
	}
	r.scheduleRead(current, now)
}

// startHedges starts the next attempts of the reads that have waited longest, within the budget.
func (r *Router) startHedges(now time.Time) {
	for ; len(r.overdueIDs) > 0; r.overdueIDs = r.overdueIDs[1:] {
		current := r.attempts[r.overdueIDs[0]]
		if current == nil || current.attempts[len(current.attempts)-1].id != r.overdueIDs[0] {
			continue
		}
		if !r.hedges.takeHedge(now) {
			return
		}
		r.tryNextReplica(current, now)
		r.scheduleRead(current, now)
	}
}
