// Package firstdata passes a new cluster's first data through its history location, for processes whose data directories
// an operator cannot fill. journal/kubernetes.md argues why that cannot start a second chain.
package firstdata

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/orderer"
	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// downloadDirectory holds the opening balances in a data directory until all are verified.
	downloadDirectory = ".downloading-balances"
	// concurrentShards bounds the states in memory during a download.
	concurrentShards = 4
)

// Publish writes the genesis, the opening balances and the seed of c, which is being created, to objects.
func Publish(ctx context.Context, c *config.Cluster, objects objectstore.Store) error {
	references, err := genesis.OpenReferences(c.Genesis, c.Directory)
	if err != nil {
		return err
	}
	return location.Seed{Objects: objects, ClusterID: c.ClusterID}.Write(ctx, location.OriginSource{
		Genesis: c.Genesis, ReadReferences: references.ReadPart,
		LoadState: func(shard block.ShardID) (*state.State, error) {
			return genesis.LoadState(c.Genesis, c.Directory, shard)
		},
	})
}

// BootstrapOrderer writes the orderer's first data to dataDirectory, if that has no data and objects grants the claim.
// It does not access objects if dataDirectory has data.
func BootstrapOrderer(ctx context.Context, process *config.Process, dataDirectory string, objects objectstore.Store) (isCreated bool, err error) {
	// This comes first, so that a directory that cannot be written does not use up the claim.
	release, err := process.OpenDataDirectory(dataDirectory)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, release()) }()
	if storage.Exists(vfs.Default, dataDirectory) {
		return false, nil
	}
	isGranted, err := location.Seed{Objects: objects, ClusterID: process.ClusterID}.Claim(ctx, process.Name)
	if !isGranted {
		return false, err
	}
	return true, orderer.Bootstrap(vfs.Default, dataDirectory, process.Name, process.Genesis)
}

// DownloadBalances copies imported opening balances and their references from objects to dataDirectory, which the caller
// has opened. It does not access objects if dataDirectory has them, or if the genesis was not imported.
func DownloadBalances(ctx context.Context, process *config.Process, dataDirectory string, objects objectstore.Store) error {
	target, staging := filepath.Join(dataDirectory, genesis.BalancesDirectory), filepath.Join(dataDirectory, downloadDirectory)
	if _, err := os.Stat(target); !errors.Is(err, os.ErrNotExist) {
		return err
	} else if process.Genesis.GetUniformBalance() != 0 {
		return nil
	}
	head, err := location.Seed{Objects: objects, ClusterID: process.ClusterID}.OpenOrigin(ctx)
	if err != nil {
		return err
	}
	stored, err := head.ReadGenesis(ctx)
	if err != nil {
		return err
	}
	if actual, expected := chain.ComputeChainID(stored), chain.ComputeChainID(process.Genesis); actual != expected {
		return fmt.Errorf("%s holds chain %s, expected %s", objects, actual, expected)
	}
	if err := os.RemoveAll(staging); err != nil {
		return err
	}
	if err := downloadOrigin(ctx, head, process.Genesis, staging); err != nil {
		return err
	}
	if err := os.Rename(filepath.Join(staging, genesis.BalancesDirectory), target); err != nil {
		return err
	}
	return cmp.Or(os.Remove(staging), datadir.SyncDirectory(dataDirectory))
}

func downloadOrigin(ctx context.Context, head *location.Head, expected *wire.Genesis, directory string) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentShards)
	for shard := range block.ShardID(expected.GetShardCount()) {
		group.Go(func() error {
			opening, err := head.ReadOpeningState(groupCtx, shard)
			if err != nil {
				return err
			}
			return genesis.SaveState(directory, opening)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return DownloadReferences(ctx, head, expected, directory)
}

// DownloadReferences writes the table of imported references to directory, if head lists one. It refuses a table
// that differs from the hash in expected.
func DownloadReferences(ctx context.Context, head *location.Head, expected *wire.Genesis, directory string) error {
	names, err := head.ListReferenceParts(ctx)
	if len(names) == 0 {
		return err
	}
	return genesis.SaveReferences(expected, directory, func(table io.Writer) error { return head.CopyReferenceParts(ctx, names, table) })
}
