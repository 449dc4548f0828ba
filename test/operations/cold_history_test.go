package operations

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// expireAll waits until every block so far is cold, and returns the height.
func expireAll(t testing.TB, cluster *harness.Cluster) uint64 {
	t.Helper()
	return waitForStatus(t, cluster, func(status *pollardv1.GetStatusResponse) bool {
		return isSettled(status) && status.GetHistory().GetColdHeight() == status.GetHeight()
	}).GetHeight()
}

// waitForDeletion waits until no replica has its first log segment.
func waitForDeletion(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		segments, err := filepath.Glob(filepath.Join(cluster.Directory, "data", "node-*", "shard-*", "00000001.log"))
		if len(segments) > 0 {
			return fmt.Errorf("the segments %v still exist", segments)
		}
		return err
	})
}

// readHistory returns the output of every kind of read up to height, by command.
func (l *backedUpLedger) readHistory(t *testing.T, height uint64, at time.Time) map[string]string {
	t.Helper()
	payment, outputs := l.transfers[2], map[string]string{}
	for _, command := range []string{
		fmt.Sprint("statement 2 --height ", height), fmt.Sprint("statement 3 --height ", height),
		"export --height 0", "export --height 1", fmt.Sprint("export --height ", height), "export --until " + at.Format(time.RFC3339Nano),
		fmt.Sprintf("receipt --from %d --id %s", payment.From, payment.ID),
	} {
		outputs[command] = l.RunCommand(t, strings.Fields(command)...).RequireSuccess(t)
	}
	// The feed ends with a whole response, whose last event has the cursor.
	events := strings.SplitAfter(l.RunCommand(t, "watch", "--from-height=1", "--count=8").RequireSuccess(t), "\n")
	outputs["watch"] = strings.Join(events[:7], "")
	for method, request := range map[string]string{
		"GetTransferEvidence": fmt.Sprintf(`{"from": %d, "id": "%s", "anchorHeight": %d}`, payment.From, payment.ID, height),
		"ListRawBlocks":       fmt.Sprintf(`{"fromHeight": 1, "limit": %d}`, height),
	} {
		status, body := harness.PostJSON(t, l.ClientConfig.Endpoints[0], l.ClientConfig.Token, method, request)
		outputs[method] = body
		if status != 200 {
			t.Fatalf("%s %s gives %s", method, request, body)
		}
	}
	return outputs
}

func checkColdHistory(t *testing.T, location string) {
	l := &backedUpLedger{Cluster: harness.Start(t, harness.Options{Shards: 2, Accounts: 10, InitialBalance: 1000, Arguments: []string{"--history-location", location}})}
	l.makePayments(t)
	at := time.Now()
	l.makePayments(t)
	height := waitForStatus(t, l.Cluster, isSettled).GetHeight()
	expected, refundedCount := l.readHistory(t, height, at), 0
	requireSameHistory := func(stage string) {
		t.Helper()
		for command, actual := range maps.All(l.readHistory(t, height, at)) {
			if actual != expected[command] {
				t.Fatalf("%s, %q gives\n%s\nexpected\n%s", stage, command, actual, expected[command])
			}
		}
		l.requireFirstOutcomes(t)
		// The payment of 40 covers four of these refunds.
		payment := l.transfers[4]
		refund := client.Transfer{ID: client.NewID(), Kind: client.KindRefund, From: payment.To, To: payment.From, Amount: 10, PaymentID: payment.ID}
		receipts, err := l.NewClient(t).CreateTransfers(t.Context(), []client.Transfer{refund}, client.SubmitOptions{})
		refundedCount++
		if err != nil || receipts[0].Status != client.StatusFinal {
			t.Fatalf("%s, refund %d has the receipts %v and error %v", stage, refundedCount, receipts, err)
		}
	}

	l.Stop(t)
	l.Reopen(t, "--history-location", location) // A restart seals the first log segment.
	l.makePayments(t)
	l.RunCommand(t, "archive", "--to", location, "--height", fmt.Sprint(height)).RequireSuccess(t)
	requireSameHistory("after archiving")
	l.RunCommand(t, "cluster", "set-history", "--local-retention", "0s").RequireSuccess(t)
	expireAll(t, l.Cluster)
	waitForDeletion(t, l.Cluster)
	l.RunCommand(t, "cluster", "set-history", "--location", t.TempDir()).RequireFailure(t, "copy all its objects")
	requireSameHistory("after the deletion")

	for _, name := range []string{"node-1", "orderer-1", "node-2", "orderer-2"} {
		process := l.GetProcess(name)
		process.Kill(t)
		process.EraseData(t)
		process.Start(t)
		l.WaitUntilReady(t)
		waitForStatus(t, l.Cluster, func(status *pollardv1.GetStatusResponse) bool { return len(status.GetProblems()) == 0 })
	}
	requireSameHistory("after disks were replaced")
	expireAll(t, l.Cluster)
	l.KillAll(t)

	l.Cluster = restoreCluster(t, location, "--replaces-generation=0")
	requireSameHistory("after a restore")
	payment := l.transfers[4]
	excess := client.Transfer{ID: client.NewID(), Kind: client.KindRefund, From: payment.To, To: payment.From, Amount: 1, PaymentID: payment.ID}
	if receipts, err := l.NewClient(t).CreateTransfers(t.Context(), []client.Transfer{excess}, client.SubmitOptions{}); err != nil || receipts[0].Reason != "exceeds_payment" {
		t.Fatalf("a refund above the payment has the receipts %v and error %v", receipts, err)
	}
	expireAll(t, l.Cluster)
	l.RunCommand(t, "audit").RequireSuccess(t)
	l.RunCommand(t, "backup", "--to", location, "--verify").RequireSuccess(t)
}

