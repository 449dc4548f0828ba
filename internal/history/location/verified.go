package location

import (
	"context"
	"errors"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/parallel"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// openVerified returns the manifest that history records as verified. If that is lost, it returns the newest one, which
// lists the same blocks, limited to the verified height.
func openVerified(ctx context.Context, objects objectstore.Store, history *wire.HistoryConfig) (*Head, error) {
	number, height := history.GetVerifiedManifest(), block.Height(history.GetVerifiedHeight())
	head, err := OpenManifest(ctx, objects, number)
	if errors.Is(err, ErrDamaged) {
		if newest, newestErr := Open(ctx, objects); newestErr == nil && newest.Number > number && newest.Height >= height {
			newest.Number, newest.Height = number, height
			return newest, nil
		}
	}
	return head, err
}

// CheckExpirable returns an error unless the location now has the verified snapshot of history, and in their full length
// the chunks from its cold height up to last. It does not repeat the read-back of their content.
func CheckExpirable(ctx context.Context, objects objectstore.Store, history *wire.HistoryConfig, last block.Height) error {
	head, err := openVerified(ctx, objects, history)
	if err != nil {
		return err
	}
	snapshot := history.GetSnapshot()
	required := []Span{{Name: snapshot.GetName()}, {Name: snapshot.GetChainState()}}
	for _, shard := range snapshot.GetShards() {
		if shard.GetName() != "" {
			required = append(required, Span{Name: shard.GetName()})
		}
	}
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
