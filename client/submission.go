package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/platform/nodepool"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

const reasonInvalid = "invalid"

// SubmitOptions control one submission.
type SubmitOptions struct {
	// WaitAccepted ends each transfer with its pending receipt. A failover can then drop it, so the
	// caller must look it up later.
	WaitAccepted bool
	// ReturnRefusals ends a transfer at a temporary refusal instead of resending it after the hint. A
	// transfer that an earlier attempt may have executed is still resent, unless it would overtake a refused one of its payer.
	ReturnRefusals bool
	// OnUpdates, if set, gets each receipt as it arrives. Calls for one submission do not overlap. It
	// must not block or keep the slice.
	OnUpdates func([]Update)
}

func (o *SubmitOptions) getWait() pollardv1.Wait {
	if o.WaitAccepted {
		return pollardv1.Wait_WAIT_ACCEPTED
	}
	return pollardv1.Wait_WAIT_FINAL
}

// Update is a receipt for the transfer at Index. Each transfer gets exactly one with Last set. Before
// it come its pending receipts, and the drops and temporary refusals after which it was resent.
type Update struct {
	Index int
	Last  bool
	Receipt
}

// Submission is a batch of operations in progress.
type Submission struct {
	client              *Client
	options             SubmitOptions
	startedAt, deadline time.Time
	// A submission on a stream has transfers, and any other has buildRequest. Both refer to the caller's
	// memory, so they are used only under mutex and for open operations.
	transfers    []Transfer
	buildRequest func(indexes []int32) unaryRequest
	// hasManyCredits is set above maxMergedCredits. Its attempts join no message of other submissions.
	hasManyCredits bool
	done           sync.WaitGroup

	mutex sync.Mutex
	// receipts holds what the caller gets if the submission ends now.
	receipts  []Receipt
	states    []operationState
	openCount int
	hasLinks  bool
	// linkedPayers has the payers that must share a request.
	linkedPayers payerSets
	// updates collects the receipts to report before mutex is released.
	updates *[]Update
	// Each open operation is either in resendIndexes or in exactly one attempt; but see linked.go.
	resendIndexes []int32
	resendAt      time.Time
	resendCount   int
	failedNode    *nodepool.Node
	// lastFailure is the newest temporary error, and err the error that ended the submission.
	lastFailure, err error
	deadlineTimer    *time.Timer
	stopContextWatch func() bool
}

type operationState struct {
	ended bool
	// inDoubt is set once an attempt has ended that may have executed the operation, or still may. A
	// refusal describes one attempt only, so from then on none is reported.
	inDoubt bool
	// wasRateLimited is set if the newest attempt ended with that refusal.
	wasRateLimited bool
	// hasUnknownPayer is set once an attempt has ended with a refusal for which isAboutUnknownPayer holds.
	hasUnknownPayer bool
	// isLinked is the operation's Transfer.Linked.
	isLinked bool
	// mayBeDropped is set once a tentative operation's epoch has ended, or a lookup has failed to find it pending.
	mayBeDropped bool
	// tentativeEpoch and tentativeNumber are those of the newest pending receipt of an operation that has ended with one.
	// tentativeEpoch is 0 once that is ordered.
	tentativeEpoch, tentativeNumber uint64
}

var updatesPool = sync.Pool{New: func() any { return new([]Update) }}

// Wait returns one receipt for each operation, in order, also with an error. The error says why some
// outcomes are still open, as after a timeout or a cancellation, or why the whole call was refused, as for its token, its
// size or a seal. Other refusals and rejections are not errors, so check each status.
func (s *Submission) Wait() ([]Receipt, error) {
	s.done.Wait()
	return s.receipts, s.err
}

func (c *Client) newSubmission(count int, options SubmitOptions) *Submission {
	return &Submission{
		client: c, options: options, openCount: count, err: checkBatchSize(count),
		receipts: make([]Receipt, count), states: make([]operationState, count),
	}
}

