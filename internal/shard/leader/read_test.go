package leader

import (
	"maps"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

func TestOnlyALargeForwardThatWaitsIsReportedOnEachTick(t *testing.T) {
	f := newFixture(t)
	f.isRandom = true
	small, large := &Forward{Operations: f.newTransfers(1, 6, 4)}, &Forward{Operations: f.newTransfers(sliceOperations, 2, 4)}
	f.submitForward(small)
	answers := f.submitForward(large)
	const tickCount = 2 * progressTicks
	for _, expected := range []map[*Forward]int{{small: 2, large: tickCount}, {}} {
		replyCounts := map[*Forward]int{}
		for range tickCount {
			f.Tick()
			for _, reply := range f.TakeReady().Replies {
				replyCounts[reply.Forward]++
				if len(reply.Updates) > 0 {
					t.Errorf("a reply has the updates %+v, expected none", reply.Updates)
				}
			}
		}
		if !maps.Equal(replyCounts, expected) {
			t.Errorf("the small forward got %d replies and the large one %d, expected %d and %d", replyCounts[small], replyCounts[large], expected[small], expected[large])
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
