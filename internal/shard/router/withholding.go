package router

// resendWithheld handles the report of a leader in cluster version 4 that it has withheld the unanswered operations of the
// forward with id. If that forward has answered nothing, the next one could end alike, so it waits for the retry.
func (r *Router) resendWithheld(id uint64) {
	if current := r.forwards[id]; current != nil && current.unansweredCount < current.forwardedCount {
		// The forward was not lost, so it does not lengthen the retry delay.
		current.attemptCount = max(current.attemptCount-1, 0)
		now := r.Loop.Now()
		r.forwardSubmission(current, now)
		r.scheduleSubmission(current, now)
	}
}
