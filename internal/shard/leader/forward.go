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
	// Age is how long the operations have waited at the router.
	Age        time.Duration
	Operations []block.Operation
}

// Reply answers some operations of a forward. Each operation is in at most one reply. A reply without Updates and
// NeedsResend says that the forward is still in progress.
type Reply struct {
	Forward *Forward
	Updates []receipt.Update
	// NeedsResend is set in the last reply to a forward with withheld operations.
	NeedsResend bool
}

// Read asks the store about operations, as of the block Number or any later one.
type Read struct {
	Caller     string
	Number     block.Number
	Operations []*block.Operation
	// Inputs is for the reader to set, with one element per operation.
	Inputs []Input
	// Cancel is for the owner to set, if it can. The leader calls it when the operations time out.
	Cancel func()

	requests []*request
}

// Input is what the store knows about one operation.
type Input struct {
	// Recorded is the committed operation with the same key, if any, and Outcome its receipt.
	Recorded *block.Operation
	// Outcome with no Recorded is the answer to give because a read failed, or else zero.
	Outcome receipt.Receipt
	// Totals are those of a refund's payment after exactly the block Read.Number. PaymentRefusal says why they are missing.
	Totals         block.PaymentTotals
	PaymentRefusal receipt.Refusal
	// HoldReference is nil unless the operation is a capture and the store has its hold.
	HoldReference *string
}

// call is a forward in progress.
type call struct {
	*Forward
	// sequence counts the forwards of the epoch, from 1.
	sequence  Confirmation
	startTick int
	// arrivalTime is the ledger time at which the leader received the forward.
	arrivalTime block.Timestamp
	updates     []receipt.Update
	// held has the requests that have ever waited, and heldCount is the number that still do.
	held      []*request
	heldCount int
	reads     []*Read
	isExpired bool

	// After a temporary refusal, the later operations of the same payer are refused too, so that a caller who resends
	// keeps each payer's order. cause applies to every payer.
	cause         Cause
	refusedPayers map[block.AccountID]verdict
	// The next three fields belong to withholding.go. decidedCount includes withheldCount.
	withheldPayers              map[block.AccountID]bool
	decidedCount, withheldCount int
}

// request is an operation that has to wait.
type request struct {
	call  *call
	index int
	// group is nil unless the operation is linked.
	group *group
	// isBlocked is set while an earlier request of the same caller and payer waits, whose next is then this one.
	isBlocked bool
	next      *request
	// isReading and isConfirming are set while the request waits for a Read or a Confirmation.
	isReading, isConfirming bool
	// isDeferred is set while the request waits for the end of the open block.
	isDeferred bool
	// isQueued is set while the executor's queue has the request.
	isQueued, isFinished bool

	// input covers the blocks up to inputNumber. A refund's watch had refundBaseline when its totals were requested.
	input          *Input
	inputNumber    block.Number
	refundBaseline block.PaymentTotals
	isWatching     bool
}

func (r *request) getOperation() *block.Operation { return &r.call.Operations[r.index] }

// isRunnable reports whether the request can be decided, or refused for its timeout.
func (r *request) isRunnable() bool {
	if r.isFinished || r.isQueued || r.isBlocked {
		return false
	}
	if r.group != nil {
		return r.group.isRunnable()
	}
	return r.hasInputs()
}

// hasInputs reports whether the request waits for nothing but its turn.
func (r *request) hasInputs() bool {
	return r.call.isExpired || !r.isReading && !r.isConfirming && !r.isDeferred
}
