package orderer

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/pollard-pay/pollard/internal/eventloop"
	"github.com/pollard-pay/pollard/internal/orderer/storage"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/store/disk"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	// tickInterval is the unit of all timeouts. They count ticks, not elapsed time, so that a pause of this
	// process does not expire them.
	tickInterval = 25 * time.Millisecond
	// heartbeatTicks is the interval of heartbeats to orderers and to nodes.
	heartbeatTicks = 2
	// backgroundTicks (200 ms) is the interval of clock samples and chain writes, for which finality does not wait.
	backgroundTicks = 8

	maxAppendBytes      = 256 << 10
	maxInflightAppends  = 1024
	maxInflightBytes    = 8 << 20
	maxUncommittedBytes = 256 << 20
	maxApplyingBytes    = 32 << 20
)

// member is one incarnation of an orderer. Its methods run on its loop. The other files of the package
// each hold one of its parts.
type member struct {
	options Options
	loop    *stoppableLoop
	network wire.Network
	logger  *slog.Logger
	metrics *metrics
	storage *storage.Storage
	// fail ends this incarnation.
	fail   func(error)
	status atomic.Pointer[wire.OrdererStatusReply]

	// peers is immutable. It includes self, and a peer's raft ID is its index plus 1.
	peers []*peer
	self  *peer

	raft                        *raft.RawNode
	isStarted, isReadyScheduled bool
	publishedConfigVersion      uint64
	tickCount                   int
	// recentProposals holds what this orderer has appended during its current leadership, with the tick of expiry.
	recentProposals map[proposalKey]int

	log         raftLog
	election    election
	recovery    recovery
	machine     stateMachine
	chain       chainWriter
	streams     streams
	reads       reads
	snapshots   snapshots
	checkpoints checkpoints
}

func newMember(options Options, metrics *metrics, loop *stoppableLoop, data *storage.Storage, fail func(error)) (*member, error) {
	m := &member{options: options, loop: loop, network: options.Network, logger: options.Logger, metrics: metrics, storage: data, fail: fail}
	m.recentProposals = map[proposalKey]int{}
	for index, config := range options.Genesis.GetConfig().GetOrderers() {
		m.peers = append(m.peers, &peer{name: config.GetName(), id: uint64(index) + 1})
		if config.GetName() == options.Name {
			m.self = m.peers[index]
		}
	}
	content, err := data.Log.Load()
	if err != nil {
		return nil, err
	}
	state := ordering.NewState(options.Genesis)
	if content.Checkpoint != nil {
		if state, err = ordering.DecodeState(content.Checkpoint.GetState()); err != nil {
			return nil, disk.NewCorruptionError("checkpoint: %w", err)
		}
	}
	if m.chain.completeHeight, err = data.Chain.LoadCompleteHeight(); err != nil {
		return nil, err
	}
	m.resetState(state, content.Checkpoint)
	if err := m.loadLog(content); err != nil {
		return nil, err
	}
	m.raft, err = raft.NewRawNode(&raft.Config{
		ID: m.self.id, Storage: &m.log, Applied: m.machine.applied.GetIndex(), Logger: newRaftLogger(m.logger),
		ElectionTick: checkQuorumTicks, HeartbeatTick: heartbeatTicks,
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true, ReadOnlyOption: raft.ReadOnlySafe,
		// The leader stamps each proposal, so orderers forward proposals outside raft.
		DisableProposalForwarding: true,
		MaxSizePerMsg:             maxAppendBytes, MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: maxInflightBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes, MaxCommittedSizePerReady: maxApplyingBytes,
	})
	m.status.Store(&wire.OrdererStatusReply{Role: roleRecovering})
	return m, err
}

func (m *member) start() {
	m.isStarted = true
	m.self.incarnation, m.self.voteNonce = m.drawNonce(), m.drawNonce()
	m.publishConfig(m.machine.state.Config)
	m.startRecovery()
	m.scheduleReady()
	eventloop.Repeat(m.loop, tickInterval, m.handleTick)
}

// drawNonce returns a random number other than 0.
func (m *member) drawNonce() uint64 { return m.loop.Random() | 1 }

func (m *member) handleTick() bool {
	m.tickCount++
	m.processReady()
	m.tickRecovery()
	m.tickElection()
	m.tickSnapshots()
	m.tickBackfill()
	m.applyCommitted() // Resumes after a full chain backlog.
	m.expireReads()
	m.expireSubscriptions()
	m.processReady()
	if m.tickCount%heartbeatTicks == 0 {
		m.sendNodeHeartbeats()
	}
	if m.tickCount%backgroundTicks == 0 || m.getLeader() == nil {
		m.sendPeerHeartbeats()
		m.startChainWrite()
		m.expireProposals()
	}
	m.publishStatus()
	return true
}

// scheduleReady processes raft's output after the messages that are already queued, so that they share
// one write.
func (m *member) scheduleReady() {
	if m.isReadyScheduled {
		return
	}
	m.isReadyScheduled = true
	m.loop.Post(func() {
		m.isReadyScheduled = false
		m.submitReads()
		m.processReady()
	})
}

// processReady routes raft's output. Afterwards, m.log holds every entry that raft has accepted.
//
// Acknowledgements and votes are responses of a storage message, so they leave only after its fsync.
func (m *member) processReady() {
	for !m.loop.isStopped && m.raft.HasReady() {
		ready := m.raft.Ready()
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				m.appendToLog(message, ready.MustSync)
			case raft.LocalApplyThread:
				m.queueCommitted(message)
			case placeholderID:
			default:
				m.prepareDelivery(message)()
			}
		}
		for _, state := range ready.ReadStates {
			m.completeReads(state)
		}
		if ready.SoftState != nil {
			m.handleRoleChange(ready.SoftState)
		}
	}
}

func (m *member) getTerm() uint64 { return m.raft.BasicStatus().GetTerm() }

// getLeader returns the leader that this orderer follows or is, or nil.
func (m *member) getLeader() *peer {
	if id := m.raft.BasicStatus().Lead; id != raft.None {
		return m.peers[id-1]
	}
	return nil
}

// raftLogger logs raft's warnings and errors at their own level, and its other messages at debug level.
type raftLogger struct {
	*raft.DefaultLogger
	logger *slog.Logger
}

func newRaftLogger(logger *slog.Logger) raft.Logger {
	return raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}, logger}
}

func (l raftLogger) Warningf(format string, arguments ...any) {
	l.logger.Warn("raft: " + fmt.Sprintf(format, arguments...))
}

func (l raftLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("raft: " + fmt.Sprintf(format, arguments...))
}
