package orderer

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/raft/v3"

	"github.com/pollard-pay/pollard/internal/wire"
)

// The values of OrdererStatusReply.Role.
const (
	roleLeader     = "leader"
	roleFollower   = "follower"
	roleCandidate  = "candidate"
	roleRecovering = "recovering"
)

func (m *member) buildStatus(requestID uint64) *wire.OrdererStatusReply {
	state := m.raft.BasicStatus()
	status := &wire.OrdererStatusReply{
		RequestId: requestID, Role: roleFollower, Term: state.GetTerm(), LastIndex: m.log.getLastPosition().GetIndex(),
		CommitIndex: state.GetCommit(), AppliedIndex: m.machine.applied.GetIndex(), Height: uint64(m.machine.state.Height),
	}
	if leader := m.getLeader(); leader != nil {
		status.Leader = leader.name
	}
	switch {
	case state.RaftState == raft.StateLeader:
		status.Role = roleLeader
	case !m.hasReachedFloor():
		status.Role = roleRecovering
	case state.RaftState != raft.StateFollower:
		status.Role = roleCandidate
	}
	switch floor := m.recovery.getFloor(); {
	case !m.recovery.hasFloor:
		status.WaitingFor = m.recovery.search.describeWait()
	case m.machine.applied == nil:
		status.WaitingFor = "a leader to send it a snapshot, since its disk is empty"
	case status.GetRole() == roleRecovering:
		status.WaitingFor = fmt.Sprintf("a leader whose log reaches its recovery floor, entry %d of term %d", floor.GetIndex(), floor.GetTerm())
	case status.GetLeader() == "":
		status.WaitingFor = "a majority of the orderers to elect a leader"
	case m.chain.backfill != nil:
		status.WaitingFor = fmt.Sprintf("chain records %d to %d from its peers", m.chain.completeHeight+1, m.chain.backfill.target.height)
	}
	return status
}

func (m *member) publishStatus() {
	status := m.buildStatus(0)
	m.status.Store(status)
	m.metrics.height.Set(float64(status.GetHeight()))
	m.metrics.missingRecords.Set(float64(m.machine.state.Height - m.chain.completeHeight))
	setFlag(m.metrics.isLeader, status.GetRole() == roleLeader)
	setFlag(m.metrics.hasLeader, status.GetLeader() != "")
	setFlag(m.metrics.isRecovering, status.GetRole() == roleRecovering)
}

func setFlag(gauge prometheus.Gauge, isSet bool) {
	if isSet {
		gauge.Set(1)
	} else {
		gauge.Set(0)
	}
}

type metrics struct {
	height, missingRecords, isLeader, hasLeader, isRecovering prometheus.Gauge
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
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.000125, 2, 15)})
	}
	return &metrics{
		height:            newGauge("pollard_orderer_height", "Newest global height that the orderer has applied."),
		missingRecords:    newGauge("pollard_orderer_missing_records", "Heights above the complete part of the stored chain."),
		isLeader:          newGauge("pollard_orderer_is_leader", "1 while the orderer leads."),
		hasLeader:         newGauge("pollard_orderer_has_leader", "1 while the orderer knows a leader."),
		isRecovering:      newGauge("pollard_orderer_recovering", "1 until the orderer has a recovery floor and its log reaches it."),
		elections:         newCounter("pollard_orderer_elections_total", "Terms in which the orderer has known a leader."),
		refusals:          newCounter("pollard_orderer_refused_commands_total", "Commands refused as invalid or for their proof."),
		resets:            newCounter("pollard_orderer_resets_total", "Times that the orderer discarded damaged or superseded data."),
		applySeconds:      newHistogram("pollard_orderer_apply_seconds", "Time from the commit of log entries until they are applied."),
		logWriteSeconds:   newHistogram("pollard_orderer_log_write_seconds", "Time of one write to the raft log, with its fsync."),
		chainWriteSeconds: newHistogram("pollard_orderer_chain_write_seconds", "Time of one write to the stored chain."),
	}
}
