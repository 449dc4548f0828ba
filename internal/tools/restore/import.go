package restore

import (
	"context"
	"errors"
	"io"

	"github.com/pollard-pay/pollard/internal/cluster/firstdata"
	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/disk"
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
	return firstdata.DownloadReferences(ctx, r.Head, r.genesis, clusterDirectory)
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
	return genesis.SaveReferences(r.genesis, clusterDirectory, func(table io.Writer) error {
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

// commitReferences gives the new configuration the hash of the table in clusterDirectory, unless the genesis covers that.
// It refuses a table that differs from the hash in the old configuration.
func (r *restorer) commitReferences(clusterDirectory string) error {
	if r.genesis.GetUniformBalance() != 0 || len(r.genesis.GetReferencesHash()) > 0 {
		return nil
	}
	next, expected := r.genesis.GetConfig(), r.state.Config.GetReferencesHash()
	next.ReferencesHash = expected
	references, err := genesis.OpenReferences(r.genesis, clusterDirectory)
	if references == nil {
		return err
	}
	hash, err := references.ComputeHash()
	if errors.Is(err, disk.ErrCorrupt) {
		// The nodes notice such a record too, and the file can be replaced.
		return nil
	} else if err != nil {
		return err
	}
	next.ReferencesHash = hash
	return genesis.CheckReferencesHash(hash, expected)
}
