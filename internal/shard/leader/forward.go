package leader

import (
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// Forward is a batch of operations that a router passes to the leader of one epoch.
type Forward struct {
	// Origin is the router's node if Sender has relayed the forward, and empty otherwise.
	Origin string
	// Sender gets the replies. ID increases with each forward of the router that Incarnation identifies.
	Sender      string
	Incarnation uint64
	ID          uint64
	Epoch       block.Epoch
	Caller      string
	// Admin and TreasuryOnly are those of receipt.Options.
	Admin, TreasuryOnly bool
	// Age is how long the operations have waited at the router, and Timeout, if not 0, how much longer they will.
	Age, Timeout time.Duration
	Operations   []block.Operation
}

// Reply answers some operations of a forward. Each operation is in at most one reply. A reply without Updates and
// NeedsResend says that the forward is still in progress.
type Reply struct {
	Forward *Forward
	Updates []receipt.Update
	// NeedsResend is set in the last reply to a forward with withheld operations.
	NeedsResend bool
	// NeedsRenewal asks for a call of Leader.Renew. Such a reply has no Updates.
	NeedsRenewal bool
}

// Read asks the store about operations, as of the block Number or any later one.
type Read struct {
	Caller     string
	Number     block.Number
	Operations []*block.Operation
	// HasLostBlocks asks the reader to look for each operation under block.NewLostPayerKey too.
	HasLostBlocks bool
	// Inputs is for the reader to set, with one element per operation.
	Inputs []Input
	// Cancel is for the owner to set, if it can. The leader calls it when the operations time out.
	Cancel func()

	requests []*request
}

// Input is what the store knows about one operation.
type Input struct {
	// Recorded is the committed operation with the same key, if any, and Outcome its receipt. It may also be a
	// recovered operation that the request repeats from another payer, with a refusal.
	Recorded *block.Operation
	// Outcome with no Recorded is the answer to give because a read failed, or else zero.
	Outcome receipt.Receipt
	// Totals are those of a refund's payment after exactly the block Read.Number.
	Totals block.PaymentTotals
	// Hold is nil unless the operation is a capture that may inherit from its hold, and the store has that.
	Hold *block.Operation
	// IsHoldUnreadable means that the read of a capture's hold has failed, after that of the capture's own key found nothing.
	IsHoldUnreadable bool
}

// call is a forward in progress.
type call struct {
	*Forward
	// queueName is a result of computeQueueName.
	queueName string
	// sequence counts the forwards of the epoch, from 1.
	sequence  Confirmation
	startTime time.Time
	// renewalTick is that of the arrival, or of the last renewal.
	renewalTick, nextRenewalRequestTick int
	// nextProgressTick is the earliest tick for a small call's next empty reply.
	nextProgressTick int
	// arrivalTime is the ledger time at which the leader received the forward.
	arrivalTime block.Timestamp
	updates     []receipt.Update
	// singleUpdate is the memory of updates for one operation, which has one answer.
	singleUpdate [1]receipt.Update
	// held has the requests that have ever waited, and heldCount is the number that still do.
	held      []*request
	heldCount int
	reads     []*Read
	isExpired bool
	// sweepSample is the last one that an operation has needed, or nil.
	sweepSample *sweepSample

	// After a refusal for which receipt.Receipt.BlocksPayer holds, the later operations of the same payer are refused too.
	// cause applies to every payer.
	cause         Cause
	refusedPayers map[block.AccountID]verdict
	withholding
}

// request is an operation that has to wait.
type request struct {
	call  *call
	index int
	// group is nil unless the operation is linked.
	group *group
	// previous and next are the neighbors in its payer's queue.
	previous, next *request
	// awaited is what the request is suspended for, or else decided. isReading is set while it waits for a Read.
	awaited   progress
	isReading bool
	// isQueued is set while the executor's queue has the request.
	isQueued, isFinished bool

	// input covers the blocks up to inputNumber. A refund's watch had refundBaseline when its totals were requested.
	input          *Input
	inputNumber    block.Number
	refundBaseline block.PaymentTotals
	isWatching     bool
}

func (r *request) getOperation() *block.Operation { return &r.call.Operations[r.index] }

// getFirstMember returns the first request of r's group, or else r.
func (r *request) getFirstMember() *request {
	if r.group != nil {
		return r.group.members[0]
	}
	return r
}

// listOperations returns the operations of r's group, or else its own.
func (r *request) listOperations() []block.Operation {
	if r.group != nil {
		return r.call.Operations[r.group.members[0].index:][:len(r.group.members)]
	}
	return r.call.Operations[r.index:][:1]
}

// isRunnable reports whether the request can be decided, or refused for its timeout.
func (r *request) isRunnable() bool {
	switch {
	case r.isFinished || r.isQueued:
		return false
	case r.call.isExpired:
		return true
	case r.previous != nil:
		return false
	case r.group != nil:
		return r.group.isRunnable()
	}
	return r.hasInputs()
}

// hasInputs reports whether the request waits for nothing but its turn.
func (r *request) hasInputs() bool { return !r.isReading && r.awaited == decided }
