package orderer

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/wire"
)

// maxPreparedEntries limits how far proof verification runs ahead of the applied index, and so the number
// of goroutines that compete with the loop during a replay.
const maxPreparedEntries = 32

// duplicateTicks (600 ms) is how long the leader ignores resends of an applied proposal. A node that missed the
// result by taking a snapshot gets it from a later resend.
const duplicateTicks = 24

// stateMachine applies committed entries to the ordering state.
type stateMachine struct {
	state   *ordering.State
	applied *wire.LogPosition
	// isConfigRecorded reports whether a chain record holds state.Config.
	isConfigRecorded bool
	// committed holds the MsgStorageApply messages whose entries are not all applied.
	committed []committedBatch
	// preparations is keyed by log index.
	preparations map[uint64]*preparation
}

type proposalKey struct {
	proposer  string
	requestID uint64
}

type committedBatch struct {
	entries    []*raftpb.Entry
	responses  []*raftpb.Message
	receivedAt time.Time
}

// preparation is the stateless part of applying an entry. It starts when the entry is appended, so it
// overlaps the fsync and the replication.
type preparation struct {
	term   uint64
	isDone bool
	// The worker owns the next fields until isDone.
	proposal wire.Proposal
	prepared *ordering.Prepared
	err      error
}

// resetState replaces the state with that of checkpoint, which is nil for an empty orderer.
func (m *member) resetState(state *ordering.State, checkpoint *wire.ChainSnapshot) {
	m.machine = stateMachine{
		state: state, applied: checkpoint.GetPosition(), isConfigRecorded: checkpoint.GetIsConfigRecorded(), preparations: map[uint64]*preparation{},
	}
	m.streams.retained, m.streams.retainedBytes = nil, 0
	m.chain.resetTip(chainTip{state.Height, state.ChainHash})
}

// publishConfig gives the process the addresses in config, unless it has newer ones.
func (m *member) publishConfig(config *wire.Config) {
	if m.options.OnConfig != nil && config.GetVersion() >= m.publishedConfigVersion {
		m.publishedConfigVersion = config.GetVersion()
		m.options.OnConfig(config)
	}
}

// handleProposal appends a proposal to the log, or forwards a node's proposal to the leader. The node
// resends a proposal that is dropped.
func (m *member) handleProposal(from wire.Peer, received *wire.Proposal) {
	proposal := &wire.Proposal{RequestId: received.GetRequestId(), Command: received.GetCommand(), Proposer: received.GetProposer()}
	if from.Role == wire.RoleNode {
		proposal.Proposer = from.Name
	}
	switch leader := m.getLeader(); {
	case leader == m.self:
		m.appendProposal(proposal)
	case leader != nil && from.Role == wire.RoleNode:
		m.network.SendBulk(leader.name, proposal)
	}
}

// appendProposal ignores a resent proposal that is already on its way, so that a slow disk or node does not
// multiply the log.
func (m *member) appendProposal(proposal *wire.Proposal) {
	key := proposalKey{proposal.GetProposer(), proposal.GetRequestId()}
	if _, isRecent := m.recentProposals[key]; isRecent {
		return
	}
	proposal.Timestamp = uint64(m.computeLedgerTime())
	data, err := proto.Marshal(proposal)
	if err == nil {
		err = m.raft.Propose(data)
	}
	if err != nil {
		m.logger.Debug("dropped a proposal", "proposer", proposal.GetProposer(), "error", err)
		return
	}
	m.recentProposals[key] = math.MaxInt
}

func (m *member) expireProposals() {
	maps.DeleteFunc(m.recentProposals, func(_ proposalKey, expiryTick int) bool { return expiryTick <= m.tickCount })
}

// startPreparation returns the entry's preparation, or nil if the entry is too far ahead.
func (m *member) startPreparation(entry *raftpb.Entry) *preparation {
	index := entry.GetIndex()
	if index > m.machine.applied.GetIndex()+maxPreparedEntries {
		return nil
	}
	if existing := m.machine.preparations[index]; existing != nil && existing.term == entry.GetTerm() {
		return existing
	}
	// Each new leader appends an entry without data.
	p := &preparation{term: entry.GetTerm(), isDone: len(entry.GetData()) == 0}
	m.machine.preparations[index] = p
	if !p.isDone {
		m.loop.Go(func() {
			if p.err = proto.Unmarshal(entry.GetData(), &p.proposal); p.err == nil {
				p.prepared, p.err = ordering.Prepare(p.proposal.GetCommand(), m.options.Verifier)
			}
		}, func() {
			p.isDone = true
			m.applyCommitted()
			m.processReady()
		})
	}
	return p
}

