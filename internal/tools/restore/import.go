package restore

import (
	"context"
	"io"

	"github.com/pollard-pay/pollard/internal/cluster/firstdata"
	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// restoreImport writes the opening balances and the table of references to clusterDirectory.
func (r *restorer) restoreImport(ctx context.Context, clusterDirectory string) error {
	err := r.runForShards(ctx, func(shard block.ShardID) error {
		opening, err := r.readOpeningState(ctx, shard)
		if err != nil {
			return err
		}
		return genesis.SaveState(clusterDirectory, opening)
	})
	if err != nil {
		return err
	}
	if r.Head == nil {
		return r.copyReferences(clusterDirectory)
	}
	return firstdata.DownloadReferences(ctx, r.Head, clusterDirectory)
}

func (r *restorer) readOpeningState(ctx context.Context, shard block.ShardID) (*state.State, error) {
	if r.Head == nil {
		return genesis.LoadState(r.genesis, r.genesisDirectory, shard)
	}
	return r.Head.ReadOpeningState(ctx, shard)
}

func (r *restorer) copyReferences(clusterDirectory string) error {
	references, err := genesis.OpenReferences(r.genesis, r.genesisDirectory)
	if references == nil {
		return err
	}
	return genesis.SaveReferences(clusterDirectory, func(table io.Writer) error {
		for index := 0; ; index++ {
			part, err := references.ReadPart(index)
			if err != nil || len(part) == 0 {
				return err
			}
			if _, err := table.Write(part); err != nil {
				return err
			}
		}
	})
}
