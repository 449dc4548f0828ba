// Package peers exchanges the heartbeats between nodes.
//
// Failures are detected per pair of nodes, on a loop that does nothing else, so a busy shard never looks like a dead
// machine. Each replica publishes its status here, and a heartbeat carries those of all shards that the two nodes share.
// A replica that stops publishing is left out, so a stuck shard loop is still seen.
package peers

import (
	"bytes"
	"cmp"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/cpumeter"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	heartbeatInterval = 25 * time.Millisecond
	// A peer's timeout follows the gaps between its heartbeats, within these bounds.
	minSilenceTimeout = 125 * time.Millisecond
	maxSilenceTimeout = time.Second
	// stuckTicks without a new status mark a replica's loop as stuck.
	stuckTicks = int(time.Second / heartbeatInterval)
	// maxFullMeshNodes is the cluster size up to which nodes also monitor those with which they share no shard.
	maxFullMeshNodes = 12
)

// Options configure a Monitor.
type Options struct {
	Name        string
	Incarnation uint64
	ShardCount  int
	Loop        eventloop.Loop
	Network     wire.Network
	Logger      *slog.Logger
	// ProbeChain calls done, on any loop, after a round trip to the ordering majority.
	ProbeChain func(done func(block.Height, error))
	// IsChainElecting reports whether such a round trip waits for the orderers' election.
	IsChainElecting func() bool
	// GetStallTime returns for how long a disk read has hung, or 0.
	GetStallTime func(now time.Time) time.Duration
	// MeasureCPU returns the usage since its previous call, and runs off the loop. If it is nil, each node has one idle core.
	MeasureCPU func() cpumeter.Usage
	// OnChange is called when a peer connects, disconnects or changes its vote for the shard, and when this node becomes
	// starved. It must not block.
	OnChange func(block.ShardID)
}

// Member is a shard's replica or learner, as one node sees it.
type Member struct {
	Name        string
	Incarnation uint64
	// IsConnected means that messages pass in both directions and that the replica's loop runs.
	IsConnected bool
	// IsStalled means that the member is not connected, but is expected to continue: see stalls.go.
	IsStalled bool
	// IsStopping means that the member's process is about to exit.
	IsStopping bool
	// IsRecent means that a heartbeat arrived within the longest timeout, so that sending may still be of use.
	IsRecent bool
	// Latency is that of the member's node: see Condition.
	Latency time.Duration
	// CPUDelay is the part of a Latency that its node's wait for a core can explain.
	CPUDelay time.Duration
	// UnconfirmedDelay is the field of Condition, which only the member's own node knows.
	UnconfirmedDelay time.Duration
	// RoundTrip is the time in which a heartbeat is echoed.
	RoundTrip time.Duration
	// Allowance is the difference between the member's Latency and this node's that their regions explain. Comparisons
	// subtract it from the higher one, so that a distant region does not seem slow before the others do.
	Allowance time.Duration
	// Status is the newest one, or nil.
	Status *wire.ReplicaStatus
}

// Monitor is a node's view of its peers. Its exported methods are safe for concurrent use.
type Monitor struct {
	options      Options
	publications []atomic.Pointer[publication]
	remotes      atomic.Pointer[[]*remote]
	condition    atomic.Pointer[Condition]
	ticks        atomic.Int64
	isSendPosted atomic.Bool
	isStopping   atomic.Bool

	// The remaining fields belong to the loop.
	readClock     func() time.Duration
	assessor      assessor
	cpu           cpuAssessor
	plannedChange plannedChange
}

// publication is a local replica's newest status.
type publication struct {
	status      *wire.ReplicaStatus
	diskLatency time.Duration
	tick        int64
}

// New returns a running monitor, which has no peers until SetConfig.
func New(options Options) *Monitor {
	m := &Monitor{options: options, publications: make([]atomic.Pointer[publication], options.ShardCount), readClock: eventloop.NewElapsedClock(options.Loop)}
	m.remotes.Store(new([]*remote))
	m.condition.Store(&Condition{FirstHeldShard: block.ShardID(options.ShardCount)})
	eventloop.Repeat(options.Loop, heartbeatInterval, m.tick)
	return m
}

// SetConfig selects the nodes to monitor.
func (m *Monitor) SetConfig(config *wire.Config) {
	m.options.Loop.Post(func() {
		m.plannedChange.observeConfig(config)
		hosted := chain.ListHostedShards(config, m.options.Name)
		var remotes []*remote
		for _, node := range config.GetNodes() {
			shared := slices.DeleteFunc(slices.Clone(hosted), func(shard block.ShardID) bool { return !chain.HostsShard(config, shard, node.GetName()) })
			if node.GetName() == m.options.Name || len(shared) == 0 && len(config.GetNodes()) > maxFullMeshNodes {
				continue
			}
			current := m.findRemote(node.GetName())
			if current == nil {
				current = newRemote(node.GetName())
			}
			current.shards, remotes = shared, append(remotes, current)
		}
		m.remotes.Store(&remotes)
	})
}

// Publish replaces a replica's status, which must not be modified afterwards. A replica calls it on every tick.
func (m *Monitor) Publish(status *wire.ReplicaStatus, diskLatency time.Duration) {
	previous := m.publications[status.GetShard()].Swap(&publication{status: status, diskLatency: diskLatency, tick: m.ticks.Load()})
	if (previous == nil || isUrgentChange(previous.status, status)) && !m.isSendPosted.Swap(true) {
		m.options.Loop.Post(func() {
			m.isSendPosted.Store(false)
			m.sendHeartbeats()
		})
	}
}

