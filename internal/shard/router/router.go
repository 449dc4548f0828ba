// Package router carries one node's requests for one shard to the replica that can answer them,
// and retries them through failures.
//
// A leader answers a forward only once, with a pending receipt that names a block. The router then
// watches the chain for that block, so the outcome reaches the caller even if the leader has died. The caller gets the
// pending receipt itself only once that is confirmed: see confirmation.go.
//
// Every function in this package runs on Options.Loop.
package router

import (
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/congestion"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// MaxBatchSize limits the operations or lookups of one call.
	MaxBatchSize = receipt.MaxEncodedCount
	// TickInterval is the resolution of timeouts and retries.
	TickInterval = 25 * time.Millisecond
	// cancellationInterval is the time between two checks for the cancellation of a submission or of those in a watch.
	cancellationInterval = time.Second
	// firstRetryDelay is the least wait for a reply. It doubles up to maxRetryShift times, so that an overloaded
	// replica is not sent more work.
	firstRetryDelay = 200 * time.Millisecond
	maxRetryShift   = 3
	// maxUnansweredOperations limits one caller's operations that wait for a leader: over a second at the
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
	Chain       *client.Client
	Logger      *slog.Logger
	// ReadConfirmedView calls done, on any loop, with a view that includes everything that was ordered before the call.
	ReadConfirmedView func(done func(*chain.View, error))
	// StartTicking asks for calls of Tick, until that returns false.
	StartTicking func()
	// ListImpairedNodes returns the nodes that reads should try last.
	ListImpairedNodes func() []string
	// GetStepDelay lengthens the retries on slow machines.
	GetStepDelay func() detector.StepDelay
	// OnOverload counts the operations that the router itself has refused.
	OnOverload func(count int)
	// Meter, if set, gets FinishRequest once each submission has its first answers. The caller of Submit has started the request.
	Meter *congestion.Meter
	// Heights, if set, gets each final height before a caller does.
	Heights HeightRecorder
	// Receipts, if set, is shared with the other routers of Loop.
	Receipts *ReceiptQueue
}

// HeightRecorder has those methods of client.Client.
type HeightRecorder interface {
	IsHeightRecorded(block.Height) bool
	RecordReceiptHeight(height block.Height, done func())
}

// Router routes requests to one shard.
type Router struct {
	Options
	// status and config are zero before the first update of the chain.
	status *chain.ShardStatus
	config *wire.Config
	// lastID starts at a random value, so that a reply to an earlier incarnation matches no request.
	lastID uint64

	submissions schedule[*submission]
	// newSubmissions have arrived since the last tick. Most have their reply by the next, and so never need a visit.
	newSubmissions []*submission
	// unansweredCounts has an element for each caller that has used the shard.
	unansweredCounts map[string]*int
	// maxRetryDelay is the greatest since shortenRetries last limited the waits.
	maxRetryDelay time.Duration
	// forwards has the submissions that wait for a reply, by the ID of their newest forward.
	forwards map[uint64]*submission
	// earlierForwards has their replaced forwards of the present epoch.
	earlierForwards map[uint64]earlierForward
	batch           forwardBatch
	// oldestAnsweredID is the lowest forward ID among the recent replies, the last of which came at oldestAnsweredTime.
	oldestAnsweredID   uint64
	oldestAnsweredTime time.Time
	// directReplyTime is that of the leader's last reply to a forward that no other node relayed, and
	// directLookupReplyTime that to a lookup, which takes another connection.
	directReplyTime, directLookupReplyTime time.Time
	lossNoticeTime                         time.Time
	// watches are the blocks that pending receipts name.
	watches   []*watch
	confirmer confirmer
	// replyBuffer holds a decoded reply, and updateBuffer the updates for one delivery.
	replyBuffer, updateBuffer []receipt.Update
	// firstUnproposedNumber is that of the ForwardReply in replyBuffer.
	firstUnproposedNumber block.Number

	reads schedule[*read]
	// overdueIDs are those of the attempts that have timed out, and whose successors wait for hedges.
	overdueIDs []uint64
	hedges     hedgeBudget
	// impairedNodes is the result of ListImpairedNodes at the last tick with a read.
	impairedNodes []string
	// attempts has the unfinished reads, by the ID of each of their remote attempts.
	attempts map[uint64]*read
	// targets caches listNearestTargets until targetsExpiry. Reads share it, so it is replaced and never modified.
	targets       []string
	targetsExpiry time.Time
	// completedIDs has the greatest ID of an attempt that has completed its read.
	completedIDs map[readSource]uint64
	// The newest avoidance of a replica began when lastID was avoidanceID, and lasts until avoidanceEnd.
	avoidanceID  uint64
	avoidanceEnd time.Time
	// readProbeIDs has the replicas that stay last until they answer a probe, each with the ID of its newest one, or 0.
	readProbeIDs map[string]uint64
}

