package shard

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/follower"
	"github.com/pollard-pay/pollard/internal/ordering"
)

// ApplyUpdate advances the replica's copy of the chain. It must be called with every update, in order.
func (r *Replica) ApplyUpdate(update *follower.Update) {
	previous := r.view
	r.view = update.View
	if update.Snapshot != nil {
		// The snapshot is shared, so the first append must copy.
		r.inbox, r.inboxCursor = slices.Clip(update.Snapshot.Inboxes[r.Shard]), r.getStatus().InboxCursor
	}
	for _, event := range update.Events {
		if event.Block != nil {
			r.applyOrderedBlock(event.Block)
		}
	}
	if previous == nil || previous.Shards[r.Shard].Epoch != r.getStatus().Epoch {
		r.enterEpoch()
	}
	if previous == nil || previous.Config.GetVersion() != r.view.Config.GetVersion() {
		r.updateBacklogLimits()
		r.updatePeers()
	}
	r.advanceStore()
}

func (r *Replica) applyOrderedBlock(ordered *ordering.OrderedBlock) {
	entry := &ordered.Entry
	if entry.Header.Shard == r.Shard {
		for r.inboxCursor < entry.Header.InboxCursor {
			r.inboxCursor += uint64(len(r.inbox[0].Credits))
			r.inbox = r.inbox[1:]
		}
		r.queueEntry(entry)
		return
	}
	index, found := slices.BinarySearchFunc(ordered.Outbox, r.Shard, func(segment block.Segment, shard block.ShardID) int {
		return cmp.Compare(segment.Destination, shard)
	})
	if !found {
		return
	}
	credits := ordered.Outbox[index].Credits
	if credits == nil {
		panic(fmt.Sprintf("segment for shard %d at height %d is pruned, but the node hosts that shard", r.Shard, entry.Height))
	}
	r.inbox = append(r.inbox, block.InboxSegment{Height: entry.Height, Credits: credits})
}
