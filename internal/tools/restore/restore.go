package restore

import (
	"bufio"
	"context"
	"errors"
	"iter"
	"os"
	"path/filepath"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/history/liveness"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/node"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/orderer"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/tools/backup"
	"github.com/pollard-pay/pollard/internal/tools/survivors"
)

const (
	// workDirectoryName holds one copy of each shard's store, and recordsFileName, during a restore.
	workDirectoryName = ".restoring"
	// recordsFileName holds the orderers' records, as size-delimited wire.ChainRecord messages.
	recordsFileName = "chain"
	// indexDirectoryName, also in the work directory, holds the index of the data directories.
	indexDirectoryName = "index"
)

// Options configure CreateCluster.
type Options struct {
	// Head and Directories are the sources. One of them may be nil.
	Head        *location.Head
	Directories *survivors.Directories
	// ConfigDirectory, if not empty, has the genesis for a restore without Head.
	ConfigDirectory string
	// Height is the limit of HeightRule. In a restorer it is the last height to take from Head until rebuildData, and
	// from then on the restored height.
	Height     block.Height
	HeightRule HeightRule
	// ReplacedGeneration, if not nil, is the operator's assertion that this generation ran last and will never run again.
	ReplacedGeneration *block.Generation
	// Generation is that of the new cluster. If it is 0, the restore chooses one.
	Generation block.Generation
	// IsReadOnly makes a copy that accepts no operation, and writes nothing to the location.
	IsReadOnly bool
	// WaiveLocationCheck allows the restore although a location of the old cluster cannot be read or, if sealed, written.
	WaiveLocationCheck bool
	// DiscardLostHistory allows a start from a snapshot that has lost the random IDs of lost blocks.
	DiscardLostHistory bool
	Topology           *config.Topology
	Progress           backup.ProgressFunc
	// AskNodes, if not nil, replaces liveness.AskNodes.
	AskNodes func(ctx context.Context, endpoints []string, chainID string) []liveness.Answer
	// OpenLocation opens a location that a source records for the old cluster. If it is nil, none of them can be read.
	OpenLocation func(name string) (objectstore.Store, error)
	// Warn is called by one goroutine at a time.
	Warn func(string)
}

type restorer struct {
	Options
	workDirectory string
	genesis       *wire.Genesis
	// reader is nil without Head. genesisDirectory then has the imported opening balances.
	reader           *location.Reader
	genesisDirectory string
	settings         location.Settings
	state            *chain.State
	// heightLimit is the height above which the operator accepts the loss of all blocks.
	heightLimit block.Height
	// lastUnprovenCaller is the greatest caller in a block without a proof.
	lastUnprovenCaller block.CallerID
	// snapshot is nil if the restore starts from the genesis. coldRecord is that of its height, the first one that the
	// orderers keep, and coldParentHash precedes it.
	snapshot       *wire.HistorySnapshot
	coldRecord     *wire.ChainRecord
	coldParentHash block.Hash
	// tail has Head with the chunks that its manifest does not list. It is the zero value without Head.
	tail location.UnlistedTail
	// coldDamage is nil unless the restore has passed over a snapshot because the location lacks blocks below it.
	coldDamage *coldDamage
	// sourceConfigs has the newest configuration of each source other than Head.
	sourceConfigs []*wire.Config
	// claim is nil for a read-only copy.
	claim *succession
}

