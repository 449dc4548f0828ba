package orderer_test

import (
	"testing"
	"time"
)

// The download of the snapshot outlasts Tuning.RetainedEntries, while the log continues.
func TestNodeWithASlowSnapshotDownloadReachesTheStream(t *testing.T) {
	requireStreamAfterSnapshots(t, 10*time.Millisecond, 200, 1)
}

// The log also grows by many times the size of the snapshot. Each of the five orderers may cost one more download.
func TestDistantNodeDoesNotRepeatSnapshotDownloads(t *testing.T) {
	requireStreamAfterSnapshots(t, 60*time.Millisecond, 1500, 1+5)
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
	snapshotCount := 0
	for _, update := range slow.updates {
		if update.Snapshot != nil {
			snapshotCount++
		}
	}
	if snapshotCount == 0 || snapshotCount > maxSnapshotCount || len(slow.updates) == snapshotCount {
		t.Errorf("%d of the node's %d updates are snapshots, expected 1 to %d and then the stream", snapshotCount, len(slow.updates), maxSnapshotCount)
	}
}
