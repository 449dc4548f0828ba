package shard

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/receipt"
)

// Metrics are shared by the replicas of one node.
type Metrics struct {
	stageSeconds       *prometheus.HistogramVec
	refusals           [receipt.RefusalCount]prometheus.Counter
	finalOperations    prometheus.Counter
	elections          prometheus.Counter
	refusedBlocks      prometheus.Counter
	checkpointInstalls prometheus.Counter
	damagedStores      prometheus.Counter
	gauges             []*prometheus.GaugeVec
}

// shardGauges defines the gauges that have a shard label. They are 0 unless the replica leads.
var shardGauges = []struct {
	name, help string
	get        func(*leader) float64
}{
	{"leading", "1 if this node leads the shard.", func(*leader) float64 { return 1 }},
	{"unordered_blocks", "Sealed blocks that are not yet ordered.", func(l *leader) float64 { return float64(l.countUnorderedBlocks()) }},
	{"backlog_age_seconds", "Time since the oldest unordered block was sealed.", func(l *leader) float64 { return l.getBacklogAge().Seconds() }},
	{"inbox_lag", "Ordered credits that no ordered block has consumed.", func(l *leader) float64 {
		return float64(l.getStatus().InboxEnd - l.getStatus().InboxCursor)
	}},
	{"missing_copies", "Replicas that are unreachable or lack ordered blocks.", func(l *leader) float64 { return float64(l.countMissingCopies()) }},
}

// NewMetrics registers the metrics with registerer, which may be nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "pollard_shard_" + name, Help: help})
	}
	metrics := &Metrics{
		stageSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "pollard_shard_stage_seconds",
			Help:    "Time of a block in each stage: fill, replicate, prove (concurrent with replicate), order, and their total.",
			Buckets: prometheus.ExponentialBucketsRange(0.0005, 30, 50),
		}, []string{"stage"}),
		finalOperations:    newCounter("final_operations_total", "Operations in the ordered blocks that this node sealed."),
		elections:          newCounter("elections_total", "Epochs granted to this node."),
		refusedBlocks:      newCounter("refused_blocks_total", "Blocks that provers or orderers refused as invalid."),
		damagedStores:      newCounter("damaged_stores_total", "Stores that were closed because a check failed."),
		checkpointInstalls: newCounter("checkpoint_installs_total", "Stores replaced by a peer's checkpoint."),
	}
	refusals := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "pollard_shard_refusals_total", Help: "Operations that admission control refused.",
	}, []string{"reason"})
	for refusal := receipt.RefusalNone + 1; refusal < receipt.RefusalCount; refusal++ {
		metrics.refusals[refusal] = refusals.WithLabelValues(refusal.String())
	}
	for _, gauge := range shardGauges {
		options := prometheus.GaugeOpts{Name: "pollard_shard_" + gauge.name, Help: gauge.help}
		metrics.gauges = append(metrics.gauges, factory.NewGaugeVec(options, []string{"shard"}))
	}
	return metrics
}

// addShard returns the shard's gauges, in the order of shardGauges.
func (m *Metrics) addShard(shard block.ShardID) []prometheus.Gauge {
	gauges := make([]prometheus.Gauge, len(m.gauges))
	for index, vector := range m.gauges {
		gauges[index] = vector.WithLabelValues(strconv.Itoa(int(shard)))
	}
	return gauges
}

func (m *Metrics) removeShard(shard block.ShardID) {
	for _, vector := range m.gauges {
		vector.DeleteLabelValues(strconv.Itoa(int(shard)))
	}
}

func (m *Metrics) recordFinalBlock(ordered *sealedBlock, now time.Time) {
	m.finalOperations.Add(float64(len(ordered.Body.Operations)))
	observe := func(stage string, start, end time.Time) {
		if !start.IsZero() && !end.IsZero() {
			m.stageSeconds.WithLabelValues(stage).Observe(end.Sub(start).Seconds())
		}
	}
	observe("fill", ordered.openTime, ordered.sealTime)
	observe("replicate", ordered.sealTime, ordered.durableTime)
	observe("prove", ordered.sealTime, ordered.provenTime)
	observe("order", ordered.provenTime, now)
	observe("total", ordered.openTime, now)
}

func (r *Replica) updateGauges() {
	for index, gauge := range r.gauges {
		if r.leader == nil {
			gauge.Set(0)
		} else {
			gauge.Set(shardGauges[index].get(r.leader))
		}
	}
}

func (l *leader) countMissingCopies() int {
	count := 0
	for _, member := range l.peers {
		isBehind := member.heartbeat.GetStoreId() == 0 || member.heartbeat.GetNumber()+uint64(l.limits.blockCount) < uint64(l.getStatus().Number)
		if l.isVoter(member.name) && (isBehind || !l.isConnected(member)) {
			count++
		}
	}
	return count
}
