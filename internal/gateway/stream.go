package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/receipt"
	"github.com/pollard-pay/pollard/internal/rpc"
)

// maxResponseReceipts keeps a response far below the 4 MiB that gRPC clients accept by default.
const maxResponseReceipts = 4096

// streamBatch is an open batch of a stream.
type streamBatch struct {
	batch
	id       uint64
	omitKeys bool
}

// unsentReceipts is a queue of updates, in runs that each belong to one batch.
type unsentReceipts struct {
	runs    []updateRun
	updates []receipt.Update
	// count includes the refusals.
	count int
}

// updateRun stands for the next length updates of the queue, or for the batch's refusals if length is 0.
type updateRun struct {
	batch  *streamBatch
	length int
}

func (r updateRun) countReceipts() int { return cmp.Or(r.length, len(r.batch.refusals)) }

// submitStream is one SubmitTransfers call. One goroutine receives and submits batches, the shards' loops
// queue updates, and the handler's goroutine sends all that was queued during its previous send. So the
// shards never wait for the caller, and responses grow with the load.
type submitStream struct {
	gateway *Gateway
	stream  pollardv1connect.LedgerServiceSubmitTransfersServerStream

	mutex sync.Mutex
	// canSend wakes the sender, and canReceive the receiver.
	canSend, canReceive sync.Cond
	unsent              unsentReceipts
	// openCount is the number of received transfers whose last receipt is not yet queued.
	openCount int
	// ending, once set, stops the intake of batches. It is io.EOF if the caller has sent its last.
	ending error
}

// requestBodyKey is the context key of a submit stream's http.Request.Body.
type requestBodyKey struct{}

// SubmitTransfers implements pollard.v1.LedgerService.
func (g *Gateway) SubmitTransfers(ctx context.Context, stream pollardv1connect.LedgerServiceSubmitTransfersServerStream) error {
	if err := stream.SendHeaders(); err != nil {
		return err
	}
	s := &submitStream{gateway: g, stream: stream}
	s.canSend.L, s.canReceive.L = &s.mutex, &s.mutex
	defer context.AfterFunc(ctx, func() { s.stopIntake(ctx.Err()) })()
	defer context.AfterFunc(g.draining, func() { s.stopIntake(errDraining) })()
	// net/http forbids a read of the body after the handler returns, and only Close ends a blocked Receive.
	// With grpc-go there is no body, and the handler's return ends it.
	var receiver sync.WaitGroup
	receiver.Go(func() { s.stopIntake(s.receiveBatches(ctx)) })
	if body, hasBody := ctx.Value(requestBodyKey{}).(io.Closer); hasBody {
		defer receiver.Wait()
		defer body.Close()
	}
	defer s.stopIntake(context.Canceled)
	return s.sendReceipts(ctx)
}

func (s *submitStream) stopIntake(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ending == nil {
		s.ending = cause
	}
	s.canSend.Signal()
	s.canReceive.Signal()
}

func (s *submitStream) receiveBatches(ctx context.Context) error {
	holder := getCaller(ctx)
	for {
		request, err := s.stream.Receive()
		if err != nil {
			return err
		}
		options, err := parseStreamOptions(ctx, request)
		if err != nil {
			return err
		}
		if err := s.openBatch(len(request.GetTransfers())); err != nil {
			return err
		}
		parsed, operations := admitBatch(s.gateway, holder, request.GetTransfers(), parseTransfer)
		current := &streamBatch{batch: parsed, id: request.GetBatchId(), omitKeys: request.GetOmitKeys()}
		if len(current.refusals) > 0 {
			s.queueRun(current, nil, len(current.refusals))
		}
		if len(operations) > 0 {
			s.gateway.submitOperations(operations, options, func(updates []receipt.Update, lastCount int) {
				if len(updates) > 0 {
					s.queueRun(current, updates, lastCount)
				}
			})
		}
	}
}

