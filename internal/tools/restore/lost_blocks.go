package restore

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/tools/replay"
)

// recordLastLosses gives the configuration the loss of each shard whose last restored block is a substitute. Only later blocks have it.
func (r *restorer) recordLastLosses(ctx context.Context, stores []replay.Store) error {
	for shard, restored := range stores {
		number := restored.Tip().Header.Number
		if number == 0 || restored.Tip().Header.NewRoot == r.state.Shards[shard].Root || chain.IsLostBlock(r.state.Config, block.ShardID(shard), number) {
			continue
		}
		_, encoded, err := restored.WithContext(ctx).ReadBlock(number)
		if err != nil {
			return err
		}
		last, err := block.PeekBody(encoded)
		if err != nil {
			return err
		}
		if last.Substitute != nil {
			r.state.Config = proto.CloneOf(r.state.Config)
			chain.RecordBlockLoss(r.state.Config, last)
		}
	}
	return nil
}
