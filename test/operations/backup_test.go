package operations

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/gateway/admin"
	"github.com/pollard-pay/pollard/test/harness"
)

// backedUpLedger is a cluster with a record of the payments that it made.
type backedUpLedger struct {
	*harness.Cluster
	transfers []client.Transfer
	receipts  []client.Receipt
}

// makePayments pays across shards from the accounts 1 to 4, and adds one rejection.
func (l *backedUpLedger) makePayments(t *testing.T) {
	t.Helper()
	transfers := []client.Transfer{{ID: client.NewID(), From: 1, To: 3, Amount: 1 << 60}}
	for from := uint64(1); from <= 4; from++ {
		transfers = append(transfers, client.Transfer{ID: client.NewID(), From: from, To: from + 1, Amount: 10 * from, Reference: "order"})
	}
	receipts, err := l.NewClient(t).CreateTransfers(t.Context(), transfers, client.SubmitOptions{})
	if err != nil || receipts[0].Status != client.StatusRejected ||
		slices.ContainsFunc(receipts[1:], func(receipt client.Receipt) bool { return receipt.Status != client.StatusFinal }) {
		t.Fatalf("receipts are %v, with error %v", receipts, err)
	}
	l.transfers, l.receipts = append(l.transfers, transfers...), append(l.receipts, receipts...)
}

type backupSummary struct {
	Height        uint64 `json:"height"`
	NewBlockCount uint64 `json:"new_block_count"`
}

func (l *backedUpLedger) writeBackup(t *testing.T, location string) (summary backupSummary) {
	t.Helper()
	output := l.RunCommand(t, "backup", "--to", location, "--verify", "--json").RequireSuccess(t)
	harness.RequireNoError(t, json.Unmarshal([]byte(output), &summary))
	return summary
}

func (l *backedUpLedger) exportAccounts(t *testing.T, height uint64) string {
	t.Helper()
	return l.RunCommand(t, "export", "--height", fmt.Sprint(height)).RequireSuccess(t)
}

// requireFirstOutcomes resends every recorded payment and requires its first outcome.
func (l *backedUpLedger) requireFirstOutcomes(t *testing.T) {
	t.Helper()
	receipts, err := l.NewClient(t).CreateTransfers(t.Context(), l.transfers, client.SubmitOptions{})
	if err != nil || !slices.Equal(receipts, l.receipts) {
		t.Fatalf("resent payments have receipts %v and error %v, expected %v", receipts, err, l.receipts)
	}
}

// restoreAndContinue replaces the cluster with one that is restored from a backup of its current height. If the
// nodes upload to location, they may store some or all of the later blocks before the next backup does.
func (l *backedUpLedger) restoreAndContinue(t *testing.T, location string, hasUploader bool) {
	t.Helper()
	height := l.writeBackup(t, location).Height
	expectedAccounts, old := l.exportAccounts(t, height), l.Cluster
	l.Stop(t)
	directory := filepath.Join(t.TempDir(), "restored")
	arguments := []string{"restore", "--from", location, "--data-dir", directory, "--base-port", "0", old.FormatReplacementFlag(t)}
	harness.RunCommand(t, append(arguments, "--height", fmt.Sprint(height+1))...).RequireFailure(t, "above the backup's height")
	harness.RunCommand(t, arguments...).RequireSuccess(t)
	harness.RunCommand(t, arguments...).RequireFailure(t, "already exists")
	harness.RunCommand(t, "node", "--config", filepath.Join(directory, "config", "node-1"),
		"--data-dir", old.LoadDirectory(t).GetDataDirectory("node-1")).RequireFailure(t, "cluster")

	l.Cluster = harness.Open(t, directory)
	if accounts := l.exportAccounts(t, height); accounts != expectedAccounts {
		t.Fatalf("restored accounts are\n%s\nexpected\n%s", accounts, expectedAccounts)
	}
	l.requireFirstOutcomes(t)
	l.makePayments(t)
	l.RunCommand(t, "audit").RequireSuccess(t)
	chain, err := l.NewClient(t).GetChain(t.Context(), nil)
	harness.RequireNoError(t, err)
	paidHeight := chain.GetHeight()
	summary := l.writeBackup(t, location)
	laterCount := summary.Height - height
	if paidHeight <= height || summary.Height < paidHeight || summary.NewBlockCount > laterCount || !hasUploader && summary.NewBlockCount != laterCount {
		t.Fatalf("the restored cluster's backup is %+v, expected only the blocks above height %d, up to at least %d", summary, height, paidHeight)
	}
}

func TestUpRefusesTheDirectoryOfARestoreThatFoundNoBackup(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "restored")
	harness.RunCommand(t, "restore", "--from", t.TempDir(), "--data-dir", directory).RequireFailure(t, "holds no backup")
	harness.RunCommand(t, "up", "--data-dir", directory, "--base-port=0").RequireFailure(t, "repeat 'pollard restore'")
}

