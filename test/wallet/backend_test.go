package wallet

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/test/harness"
)

func (w *walletTest) requireOutcomes(receipts []*pollardv1.Receipt, status client.Status, reasons ...string) {
	w.t.Helper()
	for index, reason := range reasons {
		w.requireStatus(receipts[index], status, reason)
	}
}

// createNeighbor returns a new, empty account on the shard of neighbor.
func (w *walletTest) createNeighbor(neighbor uint64) uint64 {
	return w.createAccount(client.NewID().String(), neighbor).GetAccount()
}

func (w *walletTest) requireAccount(id uint64, expected *pollardv1.Account) {
	w.t.Helper()
	actual := w.getAccount(id)
	actual.Id, actual.Incoming, actual.DailyDebitsDay = 0, 0, ""
	shardCount := int(w.cluster.Genesis.GetShardCount())
	expected = proto.CloneOf(expected)
	expected.OverflowAccount = uint64(block.NewOverflowAccountID(block.AccountID(id).Shard(shardCount), block.GenesisAsset, shardCount))
	if !proto.Equal(actual, expected) {
		w.t.Fatalf("account %d is %v, expected %v", id, actual, expected)
	}
}

// verifyEvidence returns what `pollard verify` prints for the evidence that arguments select.
func (w *walletTest) verifyEvidence(arguments ...string) (fact map[string]any) {
	text := w.cluster.RunCommand(w.t, append([]string{"evidence"}, arguments...)...).RequireSuccess(w.t)
	var file struct {
		Evidence struct {
			AnchorHeight uint64 `json:"anchor_height"`
		}
	}
	path := filepath.Join(w.t.TempDir(), "evidence.json")
	harness.RequireNoError(w.t, json.Unmarshal([]byte(text), &file))
	harness.RequireNoError(w.t, os.WriteFile(path, []byte(text), 0o600))
	chain, err := w.cluster.NewClient(w.t).GetChain(w.t.Context(), &file.Evidence.AnchorHeight)
	harness.RequireNoError(w.t, err)
	output := harness.RunCommand(w.t, "verify", path, "--chain-hash", chain.GetChainHash(), "--json").RequireSuccess(w.t)
	harness.RequireNoError(w.t, json.Unmarshal([]byte(output), &fact))
	return fact
}

func newTransfer(from, to, amount uint64) client.Transfer {
	return client.Transfer{ID: client.NewID(), From: from, To: to, Amount: amount}
}

func linkToNext(transfer client.Transfer) client.Transfer {
	transfer.Linked = true
	return transfer
}

func addForce(transfer client.Transfer) client.Transfer {
	transfer.Force = true
	return transfer
}