// Withdraw removes the status of a replica that the node no longer hosts.
func (m *Monitor) Withdraw(shard block.ShardID) { m.publications[shard].Store(nil) }

// isUrgentChange reports whether an election or a handover may be waiting for the change.
func isUrgentChange(previous, next *wire.ReplicaStatus) bool {
	return previous.GetStoreId() != next.GetStoreId() || previous.GetEpoch() != next.GetEpoch() || previous.GetLeading() != next.GetLeading() ||
		previous.GetTrustedEpoch() != next.GetTrustedEpoch() || previous.GetSuccessor() != next.GetSuccessor() ||
		previous.GetWarm() != next.GetWarm() || !bytes.Equal(previous.GetRefusedHash(), next.GetRefusedHash())
}

// GetMember returns what is known about another node's replica of shard.
func (m *Monitor) GetMember(name string, shard block.ShardID) Member {
	member := Member{Name: name}
	if current := m.findRemote(name); current != nil {
		state := current.state.Load()
		member.Incarnation, member.Latency, member.RoundTrip = state.heartbeat.GetIncarnation(), state.getLatency(), state.roundTrip
		member.CPUDelay = state.getCPUDelay()
		member.Allowance, member.Status = state.allowance, findStatus(state.heartbeat, shard)
		member.IsConnected, member.IsRecent = state.isConnected && member.Status != nil, state.isRecent
		member.IsStalled, member.IsStopping = state.isStalled && member.Status != nil, state.heartbeat.GetIsStopping()
	}
	return member
}

// ListHeardNodes returns the monitored nodes from which a heartbeat has recently arrived.
func (m *Monitor) ListHeardNodes() (names []string) {
	for _, current := range *m.remotes.Load() {
		if current.state.Load().isRecent {
			names = append(names, current.name)
		}
	}
	return names
}

func findStatus(heartbeat *wire.NodeHeartbeat, shard block.ShardID) *wire.ReplicaStatus {
	index, exists := slices.BinarySearchFunc(heartbeat.GetReplicas(), uint32(shard), func(status *wire.ReplicaStatus, shard uint32) int {
		return cmp.Compare(status.GetShard(), shard)
	})
	if !exists {
		return nil
	}
	return heartbeat.GetReplicas()[index]
}

func (m *Monitor) findRemote(name string) *remote {
	for _, current := range *m.remotes.Load() {
		if current.name == name {
			return current
		}
	}
	return nil
}

// HandleMessage reports whether message is a heartbeat or an exit of the node from.
func (m *Monitor) HandleMessage(from string, message proto.Message) bool {
	heartbeat, isHeartbeat := message.(*wire.NodeHeartbeat)
	if _, isExit := message.(*wire.PeerExited); !isExit && !isHeartbeat {
		return false
	}
	m.options.Loop.PostShort(func() {
		switch sender := m.findRemote(from); {
		case sender == nil:
		case isHeartbeat:
			m.plannedChange.observeHeartbeat(sender.heartbeat, heartbeat)
			sender.recordHeartbeat(heartbeat, m.readClock())
			sender.publishState(m.options.OnChange)
		default:
			sender.recordExit()
			sender.publishState(m.options.OnChange)
		}
	})
	return true
}

func (m *Monitor) tick() bool {
	m.ticks.Add(1)
	remotes := *m.remotes.Load()
	detector.WidenTimeouts(remotes, func(r *remote) *detector.Silence { return &r.inbound })
	detector.WidenTimeouts(remotes, func(r *remote) *detector.Silence { return &r.mutual })
	m.tickStalls(remotes)
	for _, current := range remotes {
		wasSilent := current.mutual.IsSilent()
		current.tick()
		if !wasSilent && current.mutual.IsSilent() {
			m.options.Logger.Warn("a peer's heartbeats timed out", "peer", current.name, "timeout", current.mutual.GetTimeout().Round(time.Millisecond))
		}
		current.publishState(m.options.OnChange)
	}
	m.assessCPU()
	m.assessCondition()
	m.sendHeartbeats()
	return true
}

// isStuck reports whether the replica's loop has stopped publishing.
func (m *Monitor) isStuck(published *publication) bool {
	return m.ticks.Load()-published.tick > int64(stuckTicks)
}

func (m *Monitor) sendHeartbeats() {
	now := m.readClock()
	for _, recipient := range *m.remotes.Load() {
		heartbeat := &wire.NodeHeartbeat{
			Incarnation: m.options.Incarnation, SendMicros: now.Microseconds(), EchoMicros: recipient.computeEcho(now).Microseconds(),
			CpuLoad: m.cpu.report, LatencyMicros: m.GetCondition().Latency.Microseconds(), Replicas: make([]*wire.ReplicaStatus, 0, len(recipient.shards)),
			IsStopping: m.isStopping.Load(),
		}
		for _, shard := range recipient.shards {
			if published := m.publications[shard].Load(); published != nil && !m.isStuck(published) {
				heartbeat.Replicas = append(heartbeat.Replicas, published.status)
			}
		}
		m.options.Network.Send(recipient.name, heartbeat)
	}
}
