package orderer

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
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

type sentUpdate struct {
	index uint64
	size  int
}

type subscription struct {
	node        string
	id          uint64
	renewalTick int
	sentIndex   uint64
	// position is that of the node's last request, which was checked when the applied entry had checkedTerm.
	position    *wire.LogPosition
	checkedTerm uint64
	// maxIndex is the last entry that the node may receive under checkedConfig.
	maxIndex      uint64
	checkedConfig *wire.Config

	unacknowledged      []sentUpdate
	unacknowledgedBytes int
}

// streamServer sends the applied log to the nodes that subscribe, and heartbeats to all nodes.
type streamServer struct {
	*environment
	applier *applier
	peers   *peerSet
	// canServeState reports whether the applied state may reach a node.
	canServeState func() bool
	subscriptions []*subscription
}

func (s *streamServer) sendHeartbeats(heartbeat *wire.OrdererHeartbeat) {
	acknowledgement, acknowledged := proto.CloneOf(heartbeat), map[string]*wire.OrdererHeartbeat{}
	acknowledgement.IsSubscribed = true
	for _, subscriber := range s.subscriptions {
		if s.tickCount-subscriber.renewalTick <= acknowledgementTicks {
			acknowledged[subscriber.node] = acknowledgement
		}
	}
	for _, node := range s.applier.state.Config.GetNodes() {
		s.network.Send(node.GetName(), cmp.Or(acknowledged[node.GetName()], heartbeat))
	}
}

func (s *streamServer) handleRequest(node string, request *wire.StreamRequest) {
	index := slices.IndexFunc(s.subscriptions, func(existing *subscription) bool { return existing.node == node })
	if index < 0 {
		index = len(s.subscriptions)
		if index >= chain.MaxNodes {
			return
		}
		s.subscriptions = append(s.subscriptions, &subscription{})
	}
	subscriber := s.subscriptions[index]
	if request.GetIsCancelled() {
		if subscriber.node == "" || subscriber.id == request.GetSubscriptionId() {
			s.subscriptions = slices.Delete(s.subscriptions, index, index+1)
		}
		return
	}
	if subscriber.node == "" || subscriber.id != request.GetSubscriptionId() {
		*subscriber = subscription{node: node, id: request.GetSubscriptionId()}
	}
	subscriber.renewalTick, subscriber.sentIndex = s.tickCount, max(subscriber.sentIndex, request.GetIndex())
	subscriber.position, subscriber.checkedTerm = request.GetPosition(), s.applier.position.GetTerm()
	for len(subscriber.unacknowledged) > 0 && subscriber.unacknowledged[0].index <= request.GetIndex() {
		subscriber.unacknowledgedBytes -= subscriber.unacknowledged[0].size
		subscriber.unacknowledged = subscriber.unacknowledged[1:]
	}
	if s.canServeState() {
		s.sendUpdatesTo(subscriber)
	}
}

func (s *streamServer) tick() {
	s.subscriptions = slices.DeleteFunc(s.subscriptions, func(subscriber *subscription) bool {
		return s.tickCount-subscriber.renewalTick > subscriptionTicks
	})
}

func (s *streamServer) sendUpdates() {
	if s.canServeState() {
		for _, subscriber := range s.subscriptions {
			s.sendUpdatesTo(subscriber)
		}
	}
}

func (s *streamServer) sendUpdatesTo(subscriber *subscription) {
	applied, history := s.applier.position, &s.applier.history
	// An entry of a later term would replace the position that may prove a fork. The check of the node's next request decides.
	if subscriber.checkedTerm != applied.GetTerm() && subscriber.position.GetIndex() != 0 && !s.applier.terms.includesPosition(subscriber.position) {
		return
	}
	if subscriber.sentIndex < history.previousIndex {
		history.startCatchUp(s.tickCount)
		s.network.SendBulk(subscriber.node, &wire.StreamUpdate{PreviousIndex: subscriber.sentIndex, Commit: applied, IsCompacted: true})
		return
	}
	if config := s.applier.state.Config; subscriber.checkedConfig != config {
		subscriber.checkedConfig, subscriber.maxIndex = config, math.MaxUint64
		// No recovery waits for a removed node, so it must expose nothing after its removal.
		if !hasNode(config, subscriber.node) {
			subscriber.maxIndex = history.findRemovalIndex(subscriber.node)
		}
	}
	lastIndex, commit := min(applied.GetIndex(), subscriber.maxIndex), applied
	if subscriber.sentIndex < lastIndex && lastIndex < applied.GetIndex() {
		commit = s.findRemovalCommit(lastIndex)
		if commit == nil {
			return
		}
	}
	for subscriber.sentIndex < lastIndex && subscriber.unacknowledgedBytes < maxUnacknowledgedBytes {
		update, size := buildUpdate(subscriber.node, subscriber.sentIndex, history.listEntriesAfter(subscriber.sentIndex)[:lastIndex-subscriber.sentIndex])
		update.Commit, update.LeaderSpans = commit, s.applier.leaders.spans.SelectRange(update.GetPreviousIndex(), update.GetIndex())
		subscriber.sentIndex = update.GetIndex()
		subscriber.unacknowledged = append(subscriber.unacknowledged, sentUpdate{update.GetIndex(), size})
		subscriber.unacknowledgedBytes += size
		s.network.SendBulk(subscriber.node, update)
	}
}

// findRemovalCommit returns the commit position for the node that the entry at removalIndex has removed, or nil if there is none yet.
// The node reports that position as exposed, but no recovery waits for it. So every recovery must keep the position anyway: it is
// the removal, or one that all orderers have applied. Only a position of the current term is known to be committed in its own.
func (s *streamServer) findRemovalCommit(removalIndex uint64) *wire.LogPosition {
	applied := s.applier.position
	if removal := s.applier.getDigest(removalIndex).GetPosition(); removal.GetTerm() == applied.GetTerm() {
		return removal
	}
	oldest := applied
	for _, other := range s.peers.listOthers() {
		if position := other.digest.GetPosition(); position.IsBefore(oldest) {
			oldest = position
		}
	}
	if oldest.GetTerm() != applied.GetTerm() {
		return nil
	}
	return oldest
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
			data := event.Encode(func(destination block.ShardID) bool { return chain.HostsShard(entry.config, destination, node) })
			encoded.Events, size = append(encoded.Events, data), size+len(data)
		}
		update.Entries, chainHash, size = append(update.Entries, encoded), entry.chainHash, size+streamEntryBytes
	}
	update.ChainHash = chainHash[:]
	return update, size
}
