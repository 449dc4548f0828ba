package router

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

type slotState uint8

const (
	// slotUnanswered needs a leader's answer.
	slotUnanswered slotState = iota
	// slotPending has a pending receipt and waits for the chain.
	slotPending
	slotFinished
)

// slot is the progress of one operation.
type slot struct {
	// pending is the newest receipt, also once the slot is finished.
	pending receipt.Receipt
	state   slotState
	// wasForwarded and wasResent record the first and any later forward. After a resend, a temporary
	// refusal says nothing about the earlier forward, so it is not passed on.
	wasForwarded, wasResent bool
	// isUnproposed is the leader's word that the block of a pending receipt cannot be ordered yet. The caller may see that
	// receipt only if isConfirmed.
	isUnproposed, isConfirmed bool
}

// submission is the part of one call that belongs to this shard.
type submission struct {
	scheduleEntry
	confirmation
	operations []block.Operation
	// indexes has each operation's index in the call.
	indexes             []int32
	slots               []slot
	options             receipt.Options
	startTime, deadline time.Time
	deliver             func([]receipt.Update)

	// singleSlot is the memory of slots for one operation.
	singleSlot [1]slot

	unansweredCount, unfinishedCount int
	// callerCount is the sum of unansweredCount over the caller's submissions.
	callerCount *int

	// The newest forward has forwardID and holds the operations at forwardedPositions, or all if that is
	// nil. forwardedCount of them were unanswered then. It is repeated at retryTime. forwardID is 0 once it is answered.
	forwardID          uint64
	forwardedCount     int
	forwardedPositions []int
	retryTime          time.Time
	attemptCount       int
	// earlierIDs are the submission's keys in Router.earlierForwards.
	earlierIDs []uint64
	// arrivalTime is when the node got the operations, until Options.Meter has counted their answer. Then it is zero.
	arrivalTime time.Time
}

// Submit routes operations to the leader. deliver gets their receipts under the given indexes, and must
// neither keep the slice nor call the router. options.Timeout counts from arrivalTime.
func (r *Router) Submit(arrivalTime time.Time, operations []block.Operation, indexes []int32, options receipt.Options, deliver func([]receipt.Update)) {
	now := r.Loop.Now()
	callerCount := r.unansweredCounts[options.Caller]
	if callerCount == nil {
		callerCount = new(int)
		r.unansweredCounts[options.Caller] = callerCount
	}
	current := &submission{
		operations: operations, indexes: indexes, options: options,
		arrivalTime: arrivalTime, startTime: now, deadline: computeDeadline(arrivalTime, options.Timeout), deliver: deliver, callerCount: callerCount,
		unansweredCount: len(operations), unfinishedCount: len(operations),
	}
	if options.Wait == receipt.WaitFinal {
		current.confirmationTime = arrivalTime.Add(options.Timeout / 2)
	}
	current.slots = current.singleSlot[:]
	if len(operations) != 1 {
		current.slots = make([]slot, len(operations))
	}
	*current.callerCount += len(operations)
	if *current.callerCount > maxUnansweredOperations {
		r.OnOverload(len(operations))
		r.abandonSubmission(current, receipt.RefusalOverloaded)
		return
	}
	r.forwardSubmission(current, now)
	if current.unfinishedCount > 0 {
		r.submissions.addRequest(current)
		r.maybeStartConfirming(current, now)
		r.newSubmissions = append(r.newSubmissions, current)
		r.StartTicking()
	}
}

