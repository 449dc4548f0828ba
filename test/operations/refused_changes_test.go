package operations

import (
	"errors"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

func TestAddFailsUnlessTheProcessJoins(t *testing.T) {
	t.Parallel()
	c, otherDirectory := harness.Start(t, harness.Options{Shards: 2, Provers: 1}), t.TempDir()
	harness.RunCommand(t, "init", "--topology", "../../deploy/topology.yaml", "--cluster-dir", otherDirectory, "--accounts=10", "--shards=2").RequireSuccess(t)
	c.RunCommand(t, "cluster", "replace", "prover-1", "--config", otherDirectory+"/config/prover-1").RequireFailure(t, "belongs to another cluster")

	// node-4 never starts, so its addition waits until it is removed.
	harness.RunCommand(t, "issue", "node-4", "--cluster-dir", c.Directory).RequireSuccess(t)
	directory := c.LoadDirectory(t).FindProcess("node-4").Directory
	addition := make(chan harness.Result, 1)
	go func() { addition <- c.RunCommand(t, "cluster", "add", "--config", directory) }()
	harness.WaitUntil(t, func() error {
		if result := c.RunCommand(t, "cluster", "remove", "node-4"); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
	(<-addition).RequireFailure(t, "has drained or removed it")
}
