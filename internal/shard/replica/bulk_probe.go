package replica

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/election"
	"github.com/pollard-pay/pollard/internal/shard/peers"
)

const (
	// A leader compares the links once a block has lacked a majority of copies for bulkLagTicks, and at most once in
	// bulkProbeTicks. On slow machines, bulkLagSteps replace the former.
	bulkLagTicks, bulkLagSteps = 30, 20
	bulkProbeTicks             = 300
	// Its links are slow if they take bulkSlowRatio times as long as a follower's, and minBulkDelayTicks at least.
	bulkSlowRatio     = 8
	minBulkDelayTicks = 10
	maxBulkProbeBytes = 256 << 10
)

// bulkComparison tells a leader whose own bulk links are slow from one in a network that is slow everywhere, which no
// handover would help. The leader sends a follower an empty probe behind its queued bodies, and has another follower send
// the same one a probe of their size. See journal/leader-with-slow-bulk-links.md.
type bulkComparison struct {
	// id is 0 before the first comparison, which started at startTick and startTime.
	id        uint64
	startTick int
	startTime time.Time
	// queuedBytes lacked a majority at that time.
	queuedBytes   int
	isOwnAnswered bool
	// followerTime, if not 0, is how long the follower would need for queuedBytes.
	followerTime time.Duration
	isSlow       bool
}

func (t *tenure) tickBulkComparison(current *term) {
	env, comparison := t.env, &current.bulkComparison
	if comparison.id == 0 || env.ticks-comparison.startTick >= bulkProbeTicks {
		*comparison = bulkComparison{}
		t.maybeStartBulkComparison(current)
		return
	}
	elapsed := time.Duration(env.ticks-comparison.startTick) * election.TickInterval
	if !comparison.isSlow && !comparison.isOwnAnswered && comparison.followerTime != 0 &&
		elapsed >= max(bulkSlowRatio*comparison.followerTime, time.Duration(env.getTimeoutTicks(minBulkDelayTicks, bulkSlowRatio))*election.TickInterval) {
		env.Logger.Warn("this leader's bulk links are far slower than a follower's", "bytes", comparison.queuedBytes, "follower_time", comparison.followerTime)
		comparison.isSlow = true
	}
}

func (t *tenure) maybeStartBulkComparison(current *term) {
	env := t.env
	byteCount, age := current.leader.MeasureUnreplicated()
	if age < time.Duration(env.getTimeoutTicks(bulkLagTicks, bulkLagSteps))*election.TickInterval || chain.GetActiveVersion(env.view.Config) < version.V4 {
		return
	}
	followers := slices.DeleteFunc(slices.Clone(env.voters), func(voter peers.Member) bool {
		return voter.Name == env.Name || !voter.IsConnected || !voter.Status.GetEligible()
	})
	if len(followers) < 2 {
		return
	}
	id := env.Loop.Random() | 1
	current.bulkComparison = bulkComparison{id: id, startTick: env.ticks, startTime: env.Loop.Now(), queuedBytes: byteCount}
	env.Network.SendBulk(followers[1].Name, &wire.BulkProbe{Shard: uint32(env.Shard), Id: id, Leader: env.Name})
	env.Network.Send(followers[0].Name, &wire.BulkProbeRequest{
		Shard: uint32(env.Shard), Id: id, Recipient: followers[1].Name, PaddingBytes: uint32(min(byteCount, maxBulkProbeBytes)),
	})
}

func (t *tenure) handleBulkProbeReply(reply *wire.BulkProbeReply) {
	if t.current == nil || t.current.bulkComparison.id != reply.GetId() {
		return
	}
	if comparison := &t.current.bulkComparison; reply.GetSender() == t.env.Name {
		comparison.isOwnAnswered = true
	} else {
		scale := max(1, float64(comparison.queuedBytes)/maxBulkProbeBytes)
		comparison.followerTime = max(1, time.Duration(scale*float64(t.env.Loop.Now().Sub(comparison.startTime))))
	}
}

func (s *supplier) handleBulkProbeRequest(from string, request *wire.BulkProbeRequest) {
	s.env.Network.SendBulk(request.GetRecipient(), &wire.BulkProbe{
		Shard: uint32(s.env.Shard), Id: request.GetId(), Leader: from, Padding: make([]byte, min(request.GetPaddingBytes(), maxBulkProbeBytes)),
	})
}

func (s *supplier) handleBulkProbe(from string, probe *wire.BulkProbe) {
	s.env.Network.Send(probe.GetLeader(), &wire.BulkProbeReply{Shard: uint32(s.env.Shard), Id: probe.GetId(), Sender: from})
}
