package operations

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

// dropFreeLoad is a load during which no accepted payment may be dropped.
type dropFreeLoad struct {
	*harness.Load
	ledger   *client.Client
	accounts []uint64
}

func startDropFreeLoad(t *testing.T, c *harness.Cluster) *dropFreeLoad {
	ledger, accounts := c.NewClient(t), c.AllocateAccounts(200)
	load := &dropFreeLoad{Load: harness.StartLoad(t, ledger, accounts), ledger: ledger, accounts: accounts}
	load.WaitForProgress(t)
	return load
}

func (l *dropFreeLoad) stopAndCheck(t *testing.T, c *harness.Cluster) {
	l.WaitForProgress(t)
	harness.RequireBalances(t, l.ledger, harness.ComputeBalances(l.accounts, l.Finish(t)))
	c.RequireNoDrops(t, l.GetDroppedCounts())
	c.RunCommand(t, "audit").RequireSuccess(t)
}

// waitForStatus polls the cluster's status until isExpected accepts it.
func (l *dropFreeLoad) waitForStatus(t *testing.T, expected string, isExpected func(*pollardv1.GetStatusResponse) bool) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		if status, err := l.ledger.GetStatus(t.Context()); err != nil || !isExpected(status) {
			return fmt.Errorf("status is %v with error %v, expected %s", status, err, expected)
		}
		return nil
	})
}

// waitForBalance waits until the cluster has nodeCount healthy nodes with equal shares of the shards.
func (l *dropFreeLoad) waitForBalance(t *testing.T, nodeCount int) {
	t.Helper()
	l.waitForStatus(t, "balanced nodes", func(status *pollardv1.GetStatusResponse) bool {
		shardCount := len(status.GetShards())
		return len(status.GetNodes()) == nodeCount && len(status.GetProblems()) == 0 &&
			!slices.ContainsFunc(status.GetNodes(), func(node *pollardv1.NodeStatus) bool {
				return int(node.GetReplicaCount()) != 3*shardCount/nodeCount || int(node.GetLeaderCount()) < shardCount/nodeCount
			})
	})
}

func TestAddAndRemoveNodeUnderLoad(t *testing.T) {
	c := harness.Start(t, harness.Options{Shards: 4})
	load := startDropFreeLoad(t, c)
	c.RunCommand(t, "cluster", "remove", "node-1").RequireFailure(t, "need 3 nodes")

	c.RunCommand(t, "cluster", "add", "--config", c.AddProcess(t, wire.RoleNode, "node-4").Directory).RequireSuccess(t)
	load.waitForBalance(t, 4)
	c.RunCommand(t, "cluster", "remove", "node-1").RequireSuccess(t)
	c.RunCommand(t, "cluster", "remove", "node-1").RequireSuccess(t)
	harness.WaitUntil(t, func() error {
		for _, role := range []wire.Role{wire.RoleOrderer, wire.RoleProver} {
			if !slices.ContainsFunc(c.ListProcesses(role), func(process *harness.Process) bool {
				return strings.Contains(process.ReadLogTail(math.MaxInt), `cause="the certificate of node-1 is revoked"`)
			}) {
				return errors.New("no " + string(role) + " ignores the removed node")
			}
		}
		return nil
	})
	c.GetProcess("node-1").Kill(t)
	load.stopAndCheck(t, c)
}

func TestReplaceDeadNodeUnderLoad(t *testing.T) {
	c := harness.Start(t, harness.Options{Shards: 4})
	load := startDropFreeLoad(t, c)
	// A drained node can die without a drop.
	c.RunCommand(t, "cluster", "drain", "node-2").RequireSuccess(t)
	c.GetProcess("node-2").Kill(t)
	c.RunCommand(t, "cluster", "replace", "node-2", "--config", c.AddProcess(t, wire.RoleNode, "node-4").Directory).RequireSuccess(t)

	// Every majority now needs the new node.
	c.RunCommand(t, "cluster", "drain", "node-3").RequireSuccess(t)
	c.GetProcess("node-3").Kill(t)
	load.WaitForProgress(t)
	c.GetProcess("node-3").Start(t)
	c.RunCommand(t, "cluster", "undrain", "node-3").RequireSuccess(t)
	load.waitForBalance(t, 3)
	load.stopAndCheck(t, c)
}

func TestChangeOrderersAndProversUnderLoad(t *testing.T) {
	c := harness.Start(t, harness.Options{Provers: 1, Shards: 4})
	load := startDropFreeLoad(t, c)

	harness.RunCommand(t, "issue", "orderer-2", "--replace", "--cluster-dir", c.Directory).RequireSuccess(t)
	c.RunCommand(t, "cluster", "replace", "orderer-2", "--config", c.LoadDirectory(t).FindProcess("orderer-2").Directory).RequireFailure(t, "still answers")
	c.RunCommand(t, "cluster", "replace", "orderer-2", "--config", c.AddProcess(t, wire.RoleOrderer, "orderer-2").Directory).RequireSuccess(t)
	load.waitForStatus(t, "orderer-2 to vote", func(status *pollardv1.GetStatusResponse) bool {
		return len(status.GetProblems()) == 0 && status.GetOrderers()[1].GetRole() != "recovering"
	})
	// Every majority now needs the new orderer.
	c.GetProcess("orderer-1").Kill(t)
	c.GetProcess("orderer-3").Kill(t)
	load.WaitForProgress(t)

	c.RunCommand(t, "cluster", "revoke-prover", "prover-1").RequireFailure(t, "has no prover")
	c.RunCommand(t, "cluster", "add", "--config", c.AddProcess(t, wire.RoleProver, "prover-2").Directory).RequireSuccess(t)
	load.waitForStatus(t, "prover-2 to be reachable", func(status *pollardv1.GetStatusResponse) bool {
		return len(status.GetProvers()) == 2 && status.GetProvers()[1].GetReachable()
	})
	c.RunCommand(t, "cluster", "revoke-prover", "prover-1").RequireSuccess(t)
	load.WaitForProgress(t)

	c.RunCommand(t, "cluster", "set-proof-time", "100ms").RequireFailure(t, "200ms to 3s")
	c.RunCommand(t, "cluster", "set-proof-time", "300ms").RequireSuccess(t)
	load.waitForStatus(t, "a proof time of 300 ms", func(status *pollardv1.GetStatusResponse) bool { return status.GetProofTimeMicros() == 300_000 })
	load.stopAndCheck(t, c)
}

func TestNodeDeletesReplicasThatMovedWhileItWasDown(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 4, Shards: 2, Accounts: 10})
	node := c.GetProcess("node-1")
	checkHasNoReplica := func() error {
		if directories, err := filepath.Glob(filepath.Join(node.DataDirectory, "shard-*")); err != nil || len(directories) > 0 {
			return fmt.Errorf("node-1 has %v, with error %v", directories, err)
		}
		return nil
	}
	c.RunCommand(t, "cluster", "drain", node.Name).RequireSuccess(t)
	node.Kill(t)
	c.RunCommand(t, "cluster", "rebalance").RequireSuccess(t)
	if checkHasNoReplica() == nil {
		t.Fatal("node-1 had no replica to move")
	}
	node.Start(t)
	harness.WaitUntil(t, checkHasNoReplica)
}