// forwardSubmission sends the unanswered operations to the leader of the current epoch.
func (r *Router) forwardSubmission(current *submission, now time.Time) {
	if current.unansweredCount == 0 || r.status.Epoch == 0 {
		return
	}
	if isHeld, isEnded := current.checkInterruption(); isHeld || isEnded {
		return
	}
	// An operation whose block's number is ordered may yet turn out to need a resend, ahead of its payer's later ones. One in
	// an adopted block cannot be dropped without them.
	if current.unansweredCount < current.unfinishedCount && slices.ContainsFunc(current.slots, func(other slot) bool {
		return other.state == slotPending && r.mayBeDropped(&other.pending)
	}) {
		return
	}
	if current.unfinishedCount < len(current.slots) {
		r.finishUnforwardable(current)
	}
	r.retireForward(current)
	operations := current.operations
	current.forwardedPositions = nil
	isPartial := current.unansweredCount < len(operations)
	if isPartial {
		operations = make([]block.Operation, 0, current.unansweredCount)
	}
	// A linked group is forwarded whole, also if some of its members have their answers.
	for end := 0; end < len(current.slots); {
		first := end
		end += block.CountLinked(current.operations[first:])
		if isPartial && !slices.ContainsFunc(current.slots[first:end], func(member slot) bool { return member.state == slotUnanswered }) {
			continue
		}
		for position := first; position < end; position++ {
			slot := &current.slots[position]
			slot.wasForwarded, slot.wasResent = true, slot.wasForwarded
			if isPartial {
				operations = append(operations, current.operations[position])
				current.forwardedPositions = append(current.forwardedPositions, position)
			}
		}
	}
	r.flushUpdates(current)
	if current.unansweredCount == 0 {
		return
	}
	id := r.allocateID()
	current.forwardID, current.retryTime = id, now.Add(r.computeRetryDelay(current.attemptCount))
	current.attemptCount++
	current.forwardedCount = current.unansweredCount
	r.forwards[id] = current
	r.sendForward(current, operations, now)
}

func (r *Router) handleForwardReply(id uint64, updates []receipt.Update) {
	if now := r.Loop.Now(); id <= r.oldestAnsweredID || now.Sub(r.oldestAnsweredTime) >= firstRetryDelay/2 {
		r.oldestAnsweredID, r.oldestAnsweredTime = id, now
	}
	current, isNewest := r.forwards[id]
	var positions []int
	if isNewest {
		positions = current.forwardedPositions
	} else if earlier, isEarlier := r.earlierForwards[id]; isEarlier {
		current, positions = earlier.submission, earlier.positions
	} else {
		return
	}
	if current.isConfirming {
		r.updateConfirmedEpoch(current)
	}
	for index := range updates {
		position, answer := updates[index].Index, &updates[index].Receipt
		if position < len(positions) {
			position = positions[position]
		} else if positions != nil || position >= len(current.slots) {
			continue
		}
		slot := &current.slots[position]
		switch {
		case slot.state != slotUnanswered, slot.wasResent && answer.Refusal.IsTemporary(), !isNewest && !isRecorded(answer):
		case answer.Status.IsPending():
			r.setState(current, position, slotPending)
			slot.pending, slot.isConfirmed = *answer, false
			slot.isUnproposed = r.firstUnproposedNumber != 0 && answer.Number >= r.firstUnproposedNumber
			if current.isConfirming {
				r.releaseReceipt(current, position)
			}
			if slot.state == slotPending {
				r.watchBlock(current, answer.Epoch, answer.Number)
			}
		default:
			r.finishOperation(current, position, answer)
		}
	}
	r.flushUpdates(current)
}

func (r *Router) setState(current *submission, position int, state slotState) {
	change := 0
	if current.slots[position].state == slotUnanswered {
		change--
	}
	switch state {
	case slotUnanswered:
		change++
	case slotFinished:
		current.unfinishedCount--
	case slotPending:
	}
	current.slots[position].state = state
	current.unansweredCount += change
	*current.callerCount += change
}

func (r *Router) finishOperation(current *submission, position int, answer *receipt.Receipt) {
	r.setState(current, position, slotFinished)
	current.slots[position].pending = *answer
	r.queueUpdate(current, position, answer)
}

func (r *Router) queueUpdate(current *submission, position int, answer *receipt.Receipt) {
	update := receipt.Update{Index: int(current.indexes[position]), Last: current.slots[position].state == slotFinished, Receipt: *answer}
	if answer.Status == receipt.StatusAccepted {
		// If the block is dropped, the next creation gets the same account ID.
		update.Account = 0
	}
	r.updateBuffer = append(r.updateBuffer, update)
}

func (r *Router) flushUpdates(current *submission) {
	if current.unansweredCount == 0 && current.forwardID != 0 {
		delete(r.forwards, current.forwardID)
		current.forwardID = 0
		r.forgetEarlierForwards(current)
	}
	if current.unansweredCount == 0 && !current.arrivalTime.IsZero() {
		r.Meter.FinishRequest(current.arrivalTime, r.Loop.Now(), len(current.slots))
		current.arrivalTime = time.Time{}
	}
	if len(r.updateBuffer) > 0 {
		current.deliver(r.updateBuffer)
		r.updateBuffer = r.updateBuffer[:0]
	}
	if current.unfinishedCount == 0 {
		*current = submission{}
	}
}

