package leader

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

func TestOnlyALargeForwardThatWaitsIsReportedOnEachTick(t *testing.T) {
	f := newFixture(t)
	f.isRandom = true
	f.submit("", f.newTransfers(1, 6, 4)...)
	answers := f.submit("", f.newTransfers(sliceOperations, 2, 4)...)
	for _, expectedCount := range []int{1, 0} {
		f.Tick()
		if replies := f.TakeReady().Replies; len(replies) != expectedCount || expectedCount > 0 && len(replies[0].Updates) > 0 {
			t.Errorf("the replies are %+v, expected %d without updates", replies, expectedCount)
		}
		f.completeReads(Input{})
		f.requireStatus(answers, receipt.StatusAccepted)
	}
}

func TestTimeoutCancelsOnlyTheReadsOfItsCall(t *testing.T) {
	f := newFixture(t)
	f.isRandom = true
	expired := f.submit("", f.newTransfers(sliceOperations, 2, 4)...)
	f.advance(waitTicks * TickInterval)
	f.submit("", f.newTransfers(1, 6, 4)...)
	cancelledCount := 0
	for _, read := range f.reads {
		read.Cancel = func() { cancelledCount += len(read.Operations) }
	}
	f.advance(TickInterval)
	f.requireCause(expired, CauseWaitTimeout)
	if cancelledCount != len(expired) {
		t.Errorf("the reads of %d operations were cancelled, expected %d", cancelledCount, len(expired))
	}
}
