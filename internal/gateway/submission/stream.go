package submission

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

const (
	// unsentReceiptBytes covers a receipt in the queue, and then in a response.
	unsentReceiptBytes = 256
	// maxResponseReceipts keeps a response far below the 4 MiB that gRPC clients accept by default.
	maxResponseReceipts = 4096
)

// streamBatch is an open batch of a stream.
type streamBatch struct {
	convert.Batch
	id       uint64
	omitKeys bool
}

// unsentReceipts is a queue of updates, in groups that each belong to one batch.
type unsentReceipts struct {
	groups  []updateGroup
	updates []receipt.Update
	// count includes the refusals.
	count int
}

// getLastReceipt returns the receipt of the update at index, or nil if another update of its operation follows.
func (u *unsentReceipts) getLastReceipt(index int) *receipt.Receipt {
	if !u.updates[index].Last {
		return nil
	}
	return &u.updates[index].Receipt
}

// updateGroup stands for the next length updates of the queue, or for the batch's refusals if length is 0.
type updateGroup struct {
	batch  *streamBatch
	length int
}

func (r updateGroup) countReceipts() int { return cmp.Or(r.length, len(r.batch.Refusals)) }

// submitStream is one SubmitTransfers call. One goroutine receives and submits batches, the shards' loops
// queue updates, and the handler's goroutine sends all that was queued during its previous send. So the
// shards never wait for the caller, and responses grow with the load.
type submitStream struct {
	service *Service
	stream  pollardv1connect.LedgerServiceSubmitTransfersServerStream

	mutex sync.Mutex
	// canSend wakes the sender.
	canSend sync.Cond
	unsent  unsentReceipts
	// openCount is the number of received transfers whose last receipt is not yet queued.
	openCount int
	// ending, once set, stops the intake of batches. It is io.EOF if the caller has sent its last.
	ending error
	// waste is what the batches have wasted since the receiver last charged it.
	waste admission.Waste
	// heldCount receipts, queued or being sent, hold memory of the caller's share. It is -1 after the call.
	heldCount int
}

// requestBodyKey is the context key of a submit stream's http.Request.Body.
type requestBodyKey struct{}

// AttachBody gives SubmitTransfers the body of its request.
func AttachBody(ctx context.Context, body io.Closer) context.Context {
	return context.WithValue(ctx, requestBodyKey{}, body)
}

// SubmitTransfers implements pollard.v1.LedgerService.
func (s *Service) SubmitTransfers(ctx context.Context, stream pollardv1connect.LedgerServiceSubmitTransfersServerStream) error {
	if err := stream.SendHeaders(); err != nil {
		return err
	}
	call := &submitStream{service: s, stream: stream}
	call.canSend.L = &call.mutex
	defer context.AfterFunc(ctx, func() { call.stopIntake(ctx.Err()) })()
	defer context.AfterFunc(s.draining, func() { call.stopIntake(context.Cause(s.draining)) })()
	// net/http forbids a read of the body after the handler returns, and only Close ends a blocked Receive.
	var receiver sync.WaitGroup
	intake, cancelIntake := context.WithCancel(ctx)
	receiver.Go(func() { call.stopIntake(call.receiveBatches(intake)) })
	defer call.releaseMemory(ctx)
	defer receiver.Wait()
	defer ctx.Value(requestBodyKey{}).(io.Closer).Close()
	defer cancelIntake()
	defer call.stopIntake(context.Canceled)
	return call.sendReceipts(ctx)
}

func (s *submitStream) stopIntake(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ending == nil {
		s.ending = cause
	}
	s.canSend.Signal()
}

func (s *submitStream) receiveBatches(ctx context.Context) error {
	for {
		admission.ReleaseData(ctx)
		admission.ChargeWaste(ctx, s.takeWaste())
		admission.WaitForDelay(ctx)
		if err := admission.WaitForMemory(ctx); err != nil {
			return err
		}
		request, err := s.stream.Receive()
		if err != nil {
			return err
		}
		options, err := parseStreamOptions(ctx, request)
		if err = cmp.Or(err, s.service.ledger.WaitUntilWritable(ctx)); err != nil {
			return err
		}
		if err := s.openBatch(len(request.GetTransfers())); err != nil {
			return err
		}
		parse := s.service.newTransferParser(ctx, request.GetTransfers())
		parsed, operations := admitBatch(ctx, s.service, request.GetTransfers(), parse, auth.ConfirmCaller(ctx, s.service.ledger), request.GetOmitKeys())
		current := &streamBatch{Batch: parsed, id: request.GetBatchId(), omitKeys: request.GetOmitKeys()}
		if len(current.Refusals) > 0 {
			s.queueGroup(ctx, current, nil, tally{len(current.Refusals), admission.Waste{RefusedCount: len(current.Refusals)}})
		}
		if len(operations) > 0 {
			s.service.submitOperations(ctx, operations, options, func(updates []receipt.Update, counts tally) {
				if len(updates) > 0 {
					s.queueGroup(ctx, current, updates, counts)
				}
			})
		}
	}
}

