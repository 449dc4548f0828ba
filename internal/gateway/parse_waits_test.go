package gateway

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/submission"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

func TestUnconfirmedNeighborLeavesTimeForTheOtherCreations(t *testing.T) {
	node, f := new(fakeNode), newFixture(t)
	f.chain.isHung.Store(true)
	runSubmissionCall(t, node, func(ctx context.Context, t *testing.T, _ *submission.Service) {
		service := submission.NewService(context.Background(), backend.NewLedger(node, f.chain), promauto.With(nil))
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		response, err := service.CreateAccounts(ctx, &pollardv1.CreateAccountsRequest{Accounts: []*pollardv1.NewAccount{
			{Id: testID}, {Id: otherID, Placement: &pollardv1.NewAccount_Neighbor{Neighbor: 99999}},
		}})
		requireNoError(t, err)
		requireNoError(t, ctx.Err())
		requireOutcomes(t, response.GetReceipts(), "FINAL REFUSED:unavailable")
	})
}

// silentLookupNode answers each lookup as unknown at its timeout, and sums those timeouts.
type silentLookupNode struct {
	fakeNode
	waitMutex sync.Mutex
	totalWait time.Duration
}

func (n *silentLookupNode) Lookup(lookups []receipt.Lookup, options query.Options, done func([]receipt.Receipt)) {
	n.waitMutex.Lock()
	defer n.waitMutex.Unlock()
	n.totalWait += max(options.Timeout, 0)
	time.AfterFunc(options.Timeout, func() { done(make([]receipt.Receipt, len(lookups))) })
}

func TestEmptyCapturesTogetherHoldTheirStreamForLessThanOneTimeout(t *testing.T) {
	const batchCount, timeout = 6, 1500 * time.Millisecond
	node := new(silentLookupNode)
	f := newFixtureWithoutServer(t, node)
	f.startServer(t)
	stream, err := f.newClient("transfer").SubmitTransfers(t.Context())
	requireNoError(t, err)
	capture := &pollardv1.Transfer{Id: testID, Kind: pollardv1.Kind_KIND_CAPTURE, From: 1, HoldId: otherID}
	for range batchCount {
		requireNoError(t, stream.Send(&pollardv1.SubmitTransfersRequest{Transfers: []*pollardv1.Transfer{capture}, TimeoutMs: uint32(timeout.Milliseconds())}))
	}
	for answerCount := 0; answerCount < batchCount; {
		response, err := stream.Receive()
		requireNoError(t, err)
		for _, batch := range response.GetBatches() {
			requireOutcomes(t, batch.GetReceipts()[:1], "REFUSED:unavailable")
			answerCount += len(batch.GetReceipts())
		}
	}
	node.waitMutex.Lock()
	defer node.waitMutex.Unlock()
	if node.totalWait > timeout/2 {
		t.Errorf("the lookups had timeouts of %v in all, expected at most %v", node.totalWait, timeout/2)
	}
}