// New returns a router. It holds requests until the first update of the chain.
func New(options Options) *Router {
	if options.Receipts == nil {
		options.Receipts = new(ReceiptQueue)
	}
	return &Router{
		Options: options, status: new(chain.ShardStatus), lastID: options.Incarnation >> 1, completedIDs: make(map[readSource]uint64),
		readProbeIDs: make(map[string]uint64),
		forwards:     make(map[uint64]*submission), attempts: make(map[uint64]*read), unansweredCounts: make(map[string]*int),
		earlierForwards: make(map[uint64]earlierForward), confirmer: confirmer{answeredSequences: make(map[string]uint64)},
	}
}

// IsReply reports whether message is for HandleReply.
func IsReply(message proto.Message) bool {
	switch message.(type) {
	case *wire.ForwardReply, *wire.EpochProbeReply, *wire.LookupReply, *wire.QueryReply:
		return true
	}
	return false
}

// HandleReply handles a replica's answer.
func (r *Router) HandleReply(from string, message proto.Message) {
	var updates []receipt.Update
	var err error
	switch message := message.(type) {
	case *wire.ForwardReply:
		if from == r.status.Leader {
			r.directReplyTime = r.Loop.Now()
		}
		updates, err = receipt.DecodeUpdatesInto(r.replyBuffer, message.GetUpdates())
		r.replyBuffer = updates
		r.firstUnproposedNumber = block.Number(message.GetFirstUnproposedNumber())
		switch id := message.GetId(); {
		case err != nil, r.deferUntilRecorded(from, message, updates):
		case message.GetNeedsRenewal():
			r.renewForward(from, id)
		case message.GetNeedsResend():
			r.handleForwardReply(id, updates)
			r.resendWithheld(id)
		case len(updates) == 0:
			r.postponeResend(id, maxRetryShift-1)
		default:
			err = message.VisitReplies(len(updates), func(id uint64, start, end int) { r.handleForwardReply(id, updates[start:end]) })
		}
	case *wire.EpochProbeReply:
		r.handleProbeReply(from, message)
	case *wire.LookupReply:
		if from == r.status.Leader {
			r.directLookupReplyTime = r.Loop.Now()
		}
		if updates, err = receipt.DecodeUpdates(message.GetUpdates()); err == nil {
			for index := range updates {
				if updates[index].HoldEnding != 0 {
					updates[index].HoldEndingHeight = block.Height(message.GetHoldEndingHeight())
				}
			}
			if !r.deferUntilRecorded(from, message, updates) {
				r.handleReadReply(from, message.GetId(), reply{updates: updates, isPartial: message.GetIsPartial()})
			}
		}
	case *wire.QueryReply:
		r.handleReadReply(from, message.GetId(), newQueryReply(message))
	}
	if err != nil {
		r.Logger.Warn("ignored a malformed reply", "from", from, "error", err)
	}
}

