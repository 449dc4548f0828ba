package upgrades

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

// startPreviousWithLocation returns a cluster of the previous release whose location has a payment.
func startPreviousWithLocation(t *testing.T) (c *harness.Cluster, previousBinary, location string) {
	previousBinary, location = buildRelease(t, version4Release).Binary, t.TempDir()
	c = harness.StartWithBinary(t, previousBinary, harness.Options{Accounts: 10, Shards: 1, Provers: 1, Arguments: []string{"--history-location", location}})
	pay(t, c)
	c.RunCommand(t, "backup", "--to", location).RequireSuccess(t)
	return c, previousBinary, location
}

func waitForFencing(t *testing.T, c *harness.Cluster) {
	t.Helper()
	ledger := c.NewClient(t)
	harness.WaitUntil(t, func() error {
		status, err := ledger.GetStatus(t.Context())
		if err == nil && !status.GetHistory().GetFenced() {
			return fmt.Errorf("the history is %v, expected fencing", status.GetHistory())
		}
		return err
	})
	c.RunCommand(t, "transfer", "1", "2", "1").RequireFailure(t, "taken this ledger over")
}

func TestRestoreFencesThePreviousReleaseForGood(t *testing.T) {
	t.Parallel()
	c, previousBinary, location := startPreviousWithLocation(t)
	directory := t.TempDir()
	restore := []string{"restore", "--from", location, "--data-dir", directory, "--base-port=0", "--replaces-generation=0"}
	harness.RunCommand(t, restore...).RequireFailure(t, "live cluster")
	c.Stop(t)
	harness.RunCommand(t, restore...).RequireSuccess(t)
	restored := harness.Open(t, directory)
	pay(t, restored)
	restored.Stop(t)

	// The previous release does not see the restored cluster's manifests.
	harness.RunBinary(t, previousBinary, "restore", "--from", location, "--data-dir", t.TempDir()).RequireFailure(t, "cluster-version-5")
	c.Reopen(t)
	waitForFencing(t, c)
	c.RunCommand(t, "cluster", "set-history", "--reclaim").RequireFailure(t, "lists no chunk")
	waitForFencing(t, c)
}

func TestClusterInVersion4ObeysATakeoverAndCannotFinishItsUpgrade(t *testing.T) {
	t.Parallel()
	c, previousBinary, location := startPreviousWithLocation(t)
	c.Stop(t)
	harness.RunBinary(t, previousBinary, "restore", "--from", location, "--data-dir", t.TempDir(), "--base-port=0").RequireSuccess(t)
	c.Binary = harness.GetBinary(t)
	for _, process := range c.Processes {
		process.StartWithBinary(t, c.Binary)
	}
	waitForFencing(t, c)
	c.RunCommand(t, "cluster", "seal").RequireFailure(t, "finish the upgrade first")
	c.RunCommand(t, "cluster", "finish-upgrade").RequireFailure(t, "has fenced this cluster")
}

func TestUpgradedClusterEndsTheSharedPrefixAndCanBeSealed(t *testing.T) {
	t.Parallel()
	c, previousBinary, location := startPreviousWithLocation(t)
	c.Stop(t)
	c.Binary = harness.GetBinary(t)
	for _, process := range c.Processes {
		process.StartWithBinary(t, c.Binary)
	}
	c.WaitUntilReady(t)
	pay(t, c)
	c.RunCommand(t, "backup", "--to", location).RequireSuccess(t)
	restoreCopy := func() harness.Result {
		return harness.RunBinary(t, previousBinary, "restore", "--from", location, "--data-dir", t.TempDir(), "--base-port=0", "--read-only")
	}
	restoreCopy().RequireSuccess(t)
	for _, command := range []string{
		"profile set --code 1 --max-balance 5", "cluster set-utc-offset +08:00", "account create --code 1", "account set-code 1 --code 1",
		"account freeze 1 --cause 1", "account set-limits 1 --max-balance 5",
	} {
		c.RunCommand(t, strings.Fields(command)...).RequireFailure(t, "finish the upgrade first")
	}
	timeout := "--timeout=" + harness.Timeout.String()
	c.RunCommand(t, "cluster", "finish-upgrade", timeout).RequireSuccess(t)
	pay(t, c)
	c.RunCommand(t, "cluster", "seal", timeout).RequireSuccess(t)
	restoreCopy().RequireFailure(t, "format version 4")

	directory := t.TempDir()
	harness.RunCommand(t, "restore", "--from", location, "--data-dir", directory, "--base-port=0").RequireSuccess(t)
	c.Stop(t)
	restored := harness.Open(t, directory)
	pay(t, restored)
	restored.RunCommand(t, "audit").RequireSuccess(t)
}
