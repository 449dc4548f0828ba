package node

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pollard-pay/pollard/internal/shard"
)

// DefaultMinFreeBytes leaves room for the blocks in flight, and for snapshots and index merges in progress.
const DefaultMinFreeBytes = 1 << 30

const (
	conditionInterval = 200 * time.Millisecond
	drainPollInterval = 20 * time.Millisecond
)

func (n *Node) getCondition() shard.NodeCondition {
	return shard.NodeCondition{Stopping: n.stopping.Load(), DiskLow: n.diskLow.Load(), HasProver: n.hasProver.Load()}
}

// monitorCondition keeps the values of getCondition current.
func (n *Node) monitorCondition() {
	factory := promauto.With(n.options.Metrics)
	freeBytes := factory.NewGauge(prometheus.GaugeOpts{Name: "pollard_node_disk_free_bytes", Help: "Free space on the data directory's file system."})
	totalBytes := factory.NewGauge(prometheus.GaugeOpts{Name: "pollard_node_disk_total_bytes", Help: "Size of the data directory's file system."})
	var measure func()
	measure = func() {
		n.hasProver.Store(n.dispatcher.Status().ReachableProvers > 0)
		n.loop.Go(func() {
			usage, err := n.options.FS.GetDiskUsage(n.options.Directory)
			if err != nil {
				n.options.Logger.Debug("cannot measure free disk space", "error", err)
				return
			}
			freeBytes.Set(float64(usage.AvailBytes))
			totalBytes.Set(float64(usage.TotalBytes))
			if isLow := usage.AvailBytes < n.options.MinFreeBytes; n.diskLow.Swap(isLow) != isLow && isLow {
				n.options.Logger.Error("the disk is nearly full; this node's shards hand over or refuse new operations",
					"free_bytes", usage.AvailBytes, "min_free_bytes", n.options.MinFreeBytes)
			}
		}, func() { n.loop.AfterFunc(conditionInterval, measure) })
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