func TestCheckoutWithAFee(t *testing.T) {
	runOnEachWalletInterface(t, func(w *walletTest) {
		hold, other := w.newHold(1200), w.newHold(5)
		hold.Reference = "order 17"
		w.submitBatch(hold, other)
		if holds := w.listHolds(w.shopper); len(holds) != 2 || !slices.ContainsFunc(holds, func(open *pollardv1.Hold) bool {
			return open.Id == hold.ID.String() && open.To == w.merchant && open.Amount == 1200 && open.Reference == "order 17" && open.ExpiresAt != nil
		}) {
			w.t.Fatalf("the open holds are %v, expected two with %+v", holds, hold)
		}
		capture := client.NewSplitCapture(client.Key{ID: hold.ID, From: w.shopper}, client.Credit{To: w.merchant, Amount: 970}, client.Credit{To: w.feeCollector, Amount: 30})
		capture.Refunder = w.merchant
		payment := w.requireFinal(capture)
		if holds := w.listHolds(w.shopper); len(holds) != 1 || holds[0].Id != other.ID.String() {
			w.t.Fatalf("the open holds are %v, expected only %s", holds, other.ID)
		}
		for account, expectedCount := range map[uint64]int{w.shopper: 2, w.merchant: 1, w.feeCollector: 1} {
			for _, filter := range [][2]string{{"reference", "order 17"}, {"id", hold.ID.String()}, {"id", capture.ID.String()}} {
				entries := w.findEntries(account, filter[0], filter[1])
				if len(entries) != expectedCount || entries[0].Id != capture.ID.String() || entries[0].HoldId != hold.ID.String() || entries[0].Reference != "order 17" {
					w.t.Fatalf("account %d has the entries %v for %v", account, entries, filter)
				}
			}
		}
		if entries := w.findEntries(w.merchant, "reference", "order 1"); len(entries) > 0 {
			w.t.Fatalf("another reference finds %v", entries)
		}

		w.requireRejected(client.NewRefund(payment, w.feeCollector, 1), "payment_not_found")
		refund := w.requireFinal(client.NewRefund(payment, w.merchant, 990))
		w.requireRejected(client.NewRefund(payment, w.merchant, 11), "exceeds_payment")
		w.requireRejected(client.NewRefund(refund, w.shopper, 1), "payment_not_found")
		w.requireFinal(client.NewRefund(payment, w.merchant, 10))
		w.requireBalance(w.shopper, 0, 5)
		w.requireBalance(w.merchant, -30, 0)
		w.requireBalance(w.feeCollector, 30, 0)

		found := w.lookUp(payment)
		if transfer := found.GetTransfer(); found.GetRefundedAmount() != 1000 || found.GetCaller() != "admin" || transfer.GetHoldId() != hold.ID.String() ||
			len(transfer.GetCredits()) != 2 || transfer.GetRefunder() != w.merchant || transfer.GetAmount() != 1000 {
			w.t.Fatalf("the lookup of the capture returns %v", found)
		}
		expected := &pollardv1.StatementSummary{OpeningBalance: walletOpeningBalance + 970, ClosingBalance: walletOpeningBalance - 30, DebitTotal: 1000}
		if actual := w.summarizeStatement(w.merchant, found.GetHeight()+1); !proto.Equal(actual, expected) {
			w.t.Fatalf("the statement has %v, expected %v", actual, expected)
		}
	})
}

func TestCaptureKeepsItsHoldInTheFeedAndEvidence(t *testing.T) {
	w := startWalletTest(t, "sdk")
	// The first hold is committed before its capture, and the second is in the same block.
	holds := []client.Transfer{w.newHold(5), w.newHold(6)}
	holds[0].Reference, holds[1].Reference = "order 1", "order 2"
	captures := []client.Transfer{client.NewFullCapture(w.requireFinal(holds[0])), client.NewFullCapture(client.Key{ID: holds[1].ID, From: w.shopper})}
	receipts := w.submitBatch(holds[1], captures[0], captures[1])
	feed := w.cluster.RunCommand(t, "watch", "--account", fmt.Sprint(w.shopper), "--from-height", fmt.Sprint(receipts[0].Height), "--count=3").RequireSuccess(t)
	for index, capture := range captures {
		hold := holds[index]
		if expected := fmt.Sprintf("hold_id=%q reference=%q caller=\"admin\"", hold.ID, hold.Reference); !strings.Contains(feed, expected) {
			w.t.Errorf("the feed lacks %s:\n%s", expected, feed)
		}
		if fact := w.verifyEvidence("transfer", fmt.Sprint(w.shopper), capture.ID.String()); fact["reference"] != hold.Reference || fact["hold_id"] != hold.ID.String() {
			w.t.Errorf("the evidence shows %v, expected the hold %+v", fact, hold)
		}
	}
}

