package wallet

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// openRacingClients returns one client per node, so that concurrent requests take different paths.
func (w *walletTest) openRacingClients() (clients []*client.Client) {
	for index := range w.cluster.ClientConfig.Endpoints {
		clients = append(clients, w.cluster.NewNodeClient(w.t, fmt.Sprint("node-", index+1)))
	}
	return clients
}

func (w *walletTest) startTransfers(ledger *client.Client, transfers ...client.Transfer) *client.Submission {
	return ledger.Submit(w.t.Context(), transfers, client.SubmitOptions{})
}

// countFinal returns the number of final receipts. All others must be rejections with the given reason.
func (w *walletTest) countFinal(submission *client.Submission, reason string) (count int) {
	w.t.Helper()
	receipts, err := submission.Wait()
	harness.RequireNoError(w.t, err)
	for _, receipt := range receipts {
		if receipt.Status == client.StatusFinal {
			count++
		} else {
			w.requireStatus(receipt.ToProto(), client.StatusRejected, reason)
		}
	}
	return count
}

func (w *walletTest) waitUntilHoldsEnd() {
	harness.WaitUntil(w.t, func() error {
		if held := w.getAccount(w.shopper).Held; held != 0 {
			return fmt.Errorf("account %d has %d held", w.shopper, held)
		}
		return nil
	})
}

// placeHolds returns count holds with one expiry. It doubles lifetime if one expires before it runs, as on a slow machine.
func (w *walletTest) placeHolds(count int, amount uint64, lifetime time.Duration) (keys []client.Key, expiresAt time.Time) {
	var holds []client.Transfer
	for expiresAt = time.Now().Add(lifetime); len(holds) < count; {
		hold := client.NewHold(w.shopper, w.merchant, amount, expiresAt)
		holds, keys = append(holds, hold), append(keys, client.Key{ID: hold.ID, From: w.shopper})
	}
	if w.countFinal(w.startTransfers(w.cluster.NewClient(w.t), holds...), "expired") == count {
		return keys, expiresAt
	}
	if remaining := time.Until(expiresAt); remaining > 0 {
		w.t.Fatalf("a hold was rejected %s before its expiry", remaining)
	}
	w.waitUntilHoldsEnd()
	return w.placeHolds(count, amount, 2*lifetime)
}

// Each hold gets two captures and a void at once. These races are spread from before the holds' common
// expiry until after it.
func TestHoldHasExactlyOneEnding(t *testing.T) {
	w := startWalletTest(t, "sdk")
	const holdCount, raceInterval = 90, 10 * time.Millisecond
	clients := w.openRacingClients()
	keys, expiresAt := w.placeHolds(holdCount, 100, 6*time.Second)
	var races [holdCount][]*client.Submission
	for index, key := range keys {
		time.Sleep(time.Until(expiresAt.Add(time.Duration(index-holdCount*2/3) * raceInterval)))
		for position, ending := range []client.Transfer{client.NewVoid(key), client.NewPartialCapture(key, 60), client.NewPartialCapture(key, 60)} {
			races[index] = append(races[index], w.startTransfers(clients[(index+position)%len(clients)], ending))
		}
	}
	w.waitUntilHoldsEnd()
	lookups, err := clients[1].GetTransfers(t.Context(), keys...)
	harness.RequireNoError(t, err)
	endingCounts := map[client.Kind]int{}
	for index, race := range races {
		voidCount := w.countFinal(race[0], "hold_not_open")
		captureCount := w.countFinal(race[1], "hold_not_open") + w.countFinal(race[2], "hold_not_open")
		expected, isValid := map[[2]int]client.Kind{
			{1, 0}: client.KindVoid, {0, 1}: client.KindCapture, {0, 0}: client.KindExpireHold,
		}[[2]int{voidCount, captureCount}]
		if !isValid || lookups[index].HoldEnding != expected {
			t.Errorf("hold %s has %d final voids and %d final captures", lookups[index], voidCount, captureCount)
		}
		endingCounts[expected]++
	}
	t.Logf("endings: %v", endingCounts)
	paid := 60 * int64(endingCounts[client.KindCapture])
	w.requireBalance(w.shopper, -paid, 0)
	w.requireBalance(w.merchant, paid, 0)
}

func TestHoldExpiresOnIdleCluster(t *testing.T) {
	harness.ForbidFaults(t)
	cluster := harness.Start(t, harness.Options{Shards: 2})
	w := &walletTest{walletInterface: sdkWallet{t, cluster.NewClient(t)}, t: t, cluster: cluster, shopper: 1, merchant: 2}
	keys, expiresAt := w.placeHolds(1, 500, 3*time.Second)
	w.waitUntilHoldsEnd()
	if remaining := time.Until(expiresAt); remaining > 0 {
		t.Errorf("the hold ended %s before its expiry", remaining)
	}
	w.requireRejected(client.NewFullCapture(keys[0]), "hold_not_open")
	w.requireBalance(w.shopper, 0, 0)
}

func TestRacingRefundsNeverExceedPayment(t *testing.T) {
	w := startWalletTest(t, "sdk")
	clients, payment := w.openRacingClients(), w.requireFinal(w.newPayment(1000))
	var refunds []*client.Submission
	for index := range 30 {
		refunds = append(refunds, w.startTransfers(clients[index%len(clients)], client.NewRefund(payment, w.merchant, 70)))
		time.Sleep(time.Duration(index%3/2) * 100 * time.Millisecond) // The refunds span several unordered blocks.
	}
	finalCount := 0
	for _, refund := range refunds {
		finalCount += w.countFinal(refund, "exceeds_payment")
	}
	if finalCount != 14 {
		t.Errorf("%d refunds of 70 are final, expected 14", finalCount)
	}
	w.requireBalance(w.shopper, -20, 0)
	w.requireBalance(w.merchant, 20, 0)
}

func TestLargestSplitIsAtomic(t *testing.T) {
	w := startWalletTest(t, "sdk")
	clients, accounts := w.openRacingClients(), w.cluster.AllocateAccounts(65)
	const share = walletOpeningBalance / 64
	submitSplit := func(excess uint64) client.Receipt {
		split := client.NewSplit(accounts[0])
		for _, payee := range accounts[1:] {
			split.Credits = append(split.Credits, client.Credit{To: payee, Amount: share})
		}
		split.Credits[63].Amount += excess
		receipt, _ := clients[0].Transfer(t.Context(), split)
		return receipt
	}
	failed, succeeded := submitSplit(1), submitSplit(0)
	w.requireStatus(failed.ToProto(), client.StatusRejected, "insufficient_funds")
	w.requireStatus(succeeded.ToProto(), client.StatusFinal, "")
	// A later block on a payee's shard, which finds no payment under the failed split's ID.
	later := w.submitTransfer(client.NewRefund(failed.Key(), accounts[1], 1))
	w.requireStatus(later, client.StatusRejected, "payment_not_found")
	for height := failed.Height; height <= later.Height; height++ {
		balances, err := clients[height%uint64(len(clients))].GetAccountsAt(t.Context(), height, accounts...)
		harness.RequireNoError(t, err)
		for index, account := range balances {
			expected := uint64(walletOpeningBalance)
			if height >= succeeded.Height && index == 0 {
				expected = 0
			} else if height >= succeeded.Height {
				expected += share
			}
			if account.Balance != expected {
				t.Fatalf("got %+v, expected balance %d with the split at height %d", account, expected, succeeded.Height)
			}
		}
	}
}