func TestColdHistoryInDirectory(t *testing.T) {
	t.Parallel()
	checkColdHistory(t, t.TempDir())
}

func TestColdHistoryInS3(t *testing.T) {
	startSeaweedFS(t)
	checkColdHistory(t, "s3://ledger/history")
}

// TestReleaseFixtureHistoryMovesToItsBackup continues a backup of an earlier release, and restores from the first snapshot.
func TestReleaseFixtureHistoryMovesToItsBackup(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, fixture releaseFixture) {
		cluster, location := harness.Open(t, fixture.directory), filepath.Join(fixture.directory, "backup")
		cluster.RunCommand(t, "cluster", "set-history", "--location", location, "--local-retention", "0s").RequireSuccess(t)
		expireAll(t, cluster)
		cluster.Stop(t)
		fixture.checkCluster(t, restoreCluster(t, location, "--replaces-generation=0"))
	})
}

// TestVerifyFindsSnapshotObjectsThatACopyLacks guards the move of a location, after which the copy has the only index of old IDs.
func TestVerifyFindsSnapshotObjectsThatACopyLacks(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	cluster := harness.Start(t, harness.Options{Shards: 2, Accounts: 10, Arguments: []string{"--history-location", location, "--local-retention=0s"}})
	for range 2 {
		harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{From: 1, To: 3, Amount: 1})
		expireAll(t, cluster)
	}
	cluster.Stop(t)
	copied := filepath.Join(t.TempDir(), "copy")
	harness.RequireNoError(t, os.CopyFS(copied, os.DirFS(location)))
	cluster.Reopen(t)
	cluster.RunCommand(t, "backup", "--to", copied, "--verify").RequireSuccess(t)

	for _, pattern := range []string{"shards/0001/state-1-*", "shards/0001/state-2-*", "shards/0001/ids-1-1-table-*", "shards/0001/history-2-2-table-*", "snapshots/*/000001-*"} {
		paths, err := filepath.Glob(filepath.Join(copied, pattern))
		if err != nil || len(paths) == 0 {
			t.Fatalf("no object matches %s, with error %v", pattern, err)
		}
		for _, path := range paths {
			harness.RequireNoError(t, os.Rename(path, path+".absent"))
		}
		cluster.RunCommand(t, "backup", "--to", copied, "--verify").RequireFailure(t, strings.TrimSuffix(filepath.Base(pattern), "*"))
		for _, path := range paths {
			harness.RequireNoError(t, os.Rename(path+".absent", path))
		}
	}
}
