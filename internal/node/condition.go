package node

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/peers"
	"github.com/pollard-pay/pollard/internal/shard/replica"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

const (
	diskCheckInterval = 200 * time.Millisecond
	drainPollInterval = 20 * time.Millisecond
)

// GetCondition compares the node's speed with its peers'.
func (n *Node) GetCondition() *peers.Condition { return n.monitor.GetCondition() }

func (n *Node) getReplicaCondition(id block.ShardID) replica.NodeCondition {
	condition := n.monitor.GetCondition()
	return replica.NodeCondition{
		Stopping: n.stopping.Load(), DiskLow: n.diskLow.Load(), HasProver: n.dispatcher.Status().HasProver(id),
		IsStarved: condition.IsStarved, DelaysReturn: id >= condition.FirstHeldShard,
	}
}

func (n *Node) registerConditionMetrics() {
	register := func(name, help string, get func(*wire.CpuLoad) float64) {
		promauto.With(n.options.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return get(n.GetCondition().Load) })
	}
	register("pollard_node_cpu_wait_seconds", "The recent mean wait of a task for a core.", func(load *wire.CpuLoad) float64 {
		return (time.Duration(load.GetWaitMicros()) * time.Microsecond).Seconds()
	})
	register("pollard_node_spare_cores", "The CPU time that the node could use in addition, in cores.", func(load *wire.CpuLoad) float64 {
		return float64(load.GetSpareCores())
	})
	register("pollard_node_starved", "1 while the node leaves its shards and callers to its peers for lack of CPU time.", func(load *wire.CpuLoad) float64 {
		if load.GetIsStarved() {
			return 1
		}
		return 0
	})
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
			n.diskTrend.add(n.loop.Now(), usage.AvailBytes)
			if isLow := usage.AvailBytes < store.ReserveBytes; n.diskLow.Swap(isLow) != isLow && isLow {
				n.options.Logger.Error("the disk is nearly full; this node's shards hand over or refuse new operations",
					"free_bytes", usage.AvailBytes, "min_free_bytes", store.ReserveBytes)
			}
		}, func() { n.loop.AfterFunc(eventloop.ComputeTickDelay(n.loop.Now(), diskCheckInterval), measure) })
	}
	n.loop.Post(measure)
}

// Drain hands over the shards that this node leads, and calls done when none is left that another
// replica could take. The node keeps serving. The caller sets its own timeout.
func (n *Node) Drain(done func()) {
	n.stopping.Store(true)
	n.monitor.SetStopping()
	mapReplicas(n, (*replica.Replica).IsHandingOver, func(results []bool) {
		if slices.Contains(results, true) {
			n.loop.AfterFunc(drainPollInterval, func() { n.Drain(done) })
		} else {
			done()
		}
	})
}
