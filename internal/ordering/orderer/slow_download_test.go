package orderer_test

import (
	"testing"
	"time"
)

// The download of the snapshot outlasts Tuning.RetainedEntries, while the log continues.
func TestNodeWithASlowSnapshotDownloadReachesTheStream(t *testing.T) {
	c := startCluster(t, 1)
	slow := c.nodes[1]
	c.cutPower(slow)
	c.orderBlocks(300)
	c.network.SendDelays[slow.name] = 10 * time.Millisecond
	c.startMachines(slow)
	slow.updates = nil
	c.orderBlocks(200)
	snapshotCount := 0
	for _, update := range slow.updates {
		if update.Snapshot != nil {
			snapshotCount++
		}
	}
	if snapshotCount != 1 || len(slow.updates) == snapshotCount {
		t.Errorf("%d of the node's %d updates are snapshots, expected only the first", snapshotCount, len(slow.updates))
	}
}
