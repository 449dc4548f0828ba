package orderer

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/recovery"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// routeMessage returns the task that handles message, or nil for a type that is not an orderer's, and whether from may
// send it. It is safe on any goroutine.
func (m *member) routeMessage(from wire.Peer, message proto.Message) (task func(), isAllowed bool) {
	sender := m.peers.findOther(from)
	isOrderer, isNode := sender != nil, from.Role == wire.RoleNode
	switch message := message.(type) {
	case *wire.OrdererEnvelope:
		return func() {
			m.handleEnvelope(sender, message)
			m.checkTermRange()
		}, isOrderer
	case *wire.PeerExited:
		return func() {
			sender.silence.Expire()
			m.election.suspectPeer(sender)
		}, isOrderer
	case *wire.RecoveryRequest:
		return func() {
			if numbers := message.GetIncarnationNumbers(); m.mergeNumbers(numbers) && m.acceptIncarnation(sender, message.GetIncarnation(), numbers) &&
				!m.election.stall.withdrawal.isActive() {
				m.recovery.HandleRequest(sender.name, message)
				m.checkTermRange()
			}
		}, isOrderer
	case *wire.ChainSnapshotChunk:
		return func() { m.snapshotReceiver.handleChunk(message) }, isOrderer
	case *wire.ChainReply:
		return func() { m.backfill.handleReply(message) }, isOrderer
	case *wire.StreamRequest:
		return func() { m.handleStreamRequest(from.Name, message) }, isNode
	case *wire.ReadIndexRequest:
		return func() { m.reads.handleRequest(from.Name, message) }, isNode
	case *wire.TermRequest:
		return func() {
			m.clock.observeRead()
			m.handleTermRequest(from.Name, message)
		}, isNode
	case *wire.OrdererStatusRequest:
		if status := m.status.Load(); isNode && status.GetRole() == roleHalted { // The loop then runs no task.
			status = proto.CloneOf(status)
			status.RequestId = message.GetRequestId()
			m.network.Send(from.Name, status)
		}
		return func() { m.network.Send(from.Name, m.buildStatus(message.GetRequestId())) }, isNode
	case *wire.Proposal:
		return func() { m.proposals.handleProposal(from, message) }, isOrderer || isNode
	case *wire.RecoveryReply:
		return func() { m.handleRecoveryReply(from, message) }, isOrderer || isNode
	case *wire.ChainSnapshotRequest:
		return func() { m.handleSnapshotRequest(from, message) }, isOrderer || isNode
	case *wire.ChainQuery:
		return func() { m.records.handleQuery(from, message, m.findQueryRefusal(from)) }, isOrderer || isNode
	}
	return nil, false
}

func (m *member) handleRecoveryReply(from wire.Peer, reply *wire.RecoveryReply) {
	if !m.mergeNumbers(reply.GetIncarnationNumbers()) {
		return
	}
	m.clock.observeNode(reply)
	if from.Role == wire.RoleNode {
		m.handleNodeReport(from.Name, reply)
	}
	m.recovery.HandleReply(from, reply)
	m.checkTermRange()
}

func (m *member) handleEnvelope(sender *peer, envelope *wire.OrdererEnvelope) {
	if !m.mergeNumbers(envelope.GetIncarnationNumbers()) {
		return
	}
	if envelope.GetRelay() != nil {
		if leader, message := m.raft.relay.handleEnvelope(sender, envelope); message != nil && m.recovery.IsRecovered() {
			m.handleLeaderMessage(leader, message)
		}
		return
	}
	if !m.acceptIncarnation(sender, envelope.GetIncarnation(), envelope.GetIncarnationNumbers()) {
		return
	}
	sender.voteNonce = envelope.GetVoteNonce()
	sender.silence.Observe()
	if envelope.GetHeartbeat() != nil {
		m.peers.handleHeartbeat(sender, envelope)
		if m.clock.getTime() == 0 && envelope.GetHeartbeat().GetLedgerTime() != 0 && m.isAppliedInTerm() {
			m.clock.update() // The leader may be ordering blocks already, and the streams wait only for the time.
		}
		m.verifier.AddDigest(sender.getIndex(), envelope.GetDigest())
		m.handleStateChange()
		m.election.handlePeerHeartbeat(sender)
		// A position of an earlier term may be one that its node lost before exposing it, and that a recovery has superseded.
		if unreached := envelope.GetHeartbeat().GetUnreachedPosition(); unreached != nil && unreached.GetPosition().GetTerm() == m.raft.getTerm() {
			m.checkExposedPosition(unreached.GetNode(), unreached.GetPosition())
		}
		return
	}
	message := m.raft.decodeMessage(sender, envelope)
	if message == nil || !m.recovery.IsRecovered() {
		return
	}
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		m.handleLeaderMessage(sender, message)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		m.election.handleVoteRequest(message, envelope.GetRecipientVoteNonce())
	case raftpb.MsgTimeoutNow:
		m.election.handleTimeoutNow(message)
	case raftpb.MsgPreVoteResp:
		m.election.handlePreVoteResponse(message)
	default:
		m.raft.stepMessage(message)
	}
}

