package peers

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Requests avoid a silent peer at once, since a wrong guess costs nothing. Deposing it drops its open blocks, so it keeps its
// shards while a stall is the likelier cause:
//
//   - Its kernel still acknowledges this node's heartbeats. A host that has lost its power or its links does not.
//   - It, or half of the peers, had stalls of a similar length in the last minutes. Those of processes and of whole hosts are
//     counted separately, so a lack of CPU time does not delay the detection of a power loss.
//   - A planned change is in progress, which starts processes and moves load.
//
// A peer whose address refuses connections is never stalled. journal/stalls.md has the measurements.

const (
	// minStallTimeout applies to a silent process whose host answers.
	minStallTimeout = 250 * time.Millisecond
	// stallFactor times the longest recent stall is tolerated, up to maxSilenceTimeout.
	stallFactor = 3
	// plannedChangeTicks is how long a planned change lasts after its last step.
	plannedChangeTicks = int(30 * time.Second / heartbeatInterval)
)

// stallState is the part of a remote that tells a stall from a failure.
type stallState struct {
	// host observes the peer's echoes, and each growth of acknowledgedBytes.
	host              detector.Silence
	acknowledgedBytes uint64
	// The peer has failed once its process is silent for processTimeout, or its host for hostTimeout.
	processTimeout, hostTimeout time.Duration
}

func (r *remote) isStalled() bool {
	return r.mutual.IsSilent() && r.mutual.IsHeardWithin(r.stall.processTimeout) && r.stall.host.IsHeardWithin(r.stall.hostTimeout)
}

// SetStopping tells the peers that this process has been asked to exit.
func (m *Monitor) SetStopping() { m.isStopping.Store(true) }

// tickStalls polls the acknowledgements and updates the timeouts.
func (m *Monitor) tickStalls(remotes []*remote) {
	minProcessTimeout, minHostTimeout := minStallTimeout, minSilenceTimeout
	if m.plannedChange.remainingTicks > 0 || m.isStopping.Load() {
		minProcessTimeout, minHostTimeout = maxSilenceTimeout, maxSilenceTimeout
	}
	m.plannedChange.remainingTicks = max(m.plannedChange.remainingTicks-1, 0)
	processStall := computeTypicalStall(remotes, func(r *remote) *detector.Silence { return &r.mutual })
	hostStall := computeTypicalStall(remotes, func(r *remote) *detector.Silence { return &r.stall.host })
	for _, current := range remotes {
		state, byteCount := &current.stall, m.options.Network.CountAcknowledgedBytes(current.name)
		if byteCount > state.acknowledgedBytes {
			state.host.Observe()
		}
		state.acknowledgedBytes = byteCount
		state.host.Tick(heartbeatInterval)
		state.processTimeout = computeStallTimeout(minProcessTimeout, max(processStall, current.mutual.GetLongestStall()))
		state.hostTimeout = computeStallTimeout(minHostTimeout, max(hostStall, state.host.GetLongestStall()))
	}
}

func computeStallTimeout(minTimeout, longestStall time.Duration) time.Duration {
	return max(minTimeout, min(stallFactor*longestStall, maxSilenceTimeout))
}

// computeTypicalStall returns the upper median of the peers' longest stalls.
func computeTypicalStall(remotes []*remote, getSilence func(*remote) *detector.Silence) time.Duration {
	if len(remotes) == 0 {
		return 0
	}
	stalls := make([]time.Duration, 0, maxFullMeshNodes)
	for _, current := range remotes {
		stalls = append(stalls, getSilence(current).GetLongestStall())
	}
	slices.Sort(stalls)
	return stalls[len(stalls)/2]
}

// plannedChange follows the steps of drains, moves and restarts.
type plannedChange struct {
	config         *wire.Config
	remainingTicks int
}

// observeHeartbeat counts the first heartbeat after a planned restart as a step too.
func (c *plannedChange) observeHeartbeat(previous, next *wire.NodeHeartbeat) {
	if previous.GetIsStopping() || next.GetIsStopping() {
		c.remainingTicks = plannedChangeTicks
	}
}

func (c *plannedChange) observeConfig(next *wire.Config) {
	hasSameDrains := slices.EqualFunc(c.config.GetNodes(), next.GetNodes(), func(a, b *wire.NodeConfig) bool { return a.GetDraining() == b.GetDraining() })
	hasSamePlacements := slices.EqualFunc(c.config.GetPlacements(), next.GetPlacements(), func(a, b *wire.Placement) bool { return proto.Equal(a, b) })
	if c.config != nil && (!hasSameDrains || !hasSamePlacements) {
		c.remainingTicks = plannedChangeTicks
	}
	c.config = next
}
