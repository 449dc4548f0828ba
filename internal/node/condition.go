package node

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/shard"
)

// minFreeBytes leaves room for the blocks in flight, and for snapshots and index merges in progress.
const minFreeBytes = 1 << 30

const (
	diskCheckInterval = 200 * time.Millisecond
	drainPollInterval = 20 * time.Millisecond
)

func (n *Node) getCondition(id block.ShardID) shard.NodeCondition {
	return shard.NodeCondition{Stopping: n.stopping.Load(), DiskLow: n.diskLow.Load(), HasProver: n.dispatcher.Status().HasProver(id)}
}

// monitorDisk keeps diskLow current.
func (n *Node) monitorDisk() {
	var measure func()
	measure = func() {
		n.loop.Go(func() {
			usage, err := n.options.FS.GetDiskUsage(n.options.Directory)
			if err != nil {
				n.options.Logger.Debug("cannot measure free disk space", "error", err)
				return
			}
			if isLow := usage.AvailBytes < minFreeBytes; n.diskLow.Swap(isLow) != isLow && isLow {
				n.options.Logger.Error("the disk is nearly full; this node's shards hand over or refuse new operations",
					"free_bytes", usage.AvailBytes, "min_free_bytes", minFreeBytes)
			}
		}, func() { n.loop.AfterFunc(diskCheckInterval, measure) })
	}
	n.loop.Post(measure)
}

// Drain hands over the shards that this node leads, and calls done when none is left that another
// replica could take. The node keeps serving. The caller sets its own timeout.
func (n *Node) Drain(done func()) {
	n.stopping.Store(true)
	mapReplicas(n, (*shard.Replica).CanHandOver, func(results []bool) {
		if slices.Contains(results, true) {
			n.loop.AfterFunc(drainPollInterval, func() { n.Drain(done) })
		} else {
			done()
		}
	})
}
