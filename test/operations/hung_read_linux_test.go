package operations

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// Opening a named pipe blocks until a writer appears, as a read of a hung disk would.
func TestNodeWithAHungReadAnswersThroughAPeerAndIsNotReady(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shards: 1, Accounts: 10})
	transfer := client.Transfer{ID: client.NewID(), From: 1, To: 2, Amount: 5}
	harness.RequireFinal(t, cluster.NewClient(t), transfer)
	_, err := cluster.NewNodeClient(t, "node-2").GetAccount(t.Context(), 1)
	harness.RequireNoError(t, err)
	cluster.Stop(t)
	cluster.Reopen(t)

	hung := cluster.GetProcess("node-2")
	segments, err := filepath.Glob(filepath.Join(hung.DataDirectory, "shard-0000", "*.log"))
	harness.RequireNoError(t, err)
	for _, segment := range segments[:len(segments)-1] {
		harness.RequireNoError(t, os.Remove(segment))
		harness.RequireNoError(t, syscall.Mkfifo(segment, 0o600))
	}
	ledger := cluster.NewNodeClient(t, "node-2")
	receipts, err := ledger.GetTransfers(t.Context(), client.Key{From: transfer.From, ID: transfer.ID})
	if err != nil || receipts[0].Status != client.StatusFinal {
		t.Fatalf("the lookup returned %+v and error %v, expected a final receipt", receipts, err)
	}
	harness.WaitUntil(t, func() error {
		if _, err := hung.FetchMonitoringPage("/readyz"); err == nil {
			return errors.New("node-2 is ready, expected it to report its hung read")
		}
		return nil
	})
	harness.RequireFinal(t, ledger, client.Transfer{From: 1, To: 2, Amount: 1})
	hung.Kill(t)
}
