package gateway

import (
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

func TestGroupAcrossShardsNeedsClusterVersion5(t *testing.T) {
	f := newFixture(t)
	f.chain.commit(func(view *chain.View) { view.Config.ActiveVersion = version.V4 })
	f.chain.view.Store(f.chain.committed.Load())
	transfers := newTransfers(1, 2, 1, 1+testShardCount, 2)
	transfers[0].Linked, transfers[2].Linked = true, true
	response, err := f.newClient("admin").CreateTransfers(t.Context(), &pollardv1.CreateTransfersRequest{Transfers: transfers})
	requireNoError(t, err)
	requireOutcomes(t, response.GetReceipts(), "REFUSED:linked_operation_failed REFUSED:invalid FINAL FINAL FINAL")
	if message := response.GetReceipts()[1].GetMessage(); !strings.Contains(message, "linked with payers on different shards") {
		t.Errorf("the message is %q, expected one that names the field linked", message)
	}
}
