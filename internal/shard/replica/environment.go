package replica

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/election"
	"github.com/pollard-pay/pollard/internal/shard/peers"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// environment is what all parts of a replica read: the chain, the shard's other members and the node.
type environment struct {
	Options
	isClosed bool
	// ticks counts from 1, so that 0 can mean "never".
	ticks int

	// view is the newest state of the chain, and inbox the segments that are unconsumed in it.
	view        *chain.View
	inbox       []block.InboxSegment
	inboxCursor uint64
	inboxWindow *query.InboxWindow
	// acknowledgedEpoch is that of the newest leader for which the replica has saved a body. It may be above the view's.
	acknowledgedEpoch block.Epoch

	// voters and learners follow the placement, and include own. learners include its history holders. All are as of the last step of the election.
	own              peers.Member
	voters, learners []peers.Member
	condition        NodeCondition
	// The node has been without the chain, or without a prover, for so many ticks.
	chainOutageTicks, proverOutageTicks int
	// peerCursor rotates requests among the peers.
	peerCursor int
}

func (e *environment) getStatus() *chain.ShardStatus { return &e.view.Shards[e.Shard] }

// post returns to the loop from another component's callback, unless the replica was removed.
func (e *environment) post(task func()) {
	e.Loop.Post(func() {
		if !e.isClosed {
			task()
		}
	})
}

func (e *environment) tick() {
	e.ticks++
	e.chainOutageTicks++
	if e.Chain.Health().Healthy {
		e.chainOutageTicks = 0
	}
	e.proverOutageTicks++
	if e.condition.HasProver {
		e.proverOutageTicks = 0
	}
}

// getTimeoutTicks returns floorTicks or, on slow machines, the ticks of stepCount steps.
func (e *environment) getTimeoutTicks(floorTicks, stepCount int) int {
	return e.Chain.GetStepDelay().GetTicks(election.TickInterval, floorTicks, stepCount)
}

// applyUpdate calls onEntry with each ordered entry of the shard.
func (e *environment) applyUpdate(update *client.Update, onEntry func(*block.Entry)) {
	e.view = update.View
	if update.Snapshot != nil {
		// The snapshot is shared, so the first append must copy.
		e.inbox, e.inboxCursor = slices.Clip(update.Snapshot.Inboxes[e.Shard]), e.getStatus().InboxCursor
		e.inboxWindow = query.NewInboxWindow(len(e.view.Shards), e.view.Height, e.getStatus().Number, e.inboxCursor, e.inbox)
	}
	for _, event := range update.Events {
		switch ordered := event.Block; {
		case ordered == nil:
		case ordered.Entry.Header.Shard != e.Shard:
			e.receiveCredits(ordered)
		default:
			for ; e.inboxCursor < ordered.Entry.Header.InboxCursor; e.inbox = e.inbox[1:] {
				e.inboxCursor += uint64(len(e.inbox[0].Credits))
			}
			e.inboxWindow.AddBlock(&ordered.Entry)
			onEntry(&ordered.Entry)
		}
	}
}

func (e *environment) receiveCredits(ordered *chain.OrderedBlock) {
	index, exists := slices.BinarySearchFunc(ordered.Outbox, e.Shard, func(segment block.Segment, shard block.ShardID) int {
		return cmp.Compare(segment.Destination, shard)
	})
	if !exists {
		return
	}
	credits := ordered.Outbox[index].Credits
	if credits == nil {
		panic(fmt.Sprintf("segment for shard %d at height %d is pruned, but the node hosts that shard", e.Shard, ordered.Entry.Height))
	}
	e.inbox = append(e.inbox, block.InboxSegment{Height: ordered.Entry.Height, Credits: credits})
	e.inboxWindow.AddSegment(e.inbox[len(e.inbox)-1])
}

// refreshMembers reads the monitor. status is this replica's.
func (e *environment) refreshMembers(status *wire.ReplicaStatus) {
	condition := e.Monitor.GetCondition()
	e.own = peers.Member{
		Name: e.Name, Incarnation: e.Incarnation, IsConnected: true, IsRecent: true, Status: status,
		Latency: condition.Latency, CPUDelay: condition.CPUDelay, UnconfirmedDelay: condition.UnconfirmedDelay,
	}
	collect := func(members []peers.Member, names []string) []peers.Member {
		for _, name := range names {
			if name == e.Name {
				members = append(members, e.own)
			} else {
				members = append(members, e.Monitor.GetMember(name, e.Shard))
			}
		}
		return members
	}
	placement := e.view.Config.GetPlacements()[e.Shard]
	e.voters, e.learners = collect(e.voters[:0], placement.GetReplicas()), collect(e.learners[:0], placement.GetLearners())
	e.learners = collect(e.learners, chain.ListOtherHistoryHolders(placement))
}

// listPeers returns the shard's other members.
func (e *environment) listPeers() []peers.Member {
	return slices.DeleteFunc(slices.Concat(e.voters, e.learners), func(member peers.Member) bool { return member.Name == e.Name })
}

// listSources returns the connected peers whose status satisfies predicate. Each call rotates them.
func (e *environment) listSources(predicate func(*wire.ReplicaStatus) bool) (names []string) {
	for _, member := range e.listPeers() {
		if member.IsConnected && predicate(member.Status) {
			names = append(names, member.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	e.peerCursor++
	first := e.peerCursor % len(names)
	return slices.Concat(names[first:], names[:first])
}

// hasMajority reports whether predicate holds for a majority of the shard's replicas.
func (e *environment) hasMajority(predicate func(*peers.Member) bool) bool {
	count := 0
	for index := range e.voters {
		if predicate(&e.voters[index]) {
			count++
		}
	}
	return count >= chain.ComputeMajority(len(e.voters))
}

func (e *environment) areDisksLow() bool {
	return e.condition.DiskLow || !e.hasMajority(func(member *peers.Member) bool { return !member.Status.GetDiskLow() })
}
