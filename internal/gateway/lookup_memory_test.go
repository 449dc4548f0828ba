package gateway

import (
	"slices"
	"testing"
	"testing/synctest"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/lookup"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// splitNode has a rejected split with the most credits under every key.
type splitNode struct{ fakeNode }

func (*splitNode) Lookup(lookups []receipt.Lookup, _ query.Options, done func([]receipt.Receipt)) {
	done(slices.Repeat([]receipt.Receipt{{Status: receipt.StatusRejected, Height: testHeight}}, len(lookups)))
}

func (*splitNode) Query(_ block.ShardID, _ block.Height, request *wire.ShardQuery, _ query.Options, done func(*wire.ShardAnswer, error)) {
	split := block.Operation{Kind: block.KindSplit, Result: block.ResultInsufficientFunds, Details: &block.Details{Legs: make([]block.Leg, block.MaxLegs)}}
	done(&wire.ShardAnswer{Operations: slices.Repeat([][]byte{split.AppendEncoding(nil)}, len(request.GetOperations().GetKeys()))}, nil)
}

func TestLookupLeavesOutTheDetailsThatExceedItsMemory(t *testing.T) {
	f := newFixture(t)
	caller, err := f.gateway.authenticator.AuthenticateCaller(t.Context(), "Bearer read")
	requireNoError(t, err)
	keys := slices.Repeat([]*pollardv1.TransferKey{{Id: testID, From: 1}}, admission.MaxBatchSize)
	synctest.Test(t, func(t *testing.T) {
		ctx, call := f.gateway.admission.NewCall(auth.WithCaller(t.Context(), caller))
		requireNoError(t, call.Admit(admission.Token{Name: "read"}, admission.ClassLookup, func(func(string, []string) bool) {}))
		defer call.End()
		response, err := lookup.NewService(backend.NewLedger(new(splitNode), f.chain)).GetTransfers(ctx, &pollardv1.GetTransfersRequest{Keys: keys})
		requireNoError(t, err)
		if first, last := response.Receipts[0], response.Receipts[len(keys)-1]; first.Transfer == nil || last.Transfer != nil || last.Status != first.Status {
			t.Errorf("the first receipt is {%v} and the last {%v}, expected both outcomes and only the first one's transfer", first, last)
		}
	})
}
