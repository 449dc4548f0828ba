package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/firstdata"
	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/orderer"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// chainFlags holds the flags that define a new chain.
type chainFlags struct {
	command                          *cobra.Command
	accounts, initialBalance         decimalValue
	expectedAccounts, expectedSupply decimalValue
	genesisPath, assetCode           string
	ignoredColumns                   []string
	scale                            uint32
	shardCount                       int
	proofTime                        time.Duration
	maxBlocksPerProof                uint32
	history                          newHistoryFlags
	// isDataInLocation puts the first data into the history location instead of data directories.
	isDataInLocation bool
}

func newChainFlags(command *cobra.Command) *chainFlags {
	return &chainFlags{command: command, accounts: 100_000, initialBalance: 1_000_000, shardCount: 64, proofTime: 200 * time.Millisecond}
}

func addChainFlags(command *cobra.Command) *chainFlags {
	f, flags := newChainFlags(command), command.Flags()
	flags.Var(&f.accounts, "accounts", "create the accounts 1 to this number")
	flags.Var(&f.initialBalance, "initial-balance", "the opening balance of each account, in minor units")
	flags.StringVar(&f.genesisPath, "genesis", "", "CSV `file` of opening balances: reference, shard or region, balance, and optionally treasury and frozen")
	flags.StringArrayVar(&f.ignoredColumns, "ignore-column", nil, "the `name` of a column of the genesis file whose values may be lost; repeat it for each")
	flags.Var(&f.expectedAccounts, "expect-accounts", "fail unless the genesis file has this many accounts")
	flags.Var(&f.expectedSupply, "expect-supply", "fail unless the genesis file's balances have this sum")
	flags.StringVar(&f.assetCode, "asset", "", "the `code` of the opening balances' asset, such as PHP")
	flags.Var(newIntegerValue(&f.scale), "scale", "with --asset, "+scaleUsage)
	flags.Var(newIntegerValue(&f.shardCount), "shards", "the number of shards, which is permanent")
	flags.Var((*durationValue)(&f.proofTime), "proof-time", "the duration of one proof on this machine, from 200ms to 3s")
	flags.Var(newIntegerValue(&f.maxBlocksPerProof), "max-blocks-per-proof", "the most blocks under one proof (default: as many as fit)")
	f.history.register(command)
	refuseZeroFlags(command, "max-blocks-per-proof")
	command.MarkFlagsMutuallyExclusive("genesis", "accounts")
	command.MarkFlagsMutuallyExclusive("genesis", "initial-balance")
	return f
}

// createCluster creates a cluster with a new chain in directory, which the caller has locked.
func (f *chainFlags) createCluster(directory string, topology *config.Topology) (*config.Cluster, error) {
	if err := config.CheckNoUnfinishedRestore(directory); err != nil {
		return nil, err
	}
	assets, err := f.buildAssets()
	if err != nil {
		return nil, err
	}
	iterations, err := proof.Calibrate(f.proofTime)
	if err != nil {
		return nil, fmt.Errorf("--proof-time: %w", err)
	}
	history, err := f.history.buildConfig(f.command)
	if err != nil {
		return nil, err
	}
	var stagedCluster *config.Cluster
	options := config.CreateOptions{
		Topology: topology, ShardCount: f.shardCount,
		ProofTime: f.proofTime, ProofIterations: iterations, MaxBlocksPerProof: f.maxBlocksPerProof,
		BuildGenesis: func(staged *config.Cluster, settings *wire.Config) (*wire.Genesis, error) {
			stagedCluster = staged
			built, err := f.buildGenesis(f.command.Context(), staged)
			if err == nil {
				built.Config, settings.History, settings.Assets = settings, history, assets
			}
			return built, err
		},
		InitializeData: func(process *config.Process, dataDirectory string) error {
			if process.Role != wire.RoleOrderer {
				return nil
			}
			return orderer.Bootstrap(vfs.Default, dataDirectory, process.Name, process.Genesis)
		},
	}
	if f.isDataInLocation {
		objects, err := f.openSeedLocation(history)
		if err != nil {
			return nil, fmt.Errorf("--data-in-location: %w", err)
		}
		options.InitializeData = nil
		options.BeforeCommit = func() error { return firstdata.Publish(f.command.Context(), stagedCluster, objects) }
	}
	return config.Create(directory, options)
}

// openSeedLocation requires conditional writes, on which the orderers' claims depend.
func (f *chainFlags) openSeedLocation(history *wire.HistoryConfig) (objectstore.Store, error) {
	if history == nil {
		return nil, errors.New("--history-location is required")
	}
	objects, err := objectstore.Open(history.GetLocation(), defaultCommandTimeout)
	if err != nil {
		return nil, err
	}
	return objects, checkBucket(f.command, objects)
}

