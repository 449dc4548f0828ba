package simulator

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Network connects simulated processes. Each receiver gets its own copy of a message, decoded from the
// wire format. A new Network loses nothing and keeps the order of each connection.
type Network struct {
	// MinLatency and MaxLatency bound the one-way time of a message that is not delayed.
	MinLatency, MaxLatency time.Duration
	// The probabilities that a message is lost, duplicated, or delayed by up to MaxDelay. Later messages
	// overtake a delayed one, and a duplicate is always delayed.
	LossProbability, DuplicateProbability, DelayProbability float64
	MaxDelay                                                time.Duration
	// MaxStallTime bounds a random time for which each connection holds back its messages, again and again.
	MaxStallTime time.Duration
	// SendDelays is added to the latency of each message that the named process sends.
	SendDelays map[string]time.Duration
	// GetLinkDelay, if set, is added too. It models the distance between two processes. The first message of
	// a connection then also waits two round trips, for the TCP and TLS handshakes. A bulk connection opens with the other one.
	GetLinkDelay func(from, to string) time.Duration
	// BulkRates limits the bytes a second of bulk messages that the named process receives. They queue without a limit.
	BulkRates map[string]int
	// RateLimitedRole, if set, restricts BulkRates to the senders with that role.
	RateLimitedRole wire.Role
	// Filter, if set, sees every message that is sent, and drops it by returning false.
	Filter func(from wire.Peer, to string, message proto.Message) bool

	scheduler    *Scheduler
	endpoints    map[string]*Endpoint
	blockCounts  map[link]int
	lastArrivals map[connection]time.Duration
	traceHash    uint32
	// idleTimes has the time at which each link of BulkRates has carried its queue.
	idleTimes map[string]time.Duration
	// acknowledgedBytes counts the messages of Send that have reached a running host which can answer.
	acknowledgedBytes map[link]uint64
}

type link struct{ from, to string }

type connection struct {
	link
	isBulk bool
}

// Endpoint is one process's attachment to a Network. It implements wire.Network.
type Endpoint struct {
	// Handler receives the process's messages. They are lost while it is nil.
	Handler wire.Handler

	network *Network
	process *Process
	peer    wire.Peer
}

// NewNetwork returns a network without faults.
func (s *Scheduler) NewNetwork() *Network {
	return &Network{
		MinLatency: 100 * time.Microsecond, MaxLatency: 500 * time.Microsecond, MaxDelay: time.Second, scheduler: s,
		SendDelays: map[string]time.Duration{}, BulkRates: map[string]int{}, idleTimes: map[string]time.Duration{},
		endpoints: map[string]*Endpoint{}, blockCounts: map[link]int{}, lastArrivals: map[connection]time.Duration{}, acknowledgedBytes: map[link]uint64{},
	}
}

// Attach makes process the owner of peer.Name. Messages in flight to an earlier owner reach the new one.
func (n *Network) Attach(process *Process, peer wire.Peer) *Endpoint {
	endpoint := &Endpoint{network: n, process: process, peer: peer}
	n.endpoints[peer.Name] = endpoint
	return endpoint
}

// Block drops the messages in one direction until a matching Unblock. Calls nest.
func (n *Network) Block(from, to string) { n.blockCounts[link{from, to}]++ }

// Unblock undoes one Block.
func (n *Network) Unblock(from, to string) {
	n.blockCounts[link{from, to}] = max(n.blockCounts[link{from, to}]-1, 0)
}

// Isolate blocks both directions between name and every other attached process.
func (n *Network) Isolate(name string) {
	for other := range n.endpoints {
		if other != name {
			n.Block(name, other)
			n.Block(other, name)
		}
	}
}

// Heal undoes every Block and Isolate.
func (n *Network) Heal() { clear(n.blockCounts) }

// ReportExit sends wire.PeerExited in the name of a running process to all others. Call it just before the kill.
func (n *Network) ReportExit(name string) {
	for _, other := range slices.Sorted(maps.Keys(n.endpoints)) {
		if exiting := n.endpoints[name]; exiting != nil && other != name {
			exiting.Send(other, &wire.PeerExited{})
		}
	}
}

// TraceHash returns a checksum of the time, receiver and content of every message sent so far.
func (n *Network) TraceHash() uint32 { return n.traceHash }

// Send implements wire.Network.
func (e *Endpoint) Send(to string, message proto.Message) { e.send(to, message, false) }

