package leader

import (
	"cmp"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// A block gets its height a proof time after it is executed, and credits are ordered meanwhile. So an operation that fails
// only because of its payer's unordered debits may fail at no height. From block.Format5 on, a rejection whose cause
// another shard could remove must therefore also hold in the ordered state, whose height it records. Until it does, the
// operation waits, and locks its payer so that other callers add no further debit.
// See journal/rejection-misses-concurrent-credit.md.

// orderingWaits has the requests that wait for the store to commit more of the backlog.
type orderingWaits struct {
	// waiting are decided again once the store has caught up with the chain, at awaitedNumber or later.
	waiting       []*request
	awaitedNumber block.Number
	// locks has the payers of those requests. An owner locks all of its payers at once and none of them was locked, so it
	// never waits for a lock.
	locks map[block.AccountID]*payerLock
}

// payerLock lasts until owner, which is a result of request.getFirstMember, has its answer.
type payerLock struct {
	owner   *request
	blocked []*request
}

// findLock returns the lock that keeps operations from running, or nil. waiting is their request, if they have one.
func (w *orderingWaits) findLock(operations []block.Operation, waiting *request) *payerLock {
	for index := 0; index < len(operations) && len(w.locks) > 0; index++ {
		lock := w.locks[operations[index].From]
		if lock != nil && operations[index].SpendsFunds() && (waiting == nil || lock.owner != waiting.getFirstMember()) {
			return lock
		}
	}
	return nil
}

// resolveRejectionHeight sets the AsOfHeight of operations, which are one operation or a linked group, if the open block will
// reject them for a cause that another shard could remove, or give one a shortfall. It returns them with needsExecution, or else what they lack.
// It modifies neither the operations that it is given nor their details.
func (e *executor) resolveRejectionHeight(current *call, operations []block.Operation) ([]block.Operation, progress) {
	rejection := e.sealer.builder.PredictRejection(operations)
	e.env.chargeWork(predictionWork * len(operations))
	if rejection.Result == block.ResultOK {
		return e.resolveShortfallHeight(current, operations)
	}
	if !rejection.Result.DependsOnOtherShards() {
		return operations, needsExecution
	}
	// The view that lacks an unknown payee is at least that new, and the block has consumed every payment up to it.
	height := e.confirmer.confirmedHeight
	if rejection.Result != block.ResultUnknownPayee && rejection.Result != block.ResultPaymentNotFound {
		var result progress
		height, result = e.checkOrderedState(current, operations, rejection)
		if result != needsExecution {
			return nil, result
		}
	}
	return copyWithAsOfHeight(operations, height), needsExecution
}

func copyWithAsOfHeight(operations []block.Operation, height block.Height) []block.Operation {
	operations = slices.Clone(operations)
	for index := range operations {
		details := *operations[index].GetDetails()
		details.Resolved.AsOfHeight = block.NewOptionalHeight(height)
		operations[index].Details = &details
	}
	return operations
}

// checkOrderedState returns needsExecution and the height of an ordered state that rejects operations as the open block does, or
// else what they lack.
func (e *executor) checkOrderedState(current *call, operations []block.Operation, expected state.Rejection) (height block.Height, _ progress) {
	payer, funds := operations[0].From, new(fundsHistory)
	if queues := e.callers[current.queueName]; queues.awaitsOrdering(payer) {
		funds = &queues.ordering[payer].funds
	}
	var isCurrent, isRejected bool
	e.env.VisitOrderedState(func(ordered state.OrderedState) {
		height, isCurrent = ordered.Height, ordered.Height >= e.confirmer.confirmedHeight
		if isCurrent {
			var work int
			isRejected, work = e.sealer.builder.IsRejectedIn(ordered, operations, expected)
			e.env.chargeWork(work)
			funds.addSample(fundsSample{confirmed: e.confirmer.confirmed, height: height, spendable: ordered.GetSpendable(payer)})
		}
	})
	switch {
	case !isCurrent:
		return 0, needsCaughtUpStore
	case isRejected:
		return height, needsExecution
	case e.consumeNewCredits(height):
		return 0, needsBudget
	}
	height, hasShortfall := funds.findShortfall(current.sequence, operations[0].Amount)
	if hasShortfall && len(operations) == 1 && operations[0].Kind != block.KindAdjustHold && expected.Result == block.ResultInsufficientFunds {
		return height, needsExecution
	}
	return 0, needsOrdering
}

// consumeNewCredits consumes the segments up to height, and reports whether a decision must therefore be repeated. It is false if there
// are none, or the backlog is full.
func (e *executor) consumeNewCredits(height block.Height) bool {
	return e.sealer.hasUnconsumedSegment(height) && (e.sealer.consumeInboxThrough(height, e.admission.weightLimit) || e.env.budget <= 0)
}

// awaitOrdering suspends waiting for needsOrdering, needsCaughtUpStore or needsPayerLock.
func (e *executor) awaitOrdering(waiting *request, lacking progress) {
	w, current, operations := &e.ordering, waiting.call, waiting.listOperations()
	for index := range operations {
		if payer := operations[index].From; !e.callers[current.queueName].markAwaitingOrdering(payer) {
			current.refusePayer(payer, verdict{cause: CauseOrderingQueue})
			e.suspendRequest(waiting, needsBudget)
			return
		}
	}
	waiting.awaited = lacking
	if lacking == needsPayerLock {
		lock := w.findLock(operations, waiting)
		lock.blocked = append(lock.blocked, waiting)
		return
	}
	number := e.backlog.getCommittedNumber()
	if lacking == needsOrdering {
		number++
	}
	if len(w.waiting) == 0 || number < w.awaitedNumber {
		w.awaitedNumber = number
	}
	w.waiting = append(w.waiting, waiting)
	for index := range operations {
		payer := operations[index].From
		w.locks[payer] = cmp.Or(w.locks[payer], &payerLock{owner: waiting.getFirstMember()})
	}
}

// hasDueWaiters reports whether a request can be decided again, if the store has caught up with the chain.
func (e *executor) hasDueWaiters() bool {
	return len(e.ordering.waiting) > 0 && e.backlog.getCommittedNumber() >= e.ordering.awaitedNumber
}

func (e *executor) wakeOrderingWaiters() {
	for _, waiting := range e.ordering.waiting {
		waiting.awaited = decided
		e.wakeRequest(waiting)
	}
	e.ordering.waiting = nil
}

// releaseLocks ends the locks of finished, and reports whether they had blocked a request. Those are queued under the
// owner's name, which runs them before a later request of that caller can lock the payer again.
func (e *executor) releaseLocks(finished *request) (hasWoken bool) {
	operations := finished.listOperations()
	for index := 0; index < len(operations) && len(e.ordering.locks) > 0; index++ {
		payer := operations[index].From
		if lock := e.ordering.locks[payer]; lock != nil && lock.owner == finished {
			delete(e.ordering.locks, payer)
			for _, blocked := range lock.blocked {
				blocked.awaited, hasWoken = decided, true
				e.wakeRequestAs(finished.call.Caller, blocked)
			}
		}
	}
	return hasWoken
}
