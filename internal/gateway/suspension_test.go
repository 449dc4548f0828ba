package gateway

import (
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// unavailableNode refuses every operation as unavailable.
type unavailableNode struct{ fakeNode }

func (*unavailableNode) Submit(operations []block.Operation, _ receipt.Options, deliver func([]receipt.Update)) {
	updates := make([]receipt.Update, len(operations))
	for index := range operations {
		refusal := receipt.Receipt{Status: receipt.StatusRefused, Refusal: receipt.RefusalUnavailable, Shard: operations[index].Shard(testShardCount)}
		updates[index] = receipt.Update{Index: index, Last: true, Receipt: refusal}
	}
	deliver(updates)
}

func TestOnlyASuspendedShardsRefusalNamesReopenShard(t *testing.T) {
	f := newFixtureWithoutServer(t, new(unavailableNode))
	f.startServer(t)
	f.chain.commit(func(view *chain.View) { view.Config.SuspendedShards = []uint32{1} })
	f.chain.view.Store(f.chain.committed.Load())
	ledger, transfers := f.newClient("transfer"), newTransfers(1, 2)

	unary, err := ledger.CreateTransfers(t.Context(), &pollardv1.CreateTransfersRequest{Transfers: transfers})
	requireNoError(t, err)
	stream, err := ledger.SubmitTransfers(t.Context())
	requireNoError(t, err)
	requireNoError(t, stream.Send(&pollardv1.SubmitTransfersRequest{Transfers: transfers}))
	streamed, err := stream.Receive()
	requireNoError(t, err)

	for _, receipts := range [][]*pollardv1.Receipt{unary.GetReceipts(), streamed.GetBatches()[0].GetReceipts()} {
		requireOutcomes(t, receipts, "REFUSED:unavailable REFUSED:unavailable")
		for _, refusal := range receipts {
			if strings.Contains(refusal.GetMessage(), "reopen-shard") != (refusal.GetShard() == 1) {
				t.Errorf("shard %d has the message %q, expected reopen-shard only for shard 1", refusal.GetShard(), refusal.GetMessage())
			}
		}
	}
}
