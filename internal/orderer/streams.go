package orderer

import (
	"cmp"
	"slices"
	"unsafe"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	// acknowledgementTicks (200 ms) is how long heartbeats acknowledge a renewal.
	acknowledgementTicks = 8
	// subscriptionTicks (1 s) without a renewal end a subscription.
	subscriptionTicks = 40
	maxUpdateBytes    = 256 << 10
	// maxUnacknowledgedBytes limits what is in flight to one node. A node acknowledges every 50 ms, so a
	// stream carries up to 80 MB/s.
	maxUnacknowledgedBytes = 4 << 20
	// streamEntryBytes is the size that a stream entry counts for apart from its events.
	streamEntryBytes = 64
)

// appliedEntry holds the effects of one log entry.
type appliedEntry struct {
	events []ordering.Event
	// config and chainHash are those after the entry.
	config    *wire.Config
	chainHash block.Hash
	proposer  string
	result    *wire.ProposalResult
	size      int
}

type sentUpdate struct {
	index uint64
	size  int
}

type subscription struct {
	node        string
	id          uint64
	renewalTick int
	sentIndex   uint64

	unacknowledged      []sentUpdate
	unacknowledgedBytes int
}

// streams sends the applied log to the nodes that subscribe.
type streams struct {
	// retained holds consecutive entries, up to the applied index.
	retained      []appliedEntry
	retainedBytes int
	subscriptions []*subscription
	// announcedTerm is the term whose leader the last heartbeat to the nodes named, or 0.
	announcedTerm uint64
}

// isAppliedInTerm reports whether the applied position was committed in its own term. Only such a position
// may reach a node: every log that is at least as up to date contains it, which makes it a recovery floor.
func (m *member) isAppliedInTerm() bool {
	return m.recovery.hasFloor && m.machine.applied != nil && m.machine.applied.GetTerm() == m.getTerm()
}

// getServingTerm returns the current term if nodes can use this orderer, and otherwise 0.
func (m *member) getServingTerm() uint64 {
	if m.getLeader() == nil || !m.isAppliedInTerm() {
		return 0
	}
	return m.machine.applied.GetTerm()
}

// announceLeader tells the nodes about a change of leader without waiting for the next heartbeat.
func (m *member) announceLeader() {
	if m.getServingTerm() != m.streams.announcedTerm {
		m.sendNodeHeartbeats()
	}
}

func (m *member) sendNodeHeartbeats() {
	heartbeat := &wire.OrdererHeartbeat{Applied: m.machine.applied, LedgerTime: uint64(m.computeLedgerTime())}
	if m.streams.announcedTerm = m.getServingTerm(); m.streams.announcedTerm != 0 {
		heartbeat.Leader = m.getLeader().name
	}
	acknowledgement, acknowledged := proto.CloneOf(heartbeat), map[string]*wire.OrdererHeartbeat{}
	acknowledgement.IsSubscribed = true
	for _, subscriber := range m.streams.subscriptions {
		if m.tickCount-subscriber.renewalTick <= acknowledgementTicks {
			acknowledged[subscriber.node] = acknowledgement
		}
	}
	for _, node := range m.machine.state.Config.GetNodes() {
		m.network.Send(node.GetName(), cmp.Or(acknowledged[node.GetName()], heartbeat))
	}
}

// estimateMemory returns the bytes of the events' decoded outboxes, without their reference texts.
func estimateMemory(events []ordering.Event) (size int) {
	for _, event := range events {
		if event.Block == nil {
			continue
		}
		for _, segment := range event.Block.Outbox {
			size += int(unsafe.Sizeof(segment)) + segment.Count*int(unsafe.Sizeof(block.Credit{}))
		}
	}
	return size
}

