package leader

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/fairqueue"
)

// executor schedules operations; decision.go has the rules for one operation.
//
// Forwards run in slices, and callers take turns. Most operations are decided at once, because memory alone shows that
// their ID is new. The others become requests, which wait for a disk read, a confirmation or a block. Only the later
// operations of the same caller and payer wait behind them, which keeps that payer's order and delays nobody else. A request
// that waits for ordering also delays the debits that other callers send for its payer: see ordering_wait.go.
type executor struct {
	env       *environment
	backlog   *backlog
	admission *admission
	sealer    *sealer
	confirmer confirmer

	queue fairqueue.Queue[task]
	// lastForwardIDs has the newest Forward.ID of each router incarnation.
	lastForwardIDs map[uint64]uint64
	// callers has each call.queueName with a waiting request, and heldCalls their calls, oldest first.
	callers   map[string]*callerQueues
	heldCalls []*call
	// renewableCalls has those of heldCalls whose router has been asked for a renewal.
	renewableCalls map[forwardKey]*call
	ordering       orderingWaits
	// deferred wait for the end of the block that was opened at deferredTimestamp.
	deferred          []*request
	deferredTimestamp block.Timestamp

	// answeredCalls have updates that are not yet in a Reply, and read is the Read that is being collected.
	answeredCalls []*call
	read          *Read
	prefetched    []block.Operation
	keys          [sliceOperations + 1]block.Key
	isCandidate   [sliceOperations + 1]bool
	// resolved and resolvedDetails last for one call of decideOperation. The builder copies what it executes.
	resolved        [1]block.Operation
	resolvedDetails block.Details
}

// task is a request, or else the operations of call from first to before end.
type task struct {
	request    *request
	call       *call
	first, end int
}

func newExecutor(env *environment, backlog *backlog, admission *admission, sealer *sealer) *executor {
	return &executor{
		env: env, backlog: backlog, admission: admission, sealer: sealer, confirmer: confirmer{env: env, sealer: sealer},
		queue:          fairqueue.Queue[task]{Quantum: sliceOperations},
		lastForwardIDs: make(map[uint64]uint64), callers: make(map[string]*callerQueues),
		renewableCalls: make(map[forwardKey]*call), ordering: orderingWaits{locks: make(map[block.AccountID]*payerLock)},
	}
}

func (e *executor) queueForwards(forwards []*Forward) {
	for _, forward := range forwards {
		e.queueForward(forward)
	}
	if len(forwards) > 1 {
		e.prefetchForwards(forwards)
	}
}

// prefetchForwards overlaps the cache misses of small forwards, each of which is a slice by itself.
func (e *executor) prefetchForwards(forwards []*Forward) {
	operations := e.prefetched[:0]
	for _, forward := range forwards {
		operations = append(operations, forward.Operations[:min(len(forward.Operations), sliceOperations-len(operations))]...)
	}
	e.prefetchOperations(operations)
	clear(operations)
	e.prefetched = operations
}

// prefetchOperations also sets keys.
func (e *executor) prefetchOperations(operations []block.Operation) {
	for offset := range operations {
		e.keys[offset] = operations[offset].Key()
	}
	e.sealer.builder.State().PrefetchAccounts(operations)
	e.backlog.pending.prefetchKeys(e.keys[:len(operations)])
}

func (e *executor) queueForward(forward *Forward) {
	if forward.ID <= e.lastForwardIDs[forward.Incarnation] {
		return
	}
	e.lastForwardIDs[forward.Incarnation] = forward.ID
	e.confirmer.arrived++
	count := len(forward.Operations)
	current := &call{
		Forward: forward, queueName: computeQueueName(forward), sequence: e.confirmer.arrived,
		startTime: e.env.Now, renewalTick: e.env.ticks, arrivalTime: e.env.LedgerTime,
	}
	// After a failover, a caller resends its operations in the backlog at once, with those that have waited for a leader.
	if e.queue.GetCost(forward.Caller) >= maxQueuedOperations+2*e.backlog.weight {
		for index := range count {
			e.answerOperation(current, index, e.refuseOperation(current, index, verdict{cause: CauseQueuedOperations}))
		}
		return
	}
	for end := 0; end < count; {
		first := end
		// A slice ends before a linked group that it cannot hold whole.
		end = min(first+sliceOperations, count)
		if end < count {
			end -= int(forward.Operations[end].GetDetails().Link.Index)
		}
		e.queue.Push(forward.Caller, task{call: current, first: first, end: end}, end-first)
	}
}

