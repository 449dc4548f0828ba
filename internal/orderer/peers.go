package orderer

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	// placeholderID is a raft ID that no orderer has.
	placeholderID = ordering.MaxOrderers + 1
	// repeatedAppendTicks (100 ms) is the least interval between appends to one peer at the same index.
	repeatedAppendTicks = 4
)

type appendStart struct{ incarnation, term, previousIndex uint64 }

// peer is what this orderer knows about one orderer. name and id are immutable.
type peer struct {
	name string
	id   uint64
	// incarnation identifies the start of the peer that was heard last. Invariant: raft's progress for the
	// peer reflects acknowledgements of this incarnation only.
	incarnation uint64
	// voteNonce changes whenever the peer learns of an orderer's restart. The peer ignores a vote request
	// with an older nonce, because the restarted orderer may have cast a vote in that campaign and lost it.
	voteNonce uint64
	// wallTime is what the peer's clock showed at heardAt.
	wallTime block.Timestamp
	heardAt  time.Time
	// isRecoveryReplyPending limits the replies to the peer that wait for the disk to one.
	isRecoveryReplyPending bool
	lastAppend             appendStart
	lastAppendTick         int
}

// findPeer returns the other orderer that from names, or nil. It is safe on any goroutine.
func (m *member) findPeer(from wire.Peer) *peer {
	for _, candidate := range m.peers {
		if from.Role == wire.RoleOrderer && candidate.name == from.Name && candidate != m.self {
			return candidate
		}
	}
	return nil
}

// computeLedgerTime returns the median of the orderers' clocks, or 0 without a majority of them. An unknown
// clock counts as early, because a jump of the chain's time into the future could never be undone.
func (m *member) computeLedgerTime() block.Timestamp {
	now := m.loop.Now()
	times := append(make([]block.Timestamp, 0, ordering.MaxOrderers), block.NewTimestamp(m.loop.WallTime()))
	for _, other := range m.peers {
		if !other.heardAt.IsZero() {
			times = append(times, other.wallTime+block.Timestamp(now.Sub(other.heardAt).Microseconds()))
		}
	}
	majority := ordering.ComputeMajority(len(m.peers))
	if len(times) < majority {
		return 0
	}
	slices.Sort(times)
	return times[len(times)-majority]
}

func (m *member) buildEnvelope(recipient *peer) *wire.OrdererEnvelope {
	return &wire.OrdererEnvelope{
		Incarnation: m.self.incarnation, VoteNonce: m.self.voteNonce,
		RecipientIncarnation: recipient.incarnation, RecipientVoteNonce: recipient.voteNonce,
	}
}

func (m *member) sendPeerHeartbeats() {
	for _, recipient := range m.peers {
		if recipient != m.self {
			envelope := m.buildEnvelope(recipient)
			envelope.WallTime = uint64(block.NewTimestamp(m.loop.WallTime()))
			m.network.Send(recipient.name, envelope)
		}
	}
}

// prepareDelivery addresses a raft message to the recipient's current incarnation, and returns the
// function that delivers it.
func (m *member) prepareDelivery(message *raftpb.Message) func() {
	recipient := m.peers[message.GetTo()-1]
	if recipient == m.self {
		return func() { m.stepRaft(message) }
	}
	envelope, send := m.buildEnvelope(recipient), m.network.Send
	if message.GetType() == raftpb.MsgApp {
		if send = m.network.SendBulk; len(message.GetEntries()) > 0 && !m.admitAppend(recipient, message) {
			return func() {}
		}
	}
	for _, entry := range message.GetEntries() {
		envelope.Entries = append(envelope.Entries, &wire.LogEntry{Term: entry.GetTerm(), Index: entry.GetIndex(), Data: entry.GetData()})
	}
	message.Entries = nil
	return func() {
		var err error
		if envelope.RaftMessage, err = proto.Marshal(message); err != nil {
			m.fail(fmt.Errorf("encode raft message %s: %w", message.GetType(), err))
			return
		}
		send(recipient.name, envelope)
	}
}

