package operations

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

// finishAndCheck is stopAndCheck after a fault that may drop accepted payments.
func (l *dropFreeLoad) finishAndCheck(t *testing.T, c *harness.Cluster) {
	l.WaitForProgress(t)
	harness.RequireBalances(t, l.ledger, harness.ComputeBalances(l.accounts, l.Finish(t)))
	c.RunCommand(t, "audit").RequireSuccess(t)
}

func TestRecoverAfterTheLossOfARegionAndARestartOfAnOrderer(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	c := harness.Start(t, harness.Options{Shards: 2, Arguments: []string{"--history-location", location}})
	load := startDropFreeLoad(t, c)
	c.RunCommand(t, "cluster", "recover", "--lost", "orderer-1").RequireFailure(t, "orderer-1 answers")

	// The region is only cut off.
	region := []string{"orderer-1", "orderer-2", "node-1"}
	for _, name := range region {
		c.GetProcess(name).Pause(t)
	}
	load.WaitForProgress(t)
	c.GetProcess("orderer-3").Restart(t)
	c.RunCommand(t, "cluster", "recover", "--lost", strings.Join(region, ",")).RequireSuccess(t)
	load.WaitForProgress(t)

	for _, name := range region {
		c.GetProcess(name).Resume(t)
	}
	c.GetProcess("orderer-4").Restart(t)
	harness.WaitUntil(t, func() error {
		if !strings.Contains(c.GetProcess("orderer-5").ReadLogTail(math.MaxInt), "the certificate of orderer-1 is revoked") {
			return fmt.Errorf("orderer-5 does not ignore orderer-1")
		}
		return nil
	})
	load.WaitForProgress(t)
	for _, name := range region {
		c.RunCommand(t, "cluster", "replace", name, "--config", c.AddProcess(t, c.GetProcess(name).Role, name).Directory).RequireSuccess(t)
	}
	load.waitForStatus(t, "a new generation without problems", func(status *pollardv1.GetStatusResponse) bool {
		return len(status.GetProblems()) == 0 && status.GetGeneration() != 0
	})
	load.finishAndCheck(t, c)

	// The location belongs to the new generation, and restores across its start.
	c.RunCommand(t, "backup", "--to", location, "--verify").RequireSuccess(t)
	c.KillAll(t)
	harness.RunCommand(t, "restore", "--from", location, "--data-dir", t.TempDir(), "--replaces-generation", "0").RequireFailure(t, "has since created generation")
	harness.RunCommand(t, "restore", "--from", location, "--data-dir", t.TempDir(), "--read-only").RequireSuccess(t)
}

func TestRecoverAfterTheLossOfThreeOrderersAndARestartOfEveryNode(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Shards: 2})
	load := startDropFreeLoad(t, c)
	// The nodes stop first, so that the two survivors get every entry that a node has seen.
	for _, node := range c.ListProcesses(wire.RoleNode) {
		node.Kill(t)
	}
	lost := []string{"orderer-1", "orderer-2", "orderer-3"}
	for _, name := range lost {
		c.GetProcess(name).Kill(t)
	}
	for _, node := range c.ListProcesses(wire.RoleNode) {
		node.Start(t)
	}
	for _, name := range lost {
		c.AddProcess(t, wire.RoleOrderer, name)
	}
	if output := c.RunCommand(t, "cluster", "recover", "--lost", strings.Join(lost, ",")).RequireSuccess(t); strings.Count(output, "is registered") != len(lost) {
		t.Errorf("the command printed %q, expected a registration of each of %v", output, lost)
	}
	load.waitForStatus(t, "no problems", func(status *pollardv1.GetStatusResponse) bool { return len(status.GetProblems()) == 0 })
	// Every majority now needs the replacements.
	c.GetProcess("orderer-4").Kill(t)
	c.GetProcess("orderer-5").Kill(t)
	receipts, err := load.ledger.CreateAccounts(t.Context(), make([]client.NewAccount, 1))
	harness.RequireNoError(t, err)
	if account := receipts[0].Account; account < math.MaxInt32 {
		t.Errorf("the new account has ID %d, expected one of a new generation", account)
	}
	load.finishAndCheck(t, c)
}

func TestRecoverHearsANodeThatHasReloadedAnotherEnrollment(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Shards: 1})
	harness.RunCommand(t, "issue", "node-3", "--replace", "--cluster-dir", c.Directory).RequireSuccess(t)
	harness.WaitUntil(t, func() error {
		if c.GetProcess("node-3").GetMetric(t, "pollard_certificate_reloads_total") == 0 {
			return fmt.Errorf("node-3 has not reloaded its certificate")
		}
		return nil
	})
	c.RunCommand(t, "cluster", "replace", "node-3", "--config", c.LoadDirectory(t).FindProcess("node-3").Directory).RequireSuccess(t)
	c.RunCommand(t, "cluster", "recover", "--lost", "node-3").RequireFailure(t, "node-3 answers")
}

func TestDeadNodeIsReplacedAndOneCopyIsThenEnough(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 4, Shards: 2})
	load := startDropFreeLoad(t, c)
	c.RunCommand(t, "cluster", "set-dead-node-timeout", "1s").RequireFailure(t, "expected 5s to")
	c.RunCommand(t, "cluster", "set-dead-node-timeout", "5s").RequireSuccess(t)
	c.GetProcess("node-1").Kill(t)
	waitForStatusText(t, c, "node-1 is unreachable and counts as dead, with 0 replicas left")

	// The provers stop first, so that the survivor gets every final block.
	for _, prover := range c.ListProcesses(wire.RoleProver) {
		prover.Pause(t)
	}
	load.waitForStatus(t, "a stalled shard", func(status *pollardv1.GetStatusResponse) bool { return status.GetShards()[0].GetProblem() != "" })
	c.GetProcess("node-2").Kill(t)
	c.GetProcess("node-3").Kill(t)
	for _, prover := range c.ListProcesses(wire.RoleProver) {
		prover.Resume(t)
	}
	c.AddProcess(t, wire.RoleNode, "node-2")
	c.RunCommand(t, "cluster", "recover", "--lost", "node-1,node-2,node-3").RequireSuccess(t)
	load.finishAndCheck(t, c)
}

func TestShardWithoutAnyStoreIsRebuiltFromTheLocation(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Shards: 2, Arguments: []string{"--history-location", t.TempDir()}})
	load := startDropFreeLoad(t, c)
	for _, prover := range c.ListProcesses(wire.RoleProver) {
		prover.Pause(t)
	}
	load.waitForStatus(t, "a stalled shard whose blocks are uploaded", func(status *pollardv1.GetStatusResponse) bool {
		return status.GetShards()[0].GetProblem() != "" && status.GetHistory().GetUploadedHeight() == status.GetHeight()
	})
	for _, node := range c.ListProcesses(wire.RoleNode) {
		node.Kill(t)
		harness.RequireNoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "shard-0000")))
	}
	for _, node := range c.ListProcesses(wire.RoleNode) {
		node.Start(t)
	}
	for _, prover := range c.ListProcesses(wire.RoleProver) {
		prover.Resume(t)
	}
	load.finishAndCheck(t, c)
}
