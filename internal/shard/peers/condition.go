package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	probeTicks = int(200 * time.Millisecond / heartbeatInterval)
	// A node becomes slow after slowTicks in which a peer was faster, and stays so for recoveryTicks after the last.
	slowTicks     = int(300 * time.Millisecond / heartbeatInterval)
	recoveryTicks = int(3 * time.Second / heartbeatInterval)
	// A read from the orderers also measures them, so a slowness that nothing else shows must last chainTicks longer, unless
	// it exceeds maxUnconfirmedDelay.
	maxUnconfirmedDelay = 500 * time.Millisecond
	chainTicks          = int(time.Second / heartbeatInterval)
)

// Condition compares a node with its peers. It is immutable.
type Condition struct {
	// Latency is the highest of the node's lasting latencies: a read confirmed by the orderers, which includes an fsync of
	// the node's position; the save of a body; the round trip to most peers; and a hung read or stuck loop.
	Latency time.Duration
	// CPUDelay is the part of Latency that the node's wait for a core can explain. Only IsStarved reacts to that part.
	CPUDelay time.Duration
	// UnconfirmedDelay is the part of Latency that may be a short delay of an orderer. It is no reason to move work yet.
	UnconfirmedDelay time.Duration
	// IsSlow means that a peer has lately had a far lower Latency, or that IsStarved is set. It is false if all nodes are equally slow.
	IsSlow bool
	// IsStarved means that the node should lead no shard and get no calls, for lack of CPU time: see starvation.go.
	IsStarved bool
	// Load is what the heartbeats report, or nil.
	Load *wire.CpuLoad
	// FirstHeldShard is the lowest ID of a shard that should not yet return to the node after a starvation.
	FirstHeldShard block.ShardID
	// FasterPeers names the connected peers that are far faster, the fastest first.
	FasterPeers []string
	// ImpairedNodes names the monitored nodes that are silent, slow or starved, which may include this one.
	ImpairedNodes []string
}

// assessor holds the measurements behind a Condition.
type assessor struct {
	chainLatency detector.Latency
	// chainHistory has its values of the last chainTicks.
	chainHistory [chainTicks]time.Duration
	// probeTick is the tick at which the last probe started.
	probeTick int64
	isProbing bool
	// slowerTicks counts the consecutive ticks with a faster peer. The node is slow until slowUntilTick.
	slowerTicks   int
	slowUntilTick int64
}

// GetCondition returns the node's current condition.
func (m *Monitor) GetCondition() *Condition { return m.condition.Load() }

func (m *Monitor) assessCondition() {
	a, ticks := &m.assessor, m.ticks.Load()
	chainLatency, localLatency := m.measureChain(), max(m.measureLinks(), m.measureReplicas())
	condition := &Condition{
		Latency: max(chainLatency, localLatency), CPUDelay: computeCPUDelay(m.cpu.report), Load: m.cpu.report,
		IsStarved: m.cpu.starvation.isStarved, FirstHeldShard: m.cpu.starvation.findFirstHeldShard(m.readClock(), m.options.ShardCount),
	}
	a.chainHistory[ticks%int64(chainTicks)] = chainLatency
	if chainLatency <= maxUnconfirmedDelay {
		condition.UnconfirmedDelay = condition.Latency - max(slices.Min(a.chainHistory[:]), localLatency)
	}
	ownLatency := condition.Latency - condition.UnconfirmedDelay - condition.CPUDelay
	// lowest is the latency of the fastest node. The allowance of a peer counts half, since IsOutlier doubles it.
	lowest := condition.Latency
	var connected []*remote
	for _, current := range *m.remotes.Load() {
		if state := current.state.Load(); state.isConnected && !state.heartbeat.GetCpuLoad().GetIsStarved() {
			connected, lowest = append(connected, current), min(lowest, state.getLatency()+state.allowance/2)
		} else {
			condition.ImpairedNodes = append(condition.ImpairedNodes, current.name)
		}
	}
	slices.SortStableFunc(connected, func(a, b *remote) int {
		return cmp.Compare(a.state.Load().getLatency(), b.state.Load().getLatency())
	})
	for _, current := range connected {
		switch state := current.state.Load(); {
		case detector.IsOutlier(state.getLatency()-state.allowance, lowest):
			condition.ImpairedNodes = append(condition.ImpairedNodes, current.name)
		case detector.IsOutlier(ownLatency-state.allowance, max(state.getLatency(), state.getCPUDelay())):
			condition.FasterPeers = append(condition.FasterPeers, current.name)
		}
	}
	a.slowerTicks++
	if len(condition.FasterPeers) == 0 {
		a.slowerTicks = 0
	} else if a.slowerTicks >= slowTicks {
		a.slowUntilTick = ticks + int64(recoveryTicks)
	}
	if a.slowerTicks >= slowTicks || condition.IsStarved {
		condition.ImpairedNodes = append(condition.ImpairedNodes, m.options.Name)
	}
	condition.IsSlow = ticks < a.slowUntilTick || condition.IsStarved
	if previous := m.condition.Swap(condition); condition.IsStarved && !previous.IsStarved {
		for shard := range m.publications {
			m.options.OnChange(block.ShardID(shard))
		}
	}
}

// measureChain keeps one probe of the orderers in flight. A probe that hangs counts before it ends.
func (m *Monitor) measureChain() time.Duration {
	a, loop := &m.assessor, m.options.Loop
	a.chainLatency.Tick(heartbeatInterval)
	getAge := func() time.Duration { return time.Duration(m.ticks.Load()-a.probeTick) * heartbeatInterval }
	switch {
	case m.options.IsChainElecting():
		// The nodes' probes start at different times, so this wait would make some seem slower than others.
		a.chainLatency, a.probeTick = detector.Latency{}, m.ticks.Load()
	case getAge() < time.Duration(probeTicks)*heartbeatInterval:
	case a.isProbing:
		a.chainLatency.ObservePending(getAge())
	default:
		a.isProbing, a.probeTick = true, m.ticks.Load()
		startTime := loop.Now()
		m.options.ProbeChain(func(_ block.Height, err error) {
			loop.PostShort(func() {
				a.isProbing = false
				if err == nil {
					// The tick count leaves out a pause of this process.
					a.chainLatency.Observe(min(loop.Now().Sub(startTime), getAge()+heartbeatInterval))
				}
			})
		})
	}
	return a.chainLatency.Get()
}

// measureLinks returns the lower median of the round trips, which one slow peer does not raise.
func (m *Monitor) measureLinks() time.Duration {
	var roundTrips []time.Duration
	for _, current := range *m.remotes.Load() {
		if !current.mutual.IsSilent() {
			roundTrips = append(roundTrips, current.roundTrip.Get())
		}
	}
	return detector.ComputeLowerMedian(roundTrips)
}

// measureReplicas takes the median of the replicas that save bodies, since each has few samples. A hang counts by itself.
func (m *Monitor) measureReplicas() time.Duration {
	hangTime := m.options.GetStallTime(m.options.Loop.Now())
	var saveTimes []time.Duration
	for index := range m.publications {
		switch published := m.publications[index].Load(); {
		case published == nil:
		case m.isStuck(published):
			hangTime = max(hangTime, time.Duration(m.ticks.Load()-published.tick)*heartbeatInterval)
		case published.diskLatency > maxSilenceTimeout:
			hangTime = max(hangTime, published.diskLatency)
		case published.diskLatency > 0:
			saveTimes = append(saveTimes, published.diskLatency)
		}
	}
	return max(hangTime, detector.ComputeLowerMedian(saveTimes))
}