// initializeOperation sets an operation's identity. With a validation error, it is refused unsent.
func (s *Submission) initializeOperation(index int, key Key, validationError error) {
	receipt := &s.receipts[index]
	receipt.ID, receipt.From = key.ID, key.From
	if validationError != nil {
		receipt.Status, receipt.Reason, receipt.Message = StatusRefused, reasonInvalid, validationError.Error()
	}
}

func (s *Submission) start(ctx context.Context) *Submission {
	if !s.lockIfOpen() {
		return s
	}
	s.done.Add(1)
	s.startedAt = time.Now()
	s.deadline = s.client.computeDeadline(ctx, s.startedAt)
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		s.deadlineTimer = time.AfterFunc(s.client.options.Timeout, func() { s.abort(context.DeadlineExceeded) })
	}
	if ctx.Done() != nil {
		s.stopContextWatch = context.AfterFunc(ctx, func() { s.abort(ctx.Err()) })
	}
	indexes := make([]int32, 0, len(s.receipts))
	for index := range int32(len(s.receipts)) {
		receipt := &s.receipts[index]
		if s.err != nil && receipt.Status != StatusRefused { // Only the batch's size can have set err so far.
			receipt.Status, receipt.Reason, receipt.Message = StatusRefused, reasonBatchTooLarge, s.err.Error()
		}
		if receipt.Status == StatusRefused {
			s.reportReceipt(index, true)
		} else {
			indexes = append(indexes, index)
		}
	}
	s.resendIndexes = indexes
	err := cmp.Or(s.err, ctx.Err())
	s.unlock()
	if err != nil {
		s.abort(err)
	} else {
		s.dispatch()
	}
	return s
}

// lockIfOpen locks the submission, unless it has ended.
func (s *Submission) lockIfOpen() bool {
	s.mutex.Lock()
	if s.openCount == 0 {
		s.mutex.Unlock()
		return false
	}
	return true
}

// unlock reports the collected updates, and ends the submission after its last operation.
func (s *Submission) unlock() {
	defer s.mutex.Unlock()
	if s.updates != nil {
		s.options.OnUpdates(*s.updates)
		*s.updates = (*s.updates)[:0]
		updatesPool.Put(s.updates)
		s.updates = nil
	}
	if s.openCount > 0 {
		return
	}
	if s.deadlineTimer != nil {
		s.deadlineTimer.Stop()
	}
	if s.stopContextWatch != nil {
		s.stopContextWatch()
	}
	s.done.Done()
}

func (s *Submission) reportReceipt(index int32, last bool) {
	if last {
		s.states[index].ended = true
		s.openCount--
	}
	if s.options.OnUpdates == nil {
		return
	}
	if s.updates == nil {
		s.updates = updatesPool.Get().(*[]Update)
	}
	*s.updates = append(*s.updates, Update{Index: int(index), Last: last, Receipt: s.receipts[index]})
}

// abort ends every open operation with its newest known receipt.
func (s *Submission) abort(cause error) {
	if !s.lockIfOpen() {
		return
	}
	defer s.unlock()
	s.err = cause
	if s.lastFailure != nil {
		s.err = fmt.Errorf("%w (after: %v)", cause, s.lastFailure)
	}
	message := s.err.Error()
	for index, state := range s.states {
		if state.ended {
			continue
		}
		if s.receipts[index].Message == "" {
			s.receipts[index].Message = message
		}
		s.reportReceipt(int32(index), true)
	}
}

// scheduleResend queues an operation for another attempt after at least delay. All queued operations
// are resent together, unless order.go delays some.
func (s *Submission) scheduleResend(index int32, delay time.Duration) {
	if len(s.resendIndexes) == 0 {
		time.AfterFunc(max(rpc.AddJitter(delay), nodepool.ComputeBackoff(s.resendCount)), s.dispatch)
		s.resendCount++
	}
	s.resendIndexes = append(s.resendIndexes, index)
	if delay > 0 {
		if resendAt := time.Now().Add(delay); resendAt.After(s.resendAt) {
			s.resendAt = resendAt
		}
	}
}

