package leader

import (
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

func TestCaptureNeverLosesTheExternalIDOfAnUnreadableHold(t *testing.T) {
	f := newFixture(t)
	hold := f.newHolds(1, 2, 500, 0)[0]
	hold.Details = new(*hold.GetDetails())
	hold.Details.ExternalID = "order 17"
	f.submit("", hold)
	f.advance(BlockInterval)
	f.commitBlocks()
	capture := f.newOperation(block.KindCapture, 0, block.Details{Target: hold.Key()})
	capture.Reference = "its own"
	answers := f.submit("", capture)
	f.completeReads(Input{IsHoldUnreadable: true})
	if answers[0].Refusal != receipt.RefusalUnavailable {
		t.Fatalf("the answer is %+v, expected a refusal as unavailable", answers[0])
	}
	answers = f.submit("", capture)
	f.completeReads(Input{Hold: &hold})
	f.requireStatus(answers, receipt.StatusAccepted)
	if executed, _ := f.backlog.findPending(capture.Key()); executed.GetLabels().ExternalID != "order 17" || executed.GetReference() != "its own" {
		t.Errorf("the capture has the labels %+v and the reference %q", executed.GetLabels(), executed.GetReference())
	}
}

func TestNULIsRefusedOnlyInANewOperationOfVersion5(t *testing.T) {
	f := newFixture(t)
	f.env.View.Config.ActiveVersion = version.V4
	transfers := f.newTransfers(2, 2, 1)
	transfers[0].Reference, transfers[1].Reference = "a\x00", "a\x00"
	f.requireStatus(f.submit("", transfers[0]), receipt.StatusAccepted)
	f.env.View.Config.ActiveVersion = version.V5
	f.requireStatus(f.submit("", transfers[0]), receipt.StatusAccepted)
	f.requireCause(f.submit("", transfers[1]), CauseNUL)
}

func TestLongTextsEndABlockAtItsEventWeight(t *testing.T) {
	f := newFixture(t)
	transfers := f.newTransfers(block.MaxWeight/2, 2, 1)
	for index := range transfers {
		transfers[index].Reference = strings.Repeat("r", block.MaxReferenceBytes)
	}
	f.requireStatus(f.submit("", transfers...), receipt.StatusAccepted)
	if count, expected := len(f.backlog.blocks[0].body.Operations), block.MaxWeight/transfers[0].GetEventWeight(); count != expected || expected >= len(transfers) {
		t.Errorf("the first block has %d of %d transfers, expected %d", count, len(transfers), expected)
	}
}
