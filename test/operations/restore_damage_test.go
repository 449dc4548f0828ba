package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/uuid"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

func listObjects(t *testing.T, location, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(location, pattern))
	if len(paths) == 0 {
		t.Fatalf("%s has no object %s, with error %v", location, pattern, err)
	}
	return paths
}

// removeChunks removes those that start at height.
func removeChunks(t *testing.T, location string, height uint64) {
	t.Helper()
	for _, path := range listObjects(t, location, fmt.Sprintf("blocks/*/%06d-*", height)) {
		harness.RequireNoError(t, os.Remove(path))
	}
}

func TestSealAndRestoreNoticeAChunkThatIsMissingBelowTheSnapshot(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	l := startLoadedLedger(t, harness.Options{})
	l.ordered = l.load.Finish(t)
	l.RunCommand(t, "backup", "--to", location).RequireSuccess(t)
	chunk := listObjects(t, location, "blocks/*/000001-*")[0]
	l.payAndUpload(t, location)
	l.RunCommand(t, "cluster", "set-history", "--location", location).RequireSuccess(t)
	waitForStatus(t, l.Cluster, func(status *pollardv1.GetStatusResponse) bool {
		return isSettled(status) && status.GetHistory().GetSnapshotHeight() > 0
	})

	harness.RequireNoError(t, os.Remove(chunk))
	l.RunCommand(t, "cluster", "seal", commandTimeout).RequireFailure(t, filepath.Base(chunk)+" is missing", "--repair")
	l.RunCommand(t, "backup", "--to", location, "--repair").RequireSuccess(t)
	if output := l.RunCommand(t, "cluster", "seal", commandTimeout).RequireSuccess(t); !strings.Contains(output, "No chunk is missing") {
		t.Errorf("the output after the repair is %q, expected the result of the check", output)
	}

	l.KillAll(t)
	removeChunks(t, location, 1)
	result, _ := l.runRestore(t, "--from", location)
	result.RequireFailure(t, "is missing", "--from-data-dir", "--without-cluster")
	l.replaceCluster(t, "--from", location, "--from-data-dir", l.Directory)
	l.requireEveryOutcome(t)
	l.RunCommand(t, "backup", "--to", location, "--repair", "--verify").RequireSuccess(t)
	l.RunCommand(t, "audit").RequireSuccess(t)
}

func TestRestoreDiscardsAboveAGapAfterLostHistory(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	l := startLoadedLedger(t, harness.Options{Arguments: []string{"--history-location", location}})
	l.ordered = l.load.Finish(t)
	l.RunCommand(t, "archive", "--to", location, "--older-than", "0s").RequireSuccess(t)
	l.payAndUpload(t, location)
	l.RunCommand(t, "archive", "--to", location, "--older-than", "0s").RequireSuccess(t)
	ledger := l.NewClient(t)
	kept := harness.RequireFinal(t, ledger, client.Transfer{From: 4, To: 8, Amount: 1})
	height := waitForStatus(t, l.Cluster, isSettled).GetHeight()
	harness.RequireFinal(t, ledger, client.Transfer{From: 4, To: 8, Amount: 1})
	waitForStatus(t, l.Cluster, isSettled)
	l.KillAll(t)
	removeChunks(t, location, 1)
	harness.RunCommand(t, "backup", "--to", location, "--repair", "--without-cluster").RequireFailure(t, "are lost")
	removeChunks(t, location, height+1)

	result, _ := l.runRestore(t, "--from", location)
	result.RequireFailure(t, fmt.Sprintf("--discard-above %d ", height))
	l.replaceCluster(t, "--from", location, fmt.Sprint("--discard-above=", height))
	later := harness.RequireFinal(t, l.NewClient(t), client.Transfer{From: 4, To: 8, Amount: 2})
	l.RunCommand(t, "backup", "--to", location, "--verify").RequireSuccess(t)
	l.Stop(t)
	l.replaceCluster(t, "--from", location)
	receipts, err := l.NewClient(t).GetTransfers(t.Context(), kept.Key(), later.Key())
	if err != nil || receipts[0].Status != client.StatusFinal || receipts[1].Status != client.StatusFinal {
		t.Errorf("after another restore the payments are %v with error %v, expected both to be final", receipts, err)
	}
}