// dispatch sends the queued operations, in one attempt for each node.
func (s *Submission) dispatch() {
	if err := s.getError(); err != nil {
		s.abort(err) // A resend could overtake an operation whose call a node has refused.
		return
	}
	s.confirmTentative()
	routes, err := s.client.pool.GetRoutes(s.startedAt)
	if err != nil && !errors.Is(err, nodepool.ErrNoNode) {
		s.refuseQueued(err)
		s.abort(err)
		return
	}
	for _, attempt := range s.createAttempts(routes, err) {
		if s.buildRequest != nil {
			go attempt.sendUnary()
		} else {
			s.client.enqueueAttempt(attempt)
		}
	}
}

func (s *Submission) getError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.err
}

// refuseQueued ends the operations that wait for an attempt, if routingError is a node's permanent refusal, as of the token.
func (s *Submission) refuseQueued(routingError error) {
	refusal := convertRefusal(routingError, false)
	if refusal == nil || refusal.RetryAfterMs > 0 || !s.lockIfOpen() {
		return
	}
	defer s.unlock()
	s.err = routingError
	for _, index := range s.resendIndexes {
		// The resend of a linked group may be in transit.
		if !s.states[index].ended && (!s.hasLinks || s.resendCount == 0) {
			s.applyRefusal(index, refusal)
		}
	}
}

// createAttempts takes the results of GetRoutes.
func (s *Submission) createAttempts(routes *nodepool.Routes, routingError error) []*attempt {
	if !s.lockIfOpen() {
		return nil
	}
	defer s.unlock()
	if routes == nil || !s.resendAt.IsZero() && time.Until(s.resendAt) > 0 {
		if routes == nil && (s.lastFailure == nil || errors.Is(s.lastFailure, nodepool.ErrNoNode)) {
			s.lastFailure = routingError
		}
		time.AfterFunc(max(time.Until(s.resendAt), nodepool.ComputeBackoff(s.resendCount)), s.dispatch)
		s.resendCount++
		return nil
	}
	indexes, failedNode := s.resendIndexes, s.failedNode
	s.resendIndexes, s.failedNode = nil, nil
	if failedNode == nil {
		s.lastFailure = nil
	}
	slices.Sort(indexes)
	if s.resendCount > 0 && s.options.WaitAccepted {
		s.markEndedEpochs()
	}
	if s.resendCount > 0 {
		indexes = s.selectResends(indexes)
	}
	if s.hasLinks {
		indexes = s.completeGroups(indexes)
	}
	if s.resendCount > 0 && s.options.WaitAccepted {
		indexes = s.addTentative(indexes)
	}
	if len(indexes) == 1 {
		target := routes.Targets[routes.SelectTarget(s.receipts[indexes[0]].From, failedNode)]
		return []*attempt{{submission: s, target: target, indexes: indexes, isIndirect: routes.IsIndirect(s.receipts[indexes[0]].From, target.Node)}}
	}
	attempts := make([]*attempt, len(routes.Targets))
	for _, index := range indexes {
		payer := s.receipts[index].From
		root := s.linkedPayers.findRoot(payer)
		selected := routes.SelectTarget(root, failedNode)
		if attempts[selected] == nil {
			attempts[selected] = &attempt{
				submission: s, target: routes.Targets[selected], indexes: make([]int32, 0, 2*len(indexes)/len(attempts)),
			}
		}
		a := attempts[selected]
		a.indexes, a.isIndirect = append(a.indexes, index), a.isIndirect || routes.IsIndirect(payer, a.target.Node)
		a.spansShards = a.spansShards || root != payer && root%uint64(routes.ShardCount()) != payer%uint64(routes.ShardCount())
	}
	return slices.DeleteFunc(attempts, func(a *attempt) bool { return a == nil })
}
