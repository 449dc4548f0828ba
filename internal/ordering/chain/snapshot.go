package chain

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// Snapshot is an immutable copy of the chain's state, with the inboxes of some shards.
type Snapshot struct {
	View *View
	// Inboxes has the unconsumed segments of each included shard, also if there are none.
	Inboxes map[block.ShardID][]block.InboxSegment
}

// CaptureSnapshot copies the view and the inboxes of the shards for which isIncluded, which may be nil, returns true. It
// shares the credits, so it is cheap. The result encodes the copy, on any goroutine.
func (s *State) CaptureSnapshot(isIncluded func(block.ShardID) bool) (encode func() []byte) {
	view, inboxes := s.Clone(), map[block.ShardID][]queuedSegment{}
	for shard := range block.ShardID(len(s.inboxes)) {
		if isIncluded == nil || isIncluded(shard) {
			inboxes[shard] = slices.Clone(s.inboxes[shard])
		}
	}
	return func() []byte { return encodeSnapshot(view, inboxes) }
}

// RestoreState returns the state that a snapshot with every inbox describes.
func RestoreState(snapshot *Snapshot) (*State, error) {
	state := &State{View: *snapshot.View.Clone(), inboxes: make([][]queuedSegment, len(snapshot.View.Shards))}
	for shard := range state.inboxes {
		segments, isIncluded := snapshot.Inboxes[block.ShardID(shard)]
		if !isIncluded {
			return nil, fmt.Errorf("snapshot lacks the inbox of shard %d", shard)
		}
		for _, segment := range segments {
			state.inboxes[shard] = append(state.inboxes[shard], newQueuedSegment(segment.Height, new(block.NewSegment(block.ShardID(shard), segment.Credits)), len(state.Shards)))
		}
	}
	return state, nil
}

// Encode returns a snapshot with every inbox.
func (s *State) Encode() []byte { return s.CaptureSnapshot(nil)() }

// DecodeState is the inverse of State.Encode.
func DecodeState(data []byte) (*State, error) {
	snapshot, err := DecodeSnapshot(data)
	if err != nil {
		return nil, err
	}
	return RestoreState(snapshot)
}
