package orderer

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/recovery"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// minCandidateSpacing, or the time of a log write, plus two round trips to a majority, separates the first campaigns of two orderers. The time
	// between one's campaigns is longer, and doubles for each term that commits nothing.
	minCandidateSpacing  = 50 * time.Millisecond
	maxCampaignDoublings = 5
	// minQuorumTimeout is the least period in which a leader must hear from a majority, and in which a handover must end.
	minQuorumTimeout = 500 * time.Millisecond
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
	stall      stallDetector

	isStopping bool
	// ticksSinceLeaderMessage detects a former leader that follows one which this orderer does not hear.
	ticksSinceLeaderMessage int
	// leaderSilence observes the messages of all leaders as those of one peer.
	leaderSilence  detector.Silence
	leaderlessTime time.Duration
	// backoff counts down to the next campaign.
	backoff         time.Duration
	campaignTimer   detector.ProgressTimer
	isMajorityHeard bool
	// quorumTime counts down to this leader's next check of its majority.
	quorumTime       time.Duration
	nextHandoverTick int
	// electionTick is when this orderer learned of the newest leader.
	electionTick int
	// lastLeaderTerm is the newest term in which this orderer has known a leader.
	lastLeaderID, lastLeaderTerm uint64
	// earlyPreVote is the last one that raft ignored because this orderer still had its leader.
	earlyPreVote *raftpb.Message
	// hasYielded means that a rival with a lower ID and a log as long has appeared during this orderer's pre-vote. Both
	// would pass it, and then split the votes.
	hasYielded bool
	// abandonedEnd ended the log when this orderer last stepped down after a stall. It had appended the entries after
	// retainedEnd itself, and had not committed them.
	retainedEnd, abandonedEnd *wire.LogPosition
}

func newElection(env *environment, node *raftNode, recovery *recovery.Recovery, succession succession) *election {
	return &election{
		environment: env, raft: node, recovery: recovery, succession: succession,
		leaderSilence: detector.Silence{MinTimeout: minPeerTimeout, MaxTimeout: maxPeerTimeout},
		campaignTimer: detector.ProgressTimer{MaxDoublingCount: maxCampaignDoublings},
		stall:         stallDetector{raft: node, withdrawal: newWithdrawal(node), penaltyTimer: detector.ProgressTimer{MaxDoublingCount: maxStallPenaltyDoublings}},
	}
}

// hasRequiredEntries reports whether the log permits a campaign. An empty one never does.
func (e *election) hasRequiredEntries() bool {
	last := e.raft.log.getLastPosition()
	return e.recovery.IsRecovered() && last.GetIndex() != 0 && !last.IsBefore(e.recovery.GetRequiredPosition())
}

func (e *election) canLead() bool {
	return !e.isStopping && !e.stall.isPenalized() && e.hasRequiredEntries()
}

func (e *election) noteLeaderMessage(leader *peer) {
	e.ticksSinceLeaderMessage, e.leaderlessTime, e.backoff, e.lastLeaderID = 0, 0, 0, leader.id
	e.leaderSilence.Observe()
	if status := e.raft.BasicStatus(); e.raft.log.getPosition(status.GetCommit()).GetTerm() == status.GetTerm() {
		e.campaignTimer.Reset()
	}
}

func (e *election) tick() {
	e.leaderSilence.Tick(tickInterval)
	e.shortenWaits()
	if e.stall.tick() {
		e.stepDown()
	}
	switch leader := e.raft.getLeader(); {
	case e.raft.isLeader():
		e.noteLeaderMessage(leader)
		e.checkQuorum()
		e.raft.Tick()
		e.maybeHandOver()
	case leader == nil:
		e.leaderlessTime, e.backoff = e.leaderlessTime+tickInterval, e.backoff-tickInterval
		// The others may need this orderer's longer log after all.
		if e.raft.peers.countOtherCandidates() < e.raft.peers.getMajority() && e.leaderlessTime > minQuorumTimeout && !e.stall.withdrawal.isActive() {
			e.stall.penalty = 0
		}
		e.maybeCampaign()
	default:
		// A leader that is about to exit needs a successor.
		if !leader.silence.IsSilent() && e.raft.peers.countOtherCandidates() == 0 {
			e.stall.penalty = 0
		}
		e.ticksSinceLeaderMessage++
		if e.hasLostLeader(leader) {
			e.suspectPeer(leader)
		}
	}
}

// shortenWaits makes the running countdowns follow the observed delays when those fall. It also repeats a pre-vote that
// no majority could hear.
func (e *election) shortenWaits() {
	campaignTime, responseTimeout, wasMajorityHeard := e.getCampaignTime(), e.raft.peers.getResponseTimeout(), e.isMajorityHeard
	e.backoff, e.leaderlessTime = min(e.backoff, 2*campaignTime), max(e.leaderlessTime, -campaignTime)
	e.isMajorityHeard = responseTimeout > 0
	if e.isMajorityHeard {
		e.quorumTime = min(e.quorumTime, max(minQuorumTimeout, responseTimeout))
		if !wasMajorityHeard && e.raft.BasicStatus().RaftState == raft.StatePreCandidate {
			e.backoff = 0
		}
	}
}

