package operations

import (
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// waitForStatus returns the first status that isReached accepts.
func waitForStatus(t testing.TB, cluster *harness.Cluster, isReached func(*pollardv1.GetStatusResponse) bool) (status *pollardv1.GetStatusResponse) {
	t.Helper()
	ledger := cluster.NewClient(t)
	harness.WaitUntil(t, func() (err error) {
		if status, err = ledger.GetStatus(t.Context()); err == nil && !isReached(status) {
			return fmt.Errorf("height is %d, history is %v, problems are %q", status.GetHeight(), status.GetHistory(), status.GetProblems())
		}
		return err
	})
	return status
}

// isSettled reports whether the location has every block, and no block is about to follow.
func isSettled(status *pollardv1.GetStatusResponse) bool {
	return status.GetHistory().GetVerified() && status.GetHistory().GetUploadedHeight() == status.GetHeight() && status.GetInTransit() == 0
}

// waitForAdmission waits until every node answers a payment with expected.
func waitForAdmission(t *testing.T, cluster *harness.Cluster, expected string) {
	t.Helper()
	for _, endpoint := range cluster.ClientConfig.Endpoints {
		harness.WaitUntil(t, func() error {
			// The account does not exist, so the request changes nothing while it is still admitted.
			request := fmt.Sprintf(`{"transfers": [{"id": "%s", "from": 1, "to": 999999, "amount": 1}]}`, client.NewID())
			if _, body := harness.PostJSON(t, endpoint, cluster.ClientConfig.Token, "CreateTransfers", request); !strings.Contains(body, expected) {
				return fmt.Errorf("%s answers %s, expected %q", endpoint, body, expected)
			}
			return nil
		})
	}
}

func requireNoPayments(t *testing.T, cluster *harness.Cluster, expected string) {
	t.Helper()
	waitForAdmission(t, cluster, expected)
	cluster.RunCommand(t, "transfer", "--from", "1", "--to", "2", "--amount", "1").RequireFailure(t, expected)
}

func listFiles(t *testing.T, directory string) (paths []string) {
	t.Helper()
	harness.RequireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, _ fs.DirEntry, err error) error {
		paths = append(paths, path)
		return err
	}))
	return paths
}

func TestRestoreTakesTheLocationOverOnlyFromASilentCluster(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	original := &backedUpLedger{Cluster: harness.Start(t, harness.Options{Shards: 2, Accounts: 10, InitialBalance: 1000})}
	waitForStatusText(t, original.Cluster, "no problems", "no backup").RequireSuccess(t)
	original.makePayments(t)
	original.writeBackup(t, location)
	original.makePayments(t)
	original.RunCommand(t, "cluster", "set-history", "--location", "s3:/ledger/history").RequireFailure(t, "mistyped")
	original.RunCommand(t, "cluster", "set-history", "--location", location, "--local-retention", "30d").RequireSuccess(t)
	original.makePayments(t)
	height := waitForStatus(t, original.Cluster, isSettled).GetHeight()
	accounts := original.exportAccounts(t, height)
	harness.RunCommand(t, "restore", "--from", location, "--data-dir", t.TempDir(), "--replaces-generation=0").RequireFailure(t, "live cluster", "--read-only")
	if summary := original.writeBackup(t, location); summary.Height != height {
		t.Errorf("the backup is at height %d, expected %d", summary.Height, height)
	}
	original.Stop(t)

	files := listFiles(t, location)
	drill := &backedUpLedger{Cluster: restoreCluster(t, location, "--read-only")}
	requireNoPayments(t, drill.Cluster, "read-only copy")
	drill.RunCommand(t, "backup", "--to", location).RequireFailure(t, "read-only copy")
	if actual := drill.exportAccounts(t, height); actual != accounts || !slices.Equal(listFiles(t, location), files) {
		t.Fatalf("the read-only copy has changed the location, or has the accounts\n%s\nexpected\n%s", actual, accounts)
	}
	drill.Stop(t)

	// A restored cluster that is never started fences the original until the operator reclaims the location.
	var unusedGeneration uint32
	output := harness.RunCommand(t, "restore", "--from", location, "--data-dir", t.TempDir(), "--base-port", "0", "--replaces-generation=0").RequireSuccess(t)
	_, err := fmt.Sscanf(output, "Restored height %d as generation %d", new(uint64), &unusedGeneration)
	harness.RequireNoError(t, err)
	original.Reopen(t)
	requireNoPayments(t, original.Cluster, "taken this ledger over")
	original.RunCommand(t, "status").RequireFailure(t)
	original.RunCommand(t, "cluster", "set-history", "--location", t.TempDir()).RequireFailure(t, "--reclaim")
	original.RunCommand(t, "cluster", "set-history", "--reclaim").RequireSuccess(t)
	waitForAdmission(t, original.Cluster, "unknown_account")
	original.makePayments(t)
	waitForStatus(t, original.Cluster, isSettled)
	original.KillAll(t)

	restored := &backedUpLedger{Cluster: restoreCluster(t, location, fmt.Sprint("--replaces-generation=", unusedGeneration)), transfers: original.transfers, receipts: original.receipts}
	restored.requireFirstOutcomes(t)
	restored.makePayments(t)
	status := waitForStatus(t, restored.Cluster, func(status *pollardv1.GetStatusResponse) bool {
		return isSettled(status) && len(status.GetProblems()) == 0
	})
	if status.GetGeneration() <= unusedGeneration || status.GetHistory().GetLocalRetention().AsDuration().Hours() != 30*24 {
		t.Errorf("the restored cluster has generation %d, history %v and problems %q", status.GetGeneration(), status.GetHistory(), status.GetProblems())
	}
	original.Reopen(t)
	requireNoPayments(t, original.Cluster, "taken this ledger over")
	original.RunCommand(t, "cluster", "set-history", "--reclaim").RequireFailure(t, "diverged")
	original.RunCommand(t, "cluster", "set-history", "--reclaim", "--location", t.TempDir()).RequireFailure(t, "has fenced this cluster")
	restored.RunCommand(t, "audit").RequireSuccess(t)
}