func (m *member) queueCommitted(message *raftpb.Message) {
	m.machine.committed = append(m.machine.committed, committedBatch{message.GetEntries(), message.GetResponses(), m.loop.Now()})
	m.applyCommitted()
}

// applyCommitted applies committed entries until one is not prepared or the chain's disk is too far behind.
func (m *member) applyCommitted() {
	machine := &m.machine
	for len(machine.committed) > 0 && m.applyBatch(&machine.committed[0]) {
		batch := machine.committed[0]
		machine.committed[0], machine.committed = committedBatch{}, machine.committed[1:]
		m.metrics.applySeconds.Observe(m.loop.Now().Sub(batch.receivedAt).Seconds())
		for _, response := range batch.responses {
			m.stepRaft(response)
		}
	}
	m.prepareCommitted()
	m.announceLeader()
	m.sendStreamUpdates()
	m.maybeStartCheckpoint()
}

func (m *member) prepareCommitted() {
	for _, batch := range m.machine.committed {
		for _, entry := range batch.entries {
			if m.startPreparation(entry) == nil {
				return
			}
		}
	}
}

// applyBatch reports whether it has applied the whole batch.
func (m *member) applyBatch(batch *committedBatch) bool {
	for ; len(batch.entries) > 0; batch.entries = batch.entries[1:] {
		entry := batch.entries[0]
		if entry.GetIndex() <= m.machine.applied.GetIndex() {
			continue // A snapshot has covered it.
		}
		p := m.startPreparation(entry)
		if !p.isDone || m.chain.isBacklogFull() {
			return false
		}
		delete(m.machine.preparations, entry.GetIndex())
		m.applyEntry(entry, p)
	}
	return true
}

func (m *member) applyEntry(entry *raftpb.Entry, p *preparation) {
	machine := &m.machine
	if entry.GetIndex() != machine.applied.GetIndex()+1 {
		panic(fmt.Sprintf("log entry %d follows applied index %d", entry.GetIndex(), machine.applied.GetIndex()))
	}
	machine.applied = &wire.LogPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
	if key := (proposalKey{p.proposal.GetProposer(), p.proposal.GetRequestId()}); m.recentProposals[key] != 0 {
		m.recentProposals[key] = m.tickCount + duplicateTicks
	}
	var events []ordering.Event
	err := p.err
	if p.prepared != nil {
		events, err = machine.state.Apply(p.prepared, block.Timestamp(p.proposal.GetTimestamp()))
	}
	for _, event := range events {
		switch {
		case event.Block != nil:
			record := &wire.ChainRecord{Entry: event.Block.Entry.AppendEncoding(make([]byte, 0, block.EntryBytes)), Proof: p.prepared.Run().Proof}
			if !machine.isConfigRecorded {
				record.Config, machine.isConfigRecorded = machine.state.Config, true
			}
			m.chain.queueRecord(record, event.Block.Entry.Height)
		case event.Config != nil:
			machine.isConfigRecorded = false
			m.publishConfig(event.Config)
		}
	}
	result := buildResult(p.proposal.GetRequestId(), err)
	if err != nil && !errors.Is(err, ordering.ErrConflict) {
		m.metrics.refusals.Inc()
		m.logger.Warn("refused a command", "proposer", p.proposal.GetProposer(), "error", err)
	}
	m.checkpoints.newEntryCount++
	m.checkpoints.newByteCount += len(entry.GetData())
	m.retainEntry(appliedEntry{
		events: events, config: machine.state.Config, chainHash: machine.state.ChainHash,
		proposer: p.proposal.GetProposer(), result: result, size: estimateMemory(events) + len(entry.GetData()),
	})
}

func buildResult(requestID uint64, err error) *wire.ProposalResult {
	result := &wire.ProposalResult{RequestId: requestID}
	switch {
	case err == nil:
		return result
	case errors.Is(err, ordering.ErrInvalidProof):
		result.Code = wire.ProposalResult_CODE_INVALID_PROOF
	case errors.Is(err, ordering.ErrConflict):
		result.Code = wire.ProposalResult_CODE_CONFLICT
	default:
		result.Code = wire.ProposalResult_CODE_INVALID
	}
	result.Error = err.Error()
	return result
}