// run works until the queue is empty or the budget ends.
func (e *executor) run() {
	e.wakeInArrivalOrder(e.confirmer.advance())
	for e.wakeDeferred(); !e.queue.IsEmpty() && e.env.hasBudget(); e.wakeDeferred() {
		if next, _ := e.queue.Pop(nil); next.request != nil {
			e.runRequests(next.request)
		} else {
			e.runSlice(next.call, next.first, next.end)
		}
	}
	e.flushRead()
	e.env.ready.Replies = slices.Grow(e.env.ready.Replies, len(e.answeredCalls))
	for _, current := range e.answeredCalls {
		e.env.ready.Replies = append(e.env.ready.Replies, Reply{Forward: current.Forward, Updates: current.updates, NeedsResend: current.needsResend()})
		current.updates = nil
	}
	clear(e.answeredCalls)
	e.answeredCalls = e.answeredCalls[:0]
}

func (e *executor) runSlice(current *call, first, end int) {
	operations := current.Operations[first:end]
	e.env.chargeWork(len(operations))
	if len(operations) == 1 {
		e.keys[0] = operations[0].Key()
	} else {
		e.prefetchOperations(operations)
	}
	e.env.MarkCandidates(e.keys[:len(operations)], 0, e.isCandidate[:])
	if e.env.hasLostBlocks() {
		e.markLostPayerCandidates(operations)
	}
	e.checkCaller(current)
	held := e.callers[current.queueName]
	for offset := 0; offset < len(operations); offset++ {
		operation, index := &operations[offset], first+offset
		if operation.Details != nil && operation.Details.Link != (block.Link{}) {
			count := block.CountLinked(operations[offset:])
			e.holdGroup(current, index, count, e.isCandidate[offset:])
			offset, held = offset+count-1, e.callers[current.queueName]
			continue
		}
		if !e.admission.checkFields(operation) {
			e.answerOperation(current, index, e.refuseOperation(current, index, verdict{cause: CauseInvalid}))
			continue
		}
		mustRead := e.isCandidate[offset] || operation.Kind == block.KindRefund
		isBlocked := held.hasPayer(operation.From)
		var result progress
		if !mustRead && !isBlocked {
			var answer receipt.Receipt
			answer, result = e.decideOperation(current, index, nil)
			if result == decided {
				e.answerOperation(current, index, answer)
				continue
			}
			mustRead = result == needsRead
		}
		switch waiting := e.queueOperation(current, index); {
		case waiting == nil:
		case mustRead:
			e.requestRead(waiting)
		case !isBlocked:
			e.suspendRequest(waiting, result)
		}
		held = e.callers[current.queueName]
	}
}

func (e *executor) checkCaller(current *call) {
	if current.cause == CauseNone {
		current.cause = e.admission.checkCaller(current.Caller)
	}
}

// queueOperation makes the operation wait behind its payer's earlier ones. At the caller's limit it refuses it and returns nil.
func (e *executor) queueOperation(current *call, index int) *request {
	held := e.callers[current.queueName]
	if held == nil {
		held = &callerQueues{newest: make(map[block.AccountID]*request)}
		e.callers[current.queueName] = held
	}
	payer := current.Operations[index].From
	if cause := held.checkCapacity(payer, 1); cause != CauseNone {
		e.answerOperation(current, index, e.refuseOperation(current, index, verdict{cause: cause}))
		return nil
	}
	waiting := &request{call: current, index: index, inputNumber: e.backlog.getCommittedNumber()}
	held.appendRequest(payer, waiting)
	if current.held == nil {
		e.heldCalls = append(e.heldCalls, current)
	}
	current.held = append(current.held, waiting)
	current.heldCount++
	return waiting
}

// finishRequest removes a request that has its answer, and returns the next one of its payer if that may run at once.
func (e *executor) finishRequest(finished *request) *request {
	current := finished.call
	finished.isFinished = true
	current.heldCount--
	if finished.isWatching {
		e.backlog.refunds.endWatch(finished.getOperation().GetRefundedPayment())
	}
	held := e.callers[current.queueName]
	next := held.removeRequest(finished)
	if held.count == 0 {
		delete(e.callers, current.queueName)
	}
	if len(e.ordering.locks) > 0 && e.releaseLocks(finished) && next != nil {
		e.wakeRequest(next)
		return nil
	}
	return next
}

func (e *executor) wakeRequest(waiting *request) { e.wakeRequestAs(waiting.call.Caller, waiting) }

// wakeRequestAs queues waiting for a turn of caller, if it is runnable.
func (e *executor) wakeRequestAs(caller string, waiting *request) {
	if g := waiting.group; g != nil && !g.isAnswered {
		waiting = g.members[0]
	}
	if waiting.isRunnable() {
		waiting.isQueued = true
		e.queue.Push(caller, task{request: waiting}, 1)
	}
}

