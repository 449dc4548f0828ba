package upgrades

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

func TestRevocationsOfThePreviousReleaseOutlastTheUpgrade(t *testing.T) {
	t.Parallel()
	earlierBinary := buildRelease(t, version3Release).Binary
	c := harness.StartWithBinary(t, earlierBinary, harness.Options{Accounts: 10, Shards: 1})
	runEarlierCommand := func(arguments ...string) harness.Result {
		return harness.RunBinary(t, earlierBinary, append(arguments, "--client-config", c.GetClientConfigPath())...)
	}
	c.RunCommand(t, "token", "create", "shop", "--scopes=read").RequireSuccess(t)
	c.RunCommand(t, "token", "revoke", "shop").RequireSuccess(t)

	proverDirectory := filepath.Join(c.Directory, "config", "prover-3")
	keyPath := filepath.Join(proverDirectory, "prover-key.pem")
	issueProver := func(binary string) {
		harness.RequireNoError(t, os.RemoveAll(proverDirectory))
		harness.RunBinary(t, binary, "issue", "--name=prover-3", "--cluster-dir", c.Directory).RequireSuccess(t)
	}
	replaceProver := func() harness.Result {
		return c.RunCommand(t, "cluster", "replace", "prover-3", "--config", proverDirectory)
	}
	issueProver(earlierBinary)
	revokedKey, err := os.ReadFile(keyPath)
	harness.RequireNoError(t, err)
	c.RunCommand(t, "cluster", "add", "--config", proverDirectory).RequireSuccess(t)
	c.RunCommand(t, "cluster", "revoke-prover", "prover-3").RequireSuccess(t)
	issueProver(harness.GetBinary(t))
	runEarlierCommand("cluster", "replace", "prover-3", "--config", proverDirectory).RequireSuccess(t)
	c.RunCommand(t, "cluster", "revoke-prover", "prover-3").RequireSuccess(t)

	restartOnBinary(t, c, harness.GetBinary(t))
	waitForProblems(t, c, "")
	c.RunCommand(t, "cluster", "finish-upgrade").RequireSuccess(t)

	runEarlierCommand("token", "create", "shop", "--scopes=read").RequireFailure(t, "revoked before cluster version 4")
	c.RunCommand(t, "token", "create", "shop", "--scopes=read").RequireSuccess(t)
	issueProver(c.Binary)
	harness.RequireNoError(t, os.WriteFile(keyPath, revokedKey, 0o600))
	replaceProver().RequireFailure(t, "revoked before cluster version 4")
	issueProver(c.Binary)
	replaceProver().RequireSuccess(t)
}