func TestLinkedTransfers(t *testing.T) {
	runOnEachWalletInterface(t, func(w *walletTest) {
		const failed = "linked_operation_failed"
		agent := w.createNeighbor(w.shopper)
		chain := []client.Transfer{linkToNext(newTransfer(w.shopper, agent, 100)), linkToNext(newTransfer(agent, w.merchant, 70)), newTransfer(agent, w.feeCollector, 30)}
		w.requireOutcomes(w.submitBatch(chain...), client.StatusFinal, "", "", "")
		w.requireOutcomes(w.submitBatch(chain...), client.StatusFinal, "", "", "")

		receipts := w.submitBatch(linkToNext(newTransfer(w.shopper, agent, 100)), linkToNext(newTransfer(agent, w.merchant, 101)), w.newPayment(1), w.newPayment(2))
		w.requireOutcomes(receipts, client.StatusRejected, failed, "insufficient_funds", failed)
		w.requireStatus(receipts[3], client.StatusFinal, "")

		cancelled := w.newPayment(4)
		w.cancelTransfer(client.Key{ID: cancelled.ID, From: w.shopper})
		w.requireOutcomes(w.submitBatch(linkToNext(w.newPayment(8)), cancelled), client.StatusRejected, failed, "cancelled")
		w.requireOutcomes(w.submitBatch(linkToNext(w.newPayment(16)), newTransfer(w.shopper, math.MaxUint32, 1)), client.StatusRejected, failed, "unknown_account")
		w.requireOutcomes(w.submitBatch(linkToNext(w.newPayment(32)), w.newPayment(0)), client.StatusRefused, failed, "invalid")
		w.requireOutcomes(w.submitBatch(linkToNext(w.newPayment(64)), linkToNext(w.newPayment(128))), client.StatusRefused, "invalid", "invalid")
		receipts = w.submitBatch(linkToNext(w.newPayment(256)), client.Transfer{ID: client.NewID(), Kind: client.KindHold, From: w.merchant, To: w.shopper, Amount: 1})
		w.requireOutcomes(receipts, client.StatusRefused, "invalid", "invalid")
		if !strings.Contains(receipts[0].Message, "another shard than the first payer") {
			w.t.Errorf("the refusal says %q", receipts[0].Message)
		}
		w.requireBalance(w.shopper, -102, 0)
		w.requireBalance(w.merchant, 72, 0)
		w.requireAccount(agent, &pollardv1.Account{})
	})
}

func TestOverdraftAndForcedDebit(t *testing.T) {
	runOnEachWalletInterface(t, func(w *walletTest) {
		payer := w.createNeighbor(w.shopper)
		w.requireStatus(w.setLimits(client.LimitChange{Account: payer, OverdraftLimit: new(uint64(100))}), client.StatusFinal, "")
		hold := w.requireFinal(client.Transfer{ID: client.NewID(), Kind: client.KindHold, From: payer, To: w.merchant, Amount: 40})
		w.requireRejected(newTransfer(payer, w.merchant, 61), "insufficient_funds")
		w.requireFinal(newTransfer(payer, w.merchant, 60))
		w.requireAccount(payer, &pollardv1.Account{Overdrawn: 60, Held: 40, OverdraftLimit: 100})

		w.setFrozen(payer, true)
		w.requireFinal(addForce(newTransfer(payer, w.merchant, 500)))
		w.setFrozen(payer, false)
		w.requireFinal(client.NewFullCapture(hold))
		w.requireAccount(payer, &pollardv1.Account{Overdrawn: 600, OverdraftLimit: 100})
		if fact := w.verifyEvidence("balance", fmt.Sprint(payer)); fact["overdrawn"] != 600.0 || fact["settled_balance"] != 0.0 {
			w.t.Errorf("the evidence shows %v, expected a debt of 600", fact)
		}
		repayment := newTransfer(w.merchant, payer, 599)
		w.requireFinal(repayment)
		if entries := w.findEntries(payer, "id", repayment.ID.String()); len(entries) != 1 || entries[0].Overdrawn != 1 || entries[0].Balance != 0 {
			w.t.Errorf("the repayment has the entries %v, expected one with a debt of 1", entries)
		}
		w.requireFinal(newTransfer(w.merchant, payer, 8))
		w.requireAccount(payer, &pollardv1.Account{Balance: 7, Available: 7, OverdraftLimit: 100})
		w.requireRejected(addForce(newTransfer(payer, w.merchant, math.MaxInt64)), "exceeds_debt_limit")
	})
}

