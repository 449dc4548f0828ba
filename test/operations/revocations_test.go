package operations

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

func waitForRefusal(t *testing.T, process *harness.Process, revokedName string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		if !strings.Contains(process.ReadLogTail(math.MaxInt), "the certificate of "+revokedName+" is revoked") {
			return errors.New(process.Name + " has not refused " + revokedName)
		}
		return nil
	})
}

func TestRemovedConfigDirectoryStaysRevokedAfterItsRenewalAndTheReturnOfItsName(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Accounts: 10, Shards: 1, Provers: 1})
	directory, removedCopy := c.AddProcess(t, wire.RoleNode, "node-4").Directory, filepath.Join(t.TempDir(), "node-4")
	c.RunCommand(t, "cluster", "add", "--config", directory).RequireSuccess(t)
	c.RunCommand(t, "cluster", "remove", "node-4").RequireSuccess(t)
	harness.RunCommand(t, "certificates", "renew", "--cluster-dir", c.Directory).RequireSuccess(t)
	c.RunCommand(t, "cluster", "add", "--config", directory).RequireFailure(t, "this certificate of node-4 is revoked")

	harness.RequireNoError(t, os.CopyFS(removedCopy, os.DirFS(directory)))
	c.GetProcess("node-4").Kill(t)
	harness.RequireNoError(t, os.RemoveAll(directory))
	c.RunCommand(t, "cluster", "add", "--config", c.AddProcess(t, wire.RoleNode, "node-4").Directory).RequireSuccess(t)
	c.RunCommand(t, "cluster", "replace", "node-4", "--config", removedCopy).RequireFailure(t, "this certificate of node-4 is revoked")
	harness.WaitUntil(t, func() error { return checkProblem(t, c, "") })
}

// checkProblem requires a problem of the status that contains expected, or none at all if that is empty.
func checkProblem(t *testing.T, c *harness.Cluster, expected string) error {
	status, err := c.NewNodeClient(t, "node-2").GetStatus(t.Context())
	if problems := strings.Join(status.GetProblems(), "\n"); err == nil && (!strings.Contains(problems, expected) || expected == "" && problems != "") {
		return errors.New("the problems are: " + problems)
	}
	return err
}

func TestProcessBehindTheChainRefusesARevokedCertificate(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Accounts: 10, Shards: 1, Nodes: 4, Provers: 1})
	// The removed node misses its removal, and keeps sending to the prover, which then starts from the genesis without an ordering majority.
	removed, prover := c.GetProcess("node-1"), c.GetProcess("prover-1")
	removed.Pause(t)
	c.RunCommand(t, "cluster", "remove", removed.Name).RequireSuccess(t)
	prover.Kill(t)
	prover.EraseData(t)
	orderers := c.ListProcesses(wire.RoleOrderer)[:3]
	for _, orderer := range orderers {
		orderer.Pause(t)
	}
	prover.Start(t)
	harness.WaitUntil(t, func() error { return checkProblem(t, c, "prover-1 answers, but offers no worker") })
	removed.Resume(t)
	for _, orderer := range orderers {
		orderer.Resume(t)
	}
	waitForRefusal(t, prover, removed.Name)
	harness.WaitUntil(t, func() error { return checkProblem(t, c, "") })
}
