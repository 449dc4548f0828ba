package operations

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

// requireOutcomes submits transfers, which get IDs if they have none, and returns them. Each element of expected is "final" or a reason.
func requireOutcomes(t *testing.T, ledger *client.Client, expected string, transfers ...client.Transfer) []client.Transfer {
	t.Helper()
	receipts, err := ledger.CreateTransfers(t.Context(), transfers, client.SubmitOptions{})
	var outcomes []string
	for _, receipt := range receipts {
		if receipt.Status == client.StatusFinal {
			outcomes = append(outcomes, "final")
		} else {
			outcomes = append(outcomes, receipt.Reason)
		}
	}
	if actual := strings.Join(outcomes, " "); actual != expected {
		t.Fatalf("%+v have the outcomes %q with error %v, expected %q", transfers, actual, err, expected)
	}
	return transfers
}

func newPaymentRefund(payment client.Transfer, from, amount uint64) client.Transfer {
	return client.Transfer{Kind: client.KindRefund, From: from, To: payment.From, Amount: amount, PaymentID: payment.ID}
}

// startBlockLoss starts a cluster with the even accounts on shard 0. discardBlocks loses all that shard's later blocks, and follows the
// runbook up to step 3.
func startBlockLoss(t *testing.T) (c *harness.Cluster, ledger *client.Client, discardBlocks func() lossReport) {
	t.Helper()
	location, reportDirectory := filepath.Join(t.TempDir(), "location"), t.TempDir()
	c = harness.Start(t, harness.Options{Accounts: 20, Shards: 2, Nodes: 6, Arguments: []string{"--history-location", location}})
	ledger = c.NewClient(t)
	harness.RequireFinal(t, ledger, client.Transfer{From: 18, To: 20, Amount: 1})
	var lostNames []string
	harness.WaitUntil(t, func() error {
		status, err := ledger.GetStatus(t.Context())
		if err != nil || status.GetHistory().GetUploadedHeight() == 0 {
			return errors.Join(err, errors.New("the location has no block"))
		}
		for _, replica := range status.GetShards()[0].GetReplicas() {
			lostNames = append(lostNames, replica.GetNode())
		}
		return nil
	})

	unblock := blockLocation(t, location)
	return c, ledger, func() lossReport {
		for _, name := range lostNames {
			c.GetProcess(name).Kill(t)
		}
		unblock()
		c.RunCommand(t, "cluster", "recover", "--lost", strings.Join(lostNames, ","), "--discard-lost-blocks", "--report-dir", reportDirectory).RequireSuccess(t)
		for _, name := range lostNames {
			c.RunCommand(t, "cluster", "replace", name, "--config", c.AddProcess(t, wire.RoleNode, name).Directory).RequireSuccess(t)
		}
		waitForStatusText(t, c, "reopen-shard 0")
		return readLossReport(t, reportDirectory)
	}
}

func requireOneEvent(t *testing.T, c *harness.Cluster, split client.Transfer) {
	t.Helper()
	isOther := func(event *pollardv1.TransferEvent) bool {
		return event.GetTransfer().GetId() != split.ID.String() || event.GetTransfer().GetKind() == pollardv1.Kind_KIND_ESCROW
	}
	if events := slices.DeleteFunc(readFeedEvents(t, c, 1), isOther); len(events) != 1 {
		t.Errorf("the feed has the events %v of the split, expected 1", events)
	}
}

