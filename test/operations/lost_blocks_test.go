package operations

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/tools/sink/sinktest"
	"github.com/pollard-pay/pollard/test/harness"
)

// lossReport is a file of `pollard cluster recover --discard-lost-blocks`.
type lossReport struct {
	Shard       uint32 `json:"shard"`
	FirstNumber uint64 `json:"first_number"`
	LastNumber  uint64 `json:"last_number"`
	FirstHeight uint64 `json:"first_height"`
	Debits      []struct {
		ID     string `json:"id"`
		To     uint64 `json:"to"`
		Amount uint64 `json:"amount"`
	} `json:"debits"`
	NewDebts []struct {
		Account uint64 `json:"account"`
		After   uint64 `json:"after"`
	} `json:"new_debts"`
	LostAccounts   []uint64 `json:"lost_accounts"`
	ClosedAccounts []uint64 `json:"closed_accounts"`
}

func readLossReport(t *testing.T, directory string) (report lossReport) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "lost-blocks-*.json"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("the reports are %v with error %v, expected one", paths, err)
	}
	encoded, err := os.ReadFile(paths[0])
	harness.RequireNoError(t, errors.Join(err, json.Unmarshal(encoded, &report)))
	return report
}

// waitForLossEvent reads the feed from fromHeight up to the first KIND_LOST_BLOCKS, which must start its response.
func waitForLossEvent(t *testing.T, ledger *client.Client, fromHeight uint64) (loss *pollardv1.LossEvent) {
	errFound := errors.New("the event is found")
	err := ledger.WatchTransfers(t.Context(), &pollardv1.WatchTransfersRequest{FromHeight: &fromHeight}, func(response *pollardv1.WatchTransfersResponse) error {
		for index, event := range response.GetEvents() {
			loss = event.GetLoss()
			if event.GetTransfer().GetKind() == client.KindLostBlocks {
				if index > 0 {
					t.Errorf("the loss follows %d events in its response, which a consumer that stops at the loss would miss", index)
				}
				return errFound
			}
		}
		return nil
	})
	if !errors.Is(err, errFound) {
		t.Fatalf("the feed from height %d ends with %v, expected a loss", fromHeight, err)
	}
	return loss
}

// requireNetBalances requires that each account's balance less its debt is its opening balance plus its element of changes.
func requireNetBalances(t *testing.T, ledger *client.Client, ids []uint64, changes map[uint64]int64) {
	t.Helper()
	accounts, err := ledger.GetAccounts(t.Context(), ids...)
	harness.RequireNoError(t, err)
	for _, account := range accounts {
		if actual, expected := int64(account.Balance)-int64(account.Overdrawn), harness.InitialBalance+changes[account.ID]; actual != expected {
			t.Fatalf("account %d has the net balance %d, expected %d", account.ID, actual, expected)
		}
	}
}

// requireSurvivors requires that exactly the payments of report's blocks that were rejected or internal are lost, and returns those.
// It adds the others to changes.
func requireSurvivors(t *testing.T, ledger *client.Client, payments []harness.Payment, report lossReport, changes map[uint64]int64) (lost []harness.Payment) {
	t.Helper()
	var keys []client.Key
	for _, payment := range payments {
		keys = append(keys, payment.Receipt.Key())
	}
	lookups, err := ledger.GetTransfers(t.Context(), keys...)
	harness.RequireNoError(t, err)
	isListed := map[string]bool{}
	for _, debit := range report.Debits {
		isListed[debit.ID] = true
	}
	for index, payment := range payments {
		transfer, expected, actual := payment.Transfer, payment.Receipt, lookups[index]
		isInLostBlock := expected.Shard == report.Shard && expected.Number >= report.FirstNumber && expected.Number <= report.LastNumber
		switch isLost := isInLostBlock && (expected.Status != client.StatusFinal || transfer.From%2 == transfer.To%2); {
		case isLost && actual.IsOrdered(), !isLost && (actual.Status != expected.Status || actual.Height != expected.Height):
			t.Fatalf("the payment %+v had %s and now has %s, after the loss of blocks %d to %d", transfer, expected, actual, report.FirstNumber, report.LastNumber)
		case isListed[expected.ID.String()] != (isInLostBlock && !isLost):
			t.Fatalf("the report is wrong about the payment %+v with %s", transfer, expected)
		case isLost:
			lost = append(lost, payment)
		case actual.Status == client.StatusFinal:
			changes[transfer.From] -= int64(transfer.Amount)
			changes[transfer.To] += int64(transfer.Amount)
		}
	}
	return lost
}