// runRequests decides a payer's requests in order, for as long as they are runnable.
func (e *executor) runRequests(next *request) {
	for next.isQueued = false; next != nil && next.isRunnable(); {
		result := needsBudget
		if e.env.hasBudget() {
			result = e.answerRequest(next)
		}
		if result == decided {
			next = e.finishRequest(next)
		} else {
			e.suspendRequest(next, result)
		}
	}
}

// suspendRequest makes the request wait for what it lacks.
func (e *executor) suspendRequest(waiting *request, lacking progress) {
	switch lacking {
	case decided, needsMembers, needsExecution:
	case needsRead:
		e.requestRead(waiting)
	case needsConfirmation:
		e.confirmer.addRequest(waiting)
	case needsNextBlock:
		waiting.awaited, e.deferred, e.deferredTimestamp = lacking, append(e.deferred, waiting), e.sealer.openTimestamp
	case needsOrdering, needsCaughtUpStore, needsPayerLock:
		e.awaitOrdering(waiting, lacking)
	case needsBudget:
		waiting.isQueued = true
		e.queue.PushFront(waiting.call.Caller, task{request: waiting}, 1)
	}
}

// wakeDeferred resumes the deferred requests if their block has ended.
func (e *executor) wakeDeferred() {
	if e.sealer.builder.IsOpen() && e.sealer.openTimestamp == e.deferredTimestamp {
		return
	}
	e.retryDeferred()
}

func (e *executor) retryDeferred() {
	for _, waiting := range e.deferred {
		waiting.awaited = decided
		e.wakeRequest(waiting)
	}
	e.deferred = nil
}

// answerRequest returns decided once the request has its answer.
func (e *executor) answerRequest(waiting *request) progress {
	g := waiting.group
	if g == nil {
		e.env.chargeWork(1)
		answer, result := e.decideRequest(waiting)
		if result == decided {
			e.answerOperation(waiting.call, waiting.index, answer)
		}
		return result
	}
	if g.isAnswered {
		return decided
	}
	e.env.chargeWork(len(g.members))
	result := e.decideGroup(g)
	for _, member := range g.members {
		if result == decided && member != waiting {
			e.wakeRequest(member)
		}
	}
	return result
}

func (e *executor) requestRead(waiting *request) {
	if e.read != nil && (e.read.requests[0].call != waiting.call || len(e.read.requests) == maxReadOperations) {
		e.flushRead()
	}
	if e.read == nil {
		e.read = &Read{Caller: waiting.call.Caller, Number: e.backlog.getCommittedNumber(), HasLostBlocks: e.env.hasLostBlocks()}
		waiting.call.reads = append(waiting.call.reads, e.read)
	}
	operation := waiting.getOperation()
	if operation.Kind == block.KindRefund {
		payment := operation.GetRefundedPayment()
		waiting.refundBaseline = e.backlog.refunds.startWatch(payment)
		if waiting.isWatching {
			e.backlog.refunds.endWatch(payment)
		}
		waiting.isWatching = true
	}
	waiting.isReading, waiting.inputNumber = true, e.read.Number
	e.read.Operations, e.read.requests = append(e.read.Operations, operation), append(e.read.requests, waiting)
}

func (e *executor) flushRead() {
	if e.read != nil {
		e.env.ready.Reads, e.read = append(e.env.ready.Reads, e.read), nil
	}
}

func (e *executor) completeRead(read *Read) {
	for index, waiting := range read.requests {
		waiting.isReading, waiting.input = false, &read.Inputs[index]
		if e.confirmer.isConfirmed(waiting.call) {
			e.queueRequest(waiting) // As in wakeInArrivalOrder. An unconfirmed one would wait again before it fails.
		}
		e.wakeRequest(waiting)
	}
}

func (e *executor) answerOperation(current *call, index int, answer receipt.Receipt) {
	if e.withholdAnswer(current, &current.Operations[index], &answer) {
		return
	}
	e.queueReply(current)
	current.updates = append(current.updates, receipt.Update{Index: index, Receipt: answer})
}

// queueReply makes run end with a reply to current.
func (e *executor) queueReply(current *call) {
	switch {
	case current.updates != nil:
		return
	case len(current.Operations) == 1:
		current.updates = current.singleUpdate[:0]
	default:
		current.updates = make([]receipt.Update, 0, min(len(current.Operations), sliceOperations))
	}
	e.answeredCalls = append(e.answeredCalls, current)
}