// stepDown replaces a handover, which would need the successor to receive the log. The first check of the quorum
// forgets who has answered, so the second fails.
func (e *election) stepDown() {
	e.logger.Warn("giving up the ordering leadership, since heartbeats pass but entries or proposals do not", "timeout", e.stall.timeout)
	e.requireActiveMajority()
	e.requireActiveMajority()
	e.raft.processReady()
	if e.raft.isLeader() {
		return
	}
	status, log := e.raft.BasicStatus(), e.raft.log
	retained := log.getLastPosition()
	for retained.GetIndex() > status.GetCommit() && retained.GetTerm() == status.GetTerm() {
		retained = log.getPosition(retained.GetIndex() - 1)
	}
	if proto.Equal(retained, e.abandonedEnd) {
		retained = wire.MaxPosition(e.retainedEnd, log.getPosition(status.GetCommit()))
	}
	e.retainedEnd, e.abandonedEnd = retained, log.getLastPosition()
}

// ignoreAbandonedEntries makes raft grant request although the candidate lacks entries that this orderer failed to
// replicate. Only their leader could have counted this copy of them. A later leader counts it only together with an
// entry of its own term, which changes the end of the log.
func (e *election) ignoreAbandonedEntries(request *raftpb.Message, candidate *wire.LogPosition) {
	if e.abandonedEnd == nil {
		return
	}
	e.raft.processReady()
	last, committed := e.raft.log.getLastPosition(), e.raft.log.getPosition(e.raft.BasicStatus().GetCommit())
	if proto.Equal(last, e.abandonedEnd) && candidate.IsBefore(last) && !candidate.IsBefore(wire.MaxPosition(e.retainedEnd, committed)) {
		request.LogTerm, request.Index = new(last.GetTerm()), new(last.GetIndex())
	}
}

func (e *election) requireActiveMajority() {
	e.raft.stepMessage(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
}

// hasLostLeader waits longer after repeated outages of the leadership. On overloaded machines, whoever leads has
// the most work and falls silent in turn.
func (e *election) hasLostLeader(leader *peer) bool {
	elapsed := time.Duration(e.ticksSinceLeaderMessage) * tickInterval
	return (leader.silence.IsSilent() || elapsed > max(maxPeerTimeout, leader.silence.GetTimeout())) &&
		elapsed > e.leaderSilence.GetOutageTimeout()
}

func (e *election) restartQuorumTimer() {
	e.quorumTime = max(minQuorumTimeout, e.raft.peers.getResponseTimeout())
}

// checkQuorum abandons a handover at the end of each period, and steps down unless a majority has answered in it.
func (e *election) checkQuorum() {
	e.quorumTime -= tickInterval
	if e.quorumTime <= 0 {
		e.restartQuorumTimer()
		e.raft.TransferLeader(e.raft.peers.self.id)
		e.requireActiveMajority()
	}
}

// handlePeerHeartbeat notices a leader that has stepped down: it has an entry of the current term, but no leader.
func (e *election) handlePeerHeartbeat(sender *peer) {
	e.stall.withdrawal.observeHeartbeat(sender)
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
	if roundTrip == unknownLatency {
		roundTrip = maxPeerTimeout
	}
	return e.raft.log.estimateWriteDelay(minCandidateSpacing) + 2*roundTrip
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
	return e.campaignTimer.GetTimeout(e.raft.log.estimateWriteDelay(minCandidateSpacing)+e.getCandidateSpacing()) + e.raft.peers.widenedTimeout
}

func (e *election) delayCampaign() {
	delay := e.getCampaignTime()
	e.backoff = delay + time.Duration(e.loop.Random()%uint64(delay))
}

// noteNewTerm gives the term's candidate, which may be this orderer, time to win. Otherwise the order of succession
// applies again, so that a split vote does not repeat.
func (e *election) noteNewTerm() {
	e.backoff, e.leaderlessTime = 0, -e.getCampaignTime()
	e.campaignTimer.Expire()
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
		e.earlyPreVote = proto.CloneOf(request)
	}
	if request.GetFrom() < request.GetTo() && request.GetTerm() > term && !candidate.IsBefore(e.raft.log.getLastPosition()) {
		e.hasYielded = true
	}
	e.ignoreAbandonedEntries(request, candidate)
	e.raft.stepMessage(request)
	if e.raft.getTerm() > term {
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
	if transferee, reason := e.succession.chooseTransferee(e.isStopping, e.tickCount-e.electionTick); transferee != nil {
		e.logger.Info("handing over the ordering leadership", "to", transferee.name, "reason", reason)
		e.nextHandoverTick = e.tickCount + minHandoverTicks
		e.restartQuorumTimer()
		e.raft.TransferLeader(transferee.id)
		e.raft.scheduleReady()
	}
}

func (e *election) handleRoleChange(role raft.StateType) {
	if role == raft.StateCandidate {
		e.logger.Info("campaigning for the ordering leadership", "term", e.raft.getTerm())
		e.noteNewTerm()
	}
	e.restartQuorumTimer()
	if leader, term := e.raft.getLeader(), e.raft.getTerm(); leader != nil && term > e.lastLeaderTerm {
		e.lastLeaderTerm, e.earlyPreVote, e.electionTick = term, nil, e.tickCount
		e.metrics.elections.Inc()
		e.logger.Info("ordering leader elected", "leader", leader.name, "term", term)
	}
}
