package client

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/platform/nodepool"
)

const (
	// maxMergedCredits stops the merging of calls once a batch has this many credits of splits, or their size in long texts, which
	// bounds the size of the message.
	maxMergedCredits = 8192
	// mergeInterval is the pause after a batch that emptied the queue. Without it, a busy client pays for
	// system calls and wakeups on both sides for nearly every transfer: see journal/sdk.md.
	mergeInterval = 250 * time.Microsecond
)

// submitStream is one SubmitTransfers stream. A call on an idle stream is sent at once, and each later
// batch holds whatever was queued since the previous one, so batches grow with the load.
type submitStream struct {
	client *Client
	target nodepool.Target
	// wakeup has a value when queue may have elements.
	wakeup chan struct{}

	mutex   sync.Mutex
	queue   []*attempt
	batches map[uint64]*streamBatch
	closed  bool
}

// streamBatch is one request message that awaits receipts.
type streamBatch struct {
	attempts []*attempt
	// ends[i] is the position in the message after the last transfer of attempts[i].
	ends      []int
	openCount int
}

// enqueueAttempt queues the attempt on its node's stream, which it opens if necessary.
func (c *Client) enqueueAttempt(a *attempt) {
	for {
		value, loaded := c.streams.Load(a.target.Node)
		if !loaded {
			value, loaded = c.streams.LoadOrStore(a.target.Node, &submitStream{
				client: c, target: a.target, wakeup: make(chan struct{}, 1), batches: map[uint64]*streamBatch{},
			})
		}
		stream := value.(*submitStream)
		enqueued := stream.enqueue(a)
		if !loaded {
			go stream.run()
		}
		if enqueued {
			return
		}
	}
}

func (s *submitStream) enqueue(a *attempt) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed {
		return false
	}
	s.queue = append(s.queue, a)
	if len(s.queue) == 1 {
		select {
		case s.wakeup <- struct{}{}:
		default:
		}
	}
	return true
}

// run serves the stream until it fails, and then fails every attempt that it holds.
func (s *submitStream) run() {
	err := s.exchangeMessages()
	if unavailable := s.target.CheckAvailable(); unavailable != nil {
		err = unavailable
	} else if errors.Is(err, io.EOF) {
		err = connect.Errorf(connect.CodeUnavailable, "%s ended the stream", s.target.Endpoint)
	}
	s.client.pool.ReportFailure(s.target.Node)
	s.client.streams.Delete(s.target.Node)
	s.mutex.Lock()
	s.closed = true
	s.mutex.Unlock()
	s.target.AddRequests(-len(s.batches))
	for _, batchID := range slices.Sorted(maps.Keys(s.batches)) {
		for _, a := range s.batches[batchID].attempts {
			a.handleError(err)
		}
	}
	for _, a := range s.queue {
		a.handleError(err)
	}
}

func (s *submitStream) exchangeMessages() error {
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(s.target.Available)
	defer cancel()
	stream, err := pollardv1connect.NewLedgerServiceClient(s.target.Streams).SubmitTransfers(ctx)
	if err != nil {
		return err
	}
	// Cancellation alone does not unblock Receive while the send side is open.
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	sender.Go(func() {
		// After io.EOF, Receive returns the node's error.
		if err := s.sendBatches(ctx, stream); !errors.Is(err, io.EOF) {
			cancel()
		}
	})
	for {
		response, err := stream.Receive()
		if err != nil {
			return err
		}
		s.target.RecordAnswer()
		for _, receipts := range response.Batches {
			if !s.applyResponse(receipts) {
				return connect.Errorf(connect.CodeInternal, "%s sent a malformed response for batch %d",
					s.target.Endpoint, receipts.BatchId)
			}
		}
	}
}

func (s *submitStream) sendBatches(ctx context.Context, stream pollardv1connect.LedgerServiceSubmitTransfersClientStream) error {
	// Send has encoded the request when it returns, so the request and its elements are reused.
	// No order holds between submissions.
	request := &pollardv1.SubmitTransfersRequest{OmitKeys: true, Unordered: true}
	for {
		batch := s.fillRequest(request)
		if batch == nil {
			select {
			case <-s.wakeup:
				continue
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		request.BatchId++
		s.target.AddRequests(1)
		s.mutex.Lock()
		s.batches[request.BatchId] = batch
		isDrained := len(s.queue) == 0
		s.mutex.Unlock()
		if err := stream.Send(request); err != nil {
			return err
		}
		if isDrained {
			time.Sleep(mergeInterval)
		}
	}
}

// fillRequest moves attempts from the queue into request. It returns nil if there is nothing to send.
func (s *submitStream) fillRequest(request *pollardv1.SubmitTransfersRequest) *streamBatch {
	var batch *streamBatch
	messages, creditCount := request.Transfers[:0], 0
	request.TimeoutMs = 0
	for creditCount < maxMergedCredits {
		a := s.dequeue(len(messages))
		if a == nil {
			break
		}
		isOpen := a.markSent(func() {
			for _, index := range a.indexes {
				position := len(messages)
				messages = slices.Grow(messages, 1)[:position+1]
				if messages[position] == nil {
					messages[position] = &pollardv1.Transfer{}
				}
				a.submission.transfers[index].encode(messages[position])
				creditCount += a.submission.transfers[index].countCreditEquivalents()
			}
		})
		if !isOpen {
			continue
		}
		if batch == nil {
			batch = &streamBatch{}
		}
		batch.attempts, batch.ends = append(batch.attempts, a), append(batch.ends, len(messages))
		batch.openCount = len(messages)
		if a.isIndirect {
			request.TimeoutMs = uint32(indirectAttemptTimeout.Milliseconds())
		}
	}
	request.Transfers = messages
	return batch
}

// dequeue returns the next attempt if it fits into a batch that has batchSize transfers.
func (s *submitStream) dequeue(batchSize int) *attempt {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) == 0 {
		return nil
	}
	next := s.queue[0]
	if batchSize > 0 && (next.submission.hasManyCredits || next.spansShards || batchSize+len(next.indexes) > s.client.options.MaxMergedTransfers) {
		return nil
	}
	s.queue[0], s.queue = nil, s.queue[1:]
	return next
}

// applyResponse passes receipts to their attempts. It returns false if the response is malformed.
func (s *submitStream) applyResponse(response *pollardv1.BatchReceipts) bool {
	s.mutex.Lock()
	batch := s.batches[response.BatchId]
	s.mutex.Unlock()
	positions := response.Indexes
	if batch == nil || len(response.Receipts) != len(positions) || len(response.Last) != len(positions) {
		return false
	}
	for next := 0; next < len(positions); {
		attemptIndex := sort.SearchInts(batch.ends, int(positions[next])+1)
		if attemptIndex == len(batch.ends) {
			return false
		}
		a, end := batch.attempts[attemptIndex], batch.ends[attemptIndex]
		start := end - len(a.indexes)
		isOpen := a.submission.lockIfOpen()
		for ; next < len(positions) && int(positions[next]) >= start && int(positions[next]) < end; next++ {
			if response.Last[next] {
				batch.openCount--
			}
			if isOpen {
				a.applyReceipt(int(positions[next])-start, response.Receipts[next], response.Last[next])
			}
		}
		if isOpen {
			a.submission.unlock()
		}
	}
	if batch.openCount <= 0 {
		s.target.AddRequests(-1)
		s.mutex.Lock()
		delete(s.batches, response.BatchId)
		s.mutex.Unlock()
	}
	return true
}
