package leader

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// callerQueues has the waiting requests of the calls with one queueName, in one queue for each payer.
//
// A queue awaits ordering from its first wait of ordering_wait.go until it is empty, which can take seconds. Those queues
// therefore have a limit of their own, so that they cannot use up the capacity for other payers' reads and confirmations.
type callerQueues struct {
	// newest has the last request of each queue, and count is the sum of their lengths.
	newest map[block.AccountID]*request
	count  int
	// ordering describes each queue that awaits ordering, and orderingCount is the sum of their lengths.
	ordering      map[block.AccountID]*orderingQueue
	orderingCount int
}

type orderingQueue struct {
	length int
	funds  fundsHistory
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
	return kind == block.KindCancel || kind == block.KindFreeze || kind == block.KindUnfreeze || kind == block.KindSetLimits || kind == block.KindSetCode
}

func (q *callerQueues) hasPayer(payer block.AccountID) bool {
	return q != nil && q.newest[payer] != nil
}

func (q *callerQueues) awaitsOrdering(payer block.AccountID) bool {
	return q != nil && q.orderingCount > 0 && q.ordering[payer] != nil
}

// checkCapacity returns the cause for which the queue of payer cannot take count more requests, if any. A queue that awaits
// ordering may be as long as the remaining capacity, so that one payer never fills it.
func (q *callerQueues) checkCapacity(payer block.AccountID, count int) Cause {
	switch awaitsOrdering := q.awaitsOrdering(payer); {
	case awaitsOrdering && q.ordering[payer].length+count > maxOrderingOperations-q.orderingCount-count:
		return CauseOrderingQueue
	case !awaitsOrdering && q.count-q.orderingCount+count > maxHeldOperations:
		return CauseHeldOperations
	}
	return CauseNone
}

// markAwaitingOrdering moves the queue of payer under the limit for ordering. It returns false if that has no capacity.
func (q *callerQueues) markAwaitingOrdering(payer block.AccountID) bool {
	if q.awaitsOrdering(payer) {
		return true
	}
	length := 0
	for waiting := q.newest[payer]; waiting != nil; waiting = waiting.previous {
		length++
	}
	if q.orderingCount+length > maxOrderingOperations {
		return false
	}
	if q.ordering == nil {
		q.ordering = make(map[block.AccountID]*orderingQueue)
	}
	q.ordering[payer] = new(orderingQueue)
	q.addOrderingLength(payer, length)
	return true
}

func (q *callerQueues) addOrderingLength(payer block.AccountID, change int) {
	q.orderingCount += change
	queue := q.ordering[payer]
	queue.length += change
	if queue.length == 0 {
		delete(q.ordering, payer)
	}
}

func (q *callerQueues) appendRequest(payer block.AccountID, waiting *request) {
	if previous := q.newest[payer]; previous != nil {
		previous.next, waiting.previous = waiting, previous
	}
	q.newest[payer] = waiting
	q.count++
	if q.awaitsOrdering(payer) {
		q.addOrderingLength(payer, 1)
	}
}

// removeRequest returns the request that finished has blocked, if that is now the first of its queue.
func (q *callerQueues) removeRequest(finished *request) *request {
	payer, previous, next := finished.getOperation().From, finished.previous, finished.next
	finished.previous, finished.next = nil, nil
	q.count--
	if q.awaitsOrdering(payer) {
		q.addOrderingLength(payer, -1)
	}
	switch {
	case next != nil:
		next.previous = previous
	case previous != nil:
		q.newest[payer] = previous
	default:
		delete(q.newest, payer)
	}
	if previous != nil {
		previous.next = next
		return nil
	}
	return next
}
