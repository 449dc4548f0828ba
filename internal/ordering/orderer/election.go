package orderer

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pollard-pay/pollard/internal/ordering/recovery"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// minCandidateSpacing, plus two round trips to a majority, separates the first campaigns of two orderers. The time
	// between one's campaigns is longer, and doubles for each term that elects nobody, so that an election also
	// completes on slow disks.
	minCandidateSpacing  = 50 * time.Millisecond
	maxCampaignDoublings = 5
	// minHandoverTicks (2 s) separates the attempts of one leader, since it takes no proposals during one.
	minHandoverTicks = 80
)

// election decides when this orderer campaigns, votes and hands over. Only a leader ticks raft, whose own election
// timeout is random between T and 2T. Here a follower forgets a leader as soon as that peer is silent, and the orderers
// campaign in the order of succession, the first at once. See journal/ordering-failover.md.
type election struct {
	*environment
	raft       *raftNode
	recovery   *recovery.Recovery
	succession succession

	isStopping bool
	// ticksSinceLeaderMessage detects a former leader that follows one which this orderer does not hear.
	ticksSinceLeaderMessage int
	leaderlessTime          time.Duration
	// backoff counts down to the next campaign.
	backoff           time.Duration
	campaignDoublings int
	nextHandoverTick  int
	// lastLeaderTerm is the newest term in which this orderer has known a leader.
	lastLeaderID, lastLeaderTerm uint64
	// earlyPreVote is the last one that raft ignored because this orderer still had its leader.
	earlyPreVote *raftpb.Message
	// hasYielded means that a rival with a lower ID and a log as long has appeared during this orderer's pre-vote. Both
	// would pass it, and then split the votes.
	hasYielded bool
}

// hasRequiredEntries reports whether the log permits a campaign. An empty one never does.
func (e *election) hasRequiredEntries() bool {
	last := e.raft.log.getLastPosition()
	return e.recovery.IsRecovered() && last.GetIndex() != 0 && !last.IsBefore(e.recovery.GetRequiredPosition())
}

func (e *election) canLead() bool { return !e.isStopping && e.hasRequiredEntries() }

func (e *election) noteLeaderMessage(leader *peer) {
	e.ticksSinceLeaderMessage, e.leaderlessTime, e.backoff, e.campaignDoublings, e.lastLeaderID = 0, 0, 0, 0, leader.id
}

func (e *election) tick() {
	switch leader := e.raft.getLeader(); {
	case e.raft.isLeader():
		e.noteLeaderMessage(leader)
		e.raft.Tick()
		e.maybeHandOver()
	case leader == nil:
		e.leaderlessTime, e.backoff = e.leaderlessTime+tickInterval, e.backoff-tickInterval
		e.maybeCampaign()
	default:
		if e.ticksSinceLeaderMessage++; leader.silence.IsSilent() || e.ticksSinceLeaderMessage > int(maxPeerTimeout/tickInterval) {
			e.suspectPeer(leader)
		}
	}
}

// handlePeerHeartbeat notices a leader that has stepped down: it has an entry of the current term, but no leader.
func (e *election) handlePeerHeartbeat(sender *peer) {
	if sender.heartbeat.GetLeaderlessPosition().GetTerm() >= e.raft.getTerm() {
		e.suspectPeer(sender)
	} else {
		e.maybeCampaign()
	}
}

