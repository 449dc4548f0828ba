package leader

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// payerQueue has the waiting requests of one payer in one callerQueues, in the order of their arrival.
type payerQueue struct {
	newest *request
	count  int
	// awaitsOrdering is set from the first wait of ordering_wait.go until the queue is empty.
	awaitsOrdering bool
}

// callerQueues has the waiting requests of the calls with one queueName.
//
// A queue that awaits ordering can stay long for seconds. Those queues therefore have a limit of their own, so that they
// cannot use up the capacity for other payers' reads and confirmations.
type callerQueues struct {
	payers map[block.AccountID]payerQueue
	// count is the sum over all queues, and orderingCount that over the queues with awaitsOrdering.
	count, orderingCount int
}

// computeQueueName returns the caller's name or, for a forward that only restricts payers, another name that is unique to
// the caller. A freeze or a cancellation must not wait behind the payments that it is meant to stop.
func computeQueueName(forward *Forward) string {
	if slices.ContainsFunc(forward.Operations, func(operation block.Operation) bool { return !isAccountControl(operation.Kind) }) {
		return forward.Caller
	}
	return forward.Caller + "\x00"
}

func isAccountControl(kind block.Kind) bool {
	return kind == block.KindCancel || kind == block.KindFreeze || kind == block.KindUnfreeze || kind == block.KindSetLimits
}

func (q *callerQueues) hasPayer(payer block.AccountID) bool {
	return q != nil && q.payers[payer].newest != nil
}

// checkCapacity returns the cause for which queue cannot take count more requests, if any. A queue that awaits ordering
// may be as long as the remaining capacity, so that one payer never fills it.
func (q *callerQueues) checkCapacity(queue payerQueue, count int) Cause {
	switch {
	case queue.awaitsOrdering && queue.count+count > maxOrderingOperations-q.orderingCount-count:
		return CauseOrderingQueue
	case !queue.awaitsOrdering && q.count-q.orderingCount+count > maxHeldOperations:
		return CauseHeldOperations
	}
	return CauseNone
}

// markAwaitingOrdering moves the queue of payer under the limit for ordering. It returns false if that has no capacity.
func (q *callerQueues) markAwaitingOrdering(payer block.AccountID) bool {
	queue := q.payers[payer]
	if queue.awaitsOrdering {
		return true
	}
	if q.orderingCount+queue.count > maxOrderingOperations {
		return false
	}
	queue.awaitsOrdering = true
	q.payers[payer] = queue
	q.orderingCount += queue.count
	return true
}

// appendRequest adds waiting to queue, which is the current one of its payer.
func (q *callerQueues) appendRequest(queue payerQueue, waiting *request) {
	if queue.newest != nil {
		queue.newest.next, waiting.previous = waiting, queue.newest
	}
	if queue.awaitsOrdering {
		q.orderingCount++
	}
	queue.newest = waiting
	queue.count++
	q.payers[waiting.getOperation().From] = queue
	q.count++
}

// removeRequest returns the request that finished has blocked, if that is now the first of its queue.
func (q *callerQueues) removeRequest(finished *request) *request {
	payer, previous, next := finished.getOperation().From, finished.previous, finished.next
	queue := q.payers[payer]
	if queue.awaitsOrdering {
		q.orderingCount--
	}
	q.count--
	queue.count--
	finished.previous, finished.next = nil, nil
	if next == nil {
		queue.newest = previous
	} else {
		next.previous = previous
	}
	if queue.count == 0 {
		delete(q.payers, payer)
	} else {
		q.payers[payer] = queue
	}
	if previous != nil {
		previous.next = next
		return nil
	}
	return next
}
