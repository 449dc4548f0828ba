package operations

import (
	"fmt"
	"os"
	"testing"

	"github.com/pollard-pay/pollard/internal/tools/sink/sinktest"
	"github.com/pollard-pay/pollard/test/harness"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// The sink follows the first restored generation. The second is restored from a backup of generation 0, whose heights all three share.
func TestKnownBugSinkKeepsSharedHeightsAfterARestoreFromAnOlderBackup(t *testing.T) {
	t.Parallel()
	server, location, olderLocation := sinktest.StartKafka(t), t.TempDir(), t.TempDir()
	original := &backedUpLedger{Cluster: harness.Start(t, harness.Options{Shards: 2, Accounts: 10, InitialBalance: 1000})}
	original.makePayments(t)
	backupHeight := original.writeBackup(t, location).Height
	original.Stop(t)
	harness.RequireNoError(t, os.CopyFS(olderLocation, os.DirFS(location)))

	first := &backedUpLedger{Cluster: restoreCluster(t, location, original.FormatReplacementFlag(t))}
	first.makePayments(t)
	copyEvents(t, first.Cluster, server, readFeedEvents(t, first.Cluster, 1))
	chain, err := first.NewClient(t).GetChain(t.Context(), nil)
	harness.RequireNoError(t, err)
	first.Stop(t)

	generation := chain.GetGeneration() + 1
	second := restoreCluster(t, olderLocation, first.FormatReplacementFlag(t), fmt.Sprint("--generation=", generation))
	if name, expected := requireLoss(t, second, server, "are lost"), fmt.Sprintf("restore-%d-%d", generation, backupHeight+1); name != expected {
		err = fmt.Errorf("the sink reports the loss %s, expected %s", name, expected)
	}
	knownbug.ExpectFailure(t, `the loss restore-\d+-1,`, err)
}
