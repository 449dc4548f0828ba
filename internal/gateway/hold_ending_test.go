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
		requireNoError(t, err)
		if response.Receipts[0].HoldEnding == nil || response.GetHeight() != testHeight+1 {
			t.Errorf("the response is %v, expected a hold's ending and height %d", response, testHeight+1)
		}
	})
}

// unknownEndingNode cannot tell whether a hold has ended.
type unknownEndingNode struct{ fakeNode }

func (*unknownEndingNode) Lookup(_ []receipt.Lookup, _ query.Options, done func([]receipt.Receipt)) {
	done([]receipt.Receipt{{Status: receipt.StatusUnknown, Height: testHeight}})
}

func TestHoldWithAnUnknownEndingIsFinalOnlyOnRequest(t *testing.T) {
	f, node := newFixture(t), new(unknownEndingNode)
	lookups := lookup.NewService(backend.NewLedger(node, f.chain))
	runSubmissionCall(t, node, func(ctx context.Context, t *testing.T, _ *submission.Service) {
		for isAllowed, expected := range map[bool]string{false: "UNKNOWN", true: "FINAL"} {
			keys := []*pollardv1.TransferKey{{Id: "malformed"}, {Id: testID, From: 1}}
			response, err := lookups.GetTransfers(ctx, &pollardv1.GetTransfersRequest{Keys: keys, AllowUnknownHoldEnding: isAllowed})
			requireNoError(t, err)
			requireOutcomes(t, response.Receipts, "REFUSED:invalid "+expected)
			if hold := response.Receipts[1]; hold.GetHoldEndingUnknown() != isAllowed || (hold.Height != 0) != isAllowed {
				t.Errorf("the receipt is {%v} if allowUnknownHoldEnding is %t", hold, isAllowed)
			}
		}
	})
}
