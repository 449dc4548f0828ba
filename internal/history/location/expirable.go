package location

import (
	"context"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/parallel"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// maxCheckedObjects limits the objects, of up to 16 MiB each, that CheckExpirable holds in memory.
const maxCheckedObjects = 8

// RequiredObject is an object without which nothing may expire.
type RequiredObject struct {
	Name string
	// If MinSize is not 0, only the object's length is checked. Otherwise its content is.
	MinSize int
}

// ShardObjectLister returns the objects that snapshot needs for the heights from first to last.
type ShardObjectLister func(ctx context.Context, reader *Reader, snapshot *wire.ShardSnapshot, first, last block.Height) ([]RequiredObject, error)

// CheckExpirable returns an error unless the location now returns, with the hashes in their names, the verified snapshot
// of history and the chunks, index tables and states from its cold height up to last. Their read-back may be days old. It passes lost
// chunks up to archivedHeight, which is above the cold height after an archive from before cluster version 5.
func CheckExpirable(ctx context.Context, objects objectstore.Store, history *wire.HistoryConfig, archivedHeight, last block.Height, listObjects ShardObjectLister) error {
	head, err := openVerified(ctx, objects, history)
	if err != nil {
		return err
	}
	snapshot, first := history.GetSnapshot(), block.Height(history.GetColdHeight())+1
	reader, listed := head.NewReader(), make([][]RequiredObject, len(snapshot.GetShards()))
	err = parallel.ForEach(len(listed), maxPrefetchedChunks, func(shard int) (err error) {
		listed[shard], err = listObjects(ctx, reader, snapshot.GetShards()[shard], first, last)
		return err
	})
	if err != nil {
		return err
	}
	required := append(slices.Concat(listed...), RequiredObject{Name: snapshot.GetName()}, RequiredObject{Name: snapshot.GetChainState()})
	for chunk, err := range head.ListChunks(ctx, first, last) {
		switch {
		case err != nil:
			return err
		case !chunk.IsLost:
			required = append(required, RequiredObject{Name: chunk.Name})
		case chunk.Last > archivedHeight:
			return head.findLostRange(chunk)
		}
	}
	// In batches, the first failure ends the check.
	for batch := range slices.Chunk(required, maxCheckedObjects) {
		if err := parallel.ForEach(len(batch), len(batch), func(index int) error { return batch[index].checkStored(ctx, objects) }); err != nil {
			return err
		}
	}
	return nil
}

func (o RequiredObject) checkStored(ctx context.Context, objects objectstore.Store) error {
	if o.MinSize == 0 {
		_, err := readObject(ctx, objects, o.Name)
		return err
	}
	_, err := objects.ReadRange(ctx, o.Name, int64(o.MinSize-1), 1)
	return wrapReadError(objects, o.Name, err)
}
