package wallet

import (
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// requireLastingOutcome requires that a resend and a lookup of transfer have the outcome of first.
func (w *walletTest) requireLastingOutcome(transfer client.Transfer, first *pollardv1.Receipt) {
	w.t.Helper()
	found := w.lookUp(client.Key{ID: transfer.ID, From: transfer.From})
	found.Transfer, found.RefundedAmount, found.Caller = nil, nil, nil
	if resent := w.submitTransfer(transfer); !proto.Equal(resent, first) || !proto.Equal(found, first) {
		w.t.Errorf("the resend has the receipt {%v} and the lookup {%v}, expected {%v}", resent, found, first)
	}
}

func TestReadAtTheHeightOfARejectionShowsItsCause(t *testing.T) {
	runOnEachWalletInterface(t, func(w *walletTest) {
		overspending := w.newPayment(harness.InitialBalance)
		receipts := w.submitBatch(w.newPayment(1), overspending)
		rejected := receipts[1]
		w.requireStatus(rejected, client.StatusRejected, "insufficient_funds")
		w.requireFinal(newTransfer(w.merchant, w.shopper, 1))
		accounts, err := w.cluster.NewClient(w.t).GetAccountsAt(w.t.Context(), rejected.GetAsOfHeight(), w.shopper)
		harness.RequireNoError(w.t, err)
		if receipts[0].AsOfHeight != nil || accounts[0].Available != harness.InitialBalance-1 {
			w.t.Errorf("the receipts are %v, and the payer at that height is %+v", receipts, accounts[0])
		}
		w.requireLastingOutcome(overspending, rejected)

		w.requireStatus(w.setFrozen(w.shopper, true), client.StatusFinal, "")
		if frozen := w.submitTransfer(w.newPayment(1)); frozen.GetReason() != "account_frozen" || frozen.GetAsOfHeight() != frozen.GetHeight() {
			w.t.Errorf("the receipt is {%v}, expected account_frozen as of its own height", frozen)
		}
	})
}

func TestUnknownPayeeEndsTheID(t *testing.T) {
	runOnEachWalletInterface(t, func(w *walletTest) {
		for _, payee := range []uint64{math.MaxUint32, math.MaxInt64} {
			split := client.NewSplit(w.shopper, client.Credit{To: w.merchant, Amount: 1}, client.Credit{To: payee, Amount: 1})
			receipts := w.submitBatch(split, w.newPayment(1))
			w.requireStatus(receipts[0], client.StatusRejected, "unknown_account")
			w.requireStatus(receipts[1], client.StatusFinal, "")
			if rejected := receipts[0]; rejected.GetAccount() != payee || rejected.AsOfHeight == nil || !strings.Contains(rejected.GetMessage(), "not an existing account") {
				w.t.Errorf("the receipt is {%v}, expected the account %d, a message and asOfHeight", rejected, payee)
			}
			w.requireLastingOutcome(split, receipts[0])
		}
		w.requireBalance(w.shopper, -2, 0)
	})
}

func TestResendOfAFinalTransferNeverGetsAnotherOutcome(t *testing.T) {
	w := startWalletTest(t, "json")
	payee := w.createNeighbor(w.merchant)
	payment := newTransfer(w.shopper, payee, harness.InitialBalance)
	final := w.submitTransfer(payment)
	w.requireStatus(final, client.StatusFinal, "")
	// A first submission would now fail for each of three causes.
	w.requireFinal(newTransfer(payee, w.merchant, harness.InitialBalance))
	w.requireStatus(w.closeAccount(payee), client.StatusFinal, "")
	w.requireStatus(w.setFrozen(w.shopper, true), client.StatusFinal, "")
	w.requireStatus(w.cancelTransfer(client.Key{ID: payment.ID, From: payment.From}), client.StatusFinal, "")
	w.requireLastingOutcome(payment, final)
}
