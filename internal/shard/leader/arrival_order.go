package leader

import (
	"cmp"
	"slices"
)

// A payment may need the money, or the room below a limit, that another payer's earlier one gives it. So the requests that one
// confirmation releases run in the order of their arrival, as they would have without the wait, and not payer by payer.

// wakeInArrivalOrder queues released and the confirmed requests that they block, ahead of their callers' later operations.
func (e *executor) wakeInArrivalOrder(released []*request) {
	var callers []string
	for _, waiting := range released {
		if !slices.Contains(callers, waiting.call.Caller) {
			callers = append(callers, waiting.call.Caller)
		}
	}
	// released grows by the successors of each request that is queued.
	for position := 0; position < len(released); position++ {
		waiting := released[position]
		if !e.confirmer.isConfirmed(waiting.call) || !e.queueRequest(waiting) {
			continue
		}
		if waiting.next != nil {
			released = append(released, waiting.next)
		}
		if g := waiting.group; g != nil && waiting == g.members[0] {
			released = append(released, g.members[1:]...)
		} else if g != nil {
			released = append(released, g.members[0])
		}
	}
	for _, caller := range callers {
		e.queue.SortFunc(caller, compareArrivals)
	}
}

// queueRequest gives waiting a task of its own even if it is blocked, so that it does not run directly after its payer's previous
// request. It returns false if waiting has a task already, lacks an input or has finished.
func (e *executor) queueRequest(waiting *request) bool {
	if waiting.isQueued || waiting.isFinished || !waiting.hasInputs() {
		return false
	}
	waiting.isQueued = true
	e.queue.Push(waiting.call.Caller, task{request: waiting}, 1)
	return true
}

func compareArrivals(a, b task) int {
	sequenceA, indexA := a.getArrival()
	sequenceB, indexB := b.getArrival()
	return cmp.Or(cmp.Compare(sequenceA, sequenceB), cmp.Compare(indexA, indexB))
}

// getArrival returns the sequence of the task's call, and the index of its first operation.
func (t task) getArrival() (sequence Confirmation, index int) {
	if t.request != nil {
		return t.request.call.sequence, t.request.index
	}
	return t.call.sequence, t.first
}
