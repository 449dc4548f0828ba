package wallet

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/google/uuid"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
	"github.com/pollard-pay/pollard/test/harness"
)

// These are the accounts of the recipes in docs/linked-transfers.md.
const groupWallet, groupVoucher, groupMerchant = 1, 2, 3

// groupTest has a cluster on which those recipes have run.
type groupTest struct {
	assetTest
	openingBalance uint64
	// voucherKey is that of the first recipe's remote member, and escrow the account through which it has paid.
	voucherKey client.Key
	escrow     uint64
}

func TestLinkedGroupsAcrossShards(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Accounts: 8, Shards: assetShardCount, Arguments: []string{"--asset=PHP", "--scale=2"}})
	g := &groupTest{
		assetTest: assetTest{T: t, cluster: cluster, ledger: cluster.NewClient(t)}, openingBalance: cluster.Genesis.GetUniformBalance(),
		voucherKey: client.Key{From: groupVoucher, ID: uuid.MustParse("0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8f02")},
		escrow:     uint64(block.NewEscrowAccountID(1, block.GenesisAsset, assetShardCount)),
	}
	// The second run only repeats the first one's receipts.
	for range 2 {
		cluster.RunRecipes(t, "linked-transfers.md")
	}
	ids, err := g.ledger.FindAccounts(t.Context(), "customer-1/PTS")
	harness.RequireNoError(t, err)
	g.requireBalance(ids[0], "PTS", 2000)
	g.requireBalance(groupMerchant, "PHP", g.openingBalance+1000)
	g.checkRefund()
	g.checkEvidence()
	g.checkRejections()
	g.checkBadGroups()
	g.checkStatements()
	g.checkGroupsBehindAnUnknownPayer()
	g.checkEveryHeight()
	g.checkClosureWithOpenEscrow()
	g.checkRestoreWithOpenEscrow()
}

func (g *groupTest) checkRefund() {
	refund := client.Transfer{Kind: client.KindRefund, From: groupMerchant, To: groupVoucher, Amount: 150, PaymentID: g.voucherKey.ID}
	receipts := g.submit(refund, refund)
	g.requireReceipt(receipts[0], client.StatusFinal, "", "")
	g.requireReceipt(receipts[1], client.StatusRejected, "exceeds_payment", "")
	records, err := g.ledger.DescribeTransfers(g.Context(), g.voucherKey)
	harness.RequireNoError(g, err)
	if record := records[0]; record.Status != client.StatusFinal || record.Shard != 1 || record.Transfer.To != groupMerchant || *record.RefundedAmount != 150 {
		g.Errorf("the lookup gives %+v, expected the payout on shard 1 with 150 refunded", record)
	}
	harness.RequireNoError(g, g.ledger.Call(g.Context(), func(ctx context.Context, connection *connect.Client) error {
		trace, err := pollardv1connect.NewLedgerServiceClient(connection).TraceTransfer(ctx, &pollardv1.TraceTransferRequest{Id: g.voucherKey.ID.String(), From: groupVoucher})
		if payments := trace.GetPayments(); err == nil && (len(payments) != 1 || payments[0].To != groupMerchant || payments[0].ConsumedIn == nil || trace.Block.Shard != 1) {
			g.Errorf("the trace is {%v}, expected one consumed payment to the merchant, from a block of shard 1", trace)
		}
		return err
	}))
}

func (g *groupTest) checkEvidence() {
	message, err := g.ledger.GetPayeeEvidence(g.Context(), g.voucherKey, groupMerchant, nil)
	harness.RequireNoError(g, err)
	anchor, err := g.ledger.GetChain(g.Context(), &message.AnchorHeight)
	harness.RequireNoError(g, err)
	chainHash, err := hex.DecodeString(anchor.GetChainHash())
	harness.RequireNoError(g, err)
	fact, err := evidence.Verify(message.Data, block.Hash(chainHash))
	harness.RequireNoError(g, err)
	if operation := fact.Operation; operation.Result != block.ResultOK || operation.To != groupMerchant || operation.Details.GroupHash != (block.GroupHash{}) {
		g.Errorf("the evidence shows %+v with %+v, expected the payout without its group's hash", operation, operation.Details)
	}
}