func parseStreamOptions(ctx context.Context, request *pollardv1.SubmitTransfersRequest) (receipt.Options, error) {
	timeout := min(cmp.Or(time.Duration(request.GetTimeoutMs())*time.Millisecond, defaultSubmitTimeout), maxSubmitTimeout)
	options := newOptions(ctx, receipt.WaitOutcome, rpc.ComputeTimeout(ctx, timeout))
	err := admission.CheckBatchSize("transfers", len(request.GetTransfers()))
	if err == nil && request.Wait != nil {
		options.Wait, err = convert.ParseWait(request.GetWait())
	}
	return options, err
}

// openBatch counts a batch's transfers as open, unless the intake has stopped.
func (s *submitStream) openBatch(transferCount int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ending == nil {
		s.openCount += transferCount
	}
	return s.ending
}

func (s *submitStream) queueGroup(ctx context.Context, current *streamBatch, updates []receipt.Update, counts tally) {
	group := updateGroup{batch: current, length: len(updates)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.heldCount < 0 {
		return
	}
	admission.AdjustMemory(ctx, group.countReceipts()*unsentReceiptBytes)
	s.heldCount += group.countReceipts()
	s.waste.Add(counts.waste)
	s.unsent.groups, s.unsent.updates = append(s.unsent.groups, group), append(s.unsent.updates, updates...)
	s.unsent.count += group.countReceipts()
	s.openCount -= counts.lastCount
	s.canSend.Signal()
}

func (s *submitStream) takeWaste() (waste admission.Waste) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	waste, s.waste = s.waste, waste
	return waste
}

func (s *submitStream) releaseMemory(ctx context.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	admission.AdjustMemory(ctx, -s.heldCount*unsentReceiptBytes)
	s.heldCount, s.unsent = -1, unsentReceipts{}
}

// takeUnsent waits for receipts and swaps the queue with taken, whose memory it reuses. It returns an error
// once there is nothing left to send.
func (s *submitStream) takeUnsent(ctx context.Context, taken *unsentReceipts) error {
	if clear(taken.groups); cap(taken.updates) > maxResponseReceipts {
		// An idle stream must not keep the memory of its longest queue.
		taken.groups, taken.updates = nil, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	admission.AdjustMemory(ctx, -taken.count*unsentReceiptBytes)
	s.heldCount -= taken.count
	for s.unsent.count == 0 {
		if err := ctx.Err(); err != nil {
			return err
		}
		if s.ending != nil && s.openCount == 0 {
			return s.ending
		}
		s.canSend.Wait()
	}
	*taken, s.unsent = s.unsent, unsentReceipts{groups: taken.groups[:0], updates: taken.updates[:0]}
	return nil
}

func (s *submitStream) sendReceipts(ctx context.Context) error {
	var taken unsentReceipts
	for {
		if err := s.takeUnsent(ctx, &taken); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		s.service.ledger.HideFencedOutcomes(ctx, len(taken.updates), taken.getLastReceipt)
		for remaining := taken; len(remaining.groups) > 0; {
			if err := s.stream.Send(remaining.popResponse()); err != nil {
				return err
			}
		}
	}
}

// popResponse removes the first groups, up to maxResponseReceipts or else one, and returns their response.
func (u *unsentReceipts) popResponse() *pollardv1.SubmitTransfersResponse {
	groupCount, receiptCount, keyCount := 0, 0, 0
	for _, group := range u.groups {
		if groupCount > 0 && receiptCount+group.countReceipts() > maxResponseReceipts {
			break
		}
		groupCount++
		receiptCount += group.countReceipts()
		if !group.batch.omitKeys {
			keyCount += group.length
		}
	}
	var builder convert.ReceiptBuilder
	builder.Reserve(receiptCount, keyCount)
	receipts, indexes, last := make([]*pollardv1.Receipt, 0, receiptCount), make([]uint32, 0, receiptCount), make([]bool, 0, receiptCount)
	response := &pollardv1.SubmitTransfersResponse{Batches: make([]*pollardv1.BatchReceipts, 0, groupCount)}
	var part *pollardv1.BatchReceipts
	partStart := 0
	for position, group := range u.groups[:groupCount] {
		current := group.batch
		if position == 0 || current != u.groups[position-1].batch {
			part, partStart = &pollardv1.BatchReceipts{BatchId: current.id}, len(receipts)
			response.Batches = append(response.Batches, part)
		}
		if group.length == 0 {
			receipts, indexes = append(receipts, current.Refusals...), append(indexes, current.RefusedIndexes...)
			for range current.Refusals {
				last = append(last, true)
			}
		}
		for index := range group.length {
			update := &u.updates[index]
			receipts = append(receipts, builder.BuildReceipt(&current.Keys[update.Index], &update.Receipt, current.omitKeys))
			indexes, last = append(indexes, current.Indexes[update.Index]), append(last, update.Last)
		}
		u.updates = u.updates[group.length:]
		part.Receipts, part.Indexes, part.Last = receipts[partStart:], indexes[partStart:], last[partStart:]
	}
	u.groups = u.groups[groupCount:]
	return response
}
