package restore

import (
	"context"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// concurrentReferenceParts hides the latency of the requests for the table's parts.
const concurrentReferenceParts = 32

// restoreImport writes the opening balances and the table of references to clusterDirectory.
func (r *restorer) restoreImport(ctx context.Context, clusterDirectory string) error {
	err := r.runForShards(ctx, func(shard block.ShardID) error {
		opening, err := r.Head.ReadOpeningState(ctx, shard)
		if err != nil {
			return err
		}
		return genesis.SaveState(clusterDirectory, opening)
	})
	if err != nil {
		return err
	}
	names, err := r.Head.ListReferenceParts(ctx)
	if len(names) == 0 {
		return err
	}
	return genesis.SaveReferences(clusterDirectory, func(table io.Writer) error {
		for batch := range slices.Chunk(names, concurrentReferenceParts) {
			var reads errgroup.Group
			parts := make([][]byte, len(batch))
			for index, name := range batch {
				reads.Go(func() (err error) {
					parts[index], err = r.reader.ReadObject(ctx, name)
					return err
				})
			}
			err := reads.Wait()
			if err == nil {
				_, err = table.Write(slices.Concat(parts...))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