func (g *groupTest) checkRejections() {
	for poorIndex := range 3 {
		group := []client.Transfer{
			{From: groupWallet, To: groupMerchant, Amount: 1, Linked: true}, {From: groupVoucher, To: groupMerchant, Amount: 1, Linked: true},
			{From: 4, To: groupMerchant, Amount: 1},
		}
		group[poorIndex].Amount = 2 * g.openingBalance
		for index, receipt := range g.submit(group...) {
			reason := "linked_operation_failed"
			if index == poorIndex {
				reason = "insufficient_funds"
			}
			g.requireReceipt(receipt, client.StatusRejected, reason, "")
		}
	}
	g.requireBalance(groupWallet, "PHP", g.openingBalance-1300)
	g.requireBalance(groupVoucher, "PHP", g.openingBalance-50)
	g.requireBalance(groupMerchant, "PHP", g.openingBalance+850)
	g.requireBalance(g.escrow, "PHP", 0)
}

func (g *groupTest) checkBadGroups() {
	first := client.Transfer{From: groupWallet, To: groupMerchant, Amount: 1, Linked: true}
	for _, receipt := range g.submit(first, client.Transfer{Kind: client.KindHold, From: groupVoucher, To: groupMerchant, Amount: 1}) {
		g.requireReceipt(receipt, client.StatusRefused, "invalid", "kind hold is not allowed for a linked transfer from 2")
	}
	changed := client.Transfer{ID: g.voucherKey.ID, From: groupVoucher, To: groupMerchant, Amount: 200, ExternalID: "order-17"}
	receipts := g.submit(first, changed)
	g.requireReceipt(receipts[0], client.StatusRejected, "linked_operation_failed", "")
	g.requireReceipt(receipts[1], client.StatusRefused, "conflict", "")
	cancelled, err := g.ledger.CancelTransfers(g.Context(), g.voucherKey)
	harness.RequireNoError(g, err)
	g.requireReceipt(cancelled[0], client.StatusFinal, "", "")
	// The first payer does not exist, so the shard returns the escrow at once.
	first.From = 101
	receipts = g.submit(first, client.Transfer{From: groupVoucher, To: groupMerchant, Amount: 5})
	g.requireReceipt(receipts[0], client.StatusRefused, "unknown_account", "from 101")
	g.requireReceipt(receipts[1], client.StatusRejected, "linked_operation_failed", "")
	g.requireBalance(groupVoucher, "PHP", g.openingBalance-50)
}

func (g *groupTest) checkGroupsBehindAnUnknownPayer() {
	receipts := g.submit(
		client.Transfer{From: 101, To: 7, Amount: 1, Linked: true}, client.Transfer{From: 5, To: 7, Amount: 1},
		client.Transfer{From: 5, To: 7, Amount: 1, Linked: true}, client.Transfer{From: 6, To: 7, Amount: 1},
	)
	g.requireReceipt(receipts[0], client.StatusRefused, "unknown_account", "from 101")
	g.requireReceipt(receipts[2], client.StatusRefused, "linked_operation_failed", "account 101 does not exist")
	g.requireReceipt(receipts[3], client.StatusRejected, "linked_operation_failed", "")
	g.requireBalance(6, "PHP", g.openingBalance)
}

