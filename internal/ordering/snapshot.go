package ordering

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/block"
)

// Snapshot is an immutable copy of the chain's state, with the inboxes of some shards.
type Snapshot struct {
	View *View
	// Inboxes has the unconsumed segments of each included shard, also if there are none.
	Inboxes map[block.ShardID][]block.InboxSegment
}

// Snapshot copies the view and the inboxes of shards; it ignores a shard that does not exist. It shares
// the credits, so it is cheap and the result can be encoded on another goroutine.
func (s *State) Snapshot(shards []block.ShardID) *Snapshot {
	snapshot := &Snapshot{View: s.Clone(), Inboxes: make(map[block.ShardID][]block.InboxSegment, len(shards))}
	for _, shard := range shards {
		if int(shard) >= len(s.inboxes) {
			continue
		}
		segments := make([]block.InboxSegment, len(s.inboxes[shard]))
		for index := range segments {
			segments[index] = s.inboxes[shard][index].InboxSegment
		}
		snapshot.Inboxes[shard] = segments
	}
	return snapshot
}

// SnapshotAll returns a snapshot with every inbox, which RestoreState accepts.
func (s *State) SnapshotAll() *Snapshot {
	shards := make([]block.ShardID, len(s.Shards))
	for index := range shards {
		shards[index] = block.ShardID(index)
	}
	return s.Snapshot(shards)
}

// RestoreState is the inverse of State.SnapshotAll.
func RestoreState(snapshot *Snapshot) (*State, error) {
	state := &State{View: *snapshot.View.Clone(), inboxes: make([][]queuedSegment, len(snapshot.View.Shards))}
	for shard := range state.inboxes {
		segments, isIncluded := snapshot.Inboxes[block.ShardID(shard)]
		if !isIncluded {
			return nil, fmt.Errorf("snapshot lacks the inbox of shard %d", shard)
		}
		for _, segment := range segments {
			state.inboxes[shard] = append(state.inboxes[shard], queuedSegment{segment, block.HashCredits(segment.Credits)})
		}
	}
	return state, nil
}

// Encode returns the encoding of s.SnapshotAll().
func (s *State) Encode() []byte { return s.SnapshotAll().Encode() }

// DecodeState is the inverse of State.Encode.
func DecodeState(data []byte) (*State, error) {
	snapshot, err := DecodeSnapshot(data)
	if err != nil {
		return nil, err
	}
	return RestoreState(snapshot)
}
