package router

import "github.com/pollard-pay/pollard/internal/ledger/block"

// maxSubmissionsPerTask is about a millisecond of work.
const maxSubmissionsPerTask = 256

// ReceiptQueue spreads the final receipts of a loop's routers over several tasks. Slow proofs cover many blocks and tend to end
// together, and reads and forwards would otherwise wait for the answers to seconds of calls. The zero value is empty.
type ReceiptQueue struct {
	// entries are in the order of the chain. While there are any, a task that continues with them is posted.
	entries  []orderedWatch
	isPosted bool
	// reportedCount submissions have had their receipts in the present task.
	reportedCount int
}

// orderedWatch is a watch whose block was ordered at height. It keeps only the submissions that have yet to learn that.
type orderedWatch struct {
	*watch
	router *Router
	height block.Height
}

// reportOrdered reports the outcome to the submissions of ordered, at once if the task has time left.
func (r *Router) reportOrdered(ordered *watch, height block.Height) {
	r.Receipts.entries = append(r.Receipts.entries, orderedWatch{ordered, r, height})
	r.Receipts.reportNext()
}

func (q *ReceiptQueue) reportNext() {
	for len(q.entries) > 0 && q.reportedCount < maxSubmissionsPerTask {
		first := q.entries[0]
		count := min(len(first.submissions), maxSubmissionsPerTask-q.reportedCount)
		q.reportedCount += count
		first.reportFirst(count)
		if len(first.submissions) == 0 {
			q.entries[0], q.entries = orderedWatch{}, q.entries[1:]
		}
	}
	if len(q.entries) > 0 && !q.isPosted {
		q.isPosted = true
		q.entries[0].router.Loop.Post(func() {
			q.isPosted, q.reportedCount = false, 0
			q.reportNext()
		})
	}
}

func (w orderedWatch) reportFirst(count int) {
	w.router.reportOutcome(w.watch, w.submissions[:count], w.height)
	w.submissions = w.submissions[count:]
}

// finishTask gives the next task its own limit, unless the rest of the queue must first wait for the posted ones.
func (q *ReceiptQueue) finishTask() {
	if !q.isPosted {
		q.reportedCount = 0
	}
}

// reportAllOrdered precedes a resend. A submission that has not learned of its ordered block would hold back its other operations,
// and later submissions would overtake them.
func (r *Router) reportAllOrdered() {
	for _, entry := range r.Receipts.entries {
		if entry.router == r {
			entry.reportFirst(len(entry.submissions))
		}
	}
}
