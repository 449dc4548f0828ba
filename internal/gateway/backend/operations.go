package backend

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/codec"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// ShardKey is an operation's identity with its shard, which a key without a payer does not imply.
type ShardKey struct {
	block.Key
	Shard block.ShardID
}

// ForEachShard calls visit concurrently with each shard's indexes below count, at most query.MaxQueryKeys at a time.
// It returns the first error. The other calls go on after it, so their results are still there.
func ForEachShard(count int, getShard func(index int) block.ShardID, visit func(shard block.ShardID, indexes []int) error) error {
	var group errgroup.Group
	shardIndexes := make(map[block.ShardID][]int)
	for index := range count {
		shard := getShard(index)
		indexes := append(shardIndexes[shard], index)
		if shardIndexes[shard] = indexes; len(indexes) == query.MaxQueryKeys {
			group.Go(func() error { return visit(shard, indexes) })
			delete(shardIndexes, shard)
		}
	}
	for shard, indexes := range shardIndexes {
		group.Go(func() error { return visit(shard, indexes) })
	}
	return group.Wait()
}

// ReadOperations returns the operation with each of keys that is ordered at height, or else nil. With an error, the
// result still has the operations of the shards that answered.
func (l *Ledger) ReadOperations(ctx context.Context, height block.Height, keys []ShardKey) ([]*block.Operation, error) {
	operations := make([]*block.Operation, len(keys))
	getShard := func(index int) block.ShardID { return keys[index].Shard }
	return operations, ForEachShard(len(keys), getShard, func(shard block.ShardID, indexes []int) error {
		request := new(wire.OperationsQuery)
		for _, index := range indexes {
			request.Keys = append(request.Keys, query.EncodeKey(keys[index].Key))
		}
		answer, err := l.QueryShard(ctx, shard, height, &wire.ShardQuery{Query: &wire.ShardQuery_Operations{Operations: request}})
		if err != nil {
			return err
		}
		if count := len(answer.GetOperations()); count != len(indexes) {
			return fmt.Errorf("shard %d answered with %d operations, expected %d", shard, count, len(indexes))
		}
		for position, encoded := range answer.GetOperations() {
			if len(encoded) == 0 {
				continue
			}
			operation, reader := new(block.Operation), codec.NewReader(encoded)
			if operation.Decode(reader); reader.Finish() != nil {
				return fmt.Errorf("decode an operation of shard %d: %w", shard, reader.Err())
			}
			operations[indexes[position]] = operation
		}
		return nil
	})
}
