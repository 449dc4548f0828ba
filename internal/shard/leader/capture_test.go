package leader

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

func TestCaptureNeverLosesTheReferenceOfAnUnreadableHold(t *testing.T) {
	for _, test := range []struct {
		holdReference, captureReference string
		expected                        receipt.Refusal
	}{{"order 17", "", receipt.RefusalUnavailable}, {"order 17", "order 17", receipt.RefusalNone}, {"", "", receipt.RefusalNone}} {
		f := newFixture(t)
		holds := f.newHolds(1, 2, 500, 0)
		holds[0].Reference = test.holdReference
		f.submit("", holds...)
		f.advance(BlockInterval)
		f.commitBlocks()
		capture := f.newOperation(block.KindCapture, 0, block.Details{Target: holds[0].Key()})
		capture.Reference, f.committed[capture.Key()] = test.captureReference, 1 // A collision of fingerprints causes a read in each case.
		answers := f.submit("", capture)
		f.completeReads(Input{IsHoldUnreadable: true})
		if answer := answers[0]; answer.Refusal != test.expected || (answer.Status == receipt.StatusAccepted) != (test.expected == receipt.RefusalNone) {
			t.Errorf("the answer is %+v in the case %+v", answer, test)
		}
	}
}
