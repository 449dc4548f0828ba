package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestClusterRecoversFromLostManifestsStatesAndIndexTables(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	ledger := &backedUpLedger{Cluster: harness.Start(t, harness.Options{
		Shards: 2, Accounts: 10, InitialBalance: 1000, Provers: 1, Arguments: []string{"--history-location", directory, "--local-retention", "1s"},
	})}
	payAndExpire := func() {
		ledger.makePayments(t)
		waitForStatus(t, ledger.Cluster, func(status *pollardv1.GetStatusResponse) bool {
			return isSettled(status) && status.GetHistory().GetColdHeight() == status.GetHeight()
		})
	}
	payAndExpire()
	ledger.Stop(t)

	// The first manifest that has a block stays. It precedes every snapshot.
	objects, err := objectstore.Open(directory, 0)
	harness.RequireNoError(t, err)
	keptNumber, keptHeight := location.GetFirstManifestNumber(0)-1, uint64(0)
	for _, name := range listFiles(t, directory) {
		isManifest := strings.HasPrefix(name, "generations/0000000/manifests/") && strings.Count(name, "/") == 5 && !strings.Contains(name, ".")
		if isManifest && keptHeight == 0 {
			keptNumber++
			head, err := location.OpenManifest(t.Context(), objects, keptNumber)
			harness.RequireNoError(t, err)
			keptHeight = uint64(head.Height)
		} else if isManifest || strings.HasPrefix(name, "shards/") && (strings.Contains(name, "/state-") || strings.Contains(name, "-table-")) {
			harness.RequireNoError(t, os.Remove(filepath.Join(directory, name)))
		}
	}
	ledger.Reopen(t)
	ledger.RunCommand(t, "cluster", "set-history").RequireSuccess(t)
	timeout := "--timeout=" + harness.Timeout.String()
	ledger.RunCommand(t, "backup", "--to", directory, "--verify", timeout).RequireFailure(t, "shards/", "is missing")
	ledger.RunCommand(t, "backup", "--to", directory, "--verify", "--repair", timeout).RequireSuccess(t)
	ledger.requireFirstOutcomes(t)
	payAndExpire()
}
