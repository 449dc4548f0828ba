package router

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// watch holds the submissions that wait for one block. One start of one process leads an epoch, and it
// seals each number once, so epoch and number identify the block as well as its hash does.
//
// A submission that only waits for the chain has no timer until shortly before its due time, so its wait costs no CPU time.
// The review of its watches schedules it. See journal/cost-of-a-waiting-call.md.
type watch struct {
	epoch       block.Epoch
	number      block.Number
	submissions []*submission
	isFetching  bool
	// dueTime is at most that of any of the submissions.
	dueTime time.Time
	// reviewTime is zero, or cancellationInterval after the last review.
	reviewTime time.Time
	// reviewCount selects the submission that a review polls.
	reviewCount int
}

func (r *Router) watchBlock(current *submission, epoch block.Epoch, number block.Number) {
	for _, existing := range slices.Backward(r.watches) {
		if existing.epoch == epoch && existing.number == number {
			if existing.submissions[len(existing.submissions)-1] != current {
				existing.submissions = append(existing.submissions, current)
				existing.dueTime = getEarlier(existing.dueTime, current.getDueTime())
			}
			return
		}
	}
	r.watches = append(r.watches, &watch{epoch: epoch, number: number, submissions: []*submission{current}, dueTime: current.getDueTime()})
}

// resolveWatches ends the watches on the number of an ordered entry of the shard.
func (r *Router) resolveWatches(entry *block.Entry) {
	r.watches = slices.DeleteFunc(r.watches, func(current *watch) bool {
		if current.number != entry.Header.Number {
			return false
		}
		if current.epoch == entry.Header.Epoch {
			r.reportOrdered(current, entry.Height)
		} else {
			r.reportDropped(current)
		}
		return true
	})
}

// checkWatches ends the watches on blocks that the chain has excluded. It also fetches the entries
// that the router has missed, because of a gap in the chain's stream or a late reply.
func (r *Router) checkWatches() {
	r.watches = slices.DeleteFunc(r.watches, func(current *watch) bool {
		if current.number <= r.status.Number {
			r.fetchEntry(current)
			return false
		}
		if r.status.IsExcluded(current.epoch, current.number) || r.isAboveSeal(current.number) {
			r.reportDropped(current)
			return true
		}
		return false
	})
}

// isAboveSeal reports whether the chain has ended before the shard's block of number. The leader keeps such a block pending.
func (r *Router) isAboveSeal(number block.Number) bool {
	return chain.IsSealed(r.config) && number > r.status.Number
}

func (r *Router) newDroppedReceipt(epoch block.Epoch) receipt.Receipt {
	return receipt.Receipt{Status: receipt.StatusDropped, Shard: r.Shard, Epoch: epoch}
}

func (r *Router) fetchEntry(current *watch) {
	if current.isFetching {
		return
	}
	current.isFetching = true
	r.Chain.ListShardEntries(r.Shard, current.number, 1, func(entries []block.Entry, err error) {
		r.Loop.Post(func() {
			current.isFetching = false
			if err == nil && len(entries) > 0 {
				r.resolveWatches(&entries[0])
			}
		})
	})
}

func (r *Router) reportDropped(dropped *watch) {
	r.reportAllOrdered()
	r.reportOutcome(dropped, dropped.submissions, 0)
}

// reportOutcome tells submissions that the block of ended was ordered at height, or was dropped if height is 0.
func (r *Router) reportOutcome(ended *watch, submissions []*submission, height block.Height) {
	dropped := r.newDroppedReceipt(ended.epoch)
	for _, current := range submissions {
		for position := range current.slots {
			switch slot := &current.slots[position]; {
			case slot.state != slotPending || slot.pending.Epoch != ended.epoch || slot.pending.Number != ended.number:
			case height != 0:
				slot.pending.MarkOrdered(height)
				r.finishOperation(current, position, &slot.pending)
			case (current.options.Wait == receipt.WaitFinal || !slot.isConfirmed) && !chain.IsSealed(r.config):
				// The caller has not seen this execution.
				r.setState(current, position, slotUnanswered)
				current.retryTime = time.Time{}
				r.scheduleSubmission(current, r.Loop.Now())
			default:
				r.finishOperation(current, position, &dropped)
			}
		}
		r.flushUpdates(current)
	}
}

// reviewWatches schedules the watched submissions that are due soon or have ended, and forgets the finished ones.
func (r *Router) reviewWatches(now time.Time) {
	r.watches = slices.DeleteFunc(r.watches, func(current *watch) bool {
		if now.Before(current.reviewTime) {
			return false
		}
		current.reviewTime = now.Add(cancellationInterval)
		// The greater the share of cancelled submissions, the sooner one of them is polled. Until then they only hold memory.
		polled := current.submissions[current.reviewCount%len(current.submissions)]
		current.reviewCount++
		if hasEnded := polled.isFinished() || polled.isInterrupted(now); hasEnded || !current.dueTime.After(current.reviewTime) {
			r.scheduleWatched(current, now, hasEnded)
		}
		return len(current.submissions) == 0
	})
}

// scheduleWatched reads each submission of reviewed, and also polls it if shouldPoll is set.
func (r *Router) scheduleWatched(reviewed *watch, now time.Time, shouldPoll bool) {
	reviewed.submissions = slices.DeleteFunc(reviewed.submissions, (*submission).isFinished)
	for index, current := range reviewed.submissions {
		if dueTime := current.getDueTime(); index == 0 || dueTime.Before(reviewed.dueTime) {
			reviewed.dueTime = dueTime
		}
		if shouldPoll && current.isInterrupted(now) {
			r.submissions.requestVisit(current, now)
		} else {
			r.scheduleSubmission(current, now)
		}
	}
}
