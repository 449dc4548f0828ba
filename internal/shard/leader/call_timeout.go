package leader

import "slices"

// A call's operations wait for waitTicks. A call that awaits ordering may need longer, so the leader asks its router to renew
// it. The wait thus lasts until the call's deadline, but ends within waitTicks of a cancellation, a revocation of its token, a
// resend or the loss of its router.

// forwardKey identifies a forward.
type forwardKey struct{ incarnation, id uint64 }

func (c *call) getKey() forwardKey { return forwardKey{c.Incarnation, c.ID} }

func (e *executor) renewCall(key forwardKey) {
	if current := e.renewableCalls[key]; current != nil {
		current.renewalTick = e.env.ticks
	}
}

// tickCalls ends the waits that have timed out. Other calls get empty replies, which keep their routers from resending them:
// resends would repeat the reads, and so keep a queue at the disk from ever draining.
func (e *executor) tickCalls() {
	timeoutTicks := e.env.StepDelay.GetTicks(TickInterval, waitTicks, waitSteps)
	e.heldCalls = slices.DeleteFunc(e.heldCalls, func(current *call) bool {
		switch {
		case current.heldCount == 0:
			current.held, current.reads = nil, nil
			delete(e.renewableCalls, current.getKey())
		case current.isExpired:
			e.reportProgress(current)
		case e.env.ticks-current.renewalTick > timeoutTicks:
			e.expireCall(current)
		case !e.awaitsOrdering(current):
			e.reportProgress(current)
		case current.Timeout > 0 && e.env.Now.Sub(current.startTime) >= current.Timeout-deadlineMargin:
			e.expireCall(current)
		case e.env.ticks >= current.nextRenewalRequestTick:
			// The earlier it is confirmed, the more of its payer's fundsHistory is valid for it.
			e.confirmer.requestThrough(current.sequence)
			current.nextRenewalRequestTick, e.renewableCalls[current.getKey()] = e.env.ticks+renewalTicks, current
			e.env.ready.Replies = append(e.env.ready.Replies, Reply{Forward: current.Forward, NeedsRenewal: true})
		}
		return current.held == nil
	})
}

// reportProgress replies to a large call on each tick. For small calls, that would cost a slow loop more than the resends do.
func (e *executor) reportProgress(current *call) {
	if len(current.held) > maxReadOperations || len(current.reads) > 0 && e.env.ticks >= current.nextProgressTick {
		current.nextProgressTick = e.env.ticks + progressTicks
		e.env.ready.Replies = append(e.env.ready.Replies, Reply{Forward: current.Forward})
	}
}

// awaitsOrdering reports whether a request of current, which has one that waits, is in a queue that awaits ordering.
func (e *executor) awaitsOrdering(current *call) bool {
	queues := e.callers[current.queueName]
	return queues.orderingCount > 0 && slices.ContainsFunc(current.held, func(waiting *request) bool {
		return !waiting.isFinished && queues.awaitsOrdering(waiting.getOperation().From)
	})
}

// expireCall has all waiting operations of current refused, also those behind a request of a call with a later deadline.
func (e *executor) expireCall(current *call) {
	current.isExpired = true
	for _, read := range current.reads {
		if read.Cancel != nil {
			read.Cancel()
		}
	}
	for _, waiting := range current.held {
		e.wakeRequest(waiting)
	}
}