func parseStreamOptions(ctx context.Context, request *pollardv1.SubmitTransfersRequest) (receipt.Options, error) {
	timeout := min(cmp.Or(time.Duration(request.GetTimeoutMs())*time.Millisecond, defaultSubmitTimeout), maxSubmitTimeout)
	options := receipt.Options{Wait: receipt.WaitOutcome, Timeout: rpc.ComputeTimeout(ctx, timeout), Admin: getCaller(ctx).isAdmin()}
	err := checkBatchSize("transfers", len(request.GetTransfers()))
	if err == nil && request.Wait != nil {
		options.Wait, err = parseWait(request.GetWait())
	}
	return options, err
}

// openBatch waits until the caller has read enough receipts, and counts a batch's transfers as open.
func (s *submitStream) openBatch(transferCount int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.ending == nil && s.unsent.count >= maxUnsentReceipts {
		s.canReceive.Wait()
	}
	if s.ending == nil {
		s.openCount += transferCount
	}
	return s.ending
}

func (s *submitStream) queueRun(current *streamBatch, updates []receipt.Update, lastCount int) {
	run := updateRun{batch: current, length: len(updates)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsent.runs, s.unsent.updates = append(s.unsent.runs, run), append(s.unsent.updates, updates...)
	s.unsent.count += run.countReceipts()
	s.openCount -= lastCount
	s.canSend.Signal()
}

// takeUnsent waits for receipts and swaps the queue with taken, whose memory it reuses. It returns an error
// once there is nothing left to send.
func (s *submitStream) takeUnsent(ctx context.Context, taken *unsentReceipts) error {
	clear(taken.runs)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.unsent.count == 0 {
		if err := ctx.Err(); err != nil {
			return err
		}
		if s.ending != nil && s.openCount == 0 {
			return s.ending
		}
		s.canSend.Wait()
	}
	*taken, s.unsent = s.unsent, unsentReceipts{runs: taken.runs[:0], updates: taken.updates[:0]}
	s.canReceive.Signal()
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
		for remaining := taken; len(remaining.runs) > 0; {
			if err := s.stream.Send(remaining.popResponse()); err != nil {
				return err
			}
		}
	}
}

// popResponse removes the first runs, up to maxResponseReceipts or else one, and returns their response.
func (u *unsentReceipts) popResponse() *pollardv1.SubmitTransfersResponse {
	runCount, receiptCount, keyCount := 0, 0, 0
	for _, run := range u.runs {
		if runCount > 0 && receiptCount+run.countReceipts() > maxResponseReceipts {
			break
		}
		runCount++
		receiptCount += run.countReceipts()
		if !run.batch.omitKeys {
			keyCount += run.length
		}
	}
	var builder receiptBuilder
	builder.reserve(receiptCount, keyCount)
	receipts, indexes, last := make([]*pollardv1.Receipt, 0, receiptCount), make([]uint32, 0, receiptCount), make([]bool, 0, receiptCount)
	response := &pollardv1.SubmitTransfersResponse{Batches: make([]*pollardv1.BatchReceipts, 0, runCount)}
	var part *pollardv1.BatchReceipts
	partStart := 0
	for position, run := range u.runs[:runCount] {
		current := run.batch
		if position == 0 || current != u.runs[position-1].batch {
			part, partStart = &pollardv1.BatchReceipts{BatchId: current.id}, len(receipts)
			response.Batches = append(response.Batches, part)
		}
		if run.length == 0 {
			receipts, indexes = append(receipts, current.refusals...), append(indexes, current.refusedIndexes...)
			for range current.refusals {
				last = append(last, true)
			}
		}
		for index := range run.length {
			update := &u.updates[index]
			receipts = append(receipts, builder.buildReceipt(&current.keys[update.Index], &update.Receipt, current.omitKeys))
			indexes, last = append(indexes, current.indexes[update.Index]), append(last, update.Last)
		}
		u.updates = u.updates[run.length:]
		part.Receipts, part.Indexes, part.Last = receipts[partStart:], indexes[partStart:], last[partStart:]
	}
	u.runs = u.runs[runCount:]
	return response
}