// abandonSubmission ends every unfinished operation with what is known about it. Only an operation that
// never left this node can be refused.
func (r *Router) abandonSubmission(current *submission, refusal receipt.Refusal) {
	refused, unknown := receipt.NewRefused(r.Shard, refusal), receipt.Receipt{Status: receipt.StatusUnknown, Shard: r.Shard}
	for position := range current.slots {
		switch slot := &current.slots[position]; {
		case slot.state == slotFinished:
		case slot.state == slotPending && slot.isConfirmed:
			r.finishOperation(current, position, &slot.pending)
		case slot.wasForwarded:
			r.finishOperation(current, position, &unknown)
		default:
			r.finishOperation(current, position, &refused)
		}
	}
	r.flushUpdates(current)
}

func (s *submission) isFinished() bool { return s.unfinishedCount == 0 }

// checkInterruption reports whether the submission's forwards must wait, and whether it must end before its deadline.
func (s *submission) checkInterruption() (isHeld, isEnded bool) {
	if s.options.CheckFence != nil {
		isHeld, isEnded = s.options.CheckFence()
	}
	return isHeld, isEnded || s.options.Context != nil && s.options.Context.Err() != nil
}

// isInterrupted does not poll a recent submission that has its replies. That soon ends, whether or not it is cancelled.
func (s *submission) isInterrupted(now time.Time) bool {
	if s.unansweredCount == 0 && now.Sub(s.startTime) < cancellationInterval {
		return false
	}
	_, isEnded := s.checkInterruption()
	return isEnded
}

// getDueTime returns when the submission next needs a visit for another reason than a retry.
func (s *submission) getDueTime() time.Time {
	if s.isConfirming {
		return s.deadline
	}
	return getEarlier(s.deadline, s.confirmationTime)
}

// scheduleSubmission makes sure that a visit comes in time for the submission's due time and retry.
func (r *Router) scheduleSubmission(current *submission, now time.Time) {
	dueTime, pollTime := current.getDueTime(), now.Add(cancellationInterval)
	visitTime := getEarlier(dueTime, pollTime)
	switch {
	case current.unansweredCount == 0 && dueTime.After(pollTime):
		return // It is in a watch, whose next review is at pollTime or earlier.
	case current.unansweredCount == 0:
	case current.retryTime.IsZero():
		visitTime = now
	default:
		visitTime = getEarlier(visitTime, current.retryTime)
	}
	r.submissions.requestVisit(current, visitTime)
}

// isQueuedAtLeader reports whether the leader is still answering the submission's forward or earlier ones. A leader that is behind
// would otherwise get every operation twice.
func (r *Router) isQueuedAtLeader(current *submission, now time.Time) bool {
	isTimedOut := !current.retryTime.IsZero()
	return isTimedOut && r.oldestAnsweredID <= current.forwardID && now.Sub(r.oldestAnsweredTime) < firstRetryDelay
}

// tickSubmissions handles timeouts, retries and cancellations.
func (r *Router) tickSubmissions(now time.Time) {
	for _, current := range r.newSubmissions {
		r.scheduleSubmission(current, current.startTime)
	}
	clear(r.newSubmissions)
	r.newSubmissions = r.newSubmissions[:0]
	r.reviewWatches(now)
	r.submissions.visitDue(now, r.visitSubmission)
	if len(r.submissions.all) == 0 {
		r.watches = nil
	}
}

func (r *Router) visitSubmission(current *submission, now time.Time) {
	r.maybeStartConfirming(current, now)
	switch {
	case !now.Before(current.deadline) || current.isInterrupted(now):
		r.abandonSubmission(current, receipt.RefusalUnavailable)
	case current.unansweredCount == 0 || now.Before(current.retryTime):
	case r.isQueuedAtLeader(current, now):
		current.retryTime = now.Add(firstRetryDelay)
	default:
		r.forwardSubmission(current, now)
	}
	r.scheduleSubmission(current, now)
}
