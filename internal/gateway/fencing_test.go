package gateway

import (
	"context"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus/promauto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/submission"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

func (c *fakeChain) setFenced(isFenced bool) {
	c.commit(func(view *chain.View) { view.Config.History = &wire.HistoryConfig{IsFenced: isFenced} })
	c.catchUp()
}

// fenceOpenSubmission fences the cluster once the node has a stalled operation, and then makes that final.
func (f *fixture) fenceOpenSubmission(t *testing.T) {
	t.Helper()
	var options receipt.Options
	waitUntil(t, "the node has an operation", func() bool {
		operations, newest := f.node.takeOperations()
		options = newest
		return len(operations) > 0
	})
	f.chain.setFenced(true)
	if _, isFenced := options.CheckFence(); !isFenced {
		t.Error("CheckFence does not end the open submission")
	}
	f.node.resume()
}

func TestOpenCallOfAFencedClusterGetsNoFinalReceipt(t *testing.T) {
	f := newFixture(t)
	receipts := make(chan []*pollardv1.Receipt, 1)
	go func() {
		response, _ := f.newClient("transfer").CreateTransfers(t.Context(), &pollardv1.CreateTransfersRequest{Transfers: newTransfers(stalledAccount)})
		receipts <- response.GetReceipts()
	}()
	f.fenceOpenSubmission(t)
	requireOutcomes(t, <-receipts, "UNKNOWN")
	f.chain.setFenced(false)
	f.requirePayment(t, "transfer")
}

func TestOpenStreamOfAFencedClusterGetsNoFinalReceipt(t *testing.T) {
	f := newFixture(t)
	stream, err := f.newClient("transfer").SubmitTransfers(t.Context())
	requireNoError(t, err)
	requireNoError(t, stream.Send(&pollardv1.SubmitTransfersRequest{Transfers: newTransfers(stalledAccount)}))
	_, err = stream.Receive()
	requireNoError(t, err)
	f.fenceOpenSubmission(t)
	response, err := stream.Receive()
	requireNoError(t, err)
	requireOutcomes(t, response.GetBatches()[0].GetReceipts(), "UNKNOWN")
}

// fencingNode fences chain during the lookups with which a closure waits for the leaders.
type fencingNode struct {
	lookupNode
	chain *fakeChain
	once  sync.Once
}

func (n *fencingNode) Lookup(lookups []receipt.Lookup, options query.Options, done func([]receipt.Receipt)) {
	n.once.Do(func() { n.chain.setFenced(true) })
	n.lookupNode.Lookup(lookups, options, done)
}

func TestClosureIsNotFinalAfterAFencingDuringItsWait(t *testing.T) {
	node := &fencingNode{lookupNode: lookupNode{firstShardStatus: receipt.StatusNotFound}, chain: newFixture(t).chain}
	runSubmissionCall(t, node, func(ctx context.Context, t *testing.T, _ *submission.Service) {
		service := submission.NewService(context.Background(), backend.NewLedger(node, node.chain), promauto.With(nil))
		response, err := service.CloseAccounts(ctx, &pollardv1.CloseAccountsRequest{Changes: []*pollardv1.FreezeChange{{Id: testID, Account: 1}}})
		requireNoError(t, err)
		requireOutcomes(t, response.GetReceipts(), "UNKNOWN")
	})
}
