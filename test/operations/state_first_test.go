package operations

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// stateFirstEdits make a history of seconds count as a long one, and take seconds to copy.
var stateFirstEdits = []harness.Edit{
	{File: "cluster/daemon/node.go", Search: "import (", Replacement: `import ("github.com/pollard-pay/pollard/internal/shard/replica"; "github.com/pollard-pay/pollard/internal/shard/store";`},
	{
		File: "cluster/daemon/node.go", Search: "node.New(node.Options{",
		Replacement: "node.New(node.Options{Tuning: replica.Tuning{RepairGap: 1, ChunkBytes: 256, " +
			"Store: store.Tuning{StateFirstBytes: 1, SegmentBytes: 8000, MemtableEntries: 500, SnapshotEntries: 1000}},",
	},
}

func waitForLogMessage(t *testing.T, process *harness.Process, message string, expectedCount int) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		if count := strings.Count(process.ReadLogTail(math.MaxInt), message); count < expectedCount {
			return fmt.Errorf("%s has logged %q %d times, expected %d", process.Name, message, count, expectedCount)
		}
		return nil
	})
}

func TestStateFirstCopiesSurviveCrashesUnderLoad(t *testing.T) {
	c := harness.StartWithBinary(t, harness.BuildWithEdits(t, stateFirstEdits), harness.Options{Shards: 1, Accounts: 1000})
	ledger, accounts := c.NewClient(t), c.AllocateAccounts(200)
	earlyLoad := harness.StartLoad(t, ledger, accounts)
	for range 4 {
		earlyLoad.WaitForProgress(t)
	}
	payments := earlyLoad.Finish(t)
	load := harness.StartLoad(t, ledger, accounts)

	// Each node in turn loses its disk, so that in the end every block has come through both copies.
	for _, name := range []string{"node-1", "node-2", "node-3"} {
		node := c.GetProcess(name)
		node.Kill(t)
		node.EraseData(t)
		node.Start(t)
		waitForLogMessage(t, node, "copying a peer's history in the background", 1)
		node.Restart(t)
		load.WaitForProgress(t)
		c.WaitUntilReady(t)
		harness.WaitUntil(t, func() error {
			if status, err := ledger.GetStatus(t.Context()); err != nil || len(status.GetProblems()) > 0 {
				return fmt.Errorf("the problems are %q with error %v, expected none", status.GetProblems(), err)
			}
			return nil
		})
		waitForLogMessage(t, node, "installing the store with the copied history", 1)
	}

	resends := make([]client.Transfer, len(payments))
	for index, payment := range payments {
		resends[index] = payment.Transfer
		resends[index].ID = payment.Receipt.ID
	}
	receipts, err := ledger.CreateTransfers(t.Context(), resends, client.SubmitOptions{})
	harness.RequireNoError(t, err)
	for index, receipt := range receipts {
		if expected := payments[index].Receipt; receipt.Status != expected.Status || receipt.Height != expected.Height {
			t.Fatalf("a resend has the receipt %+v, expected %+v", receipt, expected)
		}
	}
	harness.RequireBalances(t, ledger, harness.ComputeBalances(accounts, append(payments, load.Finish(t)...)))
	c.RunCommand(t, "audit").RequireSuccess(t)
}
