package router

import (
	"context"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// submitPayment returns after the payment has its pending receipt.
func (n *delayedReplicas) submitPayment(options receipt.Options, deliver func([]receipt.Update)) {
	n.router.Submit(n.router.Loop.Now(), []block.Operation{{From: 1, To: 2, Amount: 1}}, []int32{0}, options, deliver)
	n.router.FlushForwards()
	n.RunFor(time.Millisecond)
}

func TestSubmissionsThatWaitForTheirBlockHaveNoTimersAndAreNotPolled(t *testing.T) {
	const waitTime = 10 * time.Second
	n, polls := newDelayedReplicas(0, 0), new(pollCounter)
	for range overloadedRequestCount {
		n.submitPayment(receipt.Options{Timeout: time.Minute, Context: polls}, func([]receipt.Update) { t.Error("a submission has ended") })
	}
	n.RunFor(cancellationInterval)
	polls.count = 0
	n.RunFor(waitTime)
	if timerCount := n.router.submissions.queue.Len(); timerCount > 0 || polls.count > int(waitTime/cancellationInterval) {
		t.Errorf("%d submissions in one block have %d timers and had %d polls in %s", overloadedRequestCount, timerCount, polls.count, waitTime)
	}
}

func TestWatchedSubmissionsEndAtTheirOwnDeadlines(t *testing.T) {
	const submissionCount = 500
	n, endCount := newDelayedReplicas(0, 0), 0
	for range submissionCount {
		startTime, timeout := n.Now(), 2*TickInterval+time.Duration(n.router.Loop.Random()%uint64(8*time.Second))
		n.submitPayment(receipt.Options{Timeout: timeout}, func([]receipt.Update) {
			endCount++
			if duration := n.Now() - startTime; duration < timeout-TickInterval || duration > timeout {
				t.Errorf("a submission with the timeout %s has ended after %s", timeout, duration)
			}
		})
		n.RunFor(7 * time.Millisecond)
	}
	n.RunFor(9 * time.Second)
	if endCount != submissionCount {
		t.Errorf("%d of %d submissions have ended", endCount, submissionCount)
	}
}

func TestCancelledSubmissionsLeaveAWatchWithOpenOnes(t *testing.T) {
	const period = 4
	n, endCount := newDelayedReplicas(0, 0), 0
	ctx, cancel := context.WithCancel(t.Context())
	for index := range overloadedRequestCount {
		options := receipt.Options{Timeout: time.Minute, Context: t.Context()}
		if index%period == 0 {
			options.Context = ctx
		}
		n.submitPayment(options, func([]receipt.Update) { endCount++ })
	}
	n.RunFor(cancellationInterval)
	cancel()
	n.RunFor((period + 2) * cancellationInterval)
	if watchedCount := len(n.router.watches[0].submissions); endCount != overloadedRequestCount/period {
		t.Errorf("%d submissions have ended and %d are watched, expected the end of %d", endCount, watchedCount, overloadedRequestCount/period)
	}
}