// SendBulk implements wire.Network.
func (e *Endpoint) SendBulk(to string, message proto.Message) { e.send(to, message, true) }

// GetBulkProgress implements wire.Network. A connection progresses while a message is in flight on it.
func (e *Endpoint) GetBulkProgress(name string) wire.BulkProgress {
	isInFlight := func(from, to string) bool {
		return e.network.lastArrivals[connection{link{from, to}, true}] > e.network.scheduler.now
	}
	return wire.BulkProgress{IsSending: isInFlight(e.peer.Name, name), IsReceiving: isInFlight(name, e.peer.Name)}
}

// CountAcknowledgedBytes implements wire.Network. The host of a paused process acknowledges, and that of a suspended or killed one does not.
func (e *Endpoint) CountAcknowledgedBytes(name string) uint64 {
	return e.network.acknowledgedBytes[link{e.peer.Name, name}]
}

func (n *Network) acknowledgeBytes(route connection, byteCount int) {
	receiver := n.endpoints[route.to]
	isHostRunning := receiver != nil && !receiver.process.isStopped && receiver.process.suspendedAt == nil
	if isHostRunning && !route.isBulk && n.blockCounts[link{route.to, route.from}] == 0 {
		n.acknowledgedBytes[route.link] += uint64(byteCount)
	}
}

func (e *Endpoint) send(to string, message proto.Message, isBulk bool) {
	if e.process.isStopped {
		return
	}
	network, scheduler := e.network, e.network.scheduler
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil || len(encoded) > wire.MaxMessageBytes {
		panic(fmt.Sprintf("%s cannot send a %T of %d bytes: %v", e.peer.Name, message, len(encoded), err))
	}
	prefix := append(binary.LittleEndian.AppendUint64(make([]byte, 0, 32), uint64(scheduler.now)), to...)
	network.traceHash = crc32.Update(crc32.Update(network.traceHash, crc32.IEEETable, prefix), crc32.IEEETable, encoded)

	route := connection{link{e.peer.Name, to}, isBulk}
	if network.Filter != nil && !network.Filter(e.peer, to, message) ||
		network.blockCounts[route.link] > 0 || scheduler.DrawBool(network.LossProbability) {
		return
	}
	latency := network.SendDelays[e.peer.Name] + scheduler.DrawDuration(network.MinLatency, network.MaxLatency)
	if network.GetLinkDelay != nil {
		linkDelay := network.GetLinkDelay(e.peer.Name, to)
		latency += linkDelay
		if network.lastArrivals[route] == 0 && network.lastArrivals[connection{link: route.link}] == 0 {
			latency += 4 * linkDelay
		}
	}
	if network.MaxStallTime > 0 && scheduler.now+latency > network.lastArrivals[route] {
		latency += scheduler.DrawDuration(0, network.MaxStallTime)
	}
	if rate := network.BulkRates[to]; isBulk && rate > 0 && (network.RateLimitedRole == "" || network.RateLimitedRole == e.peer.Role) {
		network.idleTimes[to] = max(network.idleTimes[to], scheduler.now) + time.Duration(len(encoded))*time.Second/time.Duration(rate)
		latency += network.idleTimes[to] - scheduler.now
	}
	arrival := max(scheduler.now+latency, network.lastArrivals[route])
	network.lastArrivals[route] = arrival
	delay := arrival - scheduler.now
	deliver := func() {
		network.acknowledgeBytes(route, len(encoded))
		network.deliver(e.peer, to, message.ProtoReflect().New().Interface(), encoded)
	}
	if scheduler.DrawBool(network.DuplicateProbability) {
		scheduler.AfterFunc(delay+scheduler.DrawDuration(0, network.MaxDelay), deliver)
	}
	if scheduler.DrawBool(network.DelayProbability) {
		delay += scheduler.DrawDuration(0, network.MaxDelay)
	}
	scheduler.AfterFunc(delay, deliver)
}

func (n *Network) deliver(from wire.Peer, to string, message proto.Message, encoded []byte) {
	receiver := n.endpoints[to]
	if receiver == nil || receiver.Handler == nil {
		return
	}
	if err := proto.Unmarshal(encoded, message); err != nil {
		panic(fmt.Sprintf("%s cannot decode a %T from %s: %v", to, message, from.Name, err))
	}
	receiver.process.runTask(func() { receiver.Handler(from, message) })
}
