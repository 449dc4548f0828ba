package e2e

import (
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestFullInboxRefusesOnlyPaymentsToThatShard(t *testing.T) {
	t.Parallel()
	// One worker proves less than inboxCap in 3 s, so the shard's share of the provers does not raise the cap.
	const inboxCap, batchSize = 90_112, 4096
	cluster := harness.Start(t, harness.Options{Shards: 2, Provers: 2, Arguments: []string{"--pin-provers", "--prover-workers=1", "--proof-time=300ms"}})
	ledger := cluster.NewClient(t)
	cluster.GetProcess("prover-1").Pause(t)

	var finalCount uint64
	for isRefused := false; !isRefused; {
		batch := slices.Repeat([]client.Transfer{{From: 1, To: 2, Amount: 1}}, batchSize)
		receipts, err := ledger.CreateTransfers(t.Context(), batch, client.SubmitOptions{ReturnRefusals: true})
		harness.RequireNoError(t, err)
		for _, receipt := range receipts {
			isRefused = receipt.Reason == "inbox_full"
			if receipt.Status == client.StatusFinal {
				finalCount++
			}
		}
		if finalCount > inboxCap+batchSize || isRefused && finalCount <= inboxCap {
			t.Fatalf("refused is %t after %d final credits, with a cap of %d", isRefused, finalCount, inboxCap)
		}
	}
	harness.RequireFinal(t, ledger, client.Transfer{From: 3, To: 5, Amount: 1})
	harness.RequireBalances(t, ledger, map[uint64]uint64{1: 1_000_000 - finalCount, 2: 1_000_000 + finalCount})

	cluster.GetProcess("prover-1").Resume(t)
	harness.RequireFinal(t, ledger, client.Transfer{From: 2, To: 1, Amount: 1_000_000 + finalCount})
	harness.RequireFinal(t, ledger, client.Transfer{From: 1, To: 2, Amount: 1})
}
