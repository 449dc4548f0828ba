package node

import (
	"sync"
	"time"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/receipt"
)

const (
	// operationsPerTask is a few milliseconds of work.
	operationsPerTask = 1024
	// maxQueuedOperations is the work that a shard's loop may be behind before it refuses more.
	maxQueuedOperations = 4 * block.MaxWeight
)

// submissionQueue holds a shard's new operations apart from its loop's other tasks. On a node that is
// short of CPU, heartbeats and proofs would otherwise wait behind them, and the shard would lose its leader.
type submissionQueue struct {
	mutex          sync.Mutex
	items          []queuedSubmission
	operationCount int
}

type queuedSubmission struct {
	operations  []block.Operation
	indexes     []int32
	options     receipt.Options
	deliver     func([]receipt.Update)
	arrivalTime time.Time
}

// queueSubmission is safe for concurrent use.
func (h *host) queueSubmission(item queuedSubmission) {
	queue := &h.submissions
	queue.mutex.Lock()
	isFull, isFirst := queue.operationCount >= maxQueuedOperations, len(queue.items) == 0
	if !isFull {
		queue.items = append(queue.items, item)
		queue.operationCount += len(item.operations)
	}
	queue.mutex.Unlock()
	if isFirst {
		h.postRequest(len(item.operations), h.routeSubmissions)
	} else if isFull {
		updates := make([]receipt.Update, len(item.indexes))
		for position, index := range item.indexes {
			updates[position] = receipt.Update{Index: int(index), Last: true, Receipt: receipt.NewRefused(h.shard, receipt.RefusalOverloaded)}
		}
		item.deliver(updates)
	}
}

// routeSubmissions handles the oldest submissions, and returns to the end of the loop's queue for the rest.
func (h *host) routeSubmissions() {
	queue := &h.submissions
	for routedCount, hasMore := 0, true; hasMore; {
		if routedCount >= operationsPerTask {
			h.Post(h.routeSubmissions)
			return
		}
		queue.mutex.Lock()
		item := queue.items[0]
		queue.items[0], queue.items = queuedSubmission{}, queue.items[1:]
		queue.operationCount -= len(item.operations)
		hasMore = len(queue.items) > 0
		queue.mutex.Unlock()
		item.options.Timeout -= h.Now().Sub(item.arrivalTime)
		h.router.Submit(item.operations, item.indexes, item.options, item.deliver)
		routedCount += len(item.operations)
	}
}
