package orderer

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/pollard-pay/pollard/internal/wire"
)

// Only a leader ticks raft. Raft's own election timeout is random between T and 2T. A fixed order of
// candidates gives the same tolerance for delay, T, with a failover close to T. See journal/ordering-failover.md.
const (
	// leaderTimeoutTicks (300 ms) without a message from the leader allow a vote for another orderer.
	leaderTimeoutTicks = 12
	// candidateSpacingTicks separates the first campaigns, in the order of IDs after the last leader's.
	candidateSpacingTicks = 2
	// campaignTicks is the least time between campaigns. It doubles for each term that elects nobody, so
	// that an election also completes on slow disks.
	campaignTicks        = 4
	maxCampaignDoublings = 5
	// checkQuorumTicks (500 ms) is the period in which a leader must hear from a majority.
	checkQuorumTicks = 20
	// stalledWriteTicks (1 s) in one log write make a leader hand over.
	stalledWriteTicks = 40
)

type election struct {
	// silentTicks counts from the last contact with a leader.
	silentTicks int
	// backoffTicks counts down to the next campaign.
	backoffTicks      int
	campaignDoublings int
	lastLeaderID      uint64
	// lastLeaderTerm is the newest term in which this orderer has known a leader.
	lastLeaderTerm uint64
}

func (e *election) noteLeaderContact(leader *peer) {
	e.silentTicks, e.backoffTicks, e.campaignDoublings, e.lastLeaderID = 0, 0, 0, leader.id
}

// handlePeerExit skips the leader's timeout. If the leader is running after all, its next heartbeat undoes that.
func (m *member) handlePeerExit(exited *peer) {
	if m.getLeader() == exited {
		m.election.silentTicks = max(m.election.silentTicks, leaderTimeoutTicks)
	}
}

func (m *member) tickElection() {
	e := &m.election
	if m.getLeader() == m.self {
		e.noteLeaderContact(m.self)
		m.raft.Tick()
		if m.log.writer.isWriting && m.loop.Now().Sub(m.log.writer.startedAt) >= stalledWriteTicks*tickInterval {
			m.transferLeadership()
		}
		return
	}
	e.silentTicks++
	e.backoffTicks--
	if e.silentTicks >= leaderTimeoutTicks && m.getLeader() != nil {
		m.stepRaft(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
	}
	count := uint64(len(m.peers))
	rank := int((m.self.id+count-e.lastLeaderID-1)%count) + 1
	if e.silentTicks >= leaderTimeoutTicks+rank*candidateSpacingTicks && e.backoffTicks <= 0 && m.hasReachedFloor() {
		m.delayCampaign()
		if err := m.raft.Campaign(); err != nil {
			m.logger.Debug("raft refused to campaign", "error", err)
		}
	}
}

func (m *member) delayCampaign() {
	ticks := campaignTicks << m.election.campaignDoublings
	m.election.backoffTicks = ticks + int(m.loop.Random()%uint64(ticks))
}

// noteVote gives the candidate, which may be this orderer, time to win.
func (m *member) noteVote() {
	m.delayCampaign()
	m.election.campaignDoublings = min(m.election.campaignDoublings+1, maxCampaignDoublings)
}

// handleVoteRequest passes a request to raft only if a vote would be safe whatever this orderer's disk has lost.
func (m *member) handleVoteRequest(request *raftpb.Message, voteNonce uint64) {
	isVote := request.GetType() == raftpb.MsgVote
	candidate := &wire.LogPosition{Term: request.GetLogTerm(), Index: request.GetIndex()}
	if request.GetTerm() <= m.recovery.abstainedTerm {
		// Raft rejects such a pre-vote, which tells the candidate the current term.
		if !isVote && request.GetTerm() < m.getTerm() {
			m.stepRaft(request)
		} else if !isVote {
			m.sendRaftResponse(request, &raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), Reject: new(true)})
		}
		return
	}
	if candidate.IsBefore(m.recovery.getFloor()) || isVote && voteNonce != m.self.voteNonce {
		return
	}
	m.stepRaft(request)
	if status := m.raft.BasicStatus(); isVote && status.GetTerm() == request.GetTerm() && status.GetVote() == request.GetFrom() {
		m.noteVote()
	}
}

// sendRaftResponse answers request in its own term, without raft.
func (m *member) sendRaftResponse(request, response *raftpb.Message) {
	response.From, response.To, response.Term = request.To, request.From, request.Term
	m.prepareDelivery(response)()
}

// transferLeadership hands over to the follower with the longest durable log, if it exceeds the leader's.
func (m *member) transferLeadership() {
	matches := make([]uint64, len(m.peers))
	m.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) { matches[id-1] = progress.Match })
	best := m.self
	for index, candidate := range m.peers {
		if matches[index] > matches[best.id-1] && m.loop.Now().Sub(candidate.heardAt) < leaderTimeoutTicks*tickInterval {
			best = candidate
		}
	}
	if best != m.self && m.raft.BasicStatus().LeadTransferee == raft.None {
		m.logger.Warn("handing over leadership because a log write has stalled", "to", best.name)
		m.raft.TransferLeader(best.id)
	}
}

func (m *member) handleRoleChange(state *raft.SoftState) {
	if state.RaftState != raft.StateLeader {
		clear(m.recentProposals)
	}
	if state.RaftState == raft.StateCandidate {
		m.noteVote()
	}
	if leader, term := m.getLeader(), m.getTerm(); leader != nil && term > m.election.lastLeaderTerm {
		m.election.lastLeaderTerm = term
		m.metrics.elections.Inc()
		m.logger.Info("ordering leader elected", "leader", leader.name, "term", term)
	}
	m.announceLeader()
}
