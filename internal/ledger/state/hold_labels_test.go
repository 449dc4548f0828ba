package state_test

import (
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
)

func TestCaptureMustInheritTheExternalIDOfItsHold(t *testing.T) {
	builder := openAssetBuilder(ledgertest.NewGenesisState(1), 0)
	labels := block.RequestFields{Code: 9, ExternalID: "order 17"}
	hold := *builder.Execute(&block.Operation{ID: block.OperationID{1}, Kind: block.KindHold, From: 1, To: 2, Amount: 5, Details: &block.Details{RequestFields: labels}})
	_, before := sealAndReload(t, builder)
	builder = openAssetBuilder(before, 0)
	capture := block.Operation{ID: block.OperationID{2}, Kind: block.KindCapture, From: 1, Details: &block.Details{Target: hold.Key()}}
	capture.InheritFromHold(&hold)
	builder.Execute(&capture)
	sealed, _ := sealAndReload(t, builder)
	if actual := sealed.Outbox[0].Credits[0].GetLabels(); actual != hold.GetLabels() {
		t.Errorf("the credit has the labels %+v, expected %+v", actual, hold.GetLabels())
	}
	for _, claimed := range []string{"", "order 18"} {
		sealed.Body.Operations[0].Details.Resolved.InheritedExternalID = claimed
		if err := before.Clone().ApplyBody(sealed.Body, nil); err == nil || !strings.Contains(err.Error(), "does not have the external ID") {
			t.Errorf("a capture that inherits %q gives %v", claimed, err)
		}
	}
}

func TestDiversionOfALocalCaptureHasTheLabelsOfItsHold(t *testing.T) {
	builder := openCappedBlockIn(t, block.Format6)
	labels := block.RequestFields{Code: 9, ExternalID: "order 17"}
	hold := *builder.Execute(&block.Operation{ID: block.OperationID{1}, Kind: block.KindHold, From: 1, To: 65, Amount: 30, Details: &block.Details{RequestFields: labels}})
	capture := block.Operation{ID: block.OperationID{2}, Kind: block.KindCapture, From: 1, Details: &block.Details{Target: hold.Key()}}
	capture.InheritFromHold(&hold)
	builder.Execute(&capture)
	sealed, _ := sealAndReload(t, builder)
	if record := &sealed.Body.Operations[2]; record.Kind != block.KindOverflow || record.GetLabels() != hold.GetLabels() {
		t.Errorf("the capture is followed by a %s with the labels %+v, expected an overflow with %+v", record.Kind, record.GetLabels(), hold.GetLabels())
	}
}
