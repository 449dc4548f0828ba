package replica

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/election"
	"github.com/pollard-pay/pollard/internal/shard/peers"
)

const (
	// A leader compares the links once a block has lacked a majority of copies for bulkLagTicks, or bulkLagSteps on slow
	// machines, or once a router reports lost forwards. It does so at most once in bulkProbeTicks.
	bulkLagTicks, bulkLagSteps = 30, 20
	bulkProbeTicks             = 300
	// Its links are slow if they take bulkSlowRatio times as long as a follower's, and the minimum of their direction.
	bulkSlowRatio                               = 8
	minOutboundDelayTicks, minInboundDelayTicks = 10, 30
	// inboundProbeBytes exceeds a jumbo frame.
	inboundProbeBytes = 16 << 10
	maxBulkProbeBytes = 256 << 10
)

// bulkComparison tells a leader whose own bulk links are slow or lose large packets from one in a network that is slow
// everywhere, which no handover would help. It times a probe from one follower to another against one over its own links.
// See journal/leader-with-slow-bulk-links.md.
type bulkComparison struct {
	// id is 0 unless a comparison has started in the last bulkProbeTicks, at startTick and startTime.
	id        uint64
	startTick int
	startTime time.Time
	// The leader's probe is late after minDelayTicks, and stands for byteCount bytes.
	minDelayTicks, byteCount int
	isOwnAnswered            bool
	// followerTime, if not 0, is how long the follower would need for byteCount.
	followerTime time.Duration
	isSlow       bool
}

func (t *leadership) tickBulkComparison(current *epochState) {
	env, comparison := t.env, &current.bulkComparison
	if comparison.id == 0 || env.ticks-comparison.startTick >= bulkProbeTicks {
		*comparison = bulkComparison{}
		t.maybeCompareOutboundLinks(current)
		return
	}
	elapsedTicks := env.ticks - comparison.startTick
	if !comparison.isSlow && !comparison.isOwnAnswered && comparison.followerTime != 0 && elapsedTicks >= env.getTimeoutTicks(comparison.minDelayTicks, bulkSlowRatio) &&
		time.Duration(elapsedTicks)*election.TickInterval >= bulkSlowRatio*comparison.followerTime {
		env.Logger.Warn("this leader's bulk links are far slower than a follower's", "bytes", comparison.byteCount, "follower_time", comparison.followerTime)
		comparison.isSlow = true
	}
}

// maybeCompareOutboundLinks sends an empty probe behind the queued bodies. The follower's probe has their size.
func (t *leadership) maybeCompareOutboundLinks(current *epochState) {
	env := t.env
	byteCount, age := current.leader.MeasureUnreplicated()
	if age < time.Duration(env.getTimeoutTicks(bulkLagTicks, bulkLagSteps))*election.TickInterval {
		return
	}
	if followers := t.startBulkComparison(byteCount, minOutboundDelayTicks); followers != nil {
		env.Network.SendBulk(followers[1].Name, &wire.BulkProbe{Shard: uint32(env.Shard), Id: current.bulkComparison.id, Leader: env.Name})
	}
}

// handleForwardLossNotice has every follower probe the leader. If one probe arrives, routers can relay through that follower.
func (t *leadership) handleForwardLossNotice() {
	if t.getLeader() == nil || t.current.bulkComparison.id != 0 {
		return
	}
	for _, follower := range t.startBulkComparison(inboundProbeBytes, minInboundDelayTicks) {
		t.requestBulkProbe(follower.Name, t.env.Name)
	}
}

// startBulkComparison requests the probe between the first two followers that it returns, or returns nil.
func (t *leadership) startBulkComparison(byteCount, minDelayTicks int) []peers.Member {
	env := t.env
	followers := slices.DeleteFunc(slices.Clone(env.voters), func(voter peers.Member) bool {
		return voter.Name == env.Name || !voter.IsConnected || !voter.Status.GetEligible()
	})
	if len(followers) < 2 {
		return nil
	}
	t.current.bulkComparison = bulkComparison{
		id: env.Loop.Random() | 1, startTick: env.ticks, startTime: env.Loop.Now(), minDelayTicks: minDelayTicks, byteCount: byteCount,
	}
	t.requestBulkProbe(followers[0].Name, followers[1].Name)
	return followers
}

func (t *leadership) requestBulkProbe(sender, recipient string) {
	comparison := &t.current.bulkComparison
	t.env.Network.Send(sender, &wire.BulkProbeRequest{
		Shard: uint32(t.env.Shard), Id: comparison.id, Recipient: recipient, PaddingBytes: uint32(min(comparison.byteCount, maxBulkProbeBytes)),
	})
}

func (t *leadership) handleBulkProbeReply(from string, reply *wire.BulkProbeReply) {
	if t.current == nil || t.current.bulkComparison.id != reply.GetId() {
		return
	}
	if comparison := &t.current.bulkComparison; reply.GetSender() == t.env.Name || from == t.env.Name {
		comparison.isOwnAnswered = true
	} else {
		scale := max(1, float64(comparison.byteCount)/maxBulkProbeBytes)
		comparison.followerTime = max(1, time.Duration(scale*float64(t.env.Loop.Now().Sub(comparison.startTime))))
	}
}

func (s *peerServer) handleBulkProbeRequest(from string, request *wire.BulkProbeRequest) {
	s.env.Network.SendBulk(request.GetRecipient(), &wire.BulkProbe{
		Shard: uint32(s.env.Shard), Id: request.GetId(), Leader: from, Padding: make([]byte, min(request.GetPaddingBytes(), maxBulkProbeBytes)),
	})
}

func (s *peerServer) handleBulkProbe(from string, probe *wire.BulkProbe) {
	s.env.Network.Send(probe.GetLeader(), &wire.BulkProbeReply{Shard: uint32(s.env.Shard), Id: probe.GetId(), Sender: from})
}
