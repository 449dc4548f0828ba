package orderer

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// appendRateTicks (250 ms) is the time constant of the log's measured growth.
	appendRateTicks = 10
	// maxRelayLagTicks (250 ms) is how long a follower on a relay route may lack a committed entry.
	maxRelayLagTicks = 10
	// relayRetryTicks (5 s) of direct appends follow a failed route.
	relayRetryTicks = 200
)

// appendRelay halves a busy leader's outgoing bytes. The leader sends entries only to as many followers as a commit
// needs, so commits take no longer. Each other follower has a route: its appends go to one of those, without the entries,
// and that follower adds them from its own log and passes them on.
//
// Raft is unaware of this. Entries are named by their last position, which by the log matching property determines them
// all, so a failed route only loses messages. See journal/ordering-throughput.md.
type appendRelay struct {
	*environment
	raft *raftNode

	// appendedBytes is a moving sum over appendRateTicks. Followers keep it too, so a new leader is busy at once.
	appendedBytes int
	isBusy        bool
	// commitIndexes has those of the last ticks, oldest first.
	commitIndexes []uint64
	// routes is indexed like peers.all.
	routes []relayRoute
}

// relayRoute is the leader's path to one follower.
type relayRoute struct {
	// via is nil if appends go directly, which they do at least until retryTick.
	via       *peer
	retryTick int
	// sentIndex is the last entry that was sent directly.
	sentIndex uint64
}

func (r *appendRelay) countEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		r.appendedBytes += len(entry.GetData())
	}
}

func (r *appendRelay) tick() {
	r.appendedBytes -= (r.appendedBytes + appendRateTicks - 1) / appendRateTicks
	rate := r.appendedBytes * int(time.Second/tickInterval) / appendRateTicks
	r.isBusy = rate >= r.tuning.RelayBytesPerSecond || r.isBusy && 2*rate >= r.tuning.RelayBytesPerSecond
	r.commitIndexes = append(r.commitIndexes[max(0, len(r.commitIndexes)+1-maxRelayLagTicks):], r.raft.BasicStatus().GetCommit())
	if r.isBusy && r.raft.isLeader() {
		r.updateRoutes()
	} else {
		clear(r.routes)
	}
}

// getPastCommitIndex returns the commit index of maxRelayLagTicks ago, or 0 before the first tick.
func (r *appendRelay) getPastCommitIndex() uint64 {
	if len(r.commitIndexes) == 0 {
		return 0
	}
	return r.commitIndexes[0]
}

// updateRoutes changes as few routes as it can, since each change may reorder appends.
func (r *appendRelay) updateRoutes() {
	peers := r.raft.peers
	var current []*peer
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if follower := peers.all[id-1]; follower != peers.self && !follower.silence.IsSilent() && progress.Match >= r.getPastCommitIndex() {
			current = append(current, follower)
		}
	})
	for _, follower := range peers.all {
		if route := &r.routes[follower.getIndex()]; route.via != nil && (!slices.Contains(current, follower) || !slices.Contains(current, route.via)) {
			*route = relayRoute{retryTick: r.tickCount + relayRetryTicks}
		}
	}
	direct := slices.DeleteFunc(current, func(follower *peer) bool { return r.routes[follower.getIndex()].via != nil })
	directCount := len(direct)
	unpaired := slices.DeleteFunc(direct, func(follower *peer) bool {
		return slices.ContainsFunc(r.routes, func(route relayRoute) bool { return route.via == follower })
	})
	// The farthest follower gets its appends through the nearest.
	slices.SortStableFunc(unpaired, func(a, b *peer) int { return cmp.Compare(a.roundTrip.Get(), b.roundTrip.Get()) })
	for ; directCount >= peers.getMajority() && len(unpaired) >= 2; unpaired = unpaired[:len(unpaired)-1] {
		if route := &r.routes[unpaired[len(unpaired)-1].getIndex()]; route.retryTick <= r.tickCount {
			route.via, unpaired, directCount = unpaired[0], unpaired[1:], directCount-1
		}
	}
}

// isRelayed reports whether message takes a route. It must then follow the direct appends of the same raft.Ready.
func (r *appendRelay) isRelayed(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp && r.routes[message.GetTo()-1].via != nil
}

// routeAppend returns the next hop of an append to recipient, and prepares envelope for it.
func (r *appendRelay) routeAppend(recipient *peer, envelope *wire.OrdererEnvelope) *peer {
	route, entries := &r.routes[recipient.getIndex()], envelope.GetEntries()
	var last *wire.LogEntry
	if len(entries) > 0 {
		last = entries[len(entries)-1]
	}
	if route.via == nil {
		route.sentIndex = cmp.Or(last.GetIndex(), route.sentIndex)
		return recipient
	}
	envelope.Relay = &wire.AppendRelay{LeaderId: r.raft.peers.self.id, RecipientId: recipient.id}
	if last != nil && last.GetIndex() <= r.routes[route.via.getIndex()].sentIndex {
		envelope.Entries, envelope.Relay.FirstIndex = nil, entries[0].GetIndex()
		envelope.Relay.Last = &wire.LogPosition{Term: last.GetTerm(), Index: last.GetIndex()}
	}
	return route.via
}

// handleEnvelope passes on another follower's append. For one to this orderer it returns the leader and the message.
// Neither says anything new about the leader's incarnation or its link, because it may be older than a direct message.
func (r *appendRelay) handleEnvelope(sender *peer, envelope *wire.OrdererEnvelope) (*peer, *raftpb.Message) {
	peers, relay := r.raft.peers, envelope.GetRelay()
	leader, recipient := peers.findByID(relay.GetLeaderId()), peers.findByID(relay.GetRecipientId())
	switch {
	case leader == nil || recipient == nil || leader == peers.self || envelope.GetIncarnation() != leader.incarnation:
	case recipient == peers.self:
		if message := r.raft.decodeMessage(leader, envelope); message.GetType() == raftpb.MsgApp && relay.GetLast() == nil {
			return leader, message
		}
	case sender == leader && r.restoreEntries(envelope):
		r.network.SendBulk(recipient.name, envelope)
	}
	return nil, nil
}

// restoreEntries reports whether envelope has its entries now.
func (r *appendRelay) restoreEntries(envelope *wire.OrdererEnvelope) bool {
	relay, log := envelope.GetRelay(), r.raft.log
	if relay.GetLast() == nil {
		return true
	}
	r.raft.processReady()
	first, last := relay.GetFirstIndex(), relay.GetLast()
	if first <= log.getCompactedIndex() || first > last.GetIndex() || last.GetTerm() == 0 || log.getPosition(last.GetIndex()).GetTerm() != last.GetTerm() {
		return false
	}
	envelope.Entries, relay.Last = convertEntries(log.listEntriesAfter(first - 1)[:last.GetIndex()-first+1]), nil
	return true
}
