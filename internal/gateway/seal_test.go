package gateway

import (
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestSealRefusesNewCallsAndHidesNoFinalReceipt(t *testing.T) {
	f := newFixture(t)
	request, receipts := &pollardv1.CreateTransfersRequest{Transfers: newTransfers(stalledAccount)}, make(chan []*pollardv1.Receipt, 1)
	go func() {
		response, _ := f.newClient("transfer").CreateTransfers(t.Context(), request)
		receipts <- response.GetReceipts()
	}()
	waitUntil(t, "the node has an operation", func() bool {
		operations, _ := f.node.takeOperations()
		return len(operations) > 0
	})
	f.chain.commit(func(view *chain.View) { view.Config.Seal = new(wire.Seal) })
	f.chain.catchUp()
	f.node.resume() // An operation that is final in a sealed chain was ordered before the seal.
	requireOutcomes(t, <-receipts, "FINAL")
	if _, err := f.newClient("transfer").CreateTransfers(t.Context(), request); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("a new call has the error %v, expected the code failed_precondition", err)
	}
}

func TestSuspendedNodeRefusesCallsTemporarily(t *testing.T) {
	f := newFixture(t)
	ledger := backend.NewLedger(f.node, f.chain)
	ledger.GetSuspensionCause = func() error { return errors.New("damaged successor") }
	if err := ledger.WaitUntilWritable(t.Context()); connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "damaged successor") {
		t.Errorf("the error is %v, expected the code unavailable and the cause", err)
	}
}
