package gateway

import (
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

func TestCardHoldsAndSweepsNeedClusterVersion5(t *testing.T) {
	f := newFixture(t)
	f.chain.commit(func(view *chain.View) { view.Config.ActiveVersion = version.V4 })
	f.chain.view.Store(f.chain.committed.Load())
	transfers := newTransfers(1, 1, 1, 1)
	transfers[0].UpTo = new(true)
	for _, change := range transfers[1:] {
		change.Kind, change.To, change.HoldId = pollardv1.Kind_KIND_CAPTURE, 0, transfers[0].Id
	}
	transfers[1].KeepOpen, transfers[2].Force, transfers[3].Kind = new(true), true, pollardv1.Kind_KIND_ADJUST_HOLD
	response, err := f.newClient("admin").CreateTransfers(t.Context(), &pollardv1.CreateTransfersRequest{Transfers: transfers})
	requireNoError(t, err)
	for index, feature := range []string{"up_to", "keep_open", "force on a capture", "adjust_hold"} {
		if receipt := response.GetReceipts()[index]; receipt.GetReason() != "invalid" || !strings.Contains(receipt.GetMessage(), feature) {
			t.Errorf("the receipt is {%v}, expected a refusal that names %s", receipt, feature)
		}
	}
}
