package orderer

import (
	"math"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/ledgertime"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// The timeout of a peer follows the gaps between its messages, within these bounds.
	minPeerTimeout = 125 * time.Millisecond
	maxPeerTimeout = 400 * time.Millisecond
	// unknownLatency is the commit latency of an orderer that hears no majority.
	unknownLatency = time.Duration(math.MaxInt32) * time.Microsecond
)

// peer is what this orderer knows about one orderer. name and id are immutable.
type peer struct {
	name string
	// id is the raft ID: the peer's index in the configuration plus 1.
	id uint64
	// incarnation identifies the start of the peer that was heard last. Invariant: raft's progress for the
	// peer reflects acknowledgements of this incarnation only.
	incarnation uint64
	// voteNonce changes whenever the peer learns of an orderer's restart. The peer ignores a vote request
	// with an older nonce, because the restarted orderer may have cast a vote in that campaign and lost it.
	voteNonce uint64

	// heartbeat is the last one, which arrived at heardAt.
	heartbeat *wire.PeerHeartbeat
	heardAt   time.Time
	// digest came with heartbeat. It is nil if the peer is empty.
	digest *wire.StateDigest
	// maxDelay, if hasMaxDelay, is the round trip that heartbeat completed, which bounds its own delay.
	maxDelay    time.Duration
	hasMaxDelay bool

	silence   detector.Silence
	roundTrip detector.Latency
	stability detector.Stability
	location  location
	// slowTicks counts while another orderer would commit much faster.
	slowTicks int
	// unreceivedForwardCount counts the heartbeats that have reported a forwarded run since this orderer last received a run
	// from the peer, or any run of at least unreceivedRunBytes, the largest size in those heartbeats.
	unreceivedForwardCount int
	unreceivedRunBytes     uint64
	// receivedForwardCount is the count in the last run that the peer has forwarded. Runs can overtake heartbeats.
	receivedForwardCount uint64
}

func (p *peer) getIndex() int { return int(p.id - 1) }

// forgetHeartbeat is for a peer that has restarted.
func (p *peer) forgetHeartbeat() {
	p.heartbeat, p.digest, p.hasMaxDelay, p.receivedForwardCount, p.location = nil, nil, false, 0, location{}
}

func (p *peer) getCommitLatency() time.Duration {
	return convertMicroseconds(p.heartbeat.GetCommitLatency())
}

func convertMicroseconds(count uint64) time.Duration { return time.Duration(count) * time.Microsecond }

// peerSet observes the orderers through the heartbeats that all of them exchange: their clocks, their liveness, and
// how fast each would commit as the leader. It includes this orderer, which hears its own heartbeats.
type peerSet struct {
	*environment
	// all and self are immutable.
	all  []*peer
	self *peer
	// numbers has the highest known number of each orderer. From the member's start on, its own is that of this incarnation.
	numbers wire.IncarnationNumbers
	// origin is the zero of this orderer's send_time.
	origin time.Time
	// widenedTimeout is above 0 while the messages of most orderers keep stalling. Their round trips then understate the delay.
	widenedTimeout time.Duration
	// stalls are those of this orderer.
	stalls stallHistory
}

func newPeerSet(env *environment, config *wire.Config, ownName string) *peerSet {
	s := &peerSet{environment: env, origin: env.loop.Now().Add(-time.Microsecond)}
	for index, orderer := range config.GetOrderers() {
		added := &peer{name: orderer.GetName(), id: uint64(index) + 1, silence: detector.Silence{MinTimeout: minPeerTimeout, MaxTimeout: maxPeerTimeout}}
		s.all = append(s.all, added)
		if added.name == ownName {
			s.self = added
		}
	}
	s.self.incarnation, s.self.voteNonce = env.drawNonce(), env.drawNonce()
	return s
}

// findOther returns the other orderer that from names, or nil. It is safe on any goroutine.
func (s *peerSet) findOther(from wire.Peer) *peer {
	for _, candidate := range s.all {
		if from.Role == wire.RoleOrderer && candidate.name == from.Name && candidate != s.self {
			return candidate
		}
	}
	return nil
}

// findByID returns the orderer with a raft ID, or nil.
func (s *peerSet) findByID(id uint64) *peer {
	if id == 0 || id > uint64(len(s.all)) {
		return nil
	}
	return s.all[id-1]
}

func (s *peerSet) listOthers() []*peer {
	return slices.DeleteFunc(slices.Clone(s.all), func(other *peer) bool { return other == s.self })
}

func (s *peerSet) listOtherNames() (names []string) {
	for _, other := range s.listOthers() {
		names = append(names, other.name)
	}
	return names
}

func (s *peerSet) getMajority() int { return chain.ComputeMajority(len(s.all)) }

func (s *peerSet) tick() {
	for _, other := range s.all {
		other.silence.Tick(tickInterval)
		other.roundTrip.Tick(tickInterval)
		other.location.tick(other.heartbeat)
	}
	s.self.silence.Observe()
	s.widenedTimeout = detector.WidenTimeouts(s.all, func(other *peer) *detector.Silence { return &other.silence })
	for _, other := range s.all {
		other.slowTicks++
		if !s.isSlow(other, 0) {
			other.slowTicks = 0
		}
		other.stability.Tick(tickInterval, s.canLead(other) && other.slowTicks == 0)
	}
}

func (s *peerSet) canLead(candidate *peer) bool {
	return !candidate.silence.IsSilent() && candidate.heartbeat.GetCanLead()
}