// admitAppend reports whether to send a MsgApp with entries. Raft repeats a probe for every heartbeat response,
// and a peer that resumes after a pause answers all its queued heartbeats at once.
func (m *member) admitAppend(recipient *peer, message *raftpb.Message) bool {
	start := appendStart{recipient.incarnation, message.GetTerm(), message.GetIndex()}
	if start == recipient.lastAppend && m.tickCount-recipient.lastAppendTick < repeatedAppendTicks {
		return false
	}
	recipient.lastAppend, recipient.lastAppendTick = start, m.tickCount
	return true
}

func (m *member) stepRaft(message *raftpb.Message) {
	if err := m.raft.Step(message); err != nil {
		m.logger.Debug("raft dropped a message", "type", message.GetType(), "error", err)
	}
}

// noteIncarnation must precede the handling of any message from sender.
func (m *member) noteIncarnation(sender *peer, incarnation uint64) {
	if sender.incarnation == incarnation {
		return
	}
	// What raft has produced so far is for the previous incarnation.
	m.processReady()
	sender.incarnation, m.self.voteNonce = incarnation, m.drawNonce()
	if m.getLeader() == m.self {
		m.resetProgress(sender)
	}
}

// resetProgress makes the leader probe a peer's log again, since a new incarnation may have lost entries that
// the previous one acknowledged. Raft forgets a voter's progress only when the voter is removed. The steps
// below end in the configuration that they start from, so they need no log entry. The placeholder, which
// acknowledges nothing, keeps each intermediate quorum from being smaller than a majority.
func (m *member) resetProgress(voter *peer) {
	applyChange := func(kind raftpb.ConfChangeType, id uint64) {
		m.raft.ApplyConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id})
	}
	applyChange(raftpb.ConfChangeAddNode, placeholderID)
	applyChange(raftpb.ConfChangeRemoveNode, voter.id)
	applyChange(raftpb.ConfChangeAddNode, voter.id)
	applyChange(raftpb.ConfChangeRemoveNode, placeholderID)
}

func (m *member) handleEnvelope(sender *peer, envelope *wire.OrdererEnvelope) {
	m.noteIncarnation(sender, envelope.GetIncarnation())
	sender.voteNonce = envelope.GetVoteNonce()
	if len(envelope.GetRaftMessage()) == 0 {
		sender.wallTime, sender.heardAt = block.Timestamp(envelope.GetWallTime()), m.loop.Now()
		return
	}
	if !m.recovery.hasFloor || envelope.GetRecipientIncarnation() != m.self.incarnation {
		return
	}
	message := &raftpb.Message{}
	if err := proto.Unmarshal(envelope.GetRaftMessage(), message); err != nil || message.GetFrom() != sender.id || message.GetTo() != m.self.id {
		// A former leader forwards a MsgReadIndex under the original sender's ID. The node repeats that read.
		m.logger.Debug("dropped a raft message", "sender", sender.name, "from", message.GetFrom(), "to", message.GetTo(), "error", err)
		return
	}
	for _, entry := range envelope.GetEntries() {
		message.Entries = append(message.Entries, &raftpb.Entry{Term: &entry.Term, Index: &entry.Index, Data: entry.GetData()})
	}
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		m.handleLeaderMessage(sender, message)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		m.handleVoteRequest(message, envelope.GetRecipientVoteNonce())
	case raftpb.MsgTimeoutNow:
		if m.hasReachedFloor() {
			m.stepRaft(message)
		}
	default:
		m.stepRaft(message)
	}
}

func (m *member) handleLeaderMessage(sender *peer, message *raftpb.Message) {
	if message.GetTerm() < m.getTerm() {
		m.stepRaft(message)
		return
	}
	m.election.noteLeaderContact(sender)
	switch {
	case message.GetType() == raftpb.MsgHeartbeat:
		m.stepRaft(message)
	case !m.checkCommittedPrefix(message):
	case message.GetType() == raftpb.MsgSnap:
		m.handleSnapshotOffer(sender, message)
	default:
		m.stepRaft(message)
	}
}
