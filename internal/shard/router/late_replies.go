package router

import "github.com/pollard-pay/pollard/internal/ledger/receipt"

// A resend does not void the receipts that an earlier forward still brings. Otherwise a leader that takes longer than the
// retry delay would answer nothing, and get every operation again until its deadline.

// earlierForward is an unanswered forward that a resend has replaced.
type earlierForward struct {
	submission *submission
	// positions is what submission.forwardedPositions was.
	positions []int
}

// retireForward precedes a resend of current.
func (r *Router) retireForward(current *submission) {
	if r.forwards[current.forwardID] == nil {
		return
	}
	delete(r.forwards, current.forwardID)
	r.earlierForwards[current.forwardID] = earlierForward{current, current.forwardedPositions}
	current.earlierIDs = append(current.earlierIDs, current.forwardID)
}

func (r *Router) forgetEarlierForwards(current *submission) {
	for _, id := range current.earlierIDs {
		delete(r.earlierForwards, id)
	}
	current.earlierIDs = nil
}

// isRecorded reports whether answer names a block, so that every later forward of its epoch gets it too. A refusal leaves no
// record, and the resend may run the operation.
func isRecorded(answer *receipt.Receipt) bool {
	return answer.Status.IsPending() || answer.Status.IsOrdered()
}