// buildAssets returns nil for a genesis asset without a code.
func (f *chainFlags) buildAssets() ([]*wire.AssetConfig, error) {
	switch hasScale := f.command.Flags().Changed("scale"); {
	case hasScale != (f.assetCode != ""):
		return nil, errors.New("--asset and --scale need each other, as in --asset PHP --scale 2")
	case !hasScale:
		return nil, nil
	}
	asset := &wire.AssetConfig{Code: f.assetCode, Scale: f.scale}
	return []*wire.AssetConfig{asset}, chain.ValidateAsset(asset)
}

func (f *chainFlags) buildGenesis(ctx context.Context, staged *config.Cluster) (*wire.Genesis, error) {
	options := genesis.ImportOptions{
		Asset: f.assetCode, Scale: f.scale, IgnoredColumns: f.ignoredColumns,
		ShardCount: f.shardCount, OutputDirectory: staged.Directory, Progress: f.command.OutOrStdout(),
		ExpectedAccounts: f.getIfSet("expect-accounts", &f.expectedAccounts), ExpectedSupply: f.getIfSet("expect-supply", &f.expectedSupply),
	}
	if f.genesisPath == "" {
		if options.ExpectedAccounts != nil || options.ExpectedSupply != nil || len(f.ignoredColumns) > 0 {
			return nil, errors.New("--ignore-column, --expect-accounts and --expect-supply need --genesis")
		}
		fmt.Fprintf(options.Progress, "Creating %d accounts on %d shards\n", f.accounts, f.shardCount)
		return genesis.BuildUniform(ctx, f.shardCount, uint64(f.accounts), uint64(f.initialBalance))
	}
	fmt.Fprintf(options.Progress, "Importing %s\n", f.genesisPath)
	var built *wire.Genesis
	var err error
	staged.ImportHash, err = f.readGenesisFile(func(source io.Reader) (err error) {
		built, err = genesis.Import(ctx, source, options)
		return err
	})
	return built, err
}

// readGenesisFile passes the file to read, and returns the SHA-256 hash of the whole file.
func (f *chainFlags) readGenesisFile(read func(io.Reader) error) (string, error) {
	file, err := os.Open(f.genesisPath)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	if err := read(io.TeeReader(file, hash)); err != nil {
		return "", fmt.Errorf("%s: %w", f.genesisPath, err)
	}
	_, err = io.Copy(hash, file)
	return hex.EncodeToString(hash.Sum(nil)), err
}

func (f *chainFlags) getIfSet(name string, value *decimalValue) *uint64 {
	if !f.command.Flags().Changed(name) {
		return nil
	}
	return (*uint64)(value)
}

// checkCluster returns an error if a flag contradicts the way in which an existing cluster was created.
func (f *chainFlags) checkCluster(c *config.Cluster) error {
	if f.genesisPath != "" {
		if hash, err := f.readGenesisFile(func(io.Reader) error { return nil }); err != nil || hash != c.ImportHash {
			return cmp.Or(err, fmt.Errorf("--genesis %s contradicts the cluster in %s, which was not created from that file", f.genesisPath, c.Directory))
		}
	}
	accountCount, config := genesis.CountAccounts(c.Genesis), c.Genesis.GetConfig()
	asset := chain.ListAssets(config).Get(block.GenesisAsset)
	return checkFlagValues(f.command, c, map[string]any{
		"asset": cmp.Or(asset.GetCode(), "none"), "scale": asset.GetScale(),
		"accounts": accountCount, "initial-balance": c.Genesis.GetUniformBalance(), "shards": c.Genesis.GetShardCount(),
		"expect-accounts": accountCount, "expect-supply": c.Genesis.GetSupply(),
		"proof-time": config.GetProofTime(), "max-blocks-per-proof": config.GetMaxBlocksPerProof(),
		"history-location": cmp.Or(config.GetHistory().GetLocation(), "none"),
		"local-retention":  new(durationValue(time.Duration(config.GetHistory().GetRetentionMicros()) * time.Microsecond)),
	})
}

// checkFlagValues compares each flag that was given with the cluster's value for it.
func checkFlagValues(command *cobra.Command, c *config.Cluster, actualValues map[string]any) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if actual, exists := actualValues[flag.Name]; exists && fmt.Sprint(actual) != flag.Value.String() {
			err = errors.Join(err, fmt.Errorf("--%s %s contradicts the cluster in %s, which was created with %v: omit the flag or use another directory",
				flag.Name, flag.Value, c.Directory, actual))
		}
	})
	return err
}
