package gateway

import (
	"context"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/lookup"
	"github.com/pollard-pay/pollard/internal/gateway/submission"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// endedHoldNode reports a hold's ending above the height of its own view.
type endedHoldNode struct{ fakeNode }

func (*endedHoldNode) Lookup(_ []receipt.Lookup, _ query.Options, done func([]receipt.Receipt)) {
	done([]receipt.Receipt{{Status: receipt.StatusFinal, HoldEnding: block.KindVoid, HoldEndingHeight: testHeight + 1}})
}

func TestLookupWithoutAMajorityHasTheHeightOfAHoldEnding(t *testing.T) {
	f, node := newFixture(t), new(endedHoldNode)
	f.chain.lacksMajority.Store(true)
	lookups := lookup.NewService(backend.NewLedger(node, f.chain))
	runSubmissionCall(t, node, func(ctx context.Context, t *testing.T, _ *submission.Service) {
		response, err := lookups.GetTransfers(ctx, &pollardv1.GetTransfersRequest{Keys: []*pollardv1.TransferKey{{Id: testID, From: 1}}})
		if requireNoError(t, err); response.Receipts[0].HoldEnding == nil || response.GetHeight() != testHeight+1 {
			t.Errorf("the response is %v, expected a hold's ending and height %d", response, testHeight+1)
		}
	})
}
