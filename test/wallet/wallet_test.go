package wallet

import (
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

const walletOpeningBalance = 1_000_000

// walletTest adds assertions to a walletInterface.
type walletTest struct {
	walletInterface
	t       *testing.T
	cluster *harness.Cluster
	// The three accounts are unused and on different shards.
	shopper, merchant, feeCollector uint64
}

func startWalletTest(t *testing.T, interfaceName string) *walletTest {
	t.Parallel()
	cluster := harness.GetShared(t)
	accounts := cluster.AllocateAccounts(3)
	return &walletTest{
		t: t, cluster: cluster, shopper: accounts[0], merchant: accounts[1], feeCollector: accounts[2],
		walletInterface: map[string]walletInterface{
			"sdk": sdkWallet{t, cluster.NewClient(t)}, "json": jsonWallet{t, cluster.ClientConfig}, "cli": commandWallet{t, cluster},
		}[interfaceName],
	}
}

func runOnEachWalletInterface(t *testing.T, test func(*walletTest)) {
	t.Parallel()
	for _, name := range []string{"sdk", "json", "cli"} {
		t.Run(name, func(t *testing.T) { test(startWalletTest(t, name)) })
	}
}

func (w *walletTest) requireStatus(receipt *pollardv1.Receipt, status client.Status, reason string) {
	w.t.Helper()
	if receipt.Status != status || receipt.Reason != reason {
		w.t.Fatalf("got receipt %v, expected %s with reason %q", receipt, status, reason)
	}
}

func (w *walletTest) requireFinal(transfer client.Transfer) client.Key {
	w.t.Helper()
	w.requireStatus(w.submitTransfer(transfer), client.StatusFinal, "")
	return client.Key{ID: transfer.ID, From: transfer.From}
}

func (w *walletTest) requireRejected(transfer client.Transfer, reason string) {
	w.t.Helper()
	w.requireStatus(w.submitTransfer(transfer), client.StatusRejected, reason)
}

// requireBalance compares an account's change since genesis, and its holds.
func (w *walletTest) requireBalance(id uint64, change int64, held uint64) {
	w.t.Helper()
	expected := uint64(walletOpeningBalance + change)
	if account := w.getAccount(id); account.Balance != expected || account.Held != held || account.Available != expected-held {
		w.t.Fatalf("account %d is %v, expected balance %d with %d held", id, account, expected, held)
	}
}

func (w *walletTest) newPayment(amount uint64) client.Transfer {
	return client.Transfer{ID: client.NewID(), From: w.shopper, To: w.merchant, Amount: amount}
}

func (w *walletTest) newHold(amount uint64) client.Transfer {
	return client.NewHold(w.shopper, w.merchant, amount, time.Now().Add(time.Hour))
}

func TestWalletSplitAndRefund(t *testing.T) {
	runOnEachWalletInterface(t, func(w *walletTest) {
		split := client.NewSplit(w.shopper, client.Credit{To: w.merchant, Amount: 900}, client.Credit{To: w.feeCollector, Amount: 100})
		payment := w.requireFinal(split)
		refund := client.NewRefund(payment, w.merchant, 600)
		for _, transfer := range []client.Transfer{refund, refund, split} {
			w.requireFinal(transfer)
		}
		w.requireRejected(client.NewRefund(payment, w.merchant, 301), "exceeds_payment")
		w.requireRejected(client.NewRefund(client.Key{ID: client.NewID(), From: w.shopper}, w.merchant, 1), "payment_not_found")
		split.Credits[0].Amount++
		w.requireStatus(w.submitTransfer(split), client.StatusRefused, "conflict")
		w.requireBalance(w.shopper, -400, 0)
		w.requireBalance(w.merchant, 300, 0)
		w.requireBalance(w.feeCollector, 100, 0)
	})
}

func TestWalletHolds(t *testing.T) {
	runOnEachWalletInterface(t, func(w *walletTest) {
		request := w.newHold(999_000)
		captured, voided := w.requireFinal(request), w.requireFinal(w.newHold(500))
		w.requireBalance(w.shopper, 0, 999_500)
		w.requireRejected(w.newPayment(501), "insufficient_funds")
		w.requireRejected(client.NewPartialCapture(voided, 501), "exceeds_hold")
		capture, void := client.NewPartialCapture(captured, 4200), client.NewVoid(voided)
		for _, transfer := range []client.Transfer{capture, void, capture, void, request} {
			w.requireFinal(transfer)
		}
		w.requireRejected(client.NewFullCapture(voided), "hold_not_open")
		w.requireFinal(client.NewPartialCapture(w.requireFinal(w.newHold(700)), 0))
		w.requireBalance(w.shopper, -4200, 0)
		w.requireBalance(w.merchant, 4200, 0)
	})
}

func TestWalletExpiryAndCancellation(t *testing.T) {
	runOnEachWalletInterface(t, func(w *walletTest) {
		late, timely, cancelled := w.newPayment(1), w.newPayment(20), w.newPayment(300)
		late.ExpiresAt, timely.ExpiresAt = time.Now().Add(-time.Minute), time.Now().Add(time.Hour)
		w.requireRejected(late, "expired")
		w.requireStatus(w.cancelTransfer(w.requireFinal(timely)), client.StatusFinal, "")
		w.requireStatus(w.cancelTransfer(client.Key{ID: cancelled.ID, From: w.shopper}), client.StatusRejected, "cancelled")
		w.requireRejected(cancelled, "cancelled")
		w.requireBalance(w.shopper, -20, 0)
	})
}

func TestWalletFreeze(t *testing.T) {
	runOnEachWalletInterface(t, func(w *walletTest) {
		hold := w.requireFinal(w.newHold(500))
		w.requireStatus(w.setFrozen(w.shopper, true), client.StatusFinal, "")
		if !w.getAccount(w.shopper).Frozen {
			w.t.Error("the account is not frozen")
		}
		w.requireRejected(w.newPayment(1), "account_frozen")
		w.requireRejected(client.NewFullCapture(hold), "account_frozen")
		w.requireFinal(client.Transfer{ID: client.NewID(), From: w.merchant, To: w.shopper, Amount: 30})
		w.requireStatus(w.setFrozen(w.shopper, false), client.StatusFinal, "")
		w.requireFinal(client.NewFullCapture(hold))
		w.requireBalance(w.shopper, -470, 0)
	})
}

func TestWalletAccountCreation(t *testing.T) {
	runOnEachWalletInterface(t, func(w *walletTest) {
		reference := "customer " + client.NewID().String()
		created, repeated := w.createAccount(reference, w.merchant), w.createAccount(reference, w.merchant)
		w.requireStatus(created, client.StatusFinal, "")
		id, shardCount := created.GetAccount(), uint64(w.cluster.Genesis.GetShardCount())
		if repeated.GetAccount() != id || id%shardCount != w.merchant%shardCount {
			w.t.Fatalf("got accounts %d and %d, expected one on the shard of %d", id, repeated.GetAccount(), w.merchant)
		}
		w.requireFinal(client.Transfer{ID: client.NewID(), From: w.shopper, To: id, Amount: 75})
		w.requireBalance(id, 75-walletOpeningBalance, 0)
	})
}