// This is the first example of "Lost blocks" in docs/runbook.md.
func TestLostBlocksRunbookRestoresEveryBalance(t *testing.T) {
	t.Parallel()
	c, ledger, discardBlocks := startBlockLoss(t)
	setLimit := func() {
		c.RunCommand(t, "account", "set-limits", "12", "--daily-credit-limit", "0").RequireSuccess(t)
	}
	setLimit()
	internal := requireOutcomes(t, ledger, "final", client.Transfer{From: 2, To: 4, Amount: 70})
	external := requireOutcomes(t, ledger, "final", client.Transfer{From: 4, To: 1, Amount: 50})
	split := requireOutcomes(t, ledger, "final", client.NewSplit(6, client.Credit{To: 1, Amount: 7}, client.Credit{To: 5, Amount: 3}, client.Credit{To: 8, Amount: 5}))
	splitRefund := requireOutcomes(t, ledger, "final", newPaymentRefund(split[0], 8, 2))
	group := requireOutcomes(t, ledger, "final final", client.Transfer{From: 2, To: 1, Amount: 100, Linked: true}, client.Transfer{From: 2, To: 4, Amount: 300})
	escrowGroup := requireOutcomes(t, ledger, "final final", client.Transfer{From: 2, To: 10, Amount: 80, Linked: true}, client.Transfer{From: 3, To: 10, Amount: 500})
	escrowRefund := requireOutcomes(t, ledger, "final", newPaymentRefund(escrowGroup[1], 10, 500))
	created, err := ledger.CreateAccount(t.Context(), client.NewAccount{Neighbor: 2})
	harness.RequireNoError(t, err)
	funding := requireOutcomes(t, ledger, "final", client.Transfer{From: 2, To: created.Account, Amount: 40})
	spending := requireOutcomes(t, ledger, "final", client.Transfer{From: created.Account, To: 1, Amount: 30})
	sweep := requireOutcomes(t, ledger, "final", client.Transfer{From: 14, To: 16, Amount: harness.InitialBalance})
	_, err = ledger.CloseAccount(t.Context(), client.FreezeChange{Account: 14})
	harness.RequireNoError(t, err)

	// Steps 2 to 6. The payment during the suspension must meet the repeated limit.
	if report := discardBlocks(); len(report.Debits) != 7 || !slices.Equal(report.LostAccounts, []uint64{created.Account}) {
		t.Fatalf("the report is %+v, expected 7 debits and the lost account %d", report, created.Account)
	}
	requireOutcomes(t, ledger, "final", client.Transfer{From: 7, To: 12, Amount: 77})
	setLimit()
	c.RunCommand(t, "cluster", "reopen-shard", "0").RequireSuccess(t)

	// Steps 7 and 8.
	recreated, err := ledger.CreateAccount(t.Context(), client.NewAccount{Neighbor: 2})
	harness.RequireNoError(t, err)
	funding[0].To, spending[0].From, sweep[0].Force = recreated.Account, recreated.Account, true
	requireOutcomes(t, ledger, "final", internal...)
	requireOutcomes(t, ledger, "final", external...)
	requireOutcomes(t, ledger, "partly_lost", split...)
	requireOutcomes(t, ledger, "partly_lost", splitRefund...)
	requireOutcomes(t, ledger, "final partly_lost", group...)
	requireOutcomes(t, ledger, "partly_lost partly_lost", escrowGroup...)
	requireOutcomes(t, ledger, "final", escrowRefund...)
	requireOutcomes(t, ledger, "partly_lost", newPaymentRefund(escrowGroup[1], 10, 500))
	requireOutcomes(t, ledger, "final", funding...)
	requireOutcomes(t, ledger, "conflict", spending...)
	requireOutcomes(t, ledger, "final", sweep...)

	// Steps 9 to 11.
	missingCredit := requireOutcomes(t, ledger, "final", client.Transfer{From: 6, To: 8, Amount: 5})
	requireOutcomes(t, ledger, "final", newPaymentRefund(missingCredit[0], 8, 2))
	requireOutcomes(t, ledger, "final final", client.Transfer{From: 2, To: 4, Amount: 300}, client.Transfer{From: 2, To: 10, Amount: 80})
	requireOutcomes(t, ledger, "final", client.Transfer{From: recreated.Account, To: created.Account, Amount: 30, Force: true})

	requireNetBalances(t, ledger, []uint64{1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 14, 16, created.Account, recreated.Account}, map[uint64]int64{
		1: 50 + 7 + 100 + 30, 2: -70 - 400 - 80 - 40, 4: 70 - 50 + 300, 5: 3, 6: -15 + 2, 7: -77, 8: 5 - 2, 10: 80,
		14: -harness.InitialBalance, 16: harness.InitialBalance, created.Account: -harness.InitialBalance, recreated.Account: 10 - harness.InitialBalance,
	})
	requireOneEvent(t, c, split[0])
	c.RunCommand(t, "audit").RequireSuccess(t)
}

