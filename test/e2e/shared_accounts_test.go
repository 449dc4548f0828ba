package e2e

import (
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

// From 2^21 accounts on, a leader and a standby share those of their store. The simulation does that on only one thread.
func TestReadsAndPaymentsOnAShardWithSharedAccounts(t *testing.T) {
	t.Parallel()
	const accountCount, stride = 1 << 21, 1 << 8
	ledger := harness.Start(t, harness.Options{Accounts: accountCount, Shards: 1}).NewClient(t)
	var ids []uint64
	for id := uint64(1); id <= accountCount; id += stride {
		ids = append(ids, id)
	}
	load := harness.StartLoad(t, ledger, ids)
	for height := uint64(0); height < 10; {
		accounts, err := ledger.GetAccounts(t.Context(), ids...)
		harness.RequireNoError(t, err)
		var sum uint64
		for _, account := range accounts {
			sum += account.Balance
		}
		height = accounts[0].Height
		if expected := uint64(len(ids)) * harness.InitialBalance; sum != expected {
			t.Fatalf("the balances sum to %d at height %d, expected %d", sum, height, expected)
		}
	}
	harness.RequireBalances(t, ledger, harness.ComputeBalances(ids, load.Finish(t)))
}
