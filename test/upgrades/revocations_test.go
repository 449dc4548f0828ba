package upgrades

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestRevocationsBesideThePreviousReleaseOutlastTheUpgrade(t *testing.T) {
	t.Parallel()
	earlierBinary, binary := buildRelease(t, version4Release).Binary, harness.GetBinary(t)
	c := harness.StartWithBinary(t, earlierBinary, harness.Options{Accounts: 10, Shards: 1, Provers: 1})
	runCommand := func(binary string, arguments ...string) harness.Result {
		return harness.RunBinary(t, binary, append(arguments, "--client-config", c.GetClientConfigPath())...)
	}
	copyDirectory := func(directory string) string {
		copied := t.TempDir()
		harness.RequireNoError(t, os.CopyFS(copied, os.DirFS(directory)))
		return copied
	}
	replace := func(name, directory string) harness.Result {
		return runCommand(binary, "cluster", "replace", name, "--config", directory)
	}
	originalOrderer := copyDirectory(filepath.Join(c.Directory, "config", "orderer-2"))

	// Nodes of the previous release register this release's directories.
	removedNode := copyDirectory(c.AddProcess(t, wire.RoleNode, "node-4").Directory)
	runCommand(binary, "cluster", "add", "--config", removedNode).RequireSuccess(t)
	runCommand(binary, "cluster", "add", "--config", c.AddProcess(t, wire.RoleProver, "prover-2").Directory).RequireSuccess(t)
	runCommand(binary, "token", "create", "shop", "--scopes=read").RequireSuccess(t)

	// Nodes of this release revoke beside an ordering majority of the previous one.
	restartOnBinary(t, c, binary, "orderer-1", "orderer-3", "orderer-4", "prover-1")
	waitForProblems(t, c, "")
	replacedOrderer := copyDirectory(c.AddProcess(t, wire.RoleOrderer, "orderer-2").Directory)
	replace("orderer-2", replacedOrderer).RequireSuccess(t)
	runCommand(earlierBinary, "cluster", "remove", "node-4").RequireSuccess(t)
	runCommand(binary, "cluster", "revoke-prover", "prover-1").RequireSuccess(t)
	runCommand(binary, "token", "revoke", "shop").RequireSuccess(t)
	runCommand(binary, "cluster", "add", "--config", removedNode).RequireFailure(t, "is revoked")
	replace("orderer-2", originalOrderer).RequireFailure(t, "is revoked")
	pay(t, c)

	restartOnBinary(t, c, binary)
	waitForProblems(t, c, "")
	runCommand(binary, "cluster", "finish-upgrade").RequireSuccess(t)
	harness.RunCommand(t, "certificates", "renew", "--cluster-dir", c.Directory).RequireSuccess(t)
	waitForProblems(t, c, "")
	runCommand(binary, "cluster", "add", "--config", removedNode).RequireFailure(t, "is revoked")
	replace("orderer-2", c.AddProcess(t, wire.RoleOrderer, "orderer-2").Directory).RequireSuccess(t)
	replace("orderer-2", replacedOrderer).RequireFailure(t, "is revoked")
	runCommand(binary, "cluster", "add", "--config", c.AddProcess(t, wire.RoleNode, "node-4").Directory).RequireSuccess(t)
	harness.RunBinary(t, earlierBinary, "issue", "prover-3", "--cluster-dir", c.Directory).RequireSuccess(t)
	runCommand(binary, "cluster", "add", "--config", filepath.Join(c.Directory, "config", "prover-3")).RequireFailure(t, "enrollmentId is missing")
	waitForProblems(t, c, "")
	pay(t, c)
}
