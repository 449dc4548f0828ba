package operations

import (
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/test/harness"
)

// keepFirstBlock makes the location end at height 1, as if its uploader had failed there.
func keepFirstBlock(t *testing.T, directory string) {
	objects, err := objectstore.Open(directory, 0)
	harness.RequireNoError(t, err)
	head, err := location.Open(t.Context(), objects)
	harness.RequireNoError(t, err)
	base, err := location.OpenManifest(t.Context(), objects, 1)
	harness.RequireNoError(t, err)
	writer, err := location.OpenWriter(t.Context(), head, base)
	harness.RequireNoError(t, err)
	blocks, err := head.NewReader().ListBlocks(t.Context(), 1, 1)
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, writer.AppendBlocks(t.Context(), blocks))
	harness.RequireNoError(t, writer.Commit(t.Context()))
}

func TestReclaimDiscardsBlocksWithoutClientOperations(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	original := harness.Start(t, harness.Options{Shards: 2, Accounts: 10, Provers: 1, Arguments: []string{"--history-location", directory}})
	waitForStatus(t, original, isSettled)
	harness.RequireFinal(t, original.NewClient(t), client.Transfer{From: 7, To: 8, Amount: 1})
	waitForStatus(t, original, func(status *pollardv1.GetStatusResponse) bool { return status.GetHeight() >= 2 && isSettled(status) })
	original.Stop(t)
	keepFirstBlock(t, directory)

	restored := restoreCluster(t, directory, "--replaces-generation=0")
	waitForStatus(t, restored, func(status *pollardv1.GetStatusResponse) bool { return status.GetHistory().GetUploadedHeight() >= 2 })
	restored.Stop(t)

	original.Reopen(t)
	requireNoPayments(t, original, "taken this ledger over")
	original.RunCommand(t, "cluster", "set-history", "--reclaim").RequireSuccess(t)
	waitForAdmission(t, original, "unknown_account")
	original.RunCommand(t, "backup", "--to", directory, "--verify").RequireSuccess(t)
}
