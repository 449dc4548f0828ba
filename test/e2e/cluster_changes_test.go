package e2e

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

// dropFreeLoad keeps accepted transfers open on every shard. It never resends an accepted transfer, so a
// drop fails the test.
type dropFreeLoad struct {
	ledger *client.Client
	// In each round every payer sends 1 to payee.
	payers     []uint64
	payee      uint64
	roundCount atomic.Uint64
	isStopping atomic.Bool
	workers    sync.WaitGroup
}

func startDropFreeLoad(t *testing.T, c *harness.Cluster) *dropFreeLoad {
	const workerCount, payerCount = 8, 16
	accounts := c.AllocateAccounts(payerCount + 1)
	load := &dropFreeLoad{ledger: c.NewClient(t), payers: accounts[1:], payee: accounts[0]}
	for range workerCount {
		load.workers.Go(func() {
			for !load.isStopping.Load() {
				if err := load.runRound(t.Context()); err != nil {
					t.Error(err)
					return
				}
				load.roundCount.Add(1)
			}
		})
		time.Sleep(60 * time.Millisecond)
	}
	t.Cleanup(load.workers.Wait)
	return load
}

func (l *dropFreeLoad) runRound(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, harness.Timeout)
	defer cancel()
	var transfers []client.Transfer
	for _, payer := range l.payers {
		transfers = append(transfers, client.Transfer{From: payer, To: l.payee, Amount: 1})
	}
	receipts, err := l.ledger.CreateTransfers(ctx, transfers, client.SubmitOptions{WaitAccepted: true})
	if err != nil {
		return err
	}
	for _, accepted := range receipts {
		if outcome, err := l.ledger.WaitForOutcome(ctx, accepted.Key()); err != nil || outcome.Status != client.StatusFinal {
			return fmt.Errorf("%v ended as %v with error %v, expected it to be final", accepted, outcome, err)
		}
	}
	return nil
}

// waitForProgress returns once rounds that began after the call have completed.
func (l *dropFreeLoad) waitForProgress(t *testing.T) {
	expected := l.roundCount.Load() + 16
	harness.WaitUntil(t, func() error {
		if count := l.roundCount.Load(); count < expected && !t.Failed() {
			return fmt.Errorf("%d rounds are complete, expected %d", count, expected)
		}
		return nil
	})
}

func (l *dropFreeLoad) stopAndCheck(t *testing.T, c *harness.Cluster) {
	l.waitForProgress(t)
	l.isStopping.Store(true)
	l.workers.Wait()
	accounts, err := l.ledger.GetAccounts(t.Context(), append([]uint64{l.payee}, l.payers...)...)
	harness.RequireNoError(t, err)
	for _, account := range accounts {
		expected := c.Genesis.GetUniformBalance() - l.roundCount.Load()
		if account.ID == l.payee {
			expected = c.Genesis.GetUniformBalance() + l.roundCount.Load()*uint64(len(l.payers))
		}
		if account.Balance != expected {
			t.Errorf("account %d has balance %d, expected %d", account.ID, account.Balance, expected)
		}
	}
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
	c := harness.Start(t, harness.Options{})
	load := startDropFreeLoad(t, c)
	c.RunCommand(t, "cluster", "remove", "node-1").RequireFailure(t, "need 3 nodes")

	c.RunCommand(t, "cluster", "add", "--config", c.AddProcess(t, wire.RoleNode, "node-4").Directory).RequireSuccess(t)
	load.waitForBalance(t, 4)
	c.RunCommand(t, "cluster", "remove", "node-1").RequireSuccess(t)
	c.GetProcess("node-1").Kill(t)
	load.stopAndCheck(t, c)
	c.RunCommand(t, "audit").RequireSuccess(t)
}

func TestReplaceDeadNodeUnderLoad(t *testing.T) {
	c := harness.Start(t, harness.Options{})
	load := startDropFreeLoad(t, c)
	// A drained node can die without a drop.
	c.RunCommand(t, "cluster", "drain", "node-2").RequireSuccess(t)
	c.GetProcess("node-2").Kill(t)
	c.RunCommand(t, "cluster", "replace", "node-2", "--config", c.AddProcess(t, wire.RoleNode, "node-4").Directory).RequireSuccess(t)

	// Every majority now needs the new node.
	c.RunCommand(t, "cluster", "drain", "node-3").RequireSuccess(t)
	c.GetProcess("node-3").Kill(t)
	load.waitForProgress(t)
	c.GetProcess("node-3").Start(t)
	c.RunCommand(t, "cluster", "undrain", "node-3").RequireSuccess(t)
	load.waitForBalance(t, 3)
	load.stopAndCheck(t, c)
}

func TestChangeOrderersAndProversUnderLoad(t *testing.T) {
	c := harness.Start(t, harness.Options{Provers: 1, Shards: 4})
	load := startDropFreeLoad(t, c)

	c.RunCommand(t, "cluster", "replace", "orderer-2", "--config", c.AddProcess(t, wire.RoleOrderer, "orderer-2").Directory).RequireSuccess(t)
	load.waitForStatus(t, "orderer-2 to vote", func(status *pollardv1.GetStatusResponse) bool {
		return len(status.GetProblems()) == 0 && status.GetOrderers()[1].GetRole() != "recovering"
	})
	// Every majority now needs the new orderer.
	c.GetProcess("orderer-1").Kill(t)
	c.GetProcess("orderer-3").Kill(t)
	load.waitForProgress(t)

	c.RunCommand(t, "cluster", "revoke-prover", "prover-1").RequireFailure(t, "has no prover")
	c.RunCommand(t, "cluster", "add", "--config", c.AddProcess(t, wire.RoleProver, "prover-2").Directory).RequireSuccess(t)
	load.waitForStatus(t, "prover-2 to be reachable", func(status *pollardv1.GetStatusResponse) bool {
		return len(status.GetProvers()) == 2 && status.GetProvers()[1].GetReachable()
	})
	c.RunCommand(t, "cluster", "revoke-prover", "prover-1").RequireSuccess(t)
	load.waitForProgress(t)

	c.RunCommand(t, "cluster", "set-proof-time", "100ms").RequireFailure(t, "200ms to 3s")
	c.RunCommand(t, "cluster", "set-proof-time", "300ms").RequireSuccess(t)
	load.waitForStatus(t, "a proof time of 300 ms", func(status *pollardv1.GetStatusResponse) bool { return status.GetProofTimeMicros() == 300_000 })
	load.stopAndCheck(t, c)
	c.RunCommand(t, "audit").RequireSuccess(t)
}
