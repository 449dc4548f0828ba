package orderer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/client"
)

// The download of the snapshot outlasts Tuning.RetainedEntries, while the log continues.
func TestNodeWithASlowSnapshotDownloadReachesTheStream(t *testing.T) {
	requireStreamAfterSnapshots(t, 10*time.Millisecond, 200, 1)
}

// The log also grows by many times the size of the snapshot. A starting node's download holds no entries back, and only the
// orderer that has reported them as gone keeps them. The node needs 2 or 3 downloads, depending on the seed.
func TestDistantNodeDoesNotRepeatSnapshotDownloads(t *testing.T) {
	requireStreamAfterSnapshots(t, 60*time.Millisecond, 1500, 3)
}

func requireStreamAfterSnapshots(t *testing.T, sendDelay time.Duration, blockCount, maxSnapshotCount int) {
	c := startCluster(t, 1)
	slow := c.nodes[1]
	c.cutPower(slow)
	c.orderBlocks(300)
	c.network.SendDelays[slow.name] = sendDelay
	c.startMachines(slow)
	slow.updates = nil
	c.orderBlocks(blockCount)
	streamIndex := slices.IndexFunc(slow.updates, func(update client.Update) bool { return update.Snapshot == nil })
	if streamIndex < 1 || streamIndex > maxSnapshotCount {
		t.Fatalf("the stream begins at index %d of %d updates, expected 1 to %d snapshots before it", streamIndex, len(slow.updates), maxSnapshotCount)
	}
	if slices.ContainsFunc(slow.updates[streamIndex:], func(update client.Update) bool { return update.Snapshot != nil }) {
		t.Error("the node downloaded a snapshot after it had reached the stream")
	}
}