func TestRestoreWithoutTheRandomIDsOfLostBlocksPaysNoneAgain(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	cluster := harness.Start(t, harness.Options{Shards: 1, Accounts: 10, InitialBalance: 1000, Provers: 1, Arguments: []string{"--history-location", location}})
	newPayment := func(id uuid.UUID) client.Transfer { return client.Transfer{ID: id, From: 1, To: 2, Amount: 1} }
	payAndExpire := func(payment client.Transfer) {
		harness.RequireFinal(t, cluster.NewClient(t), payment)
		cluster.RunCommand(t, "archive", "--to", location, "--older-than", "0s").RequireSuccess(t)
	}
	lost, kept := newPayment(uuid.UUID{0xaa, 6: 0x40, 8: 0x80}), newPayment(uuid.UUID{0xbb, 6: 0x40, 8: 0x80})
	for _, payment := range []client.Transfer{lost, kept, newPayment(client.NewID()), newPayment(client.NewID())} {
		payAndExpire(payment)
	}
	cluster.KillAll(t)
	removeChunks(t, location, 1)
	harness.RequireNoError(t, os.Remove(listObjects(t, location, "shards/0000/ids-1-1-table-*")[0]))
	harness.RunCommand(t, "backup", "--to", location, "--repair", "--without-cluster").RequireFailure(t, "are lost")
	harness.RunCommand(t, "restore", "--from", location, "--data-dir", t.TempDir(), "--replaces-generation=0").RequireFailure(t, "--discard-lost-history")

	// The second restore starts from a snapshot of the first restored cluster.
	flags := []string{"--replaces-generation=0", "--discard-lost-history"}
	for restoreIndex := range 2 {
		cluster = restoreCluster(t, location, flags...)
		payAndExpire(newPayment(client.NewID()))
		if receipt := harness.RequireFinal(t, cluster.NewClient(t), kept); receipt.Height != 2 {
			t.Errorf("the resend of a kept payment gives %s, expected height 2", receipt)
		}
		cluster.RunCommand(t, "transfer", "--from=1", "--to=2", "--amount=1", "--id", lost.ID.String(), "--timeout=3s").RequireFailure(t)
		accounts, err := cluster.NewClient(t).GetAccounts(t.Context(), 1)
		if expected := 995 - restoreIndex; err != nil || fmt.Sprint(accounts[0].Balance) != fmt.Sprint(expected) {
			t.Fatalf("the payer is %+v with error %v, expected a balance of %d", accounts, err, expected)
		}
		waitForStatus(t, cluster, isSettled)
		flags = []string{cluster.FormatReplacementFlag(t)}
		cluster.Stop(t)
	}
}

func TestRestoredClusterContinuesALocationWithDamagedManifests(t *testing.T) {
	t.Parallel()
	const manifestPattern = "generations/*/manifests/*/*/*"
	location := t.TempDir()
	l := startLoadedLedger(t, harness.Options{Arguments: []string{"--history-location", location}})
	l.RunCommand(t, "archive", "--to", location, "--older-than", "0s").RequireSuccess(t)
	l.ordered = l.load.Finish(t)
	waitForStatus(t, l.Cluster, isSettled)
	intact := listObjects(t, location, manifestPattern)
	l.payAndUpload(t, location)
	waitForStatus(t, l.Cluster, isSettled)
	l.KillAll(t)
	for _, path := range listObjects(t, location, manifestPattern) {
		if !slices.Contains(intact, path) {
			harness.RequireNoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
		}
	}

	readOnlyCopy := restoreCluster(t, location, "--read-only")
	readOnlyCopy.RunCommand(t, "audit").RequireSuccess(t)
	readOnlyCopy.Stop(t)
	l.replaceCluster(t, "--from", location)
	l.requireEveryOutcome(t)
	l.payAndUpload(t, location)
	waitForStatus(t, l.Cluster, isSettled)
	l.RunCommand(t, "audit").RequireSuccess(t)
}

func TestRestoreClaimsASealedLocationThatNoBlockNames(t *testing.T) {
	t.Parallel()
	for _, isCopy := range []bool{false, true} {
		t.Run(fmt.Sprint("isCopy=", isCopy), func(t *testing.T) {
			t.Parallel()
			location, source := t.TempDir(), t.TempDir()
			cluster := harness.Start(t, harness.Options{Shards: 1, Accounts: 10, InitialBalance: 1000, Provers: 1})
			harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{ID: client.NewID(), From: 1, To: 2, Amount: 1})
			cluster.RunCommand(t, "cluster", "set-history", "--location", location).RequireSuccess(t)
			if isCopy {
				cluster.RunCommand(t, "backup", "--to", location).RequireSuccess(t)
				cluster.KillAll(t)
				harness.RequireNoError(t, os.CopyFS(source, os.DirFS(location)))
				cluster.Reopen(t)
			} else {
				cluster.RunCommand(t, "backup", "--to", source).RequireSuccess(t)
			}
			cluster.RunCommand(t, "cluster", "seal").RequireSuccess(t)
			cluster.KillAll(t)
			harness.RunCommand(t, "restore", "--from", source, "--data-dir", t.TempDir(), "--replaces-generation=0").RequireSuccess(t)
			harness.RunCommand(t, "restore", "--from", location, "--data-dir", t.TempDir()).RequireFailure(t, "a restore has already replaced generation 0")
		})
	}
}

func TestRestoreFollowsAMoveOfTheLocation(t *testing.T) {
	t.Parallel()
	former, present, backup := t.TempDir(), t.TempDir(), t.TempDir()
	cluster := harness.Start(t, harness.Options{Shards: 1, Accounts: 10, InitialBalance: 1000, Provers: 1, Arguments: []string{"--history-location", former}})
	harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{ID: client.NewID(), From: 1, To: 2, Amount: 1})
	for _, target := range []string{former, backup} {
		cluster.RunCommand(t, "backup", "--to", target).RequireSuccess(t)
	}
	cluster.RunCommand(t, "cluster", "set-history", "--location", present).RequireSuccess(t)
	cluster.RunCommand(t, "cluster", "seal").RequireSuccess(t)
	cluster.KillAll(t)
	harness.RunCommand(t, "restore", "--from", backup, "--data-dir", t.TempDir(), "--replaces-generation=0").RequireSuccess(t)
	harness.RunCommand(t, "restore", "--from", present, "--data-dir", t.TempDir()).RequireFailure(t, "a restore has already replaced generation 0")
	harness.RunCommand(t, "restore", "--from", former, "--data-dir", t.TempDir(), "--replaces-generation=0").RequireFailure(t, "a restore has since created")
}
