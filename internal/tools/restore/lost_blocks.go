package restore

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/history/location"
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

// listRestoredOriginals returns the elements of recorded whose first block is restored, and not as a substitute. It follows the replay.
func (r *restorer) listRestoredOriginals(recorded location.Substitutions) location.Substitutions {
	// The restored configuration lacks a loss if it ends in a substitute with the original's root.
	known := location.ListSubstitutions(r.state.Config)
	if r.Head != nil {
		known = slices.Concat(known, r.Head.Substitutions)
	} else {
		known = slices.Concat(known, location.ListSubstitutions(r.Directories.Config))
	}
	return slices.DeleteFunc(slices.Clone(recorded), func(lost location.Substitution) bool {
		isRestored := int(lost.Shard) < len(r.state.Shards) && lost.FirstNumber <= r.state.Shards[lost.Shard].Number
		return !isRestored || slices.ContainsFunc(known, func(other location.Substitution) bool {
			return other.Shard == lost.Shard && other.FirstNumber == lost.FirstNumber
		})
	})
}
