package upgrades

import (
	"fmt"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

// The previous release ends the fencing whatever location the request names.
func TestReclaimPassesOverNodesOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	c := harness.StartWithBinary(t, buildRelease(t, previousRelease).Binary,
		harness.Options{Accounts: 10, Shards: 1, Provers: 1, Arguments: []string{"--history-location", location}})
	pay(t, c)
	c.RunCommand(t, "backup", "--to", location).RequireSuccess(t)
	c.Stop(t)
	harness.RunCommand(t, "restore", "--from", location, "--data-dir", t.TempDir(), "--base-port", "0", "--replaces-generation=0").RequireSuccess(t)
	c.Binary = harness.GetBinary(t)
	for _, process := range c.Processes {
		process.Start(t)
	}
	ledger := c.NewClient(t)
	harness.WaitUntil(t, func() error {
		status, err := ledger.GetStatus(t.Context())
		if err == nil && !status.GetHistory().GetFenced() {
			return fmt.Errorf("the history is %v, expected fencing", status.GetHistory())
		}
		return err
	})
	c.RunCommand(t, "cluster", "set-history", "--reclaim", "--location", t.TempDir(), "--local-retention=1h", "--timeout=2s").RequireFailure(t)

	upgraded := c.GetProcess("node-1")
	upgraded.Kill(t)
	upgraded.StartWithBinary(t, c.Binary)
	timeout := "--timeout=" + harness.Timeout.String()
	c.RunCommand(t, "cluster", "set-history", "--reclaim", "--location", t.TempDir(), timeout).RequireFailure(t, "has fenced this cluster")
	c.RunCommand(t, "cluster", "set-history", "--reclaim", "--local-retention=1h", timeout).RequireSuccess(t)
	harness.WaitUntil(t, func() error {
		status, err := ledger.GetStatus(t.Context())
		if history := status.GetHistory(); err == nil && (history.GetFenced() || history.GetLocation() != location || history.GetLocalRetention().AsDuration().Hours() != 1) {
			return fmt.Errorf("the history is %v, expected no fencing, the location %s and a retention of 1h", history, location)
		}
		return err
	})
}
