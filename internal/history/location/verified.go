package location

import (
	"context"
	"errors"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/parallel"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// openVerified returns the manifest that history records as verified. If that is lost, it returns the newest one,
// limited to the verified height. That must list the verified snapshot, since it could otherwise be of another history.
func openVerified(ctx context.Context, objects objectstore.Store, history *wire.HistoryConfig) (*Head, error) {
	number, height := history.GetVerifiedManifest(), block.Height(history.GetVerifiedHeight())
	head, err := OpenManifest(ctx, objects, number)
	if errors.Is(err, ErrDamaged) {
		snapshot := history.GetSnapshot().GetName()
		if newest, newestErr := Open(ctx, objects); newestErr == nil && newest.Number > number && newest.Height >= height &&
			(newest.Snapshot == snapshot || snapshot != "" && newest.PendingSnapshot == snapshot) {
			newest.Number, newest.Height = number, height
			return newest, nil
		}
	}
	return head, err
}

// CheckExpirable returns an error unless the location now has the verified snapshot of history, and in their full length
// the chunks and index tables from its cold height up to last. It does not repeat the read-back of their content.
func CheckExpirable(ctx context.Context, objects objectstore.Store, history *wire.HistoryConfig, last block.Height, listObjects ShardObjectLister) error {
	head, err := openVerified(ctx, objects, history)
	if err != nil {
		return err
	}
	snapshot := history.GetSnapshot()
	reader, listed := head.NewReader(), make([][]Span, len(snapshot.GetShards()))
	err = parallel.ForEach(len(listed), maxPrefetchedChunks, func(shard int) (err error) {
		listed[shard], err = listObjects(ctx, reader, snapshot.GetShards()[shard], block.Height(history.GetColdHeight())+1, last)
		return err
	})
	if err != nil {
		return err
	}
	required := append(slices.Concat(listed...), Span{Name: snapshot.GetName()}, Span{Name: snapshot.GetChainState()})
	for chunk, err := range head.ListChunks(ctx, block.Height(history.GetColdHeight())+1, last) {
		if err != nil {
			return err
		}
		required = append(required, chunk)
	}
	return parallel.ForEach(len(required), maxPrefetchedChunks, func(index int) error {
		object := &required[index]
		_, err := objects.ReadRange(ctx, object.Name, int64(max(object.Size-1, 0)), 1)
		return wrapReadError(objects, object.Name, err)
	})
}

// ShardObjectLister returns the name and the minimum size of each object that snapshot needs for the heights from first to last.
type ShardObjectLister func(ctx context.Context, reader *Reader, snapshot *wire.ShardSnapshot, first, last block.Height) ([]Span, error)

// FindVerifiedBase is for a location that lacks the newest read-backs of history, such as a copy. It returns the newest
// verified snapshot that the location lists, and the first manifest of at least minHeight that does. The read-back of that
// snapshot has covered the manifest's objects. Both are nil if the snapshot is below the cold height.
func (h *Head) FindVerifiedBase(ctx context.Context, history *wire.HistoryConfig, minHeight block.Height) (*Head, *wire.HistorySnapshot, error) {
	name := h.Snapshot
	if h.PendingSnapshot == history.GetSnapshot().GetName() {
		name = h.PendingSnapshot
	}
	if name == "" || h.Height < minHeight {
		return nil, nil, nil
	}
	snapshot, err := h.ReadSnapshot(ctx, name)
	if err != nil || snapshot.GetHeight() < history.GetColdHeight() {
		return nil, nil, err
	}
	base := h
	for first := snapshot.GetManifest() + 1; first < base.Number; {
		number := (first + base.Number) / 2
		candidate, err := OpenManifest(ctx, h.objects, number)
		switch {
		case err != nil && !errors.Is(err, ErrDamaged):
			return nil, nil, err
		// A manifest from before a repair may list damaged chunks.
		case err == nil && (candidate.Snapshot == name || candidate.PendingSnapshot == name) && candidate.Height >= minHeight &&
			candidate.RepairedManifest == h.RepairedManifest && candidate.LastGeneration == h.LastGeneration:
			base = candidate
		default:
			first = number + 1
		}
	}
	return base, snapshot, nil
}
