package gateway

import (
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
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

func TestGroupWithAMemberThatIsInvalidOnlyInItReachesNoShard(t *testing.T) {
	for field, change := range map[string]func(*pollardv1.Transfer){
		"linked": func(first *pollardv1.Transfer) {
			first.Kind, first.PaymentId = pollardv1.Kind_KIND_RETURN_OVERFLOW, otherID
			first.From = uint64(block.NewAccountID(1, block.GenesisAsset.GetOverflowIndex(), testShardCount))
		},
		"reference": func(first *pollardv1.Transfer) { first.Reference = "a\x00" },
	} {
		f, transfers := newFixture(t), newTransfers(1, 2)
		transfers[0].Linked = true
		change(transfers[0])
		response, err := f.newClient("admin").CreateTransfers(t.Context(), &pollardv1.CreateTransfersRequest{Transfers: transfers})
		requireNoError(t, err)
		requireOutcomes(t, response.GetReceipts(), "REFUSED:invalid REFUSED:linked_operation_failed")
		if message := response.GetReceipts()[0].GetMessage(); !strings.Contains(message, field) {
			t.Errorf("the message is %q, expected one that names the field %s", message, field)
		}
	}
}

func TestBatchesOfAStreamShareItsOrderUnlessUnordered(t *testing.T) {
	f := newFixture(t)
	stream, err := f.newClient("transfer").SubmitTransfers(t.Context())
	requireNoError(t, err)
	var orders []any
	for _, isUnordered := range []bool{false, true, false} {
		requireNoError(t, stream.Send(&pollardv1.SubmitTransfersRequest{Transfers: newTransfers(1), Unordered: isUnordered}))
		_, err := stream.Receive()
		requireNoError(t, err)
		f.node.mutex.Lock()
		orders = append(orders, f.node.options.Stream)
		f.node.mutex.Unlock()
	}
	if orders[0] == nil || orders[1] != nil || orders[2] != orders[0] {
		t.Errorf("the batches have the streams %v, expected one for the first and the last", orders)
	}
}
