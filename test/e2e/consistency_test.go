package e2e

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// harness.StartSmallLedger returns a cluster with so few accounts that one call reads them all, and their IDs.

func TestEveryHeightConservesMoneyOnEveryNode(t *testing.T) {
	t.Parallel()
	cluster, ids := harness.StartSmallLedger(t)
	nodes := openNodeClients(t, cluster)
	load := harness.StartLoad(t, cluster.NewClient(t), ids)
	var totalIncoming uint64
	for height := uint64(1); height <= 40; height++ {
		var expected []client.Account
		harness.WaitUntil(t, func() (err error) {
			expected, err = nodes[0].GetAccountsAt(t.Context(), height, ids...)
			return err
		})
		var sum uint64
		for _, account := range expected {
			sum, totalIncoming = sum+account.Balance, totalIncoming+account.Incoming
		}
		if sum != cluster.Genesis.GetSupply() {
			t.Fatalf("balances at height %d sum to %d, expected %d", height, sum, cluster.Genesis.GetSupply())
		}
		expectedBlocks, err := nodes[0].ListBlocks(t.Context(), height, 1)
		harness.RequireNoError(t, err)
		for _, node := range nodes[1:] {
			if actual, err := node.GetAccountsAt(t.Context(), height, ids...); !slices.Equal(actual, expected) {
				t.Fatalf("balances at height %d are %v with error %v, but %v on node-1", height, actual, err, expected)
			}
			if blocks, err := node.ListBlocks(t.Context(), height, 1); err != nil || !proto.Equal(blocks.GetBlocks()[0], expectedBlocks.GetBlocks()[0]) {
				t.Fatalf("the block at height %d is %v with error %v, but %v on node-1", height, blocks, err, expectedBlocks)
			}
		}
	}
	if totalIncoming == 0 {
		t.Error("no sampled height had money in transit")
	}
	harness.RequireBalances(t, nodes[1], harness.ComputeBalances(ids, load.Finish(t)))
	cluster.RunCommand(t, "audit").RequireSuccess(t)
}

func TestKillingEveryProcessLosesNoOutcome(t *testing.T) {
	t.Parallel()
	cluster, ids := harness.StartSmallLedger(t)
	load := harness.StartLoad(t, cluster.NewClient(t), ids)
	load.WaitForProgress(t)
	load.WaitForProgress(t)
	cluster.KillAll(t)
	payments := load.Abort()
	cluster.Reopen(t)

	ledger := cluster.NewClient(t)
	for batch := range slices.Chunk(payments, 1000) {
		var keys []client.Key
		var transfers []client.Transfer
		for _, payment := range batch {
			keys, transfers = append(keys, payment.Receipt.Key()), append(transfers, payment.Transfer)
		}
		found, err := ledger.GetTransfers(t.Context(), keys...)
		harness.RequireNoError(t, err)
		resent, err := ledger.CreateTransfers(t.Context(), transfers, client.SubmitOptions{})
		harness.RequireNoError(t, err)
		for index, after := range found {
			before := batch[index].Receipt
			if (before.IsOrdered() && after != before) || (before.IsPending() && !after.IsOrdered() && after.Status != client.StatusDropped) ||
				(after.IsOrdered() && resent[index] != after) || !resent[index].IsOrdered() {
				t.Fatalf("before the crash: %s\nlookup: %s\nresent: %s", before, after, resent[index])
			}
			batch[index].Receipt = resent[index]
		}
	}
	harness.RequireBalances(t, ledger, harness.ComputeBalances(ids, payments))
	cluster.RunCommand(t, "audit").RequireSuccess(t)
}

func TestResentIDKeepsItsOutcomeAcrossRestart(t *testing.T) {
	t.Parallel()
	cluster, _ := harness.StartSmallLedger(t)
	// The second transfer gives the first one's payer enough for it to succeed if it ran again.
	transfers := []client.Transfer{{From: 2, To: 3, Amount: harness.InitialBalance + 1}, {From: 1, To: 2, Amount: 250}}
	var expected []client.Receipt
	for index, status := range []client.Status{client.StatusRejected, client.StatusFinal} {
		receipts, err := cluster.NewClient(t).CreateTransfers(t.Context(), transfers[index:index+1], client.SubmitOptions{})
		expected = append(expected, receipts...)
		if receipts[0].Status != status {
			t.Fatalf("got %s with error %v, expected %s", receipts[0], err, status)
		}
	}
	requireSameOutcomes := func() {
		for _, node := range append(openNodeClients(t, cluster), cluster.NewClient(t)) {
			if receipts, err := node.CreateTransfers(t.Context(), transfers, client.SubmitOptions{}); !slices.Equal(receipts, expected) {
				t.Fatalf("got %v with error %v, expected %v", receipts, err, expected)
			}
			for _, original := range transfers {
				changed := []client.Transfer{original, original, original}
				changed[0].Amount, changed[1].To, changed[2].Reference = 1, 4, "other"
				receipts, err := node.CreateTransfers(t.Context(), changed, client.SubmitOptions{})
				if slices.ContainsFunc(receipts, func(r client.Receipt) bool { return r.Status != client.StatusRefused || r.Reason != "conflict" }) {
					t.Fatalf("got %v with error %v, expected conflicts", receipts, err)
				}
			}
			harness.RequireBalances(t, node, map[uint64]uint64{1: harness.InitialBalance - 250, 2: harness.InitialBalance + 250, 3: harness.InitialBalance})
		}
	}
	requireSameOutcomes()
	cluster.Stop(t)
	cluster.Reopen(t, "--base-port=0")
	requireSameOutcomes()
}
