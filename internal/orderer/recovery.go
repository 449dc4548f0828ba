package orderer

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	// nodeRecoveryTicks (500 ms) is how long the peers alone are asked. A recovery through the nodes
	// forces an election, and processes that start together need a moment to connect.
	nodeRecoveryTicks = 20
	// unreachedFloorTicks (1 s) without a leader make an orderer that is below its floor seek a lower one.
	// The floor may be an uncommitted entry that no reachable orderer has.
	unreachedFloorTicks = 40
)

// recovery protects raft from a disk that has lost votes or entries. Since an old disk looks healthy,
// every incarnation ignores all raft messages until it has a floor.
type recovery struct {
	hasFloor bool
	// floor is at or after every entry that an earlier incarnation helped to commit and a node can expose.
	floor *wire.LogPosition
	// abstainedTerm is at or above every term in which a vote of an earlier incarnation can still count.
	abstainedTerm uint64
	// exposed is the newest position that any node has reported. It adds protection beyond the fault model.
	exposed *wire.LogPosition

	search    *floorSearch
	startTick int
}

// getFloor returns the position that a log must reach to get this orderer's vote.
func (r *recovery) getFloor() *wire.LogPosition { return wire.MaxPosition(r.floor, r.exposed) }

// hasReachedFloor reports whether this orderer may campaign. An empty one never may.
func (m *member) hasReachedFloor() bool {
	return m.recovery.hasFloor && m.machine.applied != nil && !m.log.getLastPosition().IsBefore(m.recovery.getFloor())
}

func (m *member) startRecovery() {
	var peerNames []string
	for _, other := range m.peers {
		if other != m.self {
			peerNames = append(peerNames, other.name)
		}
	}
	m.recovery.search, m.recovery.startTick = newFloorSearch(peerNames, m.loop.Random()>>1, m.recovery.hasFloor), m.tickCount
	m.recovery.search.adoptNodes(m.machine.state.Config)
	m.tickRecovery()
}

func (m *member) tickRecovery() {
	r := &m.recovery
	isNeeded := !r.hasFloor || m.election.silentTicks >= unreachedFloorTicks && m.log.getLastPosition().IsBefore(r.floor) && r.exposed.IsBefore(r.floor)
	switch {
	case !isNeeded:
		r.search = nil
	case r.search != nil:
		r.search.mayUseNodes = m.tickCount-r.startTick >= nodeRecoveryTicks
		if !m.advanceRecovery(true) && m.tickCount%heartbeatTicks == 0 {
			m.sendRecoveryRequests()
		}
	case m.tickCount-r.startTick >= 2*unreachedFloorTicks:
		m.startRecovery()
	}
}

func (m *member) sendRecoveryRequests() {
	m.recovery.search.visitRequests(func(recipient string, request *wire.RecoveryRequest) {
		request.Incarnation = m.self.incarnation
		m.network.Send(recipient, request)
	})
}

// advanceRecovery reports whether the search has ended or begun another round.
func (m *member) advanceRecovery(mayRepeatRound bool) bool {
	r := &m.recovery
	m.processReady()
	result, isNewRound := r.search.evaluateRound(m.buildRecoveryReply(), mayRepeatRound)
	if isNewRound {
		m.sendRecoveryRequests()
	}
	if result == nil {
		return isNewRound
	}
	r.search, r.hasFloor, r.floor, r.abstainedTerm = nil, true, result.floor, max(r.abstainedTerm, result.term)
	m.election.silentTicks = min(m.election.silentTicks, leaderTimeoutTicks)
	m.raiseTerm(result.term)
	m.logger.Info("recovery floor found", "source", result.source, "term", result.term, "floor_term", r.floor.GetTerm(), "floor_index", r.floor.GetIndex())
	return true
}

// raiseTerm makes raft a follower in term, if that is a later one.
func (m *member) raiseTerm(term uint64) {
	if term > m.getTerm() {
		m.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &m.self.id, To: &m.self.id, Term: &term})
	}
	m.processReady()
}

func (m *member) buildRecoveryReply() *wire.RecoveryReply {
	leader := m.getLeader()
	return &wire.RecoveryReply{
		SenderIncarnation: m.self.incarnation, Term: m.getTerm(), Position: m.log.getLastPosition(), Floor: m.recovery.getFloor(),
		IsConfirmed: m.recovery.hasFloor, IsLeader: leader == m.self, HasLeader: leader != nil,
	}
}

func (m *member) handleRecoveryRequest(sender *peer, request *wire.RecoveryRequest) {
	m.noteIncarnation(sender, request.GetIncarnation())
	if sender.isRecoveryReplyPending {
		return
	}
	// An orderer that cannot reach a working leader must not depose it.
	if m.getLeader() == nil {
		m.raiseTerm(request.GetFenceTerm())
	}
	m.processReady()
	reply := m.buildRecoveryReply()
	reply.Incarnation, reply.Round = request.GetIncarnation(), request.GetRound()
	if config := m.machine.state.Config; config.GetVersion() > request.GetConfigVersion() {
		reply.Config = config
	}
	sender.isRecoveryReplyPending = true
	m.runWhenLogDurable(func() {
		sender.isRecoveryReplyPending = false
		m.network.Send(sender.name, reply)
	})
}

func (m *member) handleRecoveryReply(from wire.Peer, reply *wire.RecoveryReply) {
	r := &m.recovery
	if from.Role == wire.RoleNode {
		// The node accepts nothing from an earlier term, so the next leader needs a later one.
		r.exposed = wire.MaxPosition(r.exposed, reply.GetPosition())
		m.raiseTerm(reply.GetTerm())
	}
	if r.search == nil || reply.GetIncarnation() != m.self.incarnation {
		return
	}
	if config := reply.GetConfig(); config != nil && r.search.adoptNodes(config) {
		m.publishConfig(config)
	}
	if r.search.addReply(from.Name, reply) {
		m.advanceRecovery(false)
	}
}