// suspectPeer forgets the leader if it is suspect. If it is running after all, its next message undoes that.
func (e *election) suspectPeer(suspect *peer) {
	if e.raft.getLeader() == suspect {
		e.logger.Info("lost the ordering leader", "leader", suspect.name, "timeout", suspect.silence.GetTimeout())
		e.raft.stepMessage(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
		if request := e.earlyPreVote; request != nil {
			e.earlyPreVote = nil
			e.handleVoteRequest(request, 0)
		}
		e.raft.processReady()
	}
	e.maybeCampaign()
}

func (e *election) getCandidateSpacing() time.Duration {
	roundTrip := e.raft.peers.measureMajorityLatency(func(*peer) time.Duration { return 0 })
	return minCandidateSpacing + 2*min(roundTrip, maxPeerTimeout)
}

func (e *election) maybeCampaign() {
	if e.raft.getLeader() != nil || e.backoff > 0 || !e.canLead() ||
		e.leaderlessTime < time.Duration(e.succession.countPredecessors(e.lastLeaderID))*e.getCandidateSpacing() {
		return
	}
	e.delayCampaign()
	e.hasYielded = false
	if err := e.raft.Campaign(); err != nil {
		e.logger.Debug("raft refused to campaign", "error", err)
	}
	e.raft.scheduleReady()
}

func (e *election) getCampaignTime() time.Duration {
	return (minCandidateSpacing + e.getCandidateSpacing()) << e.campaignDoublings
}

func (e *election) delayCampaign() {
	delay := e.getCampaignTime()
	e.backoff = delay + time.Duration(e.loop.Random()%uint64(delay))
}

// noteNewTerm gives the term's candidate, which may be this orderer, time to win. Otherwise the order of succession
// applies again, so that a split vote does not repeat.
func (e *election) noteNewTerm() {
	e.backoff, e.leaderlessTime = 0, -e.getCampaignTime()
	e.campaignDoublings = min(e.campaignDoublings+1, maxCampaignDoublings)
}

// handleVoteRequest passes a request to raft only if a vote would be safe whatever this orderer's disk has lost.
func (e *election) handleVoteRequest(request *raftpb.Message, voteNonce uint64) {
	isVote, term := request.GetType() == raftpb.MsgVote, e.raft.getTerm()
	candidate := &wire.LogPosition{Term: request.GetLogTerm(), Index: request.GetIndex()}
	if request.GetTerm() <= e.recovery.GetAbstainedTerm() {
		// Raft rejects such a pre-vote, which tells the candidate the current term.
		if !isVote && request.GetTerm() < term {
			e.raft.stepMessage(request)
		} else if !isVote {
			e.raft.sendResponse(request, &raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), Reject: new(true)})
		}
		return
	}
	if candidate.IsBefore(e.recovery.GetRequiredPosition()) || isVote && voteNonce != e.raft.peers.self.voteNonce {
		return
	}
	if !isVote && e.raft.getLeader() != nil {
		e.earlyPreVote = request
	}
	if request.GetFrom() < request.GetTo() && request.GetTerm() > term && !candidate.IsBefore(e.raft.log.getLastPosition()) {
		e.hasYielded = true
	}
	if e.raft.stepMessage(request); e.raft.getTerm() > term {
		e.noteNewTerm()
	}
}

func (e *election) handlePreVoteResponse(response *raftpb.Message) {
	if response.GetReject() || !e.hasYielded {
		e.raft.stepMessage(response)
	}
}

func (e *election) handleTimeoutNow(request *raftpb.Message) {
	if e.canLead() {
		e.delayCampaign()
		e.raft.stepMessage(request)
	}
}

// startExit makes this orderer give up its leadership for good.
func (e *election) startExit() {
	e.isStopping = true
	if e.raft.isLeader() {
		e.maybeHandOver()
	}
}

func (e *election) maybeHandOver() {
	if e.tickCount < e.nextHandoverTick && !e.isStopping || e.raft.BasicStatus().LeadTransferee != raft.None {
		return
	}
	if transferee, reason := e.succession.chooseTransferee(e.isStopping); transferee != nil {
		e.logger.Info("handing over the ordering leadership", "to", transferee.name, "reason", reason)
		e.nextHandoverTick = e.tickCount + minHandoverTicks
		e.raft.TransferLeader(transferee.id)
		e.raft.scheduleReady()
	}
}

func (e *election) handleRoleChange(role raft.StateType) {
	if role == raft.StateCandidate {
		e.logger.Info("campaigning for the ordering leadership", "term", e.raft.getTerm())
		e.noteNewTerm()
	}
	if leader, term := e.raft.getLeader(), e.raft.getTerm(); leader != nil && term > e.lastLeaderTerm {
		e.lastLeaderTerm, e.earlyPreVote = term, nil
		e.metrics.elections.Inc()
		e.logger.Info("ordering leader elected", "leader", leader.name, "term", term)
	}
}
