package orderer

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// minSlowTicks (600 ms) is how long a leader stays slow before it hands over. If all orderers slow down together, their
	// reports follow within that time.
	minSlowTicks = 24
	// minLeadingTicks (5 s) precede a handover to a better zone, so that it does not prolong the failover that elected the leader.
	minLeadingTicks = 200
	// returnPenalty is the hysteresis of the zone preference: leadership moves to the zone only if its orderer would
	// still not be slow with this much more latency.
	returnPenalty = 20 * time.Millisecond
)

// succession decides who should lead next. It only reads the heartbeats that all orderers get, so they normally
// agree without a further exchange. A disagreement costs time, never safety.
type succession struct {
	peers     *peerSet
	getConfig func() *wire.Config
	// mustYieldTo reports whether candidate has another state, and this orderer's is outnumbered. Only a leader fills an empty orderer.
	mustYieldTo func(candidate *peer) bool
	// isLagging reports whether candidate has yet to apply an entry that was committed a while ago. The leader takes no
	// proposal until its transferee has the whole log.
	isLagging func(candidate *peer) bool
}

func (s succession) isInLeaderZone(candidate *peer) bool {
	config := s.getConfig()
	return config.GetOrderingLeaderZone() != "" && config.GetOrderers()[candidate.getIndex()].GetZone() == config.GetOrderingLeaderZone()
}

// isNearer reports whether candidate can lead, and is in a more central region than other.
func (s succession) isNearer(candidate, other *peer) bool {
	return chain.GetActiveVersion(s.getConfig()) >= version.V5 && s.peers.canLead(candidate) && candidate.location.isNearerThan(&other.location)
}

// isCentral reports whether no orderer is nearer than candidate, not even a silent one. Without the central region,
// the distances say nothing about the time of a commit.
func (s succession) isCentral(candidate *peer) bool {
	return !slices.ContainsFunc(s.peers.all, func(other *peer) bool { return other.location.isNearerThan(&candidate.location) })
}

// listCandidates returns the orderers that can lead, best first: fast ones before slow ones, then those in the leader
// zone, then those in the most central region, then in the order of IDs after the last leader's. That leader comes last.
func (s succession) listCandidates(lastLeaderID uint64) []*peer {
	all := s.peers.all
	candidates := slices.DeleteFunc(slices.Concat(all[lastLeaderID:], all[:lastLeaderID]), func(other *peer) bool { return !s.peers.canLead(other) })
	getCost := func(candidate *peer) (cost int) {
		if s.peers.isSlow(candidate, 0) {
			cost += 4
		}
		if !s.isInLeaderZone(candidate) {
			cost += 2
		}
		if slices.ContainsFunc(all, func(other *peer) bool { return s.isNearer(other, candidate) }) {
			cost++
		}
		return cost
	}
	slices.SortStableFunc(candidates, func(a, b *peer) int { return getCost(a) - getCost(b) })
	return candidates
}

// countPredecessors returns how many orderers should campaign before this one.
func (s succession) countPredecessors(lastLeaderID uint64) (count int) {
	for _, candidate := range s.listCandidates(lastLeaderID) {
		if candidate == s.peers.self {
			break
		}
		if s.mayWin(candidate) {
			count++
		}
	}
	return count
}

// mayWin returns false once it is known that the candidate's log is too short for a majority of votes.
func (s succession) mayWin(candidate *peer) bool {
	position, voteCount := candidate.heartbeat.GetLeaderlessPosition(), 0
	for _, voter := range s.peers.all {
		if !voter.silence.IsSilent() && !position.IsBefore(voter.heartbeat.GetLeaderlessPosition()) {
			voteCount++
		}
	}
	return position == nil || voteCount >= s.peers.getMajority()
}

// chooseTransferee returns the orderer to which this one, the leader, should hand over and why, or nil. Except for an
// exit or a divergence, only a stable orderer gets the leadership, which damps oscillation.
func (s succession) chooseTransferee(isStopping bool, leadingTicks int) (transferee *peer, reason string) {
	self := s.peers.self
	for _, candidate := range s.listCandidates(self.id) {
		switch {
		case candidate == self:
		case isStopping:
			return candidate, "the orderer is stopping"
		case s.mustYieldTo(candidate):
			return candidate, "more orderers have another state"
		case !candidate.stability.IsStable():
		case self.slowTicks >= minSlowTicks:
			return candidate, "another orderer would commit much faster"
		case leadingTicks < minLeadingTicks || s.isInLeaderZone(self) || s.peers.isSlow(candidate, returnPenalty) || s.isLagging(candidate):
		case s.isInLeaderZone(candidate):
			return candidate, "another orderer is in the leader zone"
		case s.isNearer(candidate, self) && s.isCentral(candidate) && candidate.location.isSettled() && self.location.isSettled():
			return candidate, "another orderer is in a more central region"
		}
	}
	if candidate := s.findSteadierCandidate(); candidate != nil {
		return candidate, "another orderer stalls much less"
	}
	return nil, ""
}

// findSteadierCandidate returns an orderer that stalls far less than this one, or nil. Its location is no worse, so no other rule
// returns the leadership.
func (s succession) findSteadierCandidate() *peer {
	self := s.peers.self
	for _, candidate := range s.listCandidates(self.id) {
		isWorseLocated := s.isInLeaderZone(self) && !s.isInLeaderZone(candidate) || s.isNearer(self, candidate)
		isReady := candidate.stability.IsStable() && !s.peers.isSlow(candidate, returnPenalty) && !s.isLagging(candidate)
		if candidate != self && isReady && !isWorseLocated && s.peers.stalls.exceedsPeak(candidate.heartbeat) {
			return candidate
		}
	}
	return nil
}