func TestRestoreFromDirectoryWithImportedGenesis(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	genesisFile, location := filepath.Join(t.TempDir(), "accounts.csv"), t.TempDir()
	harness.RequireNoError(t, os.WriteFile(genesisFile, []byte("reference,shard,balance\na,1,900\nb,0,800\nc,1,700\nd,0,600\ne,1,0\n"), 0o600))
	harness.RunCommand(t, "restore", "--from", location, "--data-dir", t.TempDir()).RequireFailure(t, "holds no backup")
	l := &backedUpLedger{Cluster: harness.Start(t, harness.Options{Shards: 2, GenesisFile: genesisFile})}
	l.writeBackup(t, location)
	l.makePayments(t)
	l.Stop(t)
	l.Reopen(t) // A restart seals the first log segment.
	l.makePayments(t)
	l.makePayments(t) // The first segment may hold an unordered body with the number of the next block.
	l.RunCommand(t, "archive", "--to", location, "--older-than", "0s").RequireSuccess(t)
	harness.WaitUntil(t, func() error {
		segments, err := filepath.Glob(filepath.Join(l.Directory, "data", "node-*", "shard-*", "00000001.log"))
		if len(segments) > 0 {
			return fmt.Errorf("the archived segments %v still exist", segments)
		}
		return err
	})
	l.makePayments(t)
	l.RunCommand(t, "audit", "--archive", location).RequireSuccess(t)
	l.restoreAndContinue(t, location, true)
	// The ledger began after version 4, as its archived first block shows, so a reference with several Unicode forms needs no load.
	if ids, err := l.NewClient(t).FindAccounts(t.Context(), "d", "abs\u00e9nt"); err != nil || !slices.Equal(ids, []uint64{4, 0}) {
		t.Errorf("the imported references name the accounts %v with error %v, expected 4 and none", ids, err)
	}
	if blocks, err := os.Stat(filepath.Join(location, "blocks")); err != nil || blocks.Mode().Perm() != 0o700 {
		t.Errorf("the backup's blocks are %v with error %v, expected mode 0700", blocks, err)
	}
}

// TestRestoreToTopologyWithCreditsInFlight restores the first block alone, whose credits no shard has consumed.
func TestRestoreToTopologyWithCreditsInFlight(t *testing.T) {
	t.Parallel()
	l := &backedUpLedger{Cluster: harness.Start(t, harness.Options{Shards: 2, Accounts: 10, InitialBalance: 1000})}
	location, directory := t.TempDir(), filepath.Join(t.TempDir(), "restored")
	_, err := l.NewClient(t).Transfer(t.Context(), client.Transfer{From: 7, To: 8, Amount: 250})
	harness.RequireNoError(t, err)
	l.makePayments(t)
	l.writeBackup(t, location)
	l.Stop(t)
	basePort, err := config.FindFreePorts(30)
	harness.RequireNoError(t, err)
	topology := writeDeploymentTopology(t, t.TempDir(), basePort, 1)
	harness.RunCommand(t, "restore", "--from", location, "--data-dir", directory, "--height", "1", "--topology", topology, "--replaces-generation=0").RequireSuccess(t)
	restored := harness.Deploy(t, directory)
	ledger := restored.NewClient(t)
	harness.WaitUntil(t, func() error {
		accounts, err := ledger.GetAccounts(t.Context(), 8, 5)
		if err == nil && (accounts[0].Balance != 1250 || accounts[0].Incoming != 0 || accounts[1].Balance != 1000) {
			return fmt.Errorf("accounts are %+v, expected the first payment consumed and no other", accounts)
		}
		return err
	})
	restored.RunCommand(t, "audit").RequireSuccess(t)
	restored.RunCommand(t, "backup", "--to", location).RequireFailure(t, "diverged")
}

func TestArchiveFreesNodesAndKeepsIDs(t *testing.T) {
	t.Parallel()
	l, location := &backedUpLedger{Cluster: harness.Start(t, harness.Options{Shards: 2, Accounts: 10, InitialBalance: 1000})}, t.TempDir()
	l.makePayments(t)
	l.Stop(t)
	l.Reopen(t) // A restart seals the first log segment.
	l.makePayments(t)
	height := l.writeBackup(t, location).Height
	l.makePayments(t)
	oldAccounts := l.exportAccounts(t, height)
	err := l.NewClient(t).Call(t.Context(), func(ctx context.Context, connection *connect.Client) error {
		request := &pollardv1.SetArchiveRequest{Location: location, Height: height, ChainHash: "00"}
		return admin.CallAtConfigVersion(ctx, func(ctx context.Context) error {
			_, err := pollardv1connect.NewBackupServiceClient(connection).SetArchive(ctx, request)
			return err
		})
	})
	if connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Fatalf("SetArchive with a wrong chain hash returned %v, expected failed_precondition", err)
	}
	l.RunCommand(t, "archive", "--to", location, "--height", fmt.Sprint(height)).RequireSuccess(t)
	harness.WaitUntil(t, func() error {
		segments, err := filepath.Glob(filepath.Join(l.Directory, "data", "node-*", "shard-*", "*.log"))
		if len(segments) == 0 || slices.ContainsFunc(segments, func(path string) bool { return filepath.Base(path) == "00000001.log" }) {
			return fmt.Errorf("segments are %v, expected all but the first", segments)
		}
		return err
	})

	// An empty node can no longer replay the history, so it copies a checkpoint.
	emptied := l.GetProcess("node-1")
	emptied.Kill(t)
	emptied.EraseData(t)
	emptied.Start(t)
	l.WaitUntilReady(t)

	ledger := l.NewClient(t)
	l.requireFirstOutcomes(t)
	if payee, err := ledger.GetAccount(t.Context(), 5); err != nil || payee.Balance != 1000+3*40 {
		t.Fatalf("the payee is %+v with error %v, expected exactly 3 payments of 40", payee, err)
	}
	if accounts := l.exportAccounts(t, height); accounts != oldAccounts {
		t.Fatalf("accounts at the archived height are\n%s\nexpected\n%s", accounts, oldAccounts)
	}
	l.RunCommand(t, "audit").RequireSuccess(t)
	l.RunCommand(t, "audit", "--archive", location).RequireSuccess(t)
	l.RunCommand(t, "backup", "--to", t.TempDir(), "--verify").RequireSuccess(t)
	l.restoreAndContinue(t, location, true)
}
