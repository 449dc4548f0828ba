package operations

import (
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

func TestTerminatedProverLeavesAndRejoins(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Provers: 2, Shards: 1, Accounts: 10})
	first := c.GetProcess("prover-1")
	first.Terminate(t)
	waitForStatusText(t, c, "stopped", "no problems")
	c.GetProcess("prover-2").Terminate(t)
	waitForStatusText(t, c, "shard 0 has no prover left")
	first.Start(t)
	waitForStatusText(t, c, "no problems")
	first.Kill(t)
	waitForStatusText(t, c, "prover-1 is unreachable")
}
