package client

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/platform/nodepool"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// answeredIndex replaces an element of attempt.indexes after its last receipt of that attempt.
const answeredIndex = -1

// overloadRetryAfterMs is the hint that a node gives with a refusal for reasonOverloaded.
const (
	reasonOverloaded     = "overloaded"
	overloadRetryAfterMs = 250
)

// reasonUnavailable is the refusal of a node that is cut off.
const reasonUnavailable = "unavailable"

// indirectAttemptTimeout is how long a node that forwards to a shard's leader may hold an attempt, since its probes do
// not show whether it reaches that. It is above the time to a final receipt with 3 s proofs.
const indirectAttemptTimeout = 10 * time.Second

// computeAttemptTimeout grows with the submission's age, so that an attempt on a slow link gets enough time in the end.
func (s *Submission) computeAttemptTimeout() time.Duration {
	return max(indirectAttemptTimeout, 2*time.Since(s.startedAt))
}

// attempt is one transmission of some of a submission's operations to one node.
type attempt struct {
	submission *Submission
	target     nodepool.Target
	// isIndirect is set if Routes.IsIndirect holds for any of the operations.
	isIndirect bool
	// spansShards is set if the payers of a linked group are on several shards. The attempt then starts a message of a stream, since
	// that group would be rejected behind another submission's group with an unknown payer.
	spansShards bool
	// indexes maps a position in the request to an operation. It and sent are guarded by the
	// submission's mutex.
	indexes []int32
	sent    bool
}

// markSent runs encode under the submission's mutex. It returns false, and nothing may be sent, if the
// submission has ended: the caller may already have been told that the operations had no effect.
func (a *attempt) markSent(encode func()) bool {
	s := a.submission
	if !s.lockIfOpen() {
		return false
	}
	defer s.unlock()
	a.sent = true
	for _, index := range a.indexes {
		s.states[index].wasRateLimited = false
		// A refusal or drop no longer describes an operation that is in transit again.
		if receipt := &s.receipts[index]; !s.states[index].ended && (receipt.Status == StatusRefused || receipt.Status == StatusDropped) {
			receipt.forgetOutcome()
		}
	}
	encode()
	return true
}

// forgetOutcome makes a refusal or a drop unknown.
func (r *Receipt) forgetOutcome() {
	message := "resent after a refusal: " + r.Reason
	if r.Status == StatusDropped {
		message = "resent after a failover dropped it"
	}
	*r = Receipt{ID: r.ID, From: r.From, Shard: r.Shard, Message: message}
}

// applyReceipt handles the receipt for a position of the request. isLast means that this attempt has no further one for it.
// The submission is locked.
func (a *attempt) applyReceipt(position int, message *pollardv1.Receipt, isLast bool) {
	s, index := a.submission, a.indexes[position]
	if index == answeredIndex {
		return
	}
	state, receipt := &s.states[index], &s.receipts[index]
	if state.ended {
		state.updateTentativeBlock(message)
		return
	}
	if isLast {
		a.indexes[position] = answeredIndex
	}
	state.wasRateLimited = message.Reason == reasonRateLimited
	switch message.Status {
	case StatusFinal, StatusRejected:
		receipt.setOutcome(message)
		s.client.observeHeight(message.Height)
		s.reportReceipt(index, true)
	case StatusAccepted, StatusRejectionPending:
		receipt.setOutcome(message)
		state.inDoubt = state.inDoubt || isLast
		if s.options.WaitAccepted {
			state.tentativeEpoch, state.tentativeNumber = message.Epoch, message.Number
		}
		s.reportReceipt(index, s.options.WaitAccepted)
	case StatusDropped:
		receipt.setOutcome(message)
		s.reportReceipt(index, false)
		if state.inDoubt && s.hasLinks {
			// The resend of its group may already be in transit.
			receipt.forgetOutcome()
		}
	case StatusRefused:
		s.applyRefusal(index, message)
	default:
		state.inDoubt = true
	}
	if isLast && !state.ended {
		if a.isTargetSuspect(message) {
			s.failedNode = a.target.Node
		}
		s.scheduleResend(index, time.Duration(message.RetryAfterMs)*time.Millisecond)
	}
}

// isTargetSuspect reports whether message, which did not end its operation, is a reason to resend through another node.
func (a *attempt) isTargetSuspect(message *pollardv1.Receipt) bool {
	return message.Status == StatusUnknown || message.Reason == reasonUnavailable || a.isIndirect && message.Status != StatusRefused
}

// applyRefusal reports a refusal only if no earlier attempt may have executed the operation.
func (s *Submission) applyRefusal(index int32, message *pollardv1.Receipt) {
	if s.isBlockedByOtherSubmission(message) {
		return
	}
	state, receipt, isPermanent := &s.states[index], &s.receipts[index], message.RetryAfterMs == 0
	state.hasUnknownPayer = isAboutUnknownPayer(message, receipt.From)
	// Validation is stateless, so every attempt of an invalid operation was refused.
	if !state.inDoubt || message.Reason == reasonInvalid {
		receipt.setOutcome(message)
		s.reportReceipt(index, isPermanent || s.options.ReturnRefusals)
		return
	}
	receipt.Message = fmt.Sprintf("an attempt got no outcome, and a later one was refused (%s): %s", message.Reason, message.Message)
	if isPermanent {
		receipt.Status = StatusUnknown
		s.reportReceipt(index, true)
	}
}