// isSlow reports whether another orderer would commit much faster than candidate with penalty added.
func (s *peerSet) isSlow(candidate *peer, penalty time.Duration) bool {
	return slices.ContainsFunc(s.all, func(other *peer) bool {
		return s.canLead(other) && detector.IsOutlier(candidate.getCommitLatency()+penalty, other.getCommitLatency()+s.widenedTimeout)
	})
}

// getResponseTimeout returns the time within which a majority answers a message that needs no disk write, or 0 if no majority is heard.
func (s *peerSet) getResponseTimeout() time.Duration {
	if timeout := s.measureMajorityLatency(func(other *peer) time.Duration { return other.silence.GetTimeout() }); timeout != unknownLatency {
		return timeout
	}
	return 0
}

// measureMajorityLatency returns how long this orderer waits for a majority to answer, if each peer needs getDelay.
func (s *peerSet) measureMajorityLatency(getDelay func(*peer) time.Duration) time.Duration {
	latencies := make([]time.Duration, 0, chain.MaxOrderers)
	for _, other := range s.all {
		if !other.silence.IsSilent() {
			latencies = append(latencies, other.roundTrip.Get()+getDelay(other))
		}
	}
	if len(latencies) < s.getMajority() {
		return unknownLatency
	}
	slices.Sort(latencies)
	return latencies[s.getMajority()-1]
}

func (s *peerSet) buildEnvelope(recipient *peer) *wire.OrdererEnvelope {
	return &wire.OrdererEnvelope{
		Incarnation: s.self.incarnation, VoteNonce: s.self.voteNonce, IncarnationNumbers: s.numbers,
		RecipientIncarnation: recipient.incarnation, RecipientVoteNonce: recipient.voteNonce,
	}
}

// ownCondition is what an orderer reports about itself.
type ownCondition struct {
	writeLatency        time.Duration
	canLead             bool
	hasUnsyncedAddition bool
	forwardedRunCount   uint64
	forwardedRunBytes   uint64
	unreachedPosition   *wire.NodePosition
	leaderlessPosition  *wire.LogPosition
	digest              *wire.StateDigest
	clocks              ledgertime.Reading
}

func (s *peerSet) sendHeartbeats(own ownCondition) {
	now, distance, peakStall := s.loop.Now(), s.measureDistance(), s.stalls.encodePeakStall()
	// Raft applies an entry only once it is on the orderer's own disk too.
	commitLatency := max(own.writeLatency, s.measureMajorityLatency(func(other *peer) time.Duration {
		return convertMicroseconds(other.heartbeat.GetWriteLatency())
	}))
	for _, recipient := range s.all {
		heartbeat := &wire.PeerHeartbeat{
			WallTime: uint64(own.clocks.WallTime), LedgerTime: uint64(own.clocks.LedgerTime), LoggedTime: uint64(own.clocks.LoggedTime), PendingStep: own.clocks.Step.Encode(),
			MaxLag:   uint64(own.clocks.MaxLag.Microseconds()),
			SendTime: uint64(now.Sub(s.origin).Microseconds()), CanLead: own.canLead, LeaderlessPosition: own.leaderlessPosition,
			WriteLatency: uint64(own.writeLatency.Microseconds()), CommitLatency: uint64(commitLatency.Microseconds()), ForwardedRunCount: own.forwardedRunCount,
			ForwardedRunBytes: own.forwardedRunBytes, UnreachedPosition: own.unreachedPosition, Distance: distance, HasUnsyncedAddition: own.hasUnsyncedAddition,
			PeakStall: peakStall,
		}
		if recipient == s.self {
			recipient.heartbeat = heartbeat
			continue
		}
		if sendTime := recipient.heartbeat.GetSendTime(); sendTime != 0 {
			holdTime := uint64(now.Sub(recipient.heardAt).Microseconds())
			heartbeat.EchoTime, heartbeat.EchoHoldTime = sendTime+holdTime, &holdTime
		}
		envelope := s.buildEnvelope(recipient)
		envelope.Heartbeat, envelope.Digest = heartbeat, own.digest
		s.network.Send(recipient.name, envelope)
	}
}

// observeRun takes a nil sender for a run from a node. A small run does not show that large ones can arrive.
func (s *peerSet) observeRun(sender *peer, proposal *wire.Proposal) {
	for _, other := range s.all {
		if other == sender || uint64(len(proposal.GetCommand().GetRun())) >= other.unreceivedRunBytes {
			other.unreceivedForwardCount = 0
		}
	}
	if sender != nil {
		sender.receivedForwardCount = proposal.GetForwardedRunCount()
	}
}

func (s *peerSet) handleHeartbeat(sender *peer, envelope *wire.OrdererEnvelope) {
	if envelope.GetHeartbeat().GetForwardedRunCount() > max(sender.heartbeat.GetForwardedRunCount(), sender.receivedForwardCount) {
		sender.unreceivedForwardCount++
		if sender.unreceivedForwardCount == 1 {
			sender.unreceivedRunBytes = 0
		}
		sender.unreceivedRunBytes = max(sender.unreceivedRunBytes, envelope.GetHeartbeat().GetForwardedRunBytes())
	}
	sender.heartbeat, sender.digest, sender.heardAt = envelope.GetHeartbeat(), envelope.GetDigest(), s.loop.Now()
	echoTime := sender.heartbeat.GetEchoTime()
	sender.hasMaxDelay = echoTime != 0 && envelope.GetRecipientIncarnation() == s.self.incarnation
	if sender.hasMaxDelay {
		sender.maxDelay = max(0, sender.heardAt.Sub(s.origin)-convertMicroseconds(echoTime))
		sender.roundTrip.Observe(sender.maxDelay)
		sender.location.observeRoundTrip(sender.heartbeat, sender.maxDelay)
	}
}