func (g *groupTest) checkStatements() {
	requireEntries := func(request *pollardv1.ListEntriesRequest, expected ...string) {
		g.Helper()
		var actual []string
		for entry, err := range g.ledger.IterateEntries(g.Context(), request) {
			harness.RequireNoError(g, err)
			actual = append(actual, strings.ReplaceAll(fmt.Sprint(entry.Kind, " ", entry.Amount, " ", entry.Counterparty), fmt.Sprint(g.escrow), "escrow"))
		}
		if !slices.Equal(actual, expected) {
			g.Errorf("the statement of {%v} is %q, expected %q", request, actual, expected)
		}
	}
	requireEntries(&pollardv1.ListEntriesRequest{Account: groupMerchant, ExternalId: new("order-17")}, "KIND_TRANSFER 800 1", "KIND_TRANSFER 200 2", "KIND_REFUND -150 2")
	requireEntries(&pollardv1.ListEntriesRequest{Account: g.escrow, Id: new(g.voucherKey.ID.String())}, "KIND_ESCROW 200 2", "KIND_TRANSFER -200 3")
	requireEntries(&pollardv1.ListEntriesRequest{Account: groupVoucher}, "KIND_ESCROW -200 escrow", "KIND_REFUND 150 3",
		"KIND_ESCROW -1 escrow", "KIND_RETURN_ESCROW 1 escrow", "KIND_ESCROW -1 escrow", "KIND_RETURN_ESCROW 1 escrow", "KIND_ESCROW -5 escrow", "KIND_RETURN_ESCROW 5 escrow")
}

// checkEveryHeight requires that the feed, the export and the totals agree, also while money is in escrow. The first payer's shard
// has no account in PTS.
func (g *groupTest) checkEveryHeight() {
	last := g.submit(client.Transfer{From: 8, To: 4, Amount: 1})[0]
	var events []*pollardv1.TransferEvent
	ctx, cancel := context.WithCancel(g.Context())
	defer cancel()
	err := g.ledger.WatchTransfers(ctx, &pollardv1.WatchTransfersRequest{FromHeight: new(uint64(1))}, func(response *pollardv1.WatchTransfersResponse) error {
		events = append(events, response.Events...)
		if slices.ContainsFunc(response.Events, func(event *pollardv1.TransferEvent) bool { return event.Height >= last.Height }) {
			cancel()
		}
		return nil
	})
	if !errors.Is(err, context.Canceled) {
		g.Fatal(err)
	}
	changes, escrowHeightCount := map[uint64]int64{}, 0
	for height := uint64(1); height <= last.Height; height++ {
		for ; len(events) > 0 && events[0].Height == height; events = events[1:] {
			transfer, debited := events[0].Transfer, events[0].Transfer.From
			if events[0].EscrowAccount != nil {
				debited = events[0].GetEscrowAccount()
			}
			changes[debited] -= int64(transfer.Amount)
			changes[transfer.To] += int64(transfer.Amount)
		}
		var exportedSum, totalSum, systemSum int64
		_, err := g.ledger.ExportAccounts(g.Context(), &height, func(accounts []client.Account) error {
			for _, account := range accounts {
				net, expected := int64(account.Balance)-int64(account.Overdrawn), changes[account.ID]
				if account.ID <= 8 {
					expected += int64(g.openingBalance)
				}
				exportedSum += net
				if net != expected {
					g.Errorf("account %d has %d at height %d, but the feed gives %d", account.ID, net, height, expected)
				}
			}
			return nil
		})
		harness.RequireNoError(g, err)
		totals, err := g.ledger.GetTotals(g.Context(), &pollardv1.GetTotalsRequest{Height: &height})
		harness.RequireNoError(g, err)
		for _, total := range totals.Totals {
			totalSum, systemSum = totalSum+int64(total.Balance)-int64(total.Overdrawn), systemSum+int64(total.SystemBalance)
		}
		if supply := int64(g.cluster.Genesis.GetSupply()); exportedSum != supply || totalSum != supply {
			g.Errorf("at height %d the export sums to %d and the totals to %d, expected %d", height, exportedSum, totalSum, supply)
		}
		if systemSum > 0 {
			escrowHeightCount++
		}
	}
	if escrowHeightCount == 0 {
		g.Error("no height has money in escrow")
	}
}