// CreateCluster rebuilds the chain up to Height into a new cluster in directory, which the caller has locked. The
// cluster has the old chain ID, but its own generation, certificate authority, prover keys and token.
func CreateCluster(ctx context.Context, directory string, options Options) (_ *config.Cluster, err error) {
	r := &restorer{Options: options, workDirectory: filepath.Join(directory, workDirectoryName)}
	if err := r.openSources(ctx); err != nil {
		return nil, err
	}
	if err := r.clearWorkDirectory(); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.workDirectory)) }()
	settings := r.settings
	cluster, err := config.Create(directory, config.CreateOptions{
		Topology: options.Topology, ShardCount: int(r.genesis.GetShardCount()),
		ProofTime: settings.ProofTime, ProofIterations: settings.ProofIterations, MaxBlocksPerProof: settings.MaxBlocksPerProof,
		BuildGenesis: func(staged *config.Cluster, chainConfig *wire.Config) (*wire.Genesis, error) {
			r.genesis.Config, chainConfig.Version = chainConfig, settings.ConfigVersion+1
			if err := chain.ValidateGenesis(r.genesis); err != nil {
				return nil, err
			}
			return r.genesis, r.restoreChain(ctx, staged.Directory)
		},
		InitializeData: func(process *config.Process, dataDirectory string) error {
			if process.Role == wire.RoleOrderer {
				return orderer.Restore(vfs.Default, dataDirectory, process.Name, r.state, r.readRecords(ctx, process.Name))
			}
			return r.copyStores(ctx, process.Name, dataDirectory)
		},
		BeforeCommit: func() error {
			// The removal frees the space for the cluster's last file.
			if err := os.RemoveAll(r.workDirectory); err != nil {
				return err
			}
			return r.replaceOldCluster(ctx)
		},
	})
	return cluster, r.explainFailure(err)
}

func (r *restorer) clearWorkDirectory() error {
	return errors.Join(os.RemoveAll(r.workDirectory), os.Mkdir(r.workDirectory, 0o700))
}

// rebuildData writes the opening states to clusterDirectory, and fills workDirectory and state.
func (r *restorer) rebuildData(ctx context.Context, clusterDirectory string, mayUseSnapshot bool) (err error) {
	r.state = chain.NewState(r.genesis)
	r.state.Config = nil // That of r.genesis is the new cluster's. The first block has the old one's.
	if r.genesis.GetUniformBalance() == 0 {
		if err := r.restoreImport(ctx, clusterDirectory); err != nil {
			return err
		}
	}
	if mayUseSnapshot && r.Head != nil {
		if err := r.installNewestSnapshot(ctx); err != nil {
			return err
		}
	}
	history, err := survivors.NewHistory(ctx, survivors.HistoryOptions{
		Directories: r.Directories, Head: r.tail.Head, ChunkHeight: r.tail.FinalHeight, Base: &r.state.View,
		IndexPath: filepath.Join(r.workDirectory, indexDirectoryName), Warn: r.Warn,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, history.Close()) }()
	if err := r.chooseHeight(history); err != nil {
		return err
	}
	err = r.replayBlocks(ctx, history, func(shard block.ShardID) (*state.State, error) {
		return genesis.LoadState(r.genesis, clusterDirectory, shard)
	})
	if err != nil {
		return r.explainGap(err, history)
	}
	if err := r.commitReferences(clusterDirectory); err != nil {
		return err
	}
	r.nameUnknownCallers()
	return r.accountForLaterBlocks(ctx, history, clusterDirectory)
}

func (r *restorer) readRecords(ctx context.Context, ordererName string) iter.Seq2[*wire.ChainRecord, error] {
	return func(yield func(*wire.ChainRecord, error) bool) {
		file, err := os.Open(filepath.Join(r.workDirectory, recordsFileName))
		if err != nil {
			yield(nil, err)
			return
		}
		defer func() { _ = file.Close() }()
		reader, action := bufio.NewReader(file), "Gave "+ordererName
		for height := block.Height(max(r.snapshot.GetHeight(), 1)); height <= r.Height; height++ {
			record := new(wire.ChainRecord)
			if !yield(record, errors.Join(ctx.Err(), protodelim.UnmarshalFrom(reader, record))) {
				return
			}
			r.Progress(action, height, r.Height)
		}
	}
}

// runForShards calls run for every shard, on all cores.
func (r *restorer) runForShards(ctx context.Context, run func(block.ShardID) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for shard := range block.ShardID(len(r.state.Shards)) {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return run(shard)
		})
	}
	return group.Wait()
}

func (r *restorer) copyStores(ctx context.Context, nodeName, dataDirectory string) error {
	return r.runForShards(ctx, func(shard block.ShardID) (err error) {
		if fs := vfs.Default; chain.IsReplica(r.state.Config, shard, nodeName) {
			_, err = vfs.Clone(fs, fs, node.GetShardDirectory(fs, r.workDirectory, shard), node.GetShardDirectory(fs, dataDirectory, shard), vfs.CloneSync)
		}
		return err
	})
}
