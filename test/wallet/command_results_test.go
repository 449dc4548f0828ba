package wallet

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestLookupOfALimitChangeHasItsLimits(t *testing.T) {
	t.Parallel()
	cluster := harness.GetShared(t)
	receipt, err := cluster.NewClient(t).SetAccountLimit(t.Context(), client.LimitChange{Account: cluster.AllocateAccounts(1)[0], OverdraftLimit: new(uint64(54321))})
	harness.RequireNoError(t, err)
	// A busy node leaves out the details.
	for deadline := time.Now().Add(harness.Timeout); ; {
		output := cluster.RunCommand(t, "receipt", fmt.Sprint(receipt.From), receipt.ID.String()).Stdout
		if strings.Contains(output, "overdraft_limit=54321") {
			return
		}
		if strings.Contains(output, "caller=") || time.Now().After(deadline) {
			t.Fatalf("the lookup printed %q, expected the overdraft limit", output)
		}
	}
}

func TestCommandWithoutAResultFails(t *testing.T) {
	t.Parallel()
	cluster, emptyRequest := harness.GetShared(t), filepath.Join(t.TempDir(), "empty.json")
	harness.RequireNoError(t, os.WriteFile(emptyRequest, []byte("{}"), 0o600))
	cluster.RunCommand(t, "submit", emptyRequest).RequireFailure(t, "has no transfers")
	cluster.RunCommand(t, "statement", "1", "--from-height=9", "--height=0", "--summary").RequireFailure(t, "--from-height 9 is after")
	cluster.RunCommand(t, "receipt", "0", client.NewID().String()).RequireFailure(t, "the lookup was refused")
}