// deferUntilRecorded reports whether updates, those of message, have a final height that this node's disk lacks. message is then handled
// again once the disk has it, so that no forced recovery drops a block whose receipt a survivor has passed on.
func (r *Router) deferUntilRecorded(from string, message proto.Message, updates []receipt.Update) bool {
	var height block.Height
	for index := range updates {
		height = max(height, updates[index].Height, updates[index].HoldEndingHeight)
	}
	if height <= r.status.Height || r.Heights == nil || r.Heights.IsHeightRecorded(height) {
		return false
	}
	r.Heights.RecordReceiptHeight(height, func() { r.Loop.Post(func() { r.HandleReply(from, message) }) })
	return true
}

// postponeResend handles a leader's report that the forward with id is still in progress. The next resend
// waits as after minAttemptCount attempts, at least.
func (r *Router) postponeResend(id uint64, minAttemptCount int) {
	// A zero retryTime belongs to a dropped operation, which no reply will answer.
	if current := r.forwards[id]; current != nil && !current.retryTime.IsZero() {
		current.retryTime = r.Loop.Now().Add(r.computeRetryDelay(max(current.attemptCount, minAttemptCount)))
	}
}

// renewForward answers the report, which came through sender, that the forward with id awaits the ordering of earlier debits.
// The leader refuses its operations soon after the renewals end.
func (r *Router) renewForward(sender string, id uint64) {
	current := r.forwards[id]
	if current == nil {
		return
	}
	if isHeld, isEnded := current.checkInterruption(); isHeld || isEnded {
		return
	}
	r.postponeResend(id, maxRetryShift)
	renewal := &wire.ForwardRequest{Shard: uint32(r.Shard), Incarnation: r.Incarnation, Id: id, IsRenewal: true}
	if sender != r.status.Leader {
		renewal.Destination = r.status.Leader
	}
	r.Network.SendBulk(sender, renewal)
}

// ApplyUpdate must be called with every update of the chain.
func (r *Router) ApplyUpdate(update *client.Update) {
	previous := r.status
	r.status = &update.View.Shards[r.Shard]
	if r.config != update.View.Config {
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
		r.reportAllOrdered()
		r.checkWatches()
		now := r.Loop.Now()
		for _, current := range r.submissions.all {
			current.attemptCount = 0
			r.forwardSubmission(current, now)
			r.forgetEarlierForwards(current)
			r.scheduleSubmission(current, now)
		}
	}
}

func (r *Router) allocateID() uint64 {
	r.lastID++
	return r.lastID
}

func (r *Router) computeRetryDelay(attemptCount int) time.Duration {
	return r.GetStepDelay().GetTimeout(firstRetryDelay, 1) << min(attemptCount, maxRetryShift)
}

// Tick handles timeouts and retries, and reports whether the router still has requests.
func (r *Router) Tick(now time.Time) bool {
	r.checkWatches()
	r.shortenRetries(now)
	r.tickSubmissions(now)
	r.tickConfirmations(now)
	r.tickReads(now)
	return len(r.submissions.all)+len(r.reads.all) > 0
}

// shortenRetries limits the waits that began under a much longer step delay than the present one. On a busy node that delay
// changes a little at every tick.
func (r *Router) shortenRetries(now time.Time) {
	present := r.computeRetryDelay(maxRetryShift)
	if present > r.maxRetryDelay*3/4 {
		r.maxRetryDelay = max(r.maxRetryDelay, present)
		return
	}
	r.maxRetryDelay = present
	limitWait := func(retryTime *time.Time, delay time.Duration) {
		if retryTime.Sub(now) > delay {
			*retryTime = now.Add(delay)
		}
	}
	for _, current := range r.submissions.all {
		limitWait(&current.retryTime, r.maxRetryDelay)
		r.scheduleSubmission(current, now)
	}
	for _, current := range r.reads.all {
		limitWait(&current.retryTime, max(r.maxRetryDelay, current.options.Timeout/maxRetriesPerTimeout))
		r.scheduleRead(current, now)
	}
}

// computeDeadline returns the time from which a tick ends a request, so that it ends within timeout.
func computeDeadline(now time.Time, timeout time.Duration) time.Time {
	return now.Add(timeout - TickInterval)
}