// This is the second example of "Lost blocks" in docs/runbook.md.
func TestLostBlocksRunbookSettlesLostAccountsAndRefunders(t *testing.T) {
	t.Parallel()
	c, ledger, discardBlocks := startBlockLoss(t)
	created, err := ledger.CreateAccount(t.Context(), client.NewAccount{Neighbor: 2})
	harness.RequireNoError(t, err)
	lost := created.Account
	funding := requireOutcomes(t, ledger, "final", client.Transfer{From: 2, To: lost, Amount: 1000})
	split := requireOutcomes(t, ledger, "final", client.NewSplit(lost, client.Credit{To: 1, Amount: 30}, client.Credit{To: 4, Amount: 70}))
	hold := requireOutcomes(t, ledger, "final", client.NewHold(lost, 7, 400, time.Time{}))
	capture := requireOutcomes(t, ledger, "final", client.NewFullCapture(client.Key{From: lost, ID: hold[0].ID}))
	voucherGroup := requireOutcomes(t, ledger, "final final", client.Transfer{From: 3, To: 9, Amount: 800, Linked: true}, client.Transfer{From: lost, To: 9, Amount: 200})
	refunded := client.NewSplit(5, client.Credit{To: 6, Amount: 300}, client.Credit{To: 8, Amount: 200})
	refunded.Refunder = 6
	refundedGroup := requireOutcomes(t, ledger, "final final", client.Transfer{From: 10, To: 12, Amount: 80, Linked: true}, refunded)
	firstRefund := requireOutcomes(t, ledger, "final", newPaymentRefund(refunded, 6, 100))
	secondRefund := requireOutcomes(t, ledger, "final", newPaymentRefund(refunded, 6, 400))

	// Steps 2 to 8.
	var listedAmount uint64
	for _, debit := range discardBlocks().Debits {
		if debit.ID == refunded.ID.String() && debit.To == refunded.Refunder {
			listedAmount += debit.Amount
		}
	}
	c.RunCommand(t, "cluster", "reopen-shard", "0").RequireSuccess(t)
	created, err = ledger.CreateAccount(t.Context(), client.NewAccount{Neighbor: 2})
	harness.RequireNoError(t, err)
	recreated := created.Account
	funding[0].To, split[0].From, hold[0].From, capture[0].From, voucherGroup[1].From = recreated, recreated, recreated, recreated, recreated
	requireOutcomes(t, ledger, "final", funding...)
	requireOutcomes(t, ledger, "partly_lost", split...)
	requireOutcomes(t, ledger, "partly_lost", hold...)
	requireOutcomes(t, ledger, "partly_lost", capture...)
	requireOutcomes(t, ledger, "hold_not_open", client.NewFullCapture(client.Key{From: recreated, ID: hold[0].ID}))
	requireOutcomes(t, ledger, "final conflict", voucherGroup...)
	requireOutcomes(t, ledger, "partly_lost partly_lost", refundedGroup...)
	requireOutcomes(t, ledger, "final final", firstRefund[0], secondRefund[0])

	// Steps 9 to 11.
	if original, err := ledger.GetTransfer(t.Context(), client.Key{From: lost, ID: voucherGroup[1].ID}); err != nil || original.Status != client.StatusFinal {
		t.Errorf("the lookup of the lost account's member is %+v with error %v, expected a final one", original, err)
	}
	requireOutcomes(t, ledger, "final final", client.Transfer{From: recreated, To: 4, Amount: 70}, client.Transfer{From: 10, To: 12, Amount: 80})
	requireOutcomes(t, ledger, "final", client.Transfer{From: 6, To: 5, Amount: listedAmount - 300, Force: true})
	requireOutcomes(t, ledger, "final", client.Transfer{From: 5, To: 8, Amount: 200})
	requireOutcomes(t, ledger, "final", client.Transfer{From: recreated, To: lost, Amount: 30 + 400 + 200, Force: true})

	requireNetBalances(t, ledger, []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 12, lost, recreated}, map[uint64]int64{
		1: 30, 2: -1000, 3: -800, 4: 70, 6: 300 - 500, 7: 400, 8: 200, 9: 1000, 10: -80, 12: 80, lost: -harness.InitialBalance, recreated: 300 - harness.InitialBalance,
	})
	requireOneEvent(t, c, refunded)
	c.RunCommand(t, "audit").RequireSuccess(t)
}