func TestShardContinuesAfterTheLossOfItsNodesAndItsLastBlocks(t *testing.T) {
	t.Parallel()
	location, reportDirectory := filepath.Join(t.TempDir(), "location"), t.TempDir()
	c := harness.Start(t, harness.Options{Accounts: 200, Shards: 2, Nodes: 6, Arguments: []string{"--history-location", location}})
	ledger, accounts := c.NewClient(t), make([]uint64, 190)
	for index := range accounts {
		accounts[index] = uint64(index + 1)
	}
	load := &dropFreeLoad{Load: harness.StartLoad(t, ledger, accounts), ledger: ledger, accounts: accounts}
	var lostNames []string
	load.waitForStatus(t, "an upload", func(status *pollardv1.GetStatusResponse) bool {
		lostNames = nil
		for _, replica := range status.GetShards()[0].GetReplicas() {
			lostNames = append(lostNames, replica.GetNode())
		}
		return status.GetHistory().GetUploadedHeight() > 0
	})
	recoverArguments := []string{"cluster", "recover", "--lost", strings.Join(lostNames, ","), "--discard-lost-blocks", "--report-dir", reportDirectory}
	c.RunCommand(t, recoverArguments...).RequireFailure(t, "answers")
	c.RunCommand(t, "cluster", "reopen-shard", "0").RequireFailure(t, "has lost no block")

	// Even accounts are on shard 0. The debtor pays shard 1 from money whose arrival is lost.
	const funder, debtor, splitter, neighbor, swept, remotePayer, remotePayee = 192, 194, 196, 198, 200, 197, 199
	unblock := blockLocation(t, location)
	load.WaitForProgress(t)
	harness.RequireFinal(t, ledger, client.Transfer{From: funder, To: debtor, Amount: 70})
	harness.RequireFinal(t, ledger, client.Transfer{From: debtor, To: remotePayee, Amount: harness.InitialBalance + 50})
	split := client.NewSplit(splitter, client.Credit{To: neighbor, Amount: 5}, client.Credit{To: remotePayee, Amount: 7})
	split.ID = harness.RequireFinal(t, ledger, split).ID
	harness.RequireFinal(t, ledger, client.Transfer{From: swept, To: funder, Amount: harness.InitialBalance})
	_, err := ledger.CloseAccount(t.Context(), client.FreezeChange{Account: swept})
	harness.RequireNoError(t, err)
	created, err := ledger.CreateAccount(t.Context(), client.NewAccount{Neighbor: funder})
	harness.RequireNoError(t, err)
	// Shard 0 has the reservations of some of these, and shard 1 every account.
	var uniqueAccounts []client.NewAccount
	for index := range 8 {
		uniqueAccounts = append(uniqueAccounts, client.NewAccount{Reference: fmt.Sprint("customer-", index), Unique: true, Neighbor: remotePayer})
	}
	uniqueReceipts, err := ledger.CreateAccounts(t.Context(), uniqueAccounts)
	harness.RequireNoError(t, err)
	harness.RequireFinal(t, ledger, client.Transfer{From: remotePayer, To: created.Account, Amount: 3})
	load.WaitForProgress(t)
	topic := sinktest.StartKafka(t)
	copyEvents(t, c, topic, readFeedEvents(t, c, 1))
	for _, name := range lostNames {
		c.GetProcess(name).Kill(t)
	}
	foundDisk := filepath.Join(t.TempDir(), "found")
	harness.RequireNoError(t, os.Rename(c.GetProcess(lostNames[0]).DataDirectory, foundDisk))
	unblock()
	harness.RequireFinal(t, ledger, client.Transfer{From: remotePayer, To: funder, Amount: 11})
	changes := map[uint64]int64{funder: 11, debtor: -harness.InitialBalance - 50, splitter: -7, remotePayer: -14, remotePayee: harness.InitialBalance + 57}

	c.RunCommand(t, recoverArguments[:4]...).RequireFailure(t, "--discard-lost-blocks")
	c.RunCommand(t, recoverArguments...).RequireSuccess(t)
	c.RunCommand(t, recoverArguments...).RequireSuccess(t)
	report := readLossReport(t, reportDirectory)
	if !slices.Equal(report.LostAccounts, []uint64{created.Account}) || !strings.Contains(fmt.Sprint(report.NewDebts), fmt.Sprintf("{%d 50}", debtor)) {
		t.Errorf("the report has the lost accounts %v and the debts %v, expected %d and 50 of %d", report.LostAccounts, report.NewDebts, created.Account, debtor)
	}
	if !slices.Equal(report.ClosedAccounts, []uint64{swept}) {
		t.Errorf("the report has the closed accounts %v, expected %d", report.ClosedAccounts, swept)
	}
	for _, name := range lostNames {
		c.RunCommand(t, "cluster", "replace", name, "--config", c.AddProcess(t, wire.RoleNode, name).Directory).RequireSuccess(t)
	}
	waitForStatusText(t, c, "reopen-shard 0")
	_, err = ledger.FreezeAccount(t.Context(), client.FreezeChange{Account: neighbor})
	harness.RequireNoError(t, err)
	c.RunCommand(t, "cluster", "reopen-shard", "0").RequireSuccess(t)
	c.RunCommand(t, "cluster", "reopen-shard", "0").RequireSuccess(t)
	load.WaitForProgress(t)

	payments, ids := load.Finish(t), slices.Concat(load.accounts, []uint64{funder, debtor, splitter, neighbor, swept, remotePayer, remotePayee})
	lost := requireSurvivors(t, ledger, payments, report, changes)
	requireNetBalances(t, ledger, ids, changes)
	if len(lost) == 0 || len(report.Debits) < 3 {
		t.Errorf("%d payments are lost and %d recovered, expected some of each", len(lost), len(report.Debits))
	}
	if receipt, _ := ledger.Transfer(t.Context(), split); receipt.Status != client.StatusRefused || receipt.Reason != "partly_lost" {
		t.Errorf("the resent split has %s, expected partly_lost", receipt)
	}
	if err := ledger.Call(t.Context(), func(ctx context.Context, connection *connect.Client) error {
		_, err := pollardv1connect.NewLedgerServiceClient(connection).TraceTransfer(ctx, &pollardv1.TraceTransferRequest{Id: split.ID.String(), From: splitter})
		return err
	}); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("the trace of the split returns %v, expected a refusal instead of an empty list of payments", err)
	}
	if account, err := ledger.GetAccount(t.Context(), created.Account); err != nil || !account.Closed || account.Balance != 3 {
		t.Errorf("the lost account is %+v with error %v, expected a closed one with the credit of shard 1", account, err)
	}
	if next, err := ledger.CreateAccount(t.Context(), client.NewAccount{Neighbor: funder}); err != nil || next.Account <= created.Account {
		t.Errorf("the next account has %s with error %v, expected an ID above %d", next, err, created.Account)
	}
	for index, request := range uniqueAccounts {
		request.Neighbor = funder
		ids, findErr := ledger.FindAccounts(t.Context(), request.Reference)
		repeated, err := ledger.CreateAccount(t.Context(), request)
		harness.RequireNoError(t, errors.Join(findErr, err))
		if expected := uniqueReceipts[index].Account; ids[0] != expected || repeated.Account != expected {
			t.Errorf("%s names account %d, and its creation returns %d, expected %d", request.Reference, ids[0], repeated.Account, expected)
		}
	}
	if _, err := ledger.GetAccountsAt(t.Context(), created.Height, funder); err == nil || !strings.Contains(err.Error(), "lost") {
		t.Errorf("a read at a lost height returns %v, expected a refusal", err)
	}
	if loss := waitForLossEvent(t, ledger, 1); loss.GetShard() != 0 || loss.GetFirstHeight() != report.FirstHeight {
		t.Errorf("the feed has the loss %v, expected shard 0 from height %d", loss, report.FirstHeight)
	}

	lossName := requireLoss(t, c, topic, fmt.Sprintf("shard 0 has lost its blocks from height %d on, so its delivered events of heights %[1]d to", report.FirstHeight))
	copyEvents(t, c, topic, readFeedEvents(t, c, 1), "--accept-loss", lossName)

	// Every payment is sent again, and only the lost ones execute.
	var transfers []client.Transfer
	for _, payment := range payments {
		payment.Transfer.ID = payment.Receipt.ID
		transfers = append(transfers, payment.Transfer)
	}
	resends, err := ledger.CreateTransfers(t.Context(), transfers, client.SubmitOptions{})
	harness.RequireNoError(t, err)
	for index, resend := range resends {
		if transfer := transfers[index]; resend.Status == client.StatusFinal && slices.ContainsFunc(lost, func(p harness.Payment) bool { return p.Receipt.ID == resend.ID }) {
			changes[transfer.From] -= int64(transfer.Amount)
			changes[transfer.To] += int64(transfer.Amount)
		} else if !resend.IsOrdered() {
			t.Fatalf("the resent payment %+v has %s, expected it to be ordered", transfer, resend)
		}
	}
	requireNetBalances(t, ledger, ids, changes)

	if output := c.RunCommand(t, "audit").RequireSuccess(t); !strings.Contains(output, fmt.Sprintf("blocks %d to %d of shard 0 are lost", report.FirstNumber, report.LastNumber)) {
		t.Errorf("the audit prints %q, expected the lost blocks", output)
	}
	c.RunCommand(t, "backup", "--to", location, "--verify").RequireSuccess(t)
	c.KillAll(t)
	earlierDirectory := filepath.Join(t.TempDir(), "earlier")
	harness.RunCommand(t, "restore", "--from", location, "--data-dir", earlierDirectory, "--base-port=0", "--read-only", fmt.Sprint("--height=", created.Height)).RequireSuccess(t)

	// A disk with the original bodies turns up.
	restored := &loadedLedger{Cluster: c}
	// Shard 1 may have consumed the resent credits in a block that the location lacks.
	sourceNames := []string{"orderer-1", "node-1", "node-2", "node-3", "node-4", "node-5", "node-6"}
	restored.replaceCluster(t, append(restored.formatSourceFlags(sourceNames...), "--from-data-dir", foundDisk, "--from", location)...)
	requireNetBalances(t, restored.NewClient(t), ids, changes)
	harness.RequireFinal(t, restored.NewClient(t), client.Transfer{From: funder, To: remotePayee, Amount: 1})
	restored.RunCommand(t, "audit").RequireSuccess(t)
}
