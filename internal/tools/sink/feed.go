package sink

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

const (
	// maxQueuedResponses lets the feed be read during a commit. A response has at most 8,192 events.
	maxQueuedResponses = 16
	// batchEventCount is the size from which a transaction takes no further response. A transaction never waits for one.
	batchEventCount = 32_768
	// idleCommitInterval is how often an unchanged checkpoint is committed, which shows a destination's failover and a takeover.
	idleCommitInterval = 5 * time.Second
)

var errLostBlocks = errors.New("the feed reports lost blocks")

type queuedResponse struct {
	*pollardv1.WatchTransfersResponse
	// completeAt is the time up to which the feed has been read, or zero if the response does not show it.
	completeAt time.Time
}

// copyFeed commits every response that precedes the feed's end. It returns nil if the caller should follow the feed again.
func (r *runner) copyFeed(ctx context.Context) error {
	feedContext, cancel := context.WithCancel(ctx)
	defer cancel()
	queue, start := make(chan queuedResponse, maxQueuedResponses), r.checkpoint
	var lossEvent *pollardv1.LossEvent
	var feedError error
	go func() {
		defer close(queue)
		lossEvent, feedError = r.readFeed(feedContext, start, queue)
	}()
	for response := range queue {
		batch := []queuedResponse{response}
		for eventCount := len(response.GetEvents()); eventCount < batchEventCount && len(queue) > 0; {
			next := <-queue
			batch, eventCount = append(batch, next), eventCount+len(next.GetEvents())
		}
		if err := r.commitBatch(ctx, batch); err != nil {
			return err
		}
	}
	if lossEvent != nil {
		return newShardLoss(lossEvent, r.checkpoint)
	}
	switch connect.CodeOf(feedError) {
	case connect.CodeFailedPrecondition, connect.CodeInvalidArgument, connect.CodeOutOfRange, connect.CodeDataLoss:
		return r.recoverFromRefusal(ctx, feedError)
	default:
		return fmt.Errorf("read the feed above height %d: %w", r.checkpoint.Height, feedError)
	}
}

// readFeed queues the responses after start. It ends before an event of KIND_LOST_BLOCKS that start has not accepted, and returns its loss.
func (r *runner) readFeed(ctx context.Context, start Checkpoint, queue chan<- queuedResponse) (lossEvent *pollardv1.LossEvent, _ error) {
	request := &pollardv1.WatchTransfersRequest{Cursor: start.Cursor, IncludeRejected: r.IncludeRejected}
	if start.Cursor == "" {
		request.FromHeight, request.Generation = new(start.Height+1), &start.Generation
	}
	probe := heightProbe{getChain: r.Ledger.GetChain}
	err := r.Ledger.WatchTransfers(ctx, request, func(response *pollardv1.WatchTransfersResponse) error {
		queued, events := queuedResponse{WatchTransfersResponse: response}, response.GetEvents()
		if len(events) > 0 {
			if loss := events[0].GetLoss(); loss != nil && !slices.Contains(start.AcceptedLosses, formatShardLossName(loss)) {
				lossEvent = loss
				return errLostBlocks
			}
			queued.completeAt = events[len(events)-1].GetTime().AsTime()
		} else {
			queued.completeAt = probe.findCompleteTime(ctx, response.GetCursor())
		}
		select {
		case queue <- queued:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return lossEvent, err
}

func (r *runner) commitBatch(ctx context.Context, batch []queuedResponse) error {
	transaction := Transaction{Checkpoint: r.checkpoint}
	for _, response := range batch {
		transaction.Events = slices.Grow(transaction.Events, len(response.GetEvents()))
		for _, event := range response.GetEvents() {
			transaction.Events, transaction.Checkpoint.Height = append(transaction.Events, Event{TransferEvent: event}), event.GetHeight()
		}
		transaction.Checkpoint.Cursor, transaction.Checkpoint.Generation = response.GetCursor(), response.GetGeneration()
		transaction.Boundaries = append(transaction.Boundaries, Boundary{EventCount: len(transaction.Events), Checkpoint: transaction.Checkpoint})
	}
	if transaction.Checkpoint.Cursor != r.checkpoint.Cursor || time.Since(r.commitTime) >= idleCommitInterval {
		if err := r.assets.fillAssets(ctx, transaction.Events, transaction.Checkpoint.Generation); err != nil {
			return fmt.Errorf("list the ledger's assets: %w", err)
		}
		if err := r.commit(ctx, transaction); err != nil {
			return err
		}
	}
	for _, response := range batch {
		r.Metrics.recordProgress(response.completeAt)
	}
	return nil
}
