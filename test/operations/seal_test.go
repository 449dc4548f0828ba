package operations

import (
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
			request := fmt.Sprintf(`{"transfers": [{"id": "%s", "from": 999999, "to": 1, "amount": 1}]}`, client.NewID())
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

func TestRestoreReplacesOnlyASilentClusterWhichThenSealsItself(t *testing.T) {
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
	harness.RunCommand(t, "restore", "--from", location, "--data-dir", t.TempDir()).RequireFailure(t, "pollard cluster seal", "--replaces-generation 0")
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

	// A restored cluster that is never started seals the original too.
	var unusedGeneration uint32
	output := harness.RunCommand(t, "restore", "--from", location, "--data-dir", t.TempDir(), "--base-port", "0", "--replaces-generation=0").RequireSuccess(t)
	_, err := fmt.Sscanf(output, "Restored height %d as generation %d", new(uint64), &unusedGeneration)
	harness.RequireNoError(t, err)
	original.Reopen(t)
	requireNoPayments(t, original.Cluster, "is sealed")
	original.RunCommand(t, "status").RequireFailure(t, fmt.Sprint("generation ", unusedGeneration))
	original.RunCommand(t, "cluster", "set-history", "--location", t.TempDir()).RequireFailure(t, "fenced this cluster for good")
	original.RunCommand(t, "cluster", "set-history", "--reclaim").RequireFailure(t, "no longer supported")
	original.RunCommand(t, "cluster", "seal").RequireFailure(t, "has replaced this cluster")
	if actual := original.exportAccounts(t, height); actual != accounts {
		t.Errorf("the sealed cluster has the accounts\n%s\nexpected\n%s", actual, accounts)
	}

	harness.RunCommand(t, "restore", "--from", location, "--data-dir", t.TempDir(), "--replaces-generation=0").RequireFailure(t, fmt.Sprint("--replaces-generation ", unusedGeneration))
	restored := &backedUpLedger{Cluster: restoreCluster(t, location, fmt.Sprint("--replaces-generation=", unusedGeneration)), transfers: original.transfers, receipts: original.receipts}
	restored.requireFirstOutcomes(t)
	restored.makePayments(t)
	status := waitForStatus(t, restored.Cluster, func(status *pollardv1.GetStatusResponse) bool {
		return isSettled(status) && len(status.GetProblems()) == 0
	})
	if status.GetGeneration() <= unusedGeneration || status.GetHistory().GetLocalRetention().AsDuration().Hours() != 30*24 {
		t.Errorf("the restored cluster has generation %d, history %v and problems %q", status.GetGeneration(), status.GetHistory(), status.GetProblems())
	}
	restored.RunCommand(t, "audit").RequireSuccess(t)
}

func TestRestoreAfterASealUnderLoadLosesNoFinalPayment(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	original := harness.Start(t, harness.Options{Shards: 2, Accounts: 10, InitialBalance: 1000, Provers: 1, Arguments: []string{"--history-location", location}})
	ledger := original.NewClient(t)
	var payers sync.WaitGroup
	var finalCount atomic.Int64
	var sent [8][]client.Transfer
	var receipts [8][]client.Receipt
	for index := range sent {
		payers.Go(func() {
			for {
				payment := client.Transfer{ID: client.NewID(), From: uint64(index + 1), To: uint64(index + 2), Amount: 1}
				receipt, err := ledger.Transfer(t.Context(), payment)
				if err != nil {
					return
				}
				sent[index], receipts[index] = append(sent[index], payment), append(receipts[index], receipt)
				finalCount.Add(1)
			}
		})
	}
	waitForStatus(t, original, func(*pollardv1.GetStatusResponse) bool { return finalCount.Load() >= int64(2*len(sent)) })
	output := original.RunCommand(t, "cluster", "seal", "--timeout="+harness.Timeout.String()).RequireSuccess(t)
	var height uint64
	_, err := fmt.Sscanf(output, "The chain is sealed at height %d", &height)
	harness.RequireNoError(t, err)

	// The sealed cluster goes on running.
	restored := &backedUpLedger{Cluster: restoreCluster(t, location)}
	payers.Wait()
	restored.transfers, restored.receipts = slices.Concat(sent[:]...), slices.Concat(receipts[:]...)
	restored.requireFirstOutcomes(t)
	restored.makePayments(t)
	harness.RunCommand(t, "restore", "--from", location, "--data-dir", t.TempDir()).RequireFailure(t, "--replaces-generation")
	requireNoPayments(t, original, "is sealed")
	if status := waitForStatus(t, original, (*pollardv1.GetStatusResponse).GetSealed); status.GetHeight() != height {
		t.Errorf("the sealed cluster has height %d, expected %d", status.GetHeight(), height)
	}
	waitForStatus(t, restored.Cluster, isSettled)
	restored.RunCommand(t, "audit").RequireSuccess(t)
}

func TestSealDropsAPendingPaymentAndAllowsNoRestoreAfterOneFromDisks(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	l := &loadedLedger{Cluster: harness.Start(t, harness.Options{Shards: 2, Accounts: 10, InitialBalance: 1000, Provers: 1, Arguments: []string{"--history-location", location}})}
	ledger := l.NewClient(t)
	harness.RequireFinal(t, ledger, client.Transfer{From: 1, To: 3, Amount: 1})
	l.GetProcess("prover-1").Kill(t)
	payment := client.Transfer{ID: client.NewID(), From: 1, To: 3, Amount: 1}
	receipts, err := ledger.CreateTransfers(t.Context(), []client.Transfer{payment}, client.SubmitOptions{WaitAccepted: true})
	harness.RequireNoError(t, err)
	lookup := fmt.Sprintf(`{"keys": [{"id": "%s", "from": 1, "epoch": %d}]}`, payment.ID, receipts[0].Epoch)
	requireAnswer(t, l.Cluster, "GetTransfers", lookup, "STATUS_ACCEPTED")
	l.RunCommand(t, "cluster", "seal", "--timeout="+harness.Timeout.String()).RequireSuccess(t)
	waitForAdmission(t, l.Cluster, "is sealed")
	requireAnswer(t, l.Cluster, "GetTransfers", lookup, "STATUS_DROPPED")
	l.KillAll(t)

	sourceFlags := []string{"--from-data-dir", l.Directory}
	l.replaceCluster(t, sourceFlags...)
	harness.RequireFinal(t, l.NewClient(t), payment)
	harness.RunCommand(t, "restore", "--from", location, "--data-dir", t.TempDir()).RequireFailure(t, "has already replaced generation 0")
	harness.RunCommand(t, append(sourceFlags, "restore", "--data-dir", t.TempDir(), "--replaces-generation=0")...).RequireFailure(t, "has since created generation")
	l.RunCommand(t, "cluster", "set-history", "--location", location).RequireSuccess(t)
	l.RunCommand(t, "backup", "--to", location, "--verify").RequireSuccess(t)
	waitForStatus(t, l.Cluster, isSettled)
}

func TestSealLeavesAnOpenEscrowToTheRestoredCluster(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	sealed := harness.Start(t, harness.Options{Shards: 2, Accounts: 10, InitialBalance: 1000, Provers: 1, Arguments: []string{"--history-location", location}})
	group := []client.Transfer{{ID: client.NewID(), From: 1, To: 3, Amount: 1, Linked: true}, {ID: client.NewID(), From: 2, To: 3, Amount: 1}}
	ledger := sealed.NewClient(t)
	sealed.OpenEscrows(t, ledger, group...)
	sealed.RunCommand(t, "cluster", "seal", "--timeout="+harness.Timeout.String()).RequireSuccess(t)
	waitForAdmission(t, sealed, "is sealed")
	harness.WaitUntil(t, func() error {
		answer, err := ledger.GetTransfer(t.Context(), client.Key{From: group[1].From, ID: group[1].ID})
		if err == nil && answer.Status != client.StatusUnknown {
			t.Fatalf("the remote member has the receipt %+v, expected no outcome", answer)
		}
		if err == nil && answer.Reason != "in_escrow" {
			return fmt.Errorf("the remote member has the receipt %+v, expected the reason in_escrow", answer)
		}
		return err
	})

	receipts, err := restoreCluster(t, location).NewClient(t).CreateTransfers(t.Context(), group, client.SubmitOptions{})
	harness.RequireNoError(t, err)
	for _, receipt := range receipts {
		if receipt.Status != client.StatusFinal {
			t.Errorf("the resend to the restored cluster has the receipt %+v, expected a final one", receipt)
		}
	}
}
