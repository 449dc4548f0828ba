package admission

import (
	"time"

	"connectrpc.com/connect/v2"
)

// The limits of one request, which docs/api.md states.
const (
	// MaxBatchSize limits the elements of any list in a request. It equals the capacity of one proof.
	MaxBatchSize = 8192
	// MaxRequestBytes holds MaxBatchSize transfers as indented JSON, each with the longest reference.
	MaxRequestBytes = 4 << 20
	// ReceiveWindowBytes is the HTTP/2 window: the most that a call can send before the node reads it.
	ReceiveWindowBytes = 512 << 10
)

// These estimates of the memory that calls hold are upper bounds.
const (
	// callBytes covers a call's goroutine and buffers, and a request of SmallRequestBytes.
	callBytes = 24 << 10
	// inlineCallBytes is callBytes without the goroutine and the buffers of net/http.
	inlineCallBytes = 4 << 10
	// headerFieldBytes covers a header without its text, in the server's list and in the maps of net/http and Connect.
	headerFieldBytes = 128
	// SmallRequestBytes is the size up to which a request takes no memory besides that of its call and its elements.
	SmallRequestBytes = 1 << 10
	// largeRequestBytes is the size from which reading a request costs more than its call.
	largeRequestBytes = 32 << 10
	// requestByteFactor covers a buffer that grows by doubling, and the strings that are copied from it.
	requestByteFactor = 4
	// ElementBytes covers an element of a request or a page, with its answer and the encoding of that.
	ElementBytes = 1 << 10
	// nestedElementBytes covers an element of an element, such as a credit.
	nestedElementBytes = 128
	// operationBytes is what the router holds for an operation until its last receipt.
	operationBytes = 256
)

// Class is a kind of call.
type Class uint8

// The classes, in order of priority.
const (
	ClassAdmin Class = iota
	ClassPayment
	ClassPaymentStream
	ClassLookup
	ClassStatus
	ClassHistory
	ClassFeed
	ClassExport
	// classDelayed has the failed calls whose error Policy.ChargeWaste delays.
	classDelayed
	classCount
)

// IsRead reports whether calls of the class have no effect, and count against the token's rate of reads.
func (c Class) IsRead() bool { return c >= ClassLookup }

func (c Class) isSubmission() bool { return c == ClassPayment || c == ClassPaymentStream }

// isSheddableRead spares GetStatus, with which an operator looks at an overload, and the streams, which have slots.
func (c Class) isSheddableRead() bool { return c == ClassLookup || c == ClassHistory }

// classLimits says how much of the memory budget a class gets. See memoryShare.
type classLimits struct {
	name string
	// callBytes is what an open call holds before it has a request.
	callBytes int64
	// freeFactor limits a token's share to this multiple of the free memory.
	freeFactor float64
	// minFreeRatio is the part of the budget that the class leaves to those of higher priority.
	minFreeRatio float64
}

var classes = [classCount]classLimits{
	ClassAdmin:         {"admin_calls", callBytes, 1, 0},
	ClassPayment:       {"submissions", callBytes, 2, 1. / 32},
	ClassPaymentStream: {"submit_streams", 2*callBytes + ReceiveWindowBytes, 1, 1. / 32},
	ClassLookup:        {"reads", callBytes, 1. / 2, 1. / 8},
	ClassStatus:        {"status_calls", callBytes, 1. / 4, 1. / 4},
	ClassHistory:       {"queries", callBytes, 1. / 4, 1. / 4},
	ClassFeed:          {"read_streams", 2 * callBytes, 1. / 8, 3. / 8},
	ClassExport:        {"exports", 2 * callBytes, 1. / 8, 3. / 8},
	classDelayed:       {"delayed_errors", callBytes, 1. / 4, 1. / 4},
}

// Cause names a limit. It is the label of pollard_api_limited_total.
type Cause string

// The limits of a node.
const (
	CauseElements  Cause = "elements"
	CauseMemory    Cause = "memory"
	CauseTokenRate Cause = "token_rate"
	CauseCPU       Cause = "cpu"
	CauseSurge     Cause = "surge"
	// CauseWaste and CauseSlots delay a call instead of refusing it.
	CauseWaste         Cause = "waste"
	CauseSlots         Cause = "slots"
	CauseSendTimeout   Cause = "send_timeout"
	CauseUnknownTokens Cause = "unknown_tokens"
	CauseConnections   Cause = "connections"
)

// retryAfterOverload is one block interval, after which some open operations have completed.
const retryAfterOverload = 250 * time.Millisecond

// CheckBatchSize checks the number of elements in field.
func CheckBatchSize(field string, size int) error {
	if size == 0 || size > MaxBatchSize {
		return connect.Errorf(connect.CodeInvalidArgument, "%s has %d elements, expected 1 to %d", field, size, MaxBatchSize)
	}
	return nil
}
