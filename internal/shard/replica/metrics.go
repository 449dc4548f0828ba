package replica

import (
	"errors"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/latency"
	"github.com/pollard-pay/pollard/internal/shard/leader"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// Metrics are shared by the replicas of one node.
type Metrics struct {
	stageSeconds    *prometheus.HistogramVec
	refusals        [leader.CauseCount]prometheus.Counter
	finalOperations prometheus.Counter
	payments        prometheus.Counter
	rejections      prometheus.Counter
	elections       prometheus.Counter
	refusedBlocks   prometheus.Counter
	adoptedBlocks   prometheus.Counter
	storeCopies     prometheus.Counter
	copiedBytes     prometheus.Counter
	damagedStores   prometheus.Counter
	coldReads       prometheus.Counter
	failedColdReads prometheus.Counter
	gauges          []*prometheus.GaugeVec
}

// shardGauges defines the gauges that have a shard label. They are 0 unless the replica leads.
var shardGauges = []struct {
	name, help string
	get        func(*environment, *leader.Summary) float64
}{
	{"leading", "1 if this node leads the shard.", func(*environment, *leader.Summary) float64 { return 1 }},
	{"unordered_blocks", "Sealed blocks that are not yet ordered.", func(_ *environment, summary *leader.Summary) float64 {
		return float64(summary.UnorderedCount)
	}},
	{"backlog_age_seconds", "Time since the oldest unordered block was sealed.", func(env *environment, summary *leader.Summary) float64 {
		if chain.IsSealed(env.view.Config) {
			return 0 // No block is awaited.
		}
		return summary.Age.Seconds()
	}},
	{"inbox_lag", "Ordered credits that no ordered block has consumed.", func(env *environment, _ *leader.Summary) float64 {
		return float64(env.getStatus().InboxEnd - env.getStatus().InboxCursor)
	}},
	{"open_escrows", "Escrows that await the outcome of their linked group.", func(_ *environment, summary *leader.Summary) float64 {
		return float64(summary.EscrowCount)
	}},
	{"missing_copies", "Replicas that are unreachable or lack ordered blocks.", countMissingCopies},
	{"state_only_copies", "Replicas that store new blocks, but have not yet copied the history.", countStateOnlyCopies},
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
			Buckets: latency.ListBuckets(),
		}, []string{"stage"}),
		finalOperations: newCounter("final_operations_total", "Operations in the ordered blocks that this node sealed or adopted."),
		payments:        newCounter("payments_total", "Successful transfers, splits, captures and refunds among the final operations."),
		rejections:      newCounter("rejections_total", "Rejections among the final operations."),
		elections:       newCounter("elections_total", "Epochs granted to this node."),
		refusedBlocks:   newCounter("refused_blocks_total", "Blocks that provers or orderers refused as invalid."),
		damagedStores:   newCounter("damaged_stores_total", "Stores that were closed because a check failed."),
		storeCopies:     newCounter("store_copies_total", "Stores replaced by a copy of a peer's."),
		copiedBytes:     newCounter("copied_bytes_total", "Bytes of peers' stores that this node has downloaded."),
		coldReads:       newCounter("cold_reads_total", "Reads that needed the history location."),
		failedColdReads: newCounter("failed_cold_reads_total", "Reads that the history location has failed."),
		adoptedBlocks:   newCounter("adopted_blocks_total", "Unordered blocks that this node took over with an epoch."),
	}
	refusals := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "pollard_shard_refusals_total", Help: "Operations that admission control refused, by the reason in their receipts and the limit that caused it.",
	}, []string{"reason", "cause"})
	for cause := leader.CauseNone + 1; cause < leader.CauseCount; cause++ {
		metrics.refusals[cause] = refusals.WithLabelValues(cause.GetRefusal().String(), cause.String())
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

// RecordRefusals counts refused operations.
func (m *Metrics) RecordRefusals(cause leader.Cause, count int) {
	m.refusals[cause].Add(float64(count))
}

func (m *Metrics) recordRefusals(counts *[leader.CauseCount]int) {
	for cause, count := range counts {
		if count > 0 {
			m.RecordRefusals(leader.Cause(cause), count)
		}
	}
}

func (m *Metrics) recordFinalBlock(ordered *leader.Block, now time.Time) {
	m.finalOperations.Add(float64(len(ordered.Body.Operations)))
	paymentCount, rejectionCount := ordered.Body.CountOutcomes()
	m.payments.Add(float64(paymentCount))
	m.rejections.Add(float64(rejectionCount))
	observe := func(stage string, start, end time.Time) {
		if !start.IsZero() && !end.IsZero() {
			m.stageSeconds.WithLabelValues(stage).Observe(end.Sub(start).Seconds())
		}
	}
	observe("fill", ordered.OpenTime, ordered.SealTime)
	observe("replicate", ordered.SealTime, ordered.DurableTime)
	observe("prove", ordered.SealTime, ordered.ProvenTime)
	observe("order", ordered.ProvenTime, now)
	observe("total", ordered.OpenTime, now)
}

func (r *Replica) updateGauges(summary leader.Summary) {
	for index, gauge := range r.gauges {
		if r.leadership.isLeading() {
			gauge.Set(shardGauges[index].get(r.env, &summary))
		} else {
			gauge.Set(0)
		}
	}
}

func countMissingCopies(env *environment, _ *leader.Summary) (count float64) {
	for _, voter := range env.voters {
		if !voter.IsRecent || voter.Status.GetStoreId() == 0 || voter.Status.GetNumber()+maxBodiesPerRequest < uint64(env.getStatus().Number) {
			count++
		}
	}
	return count
}

func countStateOnlyCopies(env *environment, _ *leader.Summary) (count float64) {
	for _, voter := range env.voters {
		if voter.IsRecent && voter.Status.GetMissingHistoryNumber() > 0 {
			count++
		}
	}
	return count
}

func (m *Metrics) recordColdRead(err error) {
	m.coldReads.Inc()
	if errors.Is(err, store.ErrUnavailable) {
		m.failedColdReads.Inc()
	}
}