func (m *member) retainEntry(entry appliedEntry) {
	s, tuning := &m.streams, m.options.Tuning
	s.retained, s.retainedBytes = append(s.retained, entry), s.retainedBytes+entry.size
	for len(s.retained) > 1 && (len(s.retained) > tuning.RetainedEntries || s.retainedBytes > tuning.RetainedBytes) {
		s.retainedBytes -= s.retained[0].size
		s.retained[0], s.retained = appliedEntry{}, s.retained[1:]
	}
}

func (m *member) handleStreamRequest(node string, request *wire.StreamRequest) {
	s := &m.streams
	index := slices.IndexFunc(s.subscriptions, func(existing *subscription) bool { return existing.node == node })
	if index < 0 {
		if index = len(s.subscriptions); index >= ordering.MaxNodes {
			return
		}
		s.subscriptions = append(s.subscriptions, &subscription{})
	}
	subscriber := s.subscriptions[index]
	if subscriber.node == "" || subscriber.id != request.GetSubscriptionId() {
		*subscriber = subscription{node: node, id: request.GetSubscriptionId()}
	}
	subscriber.renewalTick, subscriber.sentIndex = m.tickCount, max(subscriber.sentIndex, request.GetIndex())
	for len(subscriber.unacknowledged) > 0 && subscriber.unacknowledged[0].index <= request.GetIndex() {
		subscriber.unacknowledgedBytes -= subscriber.unacknowledged[0].size
		subscriber.unacknowledged = subscriber.unacknowledged[1:]
	}
	if m.isAppliedInTerm() {
		m.sendUpdates(subscriber)
	}
}

func (m *member) expireSubscriptions() {
	m.streams.subscriptions = slices.DeleteFunc(m.streams.subscriptions, func(subscriber *subscription) bool {
		return m.tickCount-subscriber.renewalTick > subscriptionTicks
	})
}

func (m *member) sendStreamUpdates() {
	if m.isAppliedInTerm() {
		for _, subscriber := range m.streams.subscriptions {
			m.sendUpdates(subscriber)
		}
	}
}

func (m *member) sendUpdates(subscriber *subscription) {
	applied, retained := m.machine.applied, m.streams.retained
	compactedIndex := applied.GetIndex() - uint64(len(retained))
	if subscriber.sentIndex < compactedIndex {
		m.network.SendBulk(subscriber.node, &wire.StreamUpdate{PreviousIndex: subscriber.sentIndex, Commit: applied, IsCompacted: true})
		return
	}
	for subscriber.sentIndex < applied.GetIndex() && subscriber.unacknowledgedBytes < maxUnacknowledgedBytes {
		update, size := buildUpdate(subscriber.node, subscriber.sentIndex, retained[subscriber.sentIndex-compactedIndex:])
		update.Commit = applied
		subscriber.sentIndex = update.GetIndex()
		subscriber.unacknowledged = append(subscriber.unacknowledged, sentUpdate{update.GetIndex(), size})
		subscriber.unacknowledgedBytes += size
		m.network.SendBulk(subscriber.node, update)
	}
}

// buildUpdate encodes a prefix of entries, which follow previousIndex, and returns its size too.
func buildUpdate(node string, previousIndex uint64, entries []appliedEntry) (*wire.StreamUpdate, int) {
	update := &wire.StreamUpdate{PreviousIndex: previousIndex, Index: previousIndex}
	size := 0
	var chainHash block.Hash
	for ; len(entries) > 0 && size < maxUpdateBytes; entries = entries[1:] {
		entry := &entries[0]
		update.Index++
		encoded := &wire.StreamEntry{Index: update.GetIndex()}
		if entry.proposer == node {
			encoded.Result = entry.result
		}
		for _, event := range entry.events {
			data := event.Encode(func(destination block.ShardID) bool { return ordering.HostsShard(entry.config, destination, node) })
			encoded.Events, size = append(encoded.Events, data), size+len(data)
		}
		update.Entries, chainHash, size = append(update.Entries, encoded), entry.chainHash, size+streamEntryBytes
	}
	update.ChainHash = chainHash[:]
	return update, size
}