func (m *member) handleLeaderMessage(sender *peer, message *raftpb.Message) {
	if message.GetTerm() < m.raft.getTerm() {
		m.raft.stepMessage(message)
		return
	}
	m.election.noteLeaderMessage(sender)
	switch {
	case message.GetType() == raftpb.MsgHeartbeat:
		m.raft.stepMessage(message)
	case !m.checkCommittedPrefix(message):
	case message.GetType() == raftpb.MsgSnap:
		m.snapshotReceiver.handleOffer(sender, message)
	default:
		m.raft.stepMessage(message)
	}
}

// checkCommittedPrefix reports whether raft may see a leader's MsgApp or MsgSnap.
func (m *member) checkCommittedPrefix(message *raftpb.Message) bool {
	if recovery.AreInSameRange(message.GetTerm(), m.applier.position.GetTerm()) {
		return true
	}
	m.raft.processReady()
	response, err := recovery.CheckCommittedPrefix(message, m.raft.log.getPosition(m.raft.BasicStatus().GetCommit()))
	if err != nil {
		m.fail(err)
	} else if response != nil {
		m.raft.sendResponse(message, response)
	}
	return err == nil && response == nil
}

// handleTermRequest stays silent during recovery, since the term on disk may be older than a vote that was cast.
func (m *member) handleTermRequest(node string, request *wire.TermRequest) {
	if !m.recovery.IsRecovered() {
		return
	}
	status := m.raft.BasicStatus()
	reply := &wire.TermReply{RequestId: request.GetRequestId(), Term: status.GetTerm(), IncarnationNumbers: m.peers.numbers}
	if status.RaftState == raft.StateLeader && m.isAppliedInTerm() {
		reply.CommitIndex = status.GetCommit()
	}
	if m.canServeState() {
		reply.AppliedIndex = m.applier.position.GetIndex()
	}
	m.network.Send(node, reply)
}

// handleStreamRequest sends no entry of a later term before it has checked the node's position, which that entry would replace.
func (m *member) handleStreamRequest(node string, request *wire.StreamRequest) {
	if exposed := request.GetPosition(); exposed != nil && (exposed.GetTerm() < m.applier.position.GetTerm() || m.isUnreached(exposed)) {
		m.handleExposedPosition(node, exposed)
	}
	if !m.loop.isStopped {
		m.streams.handleRequest(node, request)
	}
}

func (m *member) handleSnapshotRequest(from wire.Peer, request *wire.ChainSnapshotRequest) {
	if exposed := request.GetExposed(); exposed != nil {
		m.handleExposedPosition(from.Name, exposed.GetPosition())
	}
	if !m.loop.isStopped && !m.snapshotServer.continueUpload(from, request) && request.GetOffset() == 0 && m.canServeSnapshot(from, request) {
		m.snapshotServer.startUpload(from, request)
	}
}

// canServeSnapshot does not make an orderer wait for the verification, which may need that orderer's state.
func (m *member) canServeSnapshot(recipient wire.Peer, request *wire.ChainSnapshotRequest) bool {
	if recipient.Role == wire.RoleNode {
		return m.canServeState() && hasNode(m.applier.state.Config, recipient.Name) && (request.GetExposed() != nil || m.admission.admitNewNode(recipient.Name))
	}
	return m.verifier.MayCopyTo(m.peers.findOther(recipient).getIndex())
}

func (m *member) findQueryRefusal(from wire.Peer) string {
	switch {
	case !m.verifier.IsVerified():
		return "it has not compared its state with a majority"
	case from.Role != wire.RoleNode && m.getServingTerm() == 0:
		return "no leader has confirmed its chain"
	}
	return ""
}
