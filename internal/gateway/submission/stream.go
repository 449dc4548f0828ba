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
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/shard/linking"
)

// unsentReceiptBytes covers a receipt in the queue, and then in a response.
const unsentReceiptBytes = 256

// streamBatch is an open batch of a stream.
type streamBatch struct {
	convert.Batch
	id       uint64
	omitKeys bool
}

// submitStream is one SubmitTransfers call. One goroutine receives and submits batches, the shards' loops
// queue updates, and the handler's goroutine sends all that was queued during its previous send. So the
// shards never wait for the caller, and responses grow with the load.
type submitStream struct {
	service *Service
	stream  pollardv1connect.LedgerServiceSubmitTransfersServerStream
	// payerOrder keeps each payer's order across the batches.
	payerOrder linking.Stream
	// throttle belongs to the receiver.
	throttle parseThrottle

	mutex sync.Mutex
	// canSend wakes the sender.
	canSend sync.Cond
	// unsent is nil unless it has receipts, so an idle stream keeps no memory.
	unsent *unsentReceipts
	// openCount is the number of received transfers whose last receipt is not yet queued.
	openCount int
	// ending, once set, stops the intake of batches. It is io.EOF if the caller has sent its last.
	ending error
	// waste is what the batches have wasted since the receiver last charged it.
	waste admission.WastedWork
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
		if !request.GetUnordered() {
			options.Stream = &s.payerOrder
		}
		if err := s.openBatch(len(request.GetTransfers())); err != nil {
			return err
		}
		parsed, operations := s.admitBatch(ctx, request, &options)
		current := &streamBatch{Batch: parsed, id: request.GetBatchId(), omitKeys: request.GetOmitKeys()}
		if len(current.Refusals) > 0 {
			s.queueGroup(ctx, current, nil, tally{len(current.Refusals), admission.WastedWork{RefusedCount: len(current.Refusals)}})
		}
		if len(operations) > 0 {
			recorder := recorderFunc(func(updates []receipt.Update, counts tally) {
				if len(updates) > 0 {
					s.queueGroup(ctx, current, updates, counts)
				}
			})
			(&routedBatch{service: s.service, ctx: ctx, operations: operations, recorder: recorder}).submitOperations(options)
		}
	}
}

// admitBatch subtracts the time for which it waits from options.Timeout.
func (s *submitStream) admitBatch(ctx context.Context, request *pollardv1.SubmitTransfersRequest, options *receipt.Options) (convert.Batch, []block.Operation) {
	transfers, parseContext := request.GetTransfers(), ctx
	if s.service.mayParserWait(transfers) {
		var endWaits func() time.Duration
		parseContext, endWaits = s.throttle.limitWaits(ctx, options.Timeout)
		defer func() { options.Timeout -= endWaits() }()
	}
	parse := s.service.newTransferParser(parseContext, transfers)
	return admitBatch(parseContext, s.service, transfers, parse, auth.ConfirmCaller(ctx, s.service.ledger), request.GetOmitKeys())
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
	if s.unsent == nil {
		s.unsent = unusedQueues.Get()
	}
	s.unsent.appendGroup(group, updates)
	s.openCount -= counts.lastCount
	s.canSend.Signal()
}

func (s *submitStream) takeWaste() (waste admission.WastedWork) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	waste, s.waste = s.waste, waste
	return waste
}

func (s *submitStream) releaseMemory(ctx context.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	admission.AdjustMemory(ctx, -s.heldCount*unsentReceiptBytes)
	s.heldCount, s.unsent = -1, nil
}

// takeUnsent releases the memory of sentCount receipts, and waits for others. It returns an error once there is nothing left to send.
func (s *submitStream) takeUnsent(ctx context.Context, sentCount int) (*unsentReceipts, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	admission.AdjustMemory(ctx, -sentCount*unsentReceiptBytes)
	s.heldCount -= sentCount
	for s.unsent == nil {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if s.ending != nil && s.openCount == 0 {
			return nil, s.ending
		}
		s.canSend.Wait()
	}
	taken := s.unsent
	s.unsent = nil
	return taken, nil
}

func (s *submitStream) sendReceipts(ctx context.Context) error {
	for sentCount := 0; ; {
		taken, err := s.takeUnsent(ctx, sentCount)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		s.service.ledger.HideFencedOutcomes(ctx, len(taken.updates), taken.getLastReceipt)
		if err := taken.sendResponses(s.stream.Send); err != nil {
			return err
		}
		sentCount = taken.count
		taken.release()
	}
}
