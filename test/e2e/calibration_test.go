package e2e

import (
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
	"github.com/pollard-pay/pollard/test/harness/testproof"
)

// All other clusters have a fixed iteration count.
func TestReleasedBinaryCalibratesAndHasNoSleepingProofs(t *testing.T) {
	t.Parallel()
	binary := harness.BuildUnedited(t)
	// This sets the variable that selects sleeping proofs in the other binaries.
	harness.ForbidFaults(t)
	cluster := harness.StartWithBinary(t, binary, harness.Options{Shards: 2, Accounts: 10})
	if iterations := cluster.Genesis.GetConfig().GetProofIterations(); iterations <= testproof.MaxSleepingIterations {
		t.Errorf("proof_iterations is %d, expected more than %d", iterations, testproof.MaxSleepingIterations)
	}
	harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{From: 1, To: 2, Amount: 250})
	cluster.RunCommand(t, "audit").RequireSuccess(t)
}
