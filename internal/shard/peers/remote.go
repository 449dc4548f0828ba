package peers

import (
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// A round trip below minRegionRoundTrip stays within a region.
	minRegionRoundTrip = 10 * time.Millisecond
	// maxAllowance keeps a link that has been slow since a node's start from passing as distance.
	maxAllowance = 35 * time.Millisecond
)

// remote is the failure detection for one other node. Only name and state may be read off the monitor's loop.
type remote struct {
	name  string
	state atomic.Pointer[remoteState]

	// shards are those that both nodes host.
	shards []block.ShardID
	// heartbeat is the newest one, which arrived at arrivalTime and silentTicks ago.
	heartbeat   *wire.NodeHeartbeat
	arrivalTime time.Duration
	silentTicks int
	// inbound observes every heartbeat, and mutual those that show that the peer hears this node too.
	inbound, mutual detector.Silence
	roundTrip       detector.Latency
	// shortestRoundTrip is that of the peer's current start, or 0 before the first.
	shortestRoundTrip time.Duration
	stall             stallState
}

// remoteState is immutable.
type remoteState struct {
	heartbeat             *wire.NodeHeartbeat
	isConnected, isRecent bool
	isStalled             bool
	roundTrip, allowance  time.Duration
}

func (s *remoteState) getLatency() time.Duration {
	return time.Duration(s.heartbeat.GetLatencyMicros()) * time.Microsecond
}

func (s *remoteState) getCPUDelay() time.Duration { return computeCPUDelay(s.heartbeat.GetCpuLoad()) }

func newRemote(name string) *remote {
	silence := detector.Silence{MinTimeout: minSilenceTimeout, MaxTimeout: maxSilenceTimeout}
	created := &remote{name: name, inbound: silence, mutual: silence, stall: stallState{host: silence}}
	created.state.Store(new(remoteState))
	return created
}

func (r *remote) tick() {
	r.silentTicks++
	r.inbound.Tick(heartbeatInterval)
	r.mutual.Tick(heartbeatInterval)
	r.roundTrip.Tick(heartbeatInterval)
}

func (r *remote) recordHeartbeat(heartbeat *wire.NodeHeartbeat, now time.Duration) {
	if !r.inbound.IsSilent() && heartbeat.GetIncarnation() == r.heartbeat.GetIncarnation() && heartbeat.GetSendMicros() < r.heartbeat.GetSendMicros() {
		return
	}
	if heartbeat.GetIncarnation() != r.heartbeat.GetIncarnation() {
		r.shortestRoundTrip = 0
	}
	r.heartbeat, r.arrivalTime, r.silentTicks = heartbeat, now, 0
	r.inbound.Observe()
	if echo := time.Duration(heartbeat.GetEchoMicros()) * time.Microsecond; echo != 0 {
		r.mutual.Observe()
		r.stall.host.Observe()
		r.roundTrip.Observe(max(0, now-echo))
		// An echo from the future is that of this node's previous start.
		if sample := max(time.Microsecond, now-echo); echo <= now && (r.shortestRoundTrip == 0 || sample < r.shortestRoundTrip) {
			r.shortestRoundTrip = sample
		}
	}
}

// computeAllowance returns the value of Member.Allowance.
func (r *remote) computeAllowance() time.Duration {
	if r.shortestRoundTrip < minRegionRoundTrip {
		return 0
	}
	return min(r.shortestRoundTrip/2, maxAllowance)
}

func (r *remote) recordExit() {
	r.inbound.Expire()
	r.mutual.Expire()
}

// computeEcho returns the value of NodeHeartbeat.echo_micros.
func (r *remote) computeEcho(now time.Duration) time.Duration {
	if r.inbound.IsSilent() {
		return 0
	}
	return time.Duration(r.heartbeat.GetSendMicros())*time.Microsecond + now - r.arrivalTime
}

// publishState calls onChange for each shard whose election may have to react.
func (r *remote) publishState(onChange func(block.ShardID)) {
	next := remoteState{
		heartbeat: r.heartbeat, isConnected: !r.mutual.IsSilent(), roundTrip: r.roundTrip.Get(), allowance: r.computeAllowance(),
		isRecent: r.heartbeat != nil && time.Duration(r.silentTicks)*heartbeatInterval <= max(maxSilenceTimeout, r.inbound.GetTimeout()),
	}
	next.isStalled = r.isStalled()
	previous := r.state.Load()
	if next == *previous {
		return
	}
	r.state.Store(&next)
	hasLivenessChanged := next.isConnected != previous.isConnected || next.isStalled != previous.isStalled
	for _, shard := range r.shards {
		if hasLivenessChanged || isUrgentChange(findStatus(previous.heartbeat, shard), findStatus(next.heartbeat, shard)) {
			onChange(shard)
		}
	}
}
