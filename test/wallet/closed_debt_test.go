package wallet

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// The tests of refusals use JSON: the SDK resends after a stall, and then reports a refusal as unknown.

func TestDebtOfAClosedAccountCanBeRepaid(t *testing.T) {
	w := startWalletTest(t, "json")
	const closed = "account_closed"
	debtor := w.createNeighbor(w.merchant)
	w.requireStatus(w.closeAccount(debtor), client.StatusFinal, "")
	w.requireFinal(addForce(newTransfer(debtor, w.shopper, 50)))
	// The shopper is on another shard, so its money takes a step through the merchant.
	w.requireOutcomes(w.submitBatch(addForce(newTransfer(w.shopper, debtor, 50))), client.StatusRefused, closed)
	w.requireFinal(newTransfer(w.shopper, w.merchant, 50))
	w.requireOutcomes(w.submitBatch(newTransfer(w.merchant, debtor, 50)), client.StatusRefused, closed)
	w.requireRejected(addForce(newTransfer(w.merchant, debtor, 51)), closed)
	repayment := addForce(newTransfer(w.merchant, debtor, 50))
	w.requireFinal(repayment)
	// The resend gets its outcome, although no debt remains.
	w.requireFinal(repayment)
	w.requireRejected(addForce(newTransfer(w.merchant, debtor, 1)), closed)
	w.requireAccount(debtor, &pollardv1.Account{Closed: true})
}

func TestRepaymentsOfOneBatchStayWithinTheDebt(t *testing.T) {
	w := startWalletTest(t, "json")
	debtor := w.createNeighbor(w.merchant)
	w.requireStatus(w.closeAccount(debtor), client.StatusFinal, "")
	w.requireFinal(addForce(newTransfer(debtor, w.shopper, 100)))
	resent := addForce(newTransfer(w.merchant, debtor, 50))
	w.requireFinal(resent)
	receipts := w.submitBatch(resent, addForce(newTransfer(w.merchant, debtor, 50)), addForce(newTransfer(w.merchant, debtor, 50)))
	w.requireOutcomes(receipts[:2], client.StatusFinal, "", "")
	w.requireOutcomes(receipts[2:], client.StatusRejected, "account_closed")
	w.requireAccount(debtor, &pollardv1.Account{Closed: true})
}

func TestBatchWithManyExcessRepaymentsEnds(t *testing.T) {
	const debt = 4000
	w := startWalletTest(t, "json")
	debtor := w.createNeighbor(w.merchant)
	w.requireStatus(w.closeAccount(debtor), client.StatusFinal, "")
	w.requireFinal(addForce(newTransfer(debtor, w.shopper, debt)))
	var transfers []client.Transfer
	for remainingDebt := uint64(debt); remainingDebt > 0; remainingDebt-- {
		transfers = append(transfers, addForce(newTransfer(w.merchant, debtor, 1)), addForce(newTransfer(w.merchant, debtor, remainingDebt)))
	}
	for pair := range slices.Chunk(w.submitBatch(transfers...), 2) {
		w.requireOutcomes(pair[:1], client.StatusFinal, "")
		w.requireOutcomes(pair[1:], client.StatusRejected, "account_closed")
	}
	w.requireAccount(debtor, &pollardv1.Account{Closed: true})
}

func TestRepaymentsOfConcurrentCallsStayWithinTheDebt(t *testing.T) {
	w := startWalletTest(t, "json")
	debtor := w.createNeighbor(w.merchant)
	w.requireStatus(w.closeAccount(debtor), client.StatusFinal, "")
	w.requireFinal(addForce(newTransfer(debtor, w.shopper, 50)))
	sdk := w.cluster.NewClient(t)
	var calls sync.WaitGroup
	var finalCount atomic.Int32
	for _, payer := range []uint64{w.merchant, w.shopper, w.merchant, w.feeCollector, w.merchant} {
		calls.Go(func() {
			if _, err := sdk.Transfer(t.Context(), addForce(newTransfer(payer, debtor, 50))); err == nil {
				finalCount.Add(1)
			}
		})
	}
	calls.Wait()
	if finalCount.Load() != 1 {
		t.Errorf("%d repayments of the whole debt are final, expected 1", finalCount.Load())
	}
	w.requireAccount(debtor, &pollardv1.Account{Closed: true})
}

func TestTransferCommandRepaysTheDebtOfAClosedAccount(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	c := harness.Start(t, harness.Options{Accounts: 10, Shards: 1})
	c.RunCommand(t, "transfer", "1", "2", fmt.Sprint(harness.InitialBalance)).RequireSuccess(t)
	c.RunCommand(t, "account", "close", "1").RequireSuccess(t)
	c.RunCommand(t, "transfer", "1", "2", "50", "--force").RequireSuccess(t)
	c.RunCommand(t, "transfer", "2", "1", "50", "--force").RequireSuccess(t)
}
