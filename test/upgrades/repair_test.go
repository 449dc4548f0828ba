package upgrades

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

// The previous release's index has no copy of an operation that binds a unique reference, so its replacement has another name.
func TestRepairReplacesTheIndexTablesOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	c := harness.StartWithBinary(t, buildRelease(t, version3Release).Binary,
		harness.Options{Accounts: 10, Shards: 1, Provers: 1, Arguments: []string{"--history-location", location, "--local-retention", "1s"}})
	c.RunCommand(t, "account", "create", "--unique", "--reference=customer-1").RequireSuccess(t)
	ledger := c.NewClient(t)
	harness.WaitUntil(t, func() error {
		status, err := ledger.GetStatus(t.Context())
		if err == nil && (status.GetHeight() == 0 || status.GetHistory().GetColdHeight() < status.GetHeight()) {
			return fmt.Errorf("the history is %v, expected the cold height %d", status.GetHistory(), status.GetHeight())
		}
		return err
	})
	harness.RequireNoError(t, os.RemoveAll(filepath.Join(location, "shards")))
	c.Binary = harness.GetBinary(t)
	c.RunCommand(t, "backup", "--to", location, "--verify").RequireFailure(t, "is missing")
	c.RunCommand(t, "backup", "--to", location, "--verify", "--repair").RequireFailure(t, "upgrade them first")
	c.Stop(t)
	c.Reopen(t)
	c.RunCommand(t, "backup", "--to", location, "--verify", "--repair").RequireSuccess(t)
	c.RunCommand(t, "account", "create", "--unique", "--reference=customer-1").RequireSuccess(t)
}
