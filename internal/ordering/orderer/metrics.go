package orderer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pollard-pay/pollard/internal/platform/latency"
)

func setFlag(gauge prometheus.Gauge, isSet bool) {
	if isSet {
		gauge.Set(1)
	} else {
		gauge.Set(0)
	}
}

type metrics struct {
	height, missingRecords, isLeader, hasLeader, isRecovering prometheus.Gauge
	clockOffset, pendingStep                                  prometheus.Gauge
	elections, refusals, resets                               prometheus.Counter
	applySeconds, logWriteSeconds, chainWriteSeconds          prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: latency.ListBuckets()})
	}
	return &metrics{
		height:            newGauge("pollard_orderer_height", "Newest global height that the orderer has applied."),
		missingRecords:    newGauge("pollard_orderer_missing_records", "Heights above the complete part of the stored chain."),
		isLeader:          newGauge("pollard_orderer_is_leader", "1 while the orderer leads."),
		hasLeader:         newGauge("pollard_orderer_has_leader", "1 while the orderer knows a leader."),
		isRecovering:      newGauge("pollard_orderer_recovering", "1 until the orderer has found its required log position and its log reaches it."),
		clockOffset:       newGauge("pollard_orderer_clock_offset_seconds", "The orderer's wall clock minus ledger time."),
		pendingStep:       newGauge("pollard_orderer_pending_clock_step_seconds", "The wall clocks of an ordering majority minus ledger time, or 0 without a step."),
		elections:         newCounter("pollard_orderer_elections_total", "Terms in which the orderer has known a leader."),
		refusals:          newCounter("pollard_orderer_refused_commands_total", "Commands refused as invalid or for their proof."),
		resets:            newCounter("pollard_orderer_resets_total", "Times that the orderer discarded damaged, superseded or diverged data."),
		applySeconds:      newHistogram("pollard_orderer_apply_seconds", "Time from the commit of log entries until they are applied."),
		logWriteSeconds:   newHistogram("pollard_orderer_log_write_seconds", "Time of one write to the raft log, with its fsync."),
		chainWriteSeconds: newHistogram("pollard_orderer_chain_write_seconds", "Time of one write to the stored chain."),
	}
}
