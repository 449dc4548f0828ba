package orderer

import (
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/recovery"
	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/chunked"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// member is one incarnation of an orderer. It connects the parts, each of which has its own state, and holds the rules
// that involve several of them: which messages raft may see, and when the state may reach a node. Everything runs on
// one loop. An entry passes through proposals, raft, applier and streams, in that order.
type member struct {
	*environment
	storage                   *storage.Storage
	onConfig, onCurrentConfig func(*wire.Config)
	status                    atomic.Pointer[wire.OrdererStatusReply]
	// resetCause is why the previous incarnation's data was discarded. It is nil once this one has caught up.
	resetCause error

	peers     *peerSet
	clock     *ledgerClock
	raft      *raftNode
	recovery  *recovery.Recovery
	verifier  *recovery.Verifier
	election  *election
	proposals *proposalQueue
	applier   *applier
	records   *chainStore
	backfill  *backfill
	expiry    *expiry
	scrubber  *scrubber
	streams   *streamServer
	reads     *readServer
	admission *nodeAdmission

	checkpointer     *checkpointer
	snapshotServer   *snapshotServer
	snapshotReceiver *snapshotReceiver

	isStarted              bool
	isRepairFinished       bool
	publishedConfigVersion uint64
	// currentConfig is the last argument of onCurrentConfig. It is nil until this member has caught up with a leader.
	currentConfig *wire.Config
	// announcedTerm is the serving term of the last heartbeat to the nodes.
	announcedTerm uint64
	// isComparingNode has the nodes whose report waits for a read of the stored chain.
	isComparingNode map[string]bool
	// newestExposed is the newest position of a node that the log had not reached when it was reported.
	newestExposed *wire.NodePosition
	tailCache     tailCache
}

func newMember(options Options, env *environment, data *storage.Storage) (*member, error) {
	m := &member{environment: env, storage: data, onConfig: options.OnConfig, onCurrentConfig: options.OnCurrentConfig, peers: newPeerSet(env, options.Genesis.GetConfig(), options.Name)}
	content, err := data.Log.Load()
	if err != nil {
		return nil, err
	}
	if err := checkReplay(content, data.Chain, options.Verifier); err != nil {
		return nil, err
	}
	m.peers.numbers = content.IncarnationNumbers
	state := chain.NewState(options.Genesis)
	if content.Checkpoint != nil {
		if state, err = decodeCheckpoint(content.Checkpoint); err != nil {
			return nil, err
		}
	}
	if m.records, err = newChainStore(env, data.Chain, state.ChainID); err != nil {
		return nil, err
	}
	log, err := newRaftLog(env, data.Log, content, m.peers, m.records)
	if err != nil {
		return nil, err
	}
	if m.raft, err = newRaftNode(env, log, m.peers, m); err != nil {
		return nil, err
	}
	m.applier = &applier{environment: env, verifier: options.Verifier, records: m.records, listener: m}
	m.admission, m.isComparingNode = &nodeAdmission{environment: env, peers: m.peers, hasVersion3Position: map[string]bool{}}, map[string]bool{}
	m.resetState(state, content.Checkpoint)
	getConfig := func() *wire.Config { return m.applier.state.Config }
	m.recovery = recovery.New(recovery.Options{
		Loop: env.loop, Network: env.network, Logger: env.logger, Raft: m.raft,
		Incarnation: m.peers.self.incarnation, Peers: m.peers.listOtherNames(), Index: m.peers.self.getIndex(), GetConfig: getConfig, OnConfig: m.publishConfig,
		GetSendTime: func() uint64 { return m.clock.getSendTime() }, GetIncarnationNumbers: func() wire.IncarnationNumbers { return m.peers.numbers },
	})
	mustYieldTo := func(candidate *peer) bool {
		return m.verifier.IsOutnumbered() && m.verifier.IsDifferent(candidate.getIndex())
	}
	isLagging := func(candidate *peer) bool {
		return candidate.digest.GetPosition().GetIndex() < m.raft.relay.getPastCommitIndex()
	}
	m.election = newElection(env, m.raft, m.recovery, succession{m.peers, getConfig, mustYieldTo, isLagging})
	m.clock = newLedgerClock(options, env, m.peers, m.applier, log.listEntriesAfter(m.applier.position.GetIndex()))
	m.proposals = &proposalQueue{environment: env, raft: m.raft, clock: m.clock, expiryTicks: map[proposalKey]int{}}
	m.backfill = &backfill{environment: env, records: m.records, peers: m.peers.listOthers()}
	m.expiry = &expiry{environment: env, records: m.records}
	m.scrubber = newScrubber(env, m.records, m.peers)
	m.streams = &streamServer{environment: env, applier: m.applier, peers: m.peers, canServeState: m.canServeState}
	m.reads = &readServer{environment: env, raft: m.raft}
	m.checkpointer = &checkpointer{environment: env, raft: m.raft, applier: m.applier}
	m.snapshotServer = &snapshotServer{
		environment: env, applier: m.applier, checkExposedState: m.checkExposedState, uploads: chunked.NewUploads[*[]byte](env.loop, uploadIdleTimeout, nil),
	}
	m.snapshotReceiver = &snapshotReceiver{environment: env, raft: m.raft, applier: m.applier, onReceived: m.installSnapshot}
	m.status.Store(&wire.OrdererStatusReply{Role: roleRecovering})
	return m, nil
}

func (m *member) start() {
	m.isStarted = true
	m.publishConfig(m.applier.state.Config)
	m.chooseNumber()
	m.handleTick()
	eventloop.Repeat(m.loop, tickInterval, m.handleTick)
}

func (m *member) handleTick() bool {
	m.tickCount++
	m.peers.stalls.observeTick(m.loop.Now(), m.raft.isLeader())
	m.peers.tick()
	hadTime := m.clock.getTime() != 0
	m.clock.update()
	m.raft.runPeriodicWork()
	m.recovery.Tick(tickInterval)
	m.election.tick()
	m.maybeProposeActivation()
	m.proposals.tick()
	m.applier.applyCommitted() // Resumes after a full backlog of records.
	m.records.tick()
	m.expiry.tick(m.applier.state)
	m.backfill.tick()
	m.scrubber.tick()
	m.maybeFinishRepair()
	m.reads.tick()
	m.streams.tick()
	m.raft.processReady()
	m.handleStateChange()
	if m.tickCount%heartbeatTicks == 0 {
		m.sendNodeHeartbeats()
	}
	if m.tickCount%heartbeatTicks == 0 || m.getServingTerm() == 0 || !hadTime {
		m.sendPeerHeartbeats()
	}
	if !m.loop.isStopped {
		m.publishStatus()
	}
	return true
}

// maybeFinishRepair releases the data that was moved aside, once this orderer has everything again.
func (m *member) maybeFinishRepair() {
	if m.isRepairFinished || !m.storage.IsRepairing() || m.records.unverifiedTip != nil || !m.canServeState() {
		return
	}
	m.isRepairFinished = true
	var err error
	m.loop.Go(func() { err = m.storage.FinishRepair() }, func() {
		if err != nil {
			m.logger.Warn("cannot delete a damaged chain", "error", err)
		}
	})
}

// publishConfig gives the process the addresses in config, unless it has newer ones.
func (m *member) publishConfig(config *wire.Config) {
	if m.onConfig != nil && config.GetVersion() >= m.publishedConfigVersion {
		m.publishedConfigVersion = config.GetVersion()
		m.onConfig(config)
	}
}

func (m *member) resetState(state *chain.State, checkpoint *wire.ChainSnapshot) {
	m.applier.resetState(state, checkpoint)
	m.admission.resetConfig(state.Config, checkpoint.GetPosition())
	m.verifier = recovery.NewVerifier(len(m.peers.all))
}

func (m *member) installSnapshot(offer *raftpb.Message, checkpoint *wire.ChainSnapshot, state *chain.State) {
	if offer.GetTerm() >= m.raft.getTerm() && m.checkCommittedPrefix(offer) && m.raft.stepSnapshot(offer, checkpoint) {
		m.logger.Info("installing a snapshot", "index", checkpoint.GetPosition().GetIndex(), "height", state.Height)
		m.checkpointer.resetCounts()
		m.resetState(state, checkpoint)
		m.records.installCount++
		m.admission.unsyncedCount++
		m.raft.log.committer.Commit(func() {
			m.records.installCount--
			m.admission.unsyncedCount--
		})
		m.publishConfig(state.Config)
		m.applier.applyCommitted()
	}
}

func (m *member) handleAppended(entries []*raftpb.Entry)  { m.applier.prepareEntries(entries) }
func (m *member) handleCommitted(message *raftpb.Message) { m.applier.queueCommitted(message) }
func (m *member) handleReadState(state raft.ReadState)    { m.reads.completeBatch(state) }

func (m *member) handleRoleChange(role raft.StateType) {
	m.election.handleRoleChange(role)
	m.proposals.handleRoleChange(m.applier.position.GetIndex())
	m.sendPeerHeartbeats()
	if role == raft.StateLeader || m.getServingTerm() != m.announcedTerm {
		m.sendNodeHeartbeats()
	}
}

func (m *member) handleAppliedEntry(proposal *wire.Proposal, events []chain.Event, byteCount int) {
	m.proposals.noteApplied(proposalKey{proposal.GetProposer(), proposal.GetRequestId()})
	m.checkpointer.countEntry(byteCount)
	if len(events) > 0 && events[0].Config != nil {
		m.publishConfig(events[0].Config)
		m.admission.observeConfig(events[0].Config)
		if m.admission.additionVersion == events[0].Config.GetVersion() {
			// A restarted orderer must know the node before it has a leader.
			m.admission.unsyncedCount++
			m.loop.Post(func() {
				m.raft.writeCommitIndex()
				m.raft.RunWhenDurable(func() { m.admission.unsyncedCount-- })
			})
		}
	}
}

func (m *member) handleAppliedBatch(responses []*raftpb.Message) {
	for _, response := range responses {
		m.raft.stepMessage(response)
	}
	m.handleStateChange()
}

// handleStateChange passes on what the applier or the verifier has newly established.
func (m *member) handleStateChange() {
	if err := m.verifier.CompareDigests(m.applier.position.GetIndex(), m.applier.getDigest); err != nil {
		m.fail(err)
	}
	if m.loop.isStopped {
		return
	}
	if m.getServingTerm() != m.announcedTerm {
		m.sendNodeHeartbeats()
	}
	m.proposals.revocations.observeConfig(m.applier.state.Config)
	m.publishCurrentConfig()
	m.streams.sendUpdates()
	m.checkpointer.maybeStart()
}

// isAppliedInTerm reports whether the applied position was committed in its own term. Only such a position may reach a
// node: every log that is at least as up to date contains it, which makes it usable as a required position.
func (m *member) isAppliedInTerm() bool {
	return m.recovery.IsRecovered() && m.applier.position != nil && m.applier.position.GetTerm() == m.raft.getTerm()
}

// canServeState reports whether the applied state may reach a node, which needs the ledger time with it.
func (m *member) canServeState() bool {
	return m.isAppliedInTerm() && m.verifier.IsVerified() && m.clock.getTime() != 0 && chain.IsVersionSupported(m.applier.state.Config)
}

// getServingTerm returns the current term if nodes can use this orderer, and otherwise 0.
func (m *member) getServingTerm() uint64 {
	if m.raft.getLeader() == nil || !m.canServeState() {
		return 0
	}
	return m.applier.position.GetTerm()
}

func (m *member) sendNodeHeartbeats() {
	heartbeat := &wire.OrdererHeartbeat{Applied: m.applier.position, LedgerTime: uint64(m.clock.getTime()), IsStopping: m.election.isStopping}
	heartbeat.MaxLag = uint64(m.clock.getMaxLag().Microseconds())
	m.announcedTerm = m.getServingTerm()
	if m.announcedTerm != 0 {
		heartbeat.Leader = m.raft.getLeader().name
	}
	if m.raft.isLeader() {
		heartbeat.LeaderTerm, heartbeat.IsBusy = m.raft.getTerm(), m.raft.relay.isBusy
	}
	m.streams.sendHeartbeats(heartbeat)
}

func (m *member) sendPeerHeartbeats() {
	own := ownCondition{
		writeLatency: m.raft.log.getWriteLatency(), canLead: m.election.canLead(), digest: m.applier.getDigest(m.applier.position.GetIndex()), clocks: m.clock.readOwn(),
	}
	if own.digest != nil {
		own.digest.IsVerified = m.verifier.IsVerified()
	}
	if m.raft.getLeader() == nil {
		own.leaderlessPosition = m.raft.log.getLastPosition()
	}
	own.hasUnsyncedAddition = m.admission.unsyncedCount > 0
	own.forwardedRunCount, own.forwardedRunBytes = m.proposals.forwardedRunCount, m.proposals.forwardedRunBytes
	if m.isUnreached(m.newestExposed.GetPosition()) {
		own.unreachedPosition = m.newestExposed
	}
	m.peers.sendHeartbeats(own)
}