// The ledger's model tests a daily limit across midnight. This test tolerates one.
func TestDailyDebitLimit(t *testing.T) {
	runOnEachWalletInterface(t, func(w *walletTest) {
		w.setLimits(client.LimitChange{Account: w.shopper, DailyDebitLimit: new(uint64(0))})
		w.requireRejected(w.newPayment(1), "exceeds_debit_limit")
		w.requireFinal(addForce(w.newPayment(1)))
		w.setLimits(client.LimitChange{Account: w.shopper, DailyDebitLimit: new(uint64(100))})
		w.setLimits(client.LimitChange{Account: w.shopper, OverdraftLimit: new(uint64(5))})
		// A linked group runs at one ledger time.
		w.requireOutcomes(w.submitBatch(linkToNext(w.newHold(60)), w.newPayment(41)), client.StatusRejected, "linked_operation_failed", "exceeds_debit_limit")
		w.requireOutcomes(w.submitBatch(linkToNext(w.newHold(60)), w.newPayment(40)), client.StatusFinal, "", "")
		const balance = walletOpeningBalance - 41
		w.requireAccount(w.shopper, &pollardv1.Account{
			Balance: balance, Held: 60, Available: balance - 60, OverdraftLimit: 5, DailyDebitLimit: new(uint64(100)), DailyDebits: 100,
		})
		w.setLimits(client.LimitChange{Account: w.shopper, RemoveDailyDebitLimit: true})
		w.requireFinal(w.newPayment(1000))
	})
}

func TestAccountClosure(t *testing.T) {
	runOnEachWalletInterface(t, func(w *walletTest) {
		const closed = "account_closed"
		leaver := w.createNeighbor(w.merchant)
		hold := w.requireFinal(client.Transfer{ID: client.NewID(), Kind: client.KindHold, From: w.shopper, To: leaver, Amount: 9})
		payment := newTransfer(w.shopper, leaver, 5)
		w.requireFinal(payment)
		w.requireStatus(w.closeAccount(leaver), client.StatusRejected, "account_not_empty")
		w.requireFinal(newTransfer(leaver, w.shopper, 5))
		w.requireStatus(w.closeAccount(leaver), client.StatusFinal, "")
		split := client.NewSplit(w.feeCollector, client.Credit{To: w.merchant, Amount: 1}, client.Credit{To: leaver, Amount: 1})
		w.requireOutcomes(w.submitBatch(newTransfer(w.shopper, leaver, 1), newTransfer(w.merchant, leaver, 1), split), client.StatusRefused, closed, closed, closed)
		w.requireFinal(payment)

		w.requireFinal(client.NewFullCapture(hold))
		w.requireAccount(leaver, &pollardv1.Account{Balance: 9, Available: 9, Closed: true})
		w.requireRejected(newTransfer(leaver, w.shopper, 9), closed)
		w.requireFinal(addForce(newTransfer(leaver, w.shopper, 9)))
		w.requireBalance(w.shopper, 0, 0)
	})
}

func TestUnicodeFormsOfAUniqueReferenceNameOneAccount(t *testing.T) {
	runOnEachWalletInterface(t, func(w *walletTest) {
		for _, forms := range [][2]string{{"caf\u00e9 ", "cafe\u0301 "}, {"cafe\u0301 ", "caf\u00e9 "}} {
			suffix := client.NewID().String()
			id := w.createUniqueAccount(forms[0]+suffix, w.merchant).GetAccount()
			if found, repeated := w.findAccount(forms[1]+suffix), w.createUniqueAccount(forms[1]+suffix, w.shopper).GetAccount(); id == 0 || found != id || repeated != id {
				w.t.Fatalf("%+q got account %d, and %+q the accounts %d and %d", forms[0], id, forms[1], found, repeated)
			}
		}
	})
}

func TestUniqueReference(t *testing.T) {
	runOnEachWalletInterface(t, func(w *walletTest) {
		reference := "customer " + client.NewID().String()
		if id := w.findAccount(reference); id != 0 {
			w.t.Fatalf("a free reference names account %d", id)
		}
		id, shardCount := w.createUniqueAccount(reference, w.merchant).GetAccount(), uint64(w.cluster.Genesis.GetShardCount())
		if repeated, found := w.createUniqueAccount(reference, w.shopper).GetAccount(), w.findAccount(reference); id == 0 || repeated != id || found != id || id%shardCount != w.merchant%shardCount {
			w.t.Fatalf("got the accounts %d, %d and %d, expected one on the shard of %d", id, repeated, found, w.merchant)
		}
	})
}