// checkClosureWithOpenEscrow tries to close an account whose whole balance is in escrow.
func (g *groupTest) checkClosureWithOpenEscrow() {
	const payer = 8
	account, err := g.ledger.GetAccount(g.Context(), payer)
	harness.RequireNoError(g, err)
	remote := client.Transfer{ID: client.NewID(), From: payer, To: 7, Amount: account.Balance}
	g.cluster.OpenEscrows(g, g.ledger, client.Transfer{ID: client.NewID(), From: 5, To: 7, Amount: 1, Linked: true}, remote)
	closure := client.FreezeChange{ID: client.NewID(), Account: payer}
	_, answer := harness.PostJSON(g, g.cluster.ClientConfig.Endpoints[0], g.cluster.ClientConfig.Token, "CloseAccounts",
		fmt.Sprintf(`{"changes": [{"id": %q, "account": %d}]}`, closure.ID, payer))
	if !strings.Contains(answer, "in escrow on shard 1") {
		g.Fatalf("the closure has the answer %s, expected a refusal that names the escrow", answer)
	}
	_, err = g.ledger.CancelTransfers(g.Context(), client.Key{From: payer, ID: remote.ID})
	harness.RequireNoError(g, err)
	receipt, _ := g.ledger.CloseAccount(g.Context(), closure)
	g.requireReceipt(receipt, client.StatusRejected, "account_not_empty", "")
}

// checkRestoreWithOpenEscrow backs up between the two steps of two groups. After the restore, a resend pays one, and the other is
// returned without a caller.
func (g *groupTest) checkRestoreWithOpenEscrow() {
	newGroup := func(amount uint64, lifetime time.Duration) []client.Transfer {
		return []client.Transfer{
			{ID: client.NewID(), From: 5, To: 7, Amount: amount, Linked: true}, {ID: client.NewID(), From: 6, To: 7, Amount: amount, ExpiresAt: time.Now().Add(lifetime)},
		}
	}
	resent, abandoned := newGroup(10, time.Hour), newGroup(300, 10*time.Second)
	g.cluster.OpenEscrows(g, g.ledger, slices.Concat(resent, abandoned)...)

	location, directory := filepath.Join(g.TempDir(), "backup"), filepath.Join(g.TempDir(), "restored")
	g.cluster.RunCommand(g, "backup", "--to", location).RequireSuccess(g)
	g.cluster.Stop(g)
	harness.RunCommand(g, "restore", "--from", location, "--data-dir", directory, "--base-port=0", "--replaces-generation=0").RequireSuccess(g)
	g.cluster = harness.Open(g, directory)
	g.ledger = g.cluster.NewClient(g)

	for _, receipt := range g.submit(resent...) {
		g.requireReceipt(receipt, client.StatusFinal, "", "")
	}
	returned, err := g.ledger.WaitForOutcome(g.Context(), client.Key{From: 6, ID: abandoned[1].ID})
	harness.RequireNoError(g, err)
	g.requireReceipt(returned, client.StatusRejected, "expired", "")
	records, err := g.ledger.DescribeTransfers(g.Context(), returned.Key())
	harness.RequireNoError(g, err)
	if shown := records[0].Transfer; shown == nil || shown.Kind != abandoned[1].Kind || shown.To != 7 || shown.Amount != 300 {
		g.Errorf("the lookup of the expired member has the transfer %+v, expected %+v", shown, abandoned[1])
	}
	errFound := errors.New("the feed has the event")
	watch := &pollardv1.WatchTransfersRequest{FromHeight: &returned.Height, Accounts: []uint64{6}, IncludeRejected: true}
	err = g.ledger.WatchTransfers(g.Context(), watch, func(response *pollardv1.WatchTransfersResponse) error {
		if len(response.GetEvents()) == 0 {
			return nil
		}
		if event := response.GetEvents()[0]; event.GetReason() != "expired" || event.GetTransfer().GetTo() != 7 || event.GetTransfer().GetAmount() != 300 {
			return fmt.Errorf("the first event is {%v}, expected the expired member", event)
		}
		return errFound
	})
	if !errors.Is(err, errFound) {
		g.Error(err)
	}
	g.requireBalance(6, "PHP", g.openingBalance-10)
	g.requireBalance(7, "PHP", g.openingBalance+20)
	g.requireBalance(g.escrow, "PHP", 0)
	g.cluster.RunCommand(g, "audit").RequireSuccess(g)
}