// updateTentativeBlock handles a receipt for an operation that has ended. If it ended with a pending one, it follows that operation until it is ordered.
func (state *operationState) updateTentativeBlock(message *pollardv1.Receipt) {
	isPending := message.Status == StatusAccepted || message.Status == StatusRejectionPending
	if message.Height != 0 {
		state.tentativeEpoch = 0
	} else if isPending && state.tentativeEpoch != 0 && message.Epoch >= state.tentativeEpoch {
		state.tentativeEpoch, state.tentativeNumber, state.mayBeDropped = message.Epoch, message.Number, false
	}
}

// convertRefusal returns the receipt of each unanswered operation of a call that a node has failed with err, or nil if those may
// have had an effect.
func convertRefusal(err error, isStream bool) *pollardv1.Receipt {
	switch refusal, isTemporary := rpc.FindRefusal(err, isStream); {
	case refusal == nil:
		return nil
	case isTemporary:
		return &pollardv1.Receipt{Status: StatusRefused, Reason: reasonOverloaded, Message: refusal.Message(), RetryAfterMs: overloadRetryAfterMs}
	default:
		return &pollardv1.Receipt{Status: StatusRefused, Reason: refusal.Code().String(), Message: refusal.Message()}
	}
}

// applyCallRefusal gives refusal, the result of convertRefusal for err, to each operation that has no last receipt of the attempt.
func (a *attempt) applyCallRefusal(refusal *pollardv1.Receipt, err error) {
	s := a.submission
	if !s.lockIfOpen() {
		return
	}
	defer s.unlock()
	if refusal.RetryAfterMs == 0 {
		s.err = err
	}
	for position, index := range a.indexes {
		if index != answeredIndex && (s.receipts[index].Status == StatusAccepted || s.receipts[index].Status == StatusRejectionPending) {
			s.states[index].inDoubt = true
		}
		a.applyReceipt(position, refusal, true)
	}
}

// handleError resends the operations that the attempt left without a last receipt, unless err is permanent.
func (a *attempt) handleError(err error) {
	s := a.submission
	if refusal := convertRefusal(err, s.buildRequest == nil); refusal != nil {
		a.applyCallRefusal(refusal, err)
		return
	}
	if nodepool.IsPermanent(err) {
		s.abort(err)
		return
	}
	if !s.lockIfOpen() {
		return
	}
	defer s.unlock()
	s.lastFailure, s.failedNode = err, a.target.Node
	for position, index := range a.indexes {
		if index != answeredIndex && !s.states[index].ended {
			a.indexes[position] = answeredIndex
			s.states[index].inDoubt = s.states[index].inDoubt || a.sent
			s.scheduleResend(index, 0)
		}
	}
}

// unaryResponse has its receipts in request order.
type unaryResponse interface{ GetReceipts() []*pollardv1.Receipt }

// unaryRequest sends an encoded request.
type unaryRequest func(context.Context, *connect.Client) (unaryResponse, error)

func newUnaryRequest[Request any, Response unaryResponse](method func(service, context.Context, Request) (Response, error), request Request) unaryRequest {
	return func(ctx context.Context, connection *connect.Client) (unaryResponse, error) {
		return method(pollardv1connect.NewLedgerServiceClient(connection), ctx, request)
	}
}

// localDeadlineContext does not send its deadline to the node, which needs one only to answer part of a
// batch in time. A timeout header differs on each call and so defeats header compression: see journal/sdk.md.
type localDeadlineContext struct{ context.Context }

func (localDeadlineContext) Deadline() (time.Time, bool) { return time.Time{}, false }

func (a *attempt) sendUnary() {
	rpc.GrowStack()
	s := a.submission
	var request unaryRequest
	if !a.markSent(func() { request = s.buildRequest(a.indexes) }) {
		return
	}
	var receipts []*pollardv1.Receipt
	deadline := s.deadline
	if timeout := s.computeAttemptTimeout(); a.isIndirect && time.Until(deadline) > timeout {
		deadline = time.Now().Add(timeout)
	}
	err := a.target.Submit(deadline, len(a.indexes) == 1, func(ctx context.Context, connection *connect.Client) error {
		if len(a.indexes) == 1 {
			ctx = localDeadlineContext{ctx}
		}
		response, err := request(ctx, connection)
		if err != nil {
			return err
		}
		s.client.observeResponse(response)
		receipts = response.GetReceipts()
		return checkResponseLength(len(receipts), len(a.indexes))
	})
	if err != nil {
		// A node that is at a limit is not faulty.
		if _, isTemporary := rpc.FindRefusal(err, false); !isTemporary {
			s.client.pool.ReportFailure(a.target.Node)
		}
		a.handleError(err)
	} else if s.lockIfOpen() {
		defer s.unlock()
		for position, receipt := range receipts {
			a.applyReceipt(position, receipt, true)
		}
	}
}
