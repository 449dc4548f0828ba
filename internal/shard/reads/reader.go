// Package reads answers a node's point reads: balances, receipts, operations and refunded totals.
//
// A call is a small record in a queue. The reader takes the queue as one batch, confirms the chain's height once for all
// of its calls that need that, and sends one request to each shard for all calls that can share it:
//
//	queue -> batch -> one confirmation of the height -> one request for each shard and caller -> visibility check -> callbacks
//
// A confirmation begins after every call of its batch has arrived, so the reads are linearizable without any lease. A call
// ends as soon as its own elements are answered. journal/batched-reads.md has the measurements.
package reads

import (
	"errors"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/congestion"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

const (
	// MaxTimeout limits a read, apart from its wait for the confirmation of a closure and from a lookup that progresses. It covers a failover of either kind.
	MaxTimeout = 5 * time.Second
	// targetCallTime bounds the latency of a call on a saturated cluster. It covers a confirmation and the slowest of many shards,
	// in the most distant region.
	targetCallTime = 450 * time.Millisecond
	// A call waits for others for at most baseBatchInterval, plus requestInterval for each shard request of the previous batch,
	// and maxBatchInterval in all. A confirmation costs about 0.4 ms of CPU time, and a request 10 to 100 µs.
	baseBatchInterval = 3 * time.Millisecond
	requestInterval   = 60 * time.Microsecond
	maxBatchInterval  = 8 * time.Millisecond
	// Where confirmations take long, as across regions, requestInterval doubles and the limit is their time divided by
	// distantIntervalDivisor, up to maxDistantInterval. That halves the requests of a node that reads 64 shards.
	distantIntervalDivisor, maxDistantInterval = 2, 20 * time.Millisecond
	// confirmationWindow is the period over which the shortest confirmation is taken, so that a stall does not count.
	confirmationWindow = time.Second
	// maxTaskElements is the number of elements after which a task starts no further call.
	maxTaskElements = block.MaxWeight
	// cancellationInterval is the interval at which the contexts of waiting calls are polled.
	cancellationInterval = 25 * time.Millisecond
	// A poll covers the next minPolledSteps, and so many more that it reaches each step within about maxPollCycle.
	minPolledSteps, maxPollCycle = 256, time.Second
)

var errNoHeight = errors.New("no ordering majority confirmed the chain's height in time")

// Shards is the part of *node.Node that reaches the replicas.
type Shards interface {
	Lookup(lookups []receipt.Lookup, options query.Options, done func([]receipt.Receipt))
	Query(shard block.ShardID, height block.Height, request *wire.ShardQuery, options query.Options, done func(*wire.ShardAnswer, error))
}

// Chain is the part of *client.Client that a Reader uses.
type Chain interface {
	View() *chain.View
	ReadIndex(done func(block.Height, error))
}

// Height selects the height of a read. The zero value is the newest one that the node has seen.
type Height struct {
	// Minimum must be ordered. The read has that height if IsExact is set, and otherwise any from there on.
	Minimum block.Height
	IsExact bool
	// IsCurrent requires a height that includes everything that was ordered before the call.
	IsCurrent bool
}

// Reader serves the point reads of one node. Its exported methods are safe for concurrent use and never block. Each calls
// its callback once, on the reader's loop and within options.Timeout, or soon after options.Context has an error. It keeps its slices until then. Only ReadHeight and
// TrackLeases may be called while the chain has no view.
type Reader struct {
	loop       eventloop.Loop
	shards     Shards
	chain      Chain
	shardCount int
	meter      *congestion.Meter

	// paced has the new calls. immediate has those that follow from a shard's answer, which has already gathered them.
	paced, immediate callQueue

	// The remaining fields belong to the loop.
	accounts   merger[block.AccountID, query.AccountResult]
	lookups    merger[receipt.Lookup, receipt.Receipt]
	operations merger[ShardKey, *block.Operation]
	refunds    merger[block.Payment, *uint64]
	// unsent has the shard requests that the running task has filled.
	unsent []interface{ send(now time.Time) }
	// requestCount counts the shard requests since the start of the last paced batch.
	requestCount int
	// confirmationTime is the shortest of the previous confirmationWindow, and nextConfirmationTime that since windowStart.
	confirmationTime, nextConfirmationTime time.Duration
	windowStart                            time.Time
	// steps has those that have started, until the poll after their end, in the order of their next polls.
	steps  []step
	leases leaseTracker
}

// step is something for which calls wait: a confirmation or a shard request.
type step interface {
	// failCancelledCalls reports whether calls still wait afterwards.
	failCancelledCalls() bool
}

// call is a read of any kind.
type call interface {
	getHeader() *callHeader
	// start adds the call's elements to shard requests, and returns their number.
	start(now time.Time) int
	finish()
}

type callHeader struct {
	queue               *callQueue
	options             query.Options
	selector            Height
	elementCount        int
	startTime, deadline time.Time
	// height is set when the call starts.
	height block.Height
	err    error
}

func (h *callHeader) getHeader() *callHeader { return h }

func (h *callHeader) getContextError() error {
	if h.options.Context == nil {
		return nil
	}
	return h.options.Context.Err()
}

// New returns the reader of a node with shardCount shards.
func New(loop eventloop.Loop, shards Shards, chain Chain, shardCount int) *Reader {
	r := &Reader{loop: loop, shards: shards, chain: chain, shardCount: shardCount, meter: congestion.NewMeter(loop.Now(), targetCallTime)}
	r.paced.reader, r.paced.computeInterval = r, r.computeBatchInterval
	r.paced.pacer.IntervalPerCall = client.ReadIntervalPerCall
	r.immediate.reader, r.immediate.computeInterval = r, func() time.Duration { return 0 }
	r.createMergers()
	return r
}

// GetMeter returns the meter of the open calls.
func (r *Reader) GetMeter() *congestion.Meter { return r.meter }

func (r *Reader) computeBatchInterval() time.Duration {
	interval := min(baseBatchInterval+time.Duration(r.requestCount)*requestInterval, maxBatchInterval)
	distantInterval := min(2*time.Duration(r.requestCount)*requestInterval, r.confirmationTime/distantIntervalDivisor, maxDistantInterval)
	r.requestCount = 0
	return max(interval, distantInterval)
}

func (r *Reader) recordConfirmation(now time.Time, duration time.Duration) {
	if now.Sub(r.windowStart) >= confirmationWindow {
		r.confirmationTime, r.nextConfirmationTime, r.windowStart = r.nextConfirmationTime, duration, now
	}
	r.confirmationTime, r.nextConfirmationTime = min(r.confirmationTime, duration), min(r.nextConfirmationTime, duration)
}

func (r *Reader) startBatch(batch []call, now time.Time) {
	waiting := &confirmation{reader: r}
	ready := batch[:0]
	for _, next := range batch {
		if next.getHeader().selector.IsCurrent {
			waiting.calls = append(waiting.calls, next)
		} else {
			ready = append(ready, next)
		}
	}
	waiting.start(now)
	r.startCalls(ready)
}

// startCalls sends the shard requests of calls, and returns to the end of the loop's queue after maxTaskElements.
func (r *Reader) startCalls(calls []call) {
	if len(calls) == 0 {
		return
	}
	// A replica answers most cheaply at its newest height.
	now, newestHeight, elementCount := r.loop.Now(), r.chain.View().Height, 0
	for ; len(calls) > 0 && elementCount < maxTaskElements; calls = calls[1:] {
		header := calls[0].getHeader()
		header.height = header.selector.Minimum
		if !header.selector.IsExact {
			header.height = max(header.height, newestHeight)
		}
		elementCount += calls[0].start(now)
	}
	r.loop.RecordWork(elementCount)
	for _, request := range r.unsent {
		request.send(now)
	}
	r.requestCount += len(r.unsent)
	clear(r.unsent)
	r.unsent = r.unsent[:0]
	if len(calls) > 0 {
		r.loop.Post(func() { r.startCalls(calls) })
	}
}

func (r *Reader) finishCall(finished call) {
	header := finished.getHeader()
	header.queue.finishCall()
	r.meter.FinishRequest(header.startTime, r.loop.Now(), header.elementCount)
	finished.finish()
}

func (r *Reader) addStep(started step) {
	r.steps = append(r.steps, started)
	if len(r.steps) > 1 {
		return
	}
	eventloop.Repeat(r.loop, cancellationInterval, r.pollSteps)
}

// pollSteps reports whether any step remains. Reading all of them each time would slow a node down the more it is behind.
func (r *Reader) pollSteps() bool {
	for range min(len(r.steps), minPolledSteps+len(r.steps)/int(maxPollCycle/cancellationInterval)) {
		if current := r.steps[0]; current.failCancelledCalls() {
			r.steps = append(r.steps, current)
		}
		r.steps[0], r.steps = nil, r.steps[1:]
	}
	return len(r.steps) > 0
}

// confirmation holds the calls of one batch that wait for the ordering majority.
type confirmation struct {
	reader      *Reader
	calls       []call
	cancelTimer func()
}

func (c *confirmation) start(now time.Time) {
	if len(c.calls) == 0 {
		return
	}
	c.reader.addStep(c)
	c.scheduleExpiry(now)
	c.reader.chain.ReadIndex(func(height block.Height, err error) {
		c.reader.loop.Post(func() {
			endTime := c.reader.loop.Now()
			c.reader.recordConfirmation(endTime, endTime.Sub(now))
			c.handleHeight(height, err)
		})
	})
}

func (c *confirmation) scheduleExpiry(now time.Time) {
	first := slices.MinFunc(c.calls, func(a, b call) int { return a.getHeader().deadline.Compare(b.getHeader().deadline) })
	c.cancelTimer = c.reader.loop.AfterFunc(max(first.getHeader().deadline.Sub(now), 0), func() {
		now := c.reader.loop.Now()
		c.failCalls(func(header *callHeader) error {
			if now.Before(header.deadline) {
				return nil
			}
			return errNoHeight
		})
		if len(c.calls) > 0 {
			c.scheduleExpiry(now)
		}
	})
}

// failCalls ends each call for which getError returns an error.
func (c *confirmation) failCalls(getError func(*callHeader) error) {
	c.calls = slices.DeleteFunc(c.calls, func(waiting call) bool {
		err := getError(waiting.getHeader())
		if err != nil {
			waiting.getHeader().err = err
			c.reader.finishCall(waiting)
		}
		return err != nil
	})
}

func (c *confirmation) failCancelledCalls() bool {
	c.failCalls((*callHeader).getContextError)
	if len(c.calls) == 0 {
		c.cancelTimer()
	}
	return len(c.calls) > 0
}

func (c *confirmation) handleHeight(height block.Height, err error) {
	c.cancelTimer()
	if err != nil {
		c.failCalls(func(*callHeader) error { return err })
	}
	for _, confirmed := range c.calls {
		selector := &confirmed.getHeader().selector
		selector.Minimum = max(selector.Minimum, height)
	}
	c.reader.startCalls(c.calls)
	c.calls = nil
}
