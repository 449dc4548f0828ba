// Package restore creates a new cluster that continues the chain of a backup.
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

	"github.com/pollard-pay/pollard/internal/backup"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/cluster"
	"github.com/pollard-pay/pollard/internal/genesis"
	"github.com/pollard-pay/pollard/internal/ledger"
	"github.com/pollard-pay/pollard/internal/node"
	"github.com/pollard-pay/pollard/internal/orderer"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	// workDirectoryName holds one copy of each shard's store, and recordsFileName, during a restore.
	workDirectoryName = ".restoring"
	// recordsFileName holds the orderers' records, as size-delimited wire.ChainRecord messages.
	recordsFileName = "chain"
)

// Options configure CreateCluster.
type Options struct {
	Backup   *backup.Backup
	Height   block.Height
	Topology *cluster.Topology
	Progress backup.ProgressFunc
}

type restorer struct {
	Options
	workDirectory string
	state         *ordering.State
}

// CreateCluster re-executes the backup up to Height into a new cluster in directory, which the caller has
// locked. The cluster has the old chain ID, but its own certificate authority, prover keys and token.
func CreateCluster(ctx context.Context, directory string, options Options) (_ *cluster.Cluster, err error) {
	chain, err := options.Backup.DecodeGenesis()
	if err != nil {
		return nil, err
	}
	r := &restorer{Options: options, workDirectory: filepath.Join(directory, workDirectoryName)}
	if err := errors.Join(os.RemoveAll(r.workDirectory), os.Mkdir(r.workDirectory, 0o700)); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.workDirectory)) }()
	settings := options.Backup.Settings
	return cluster.Create(directory, cluster.CreateOptions{
		Topology: options.Topology, ShardCount: int(chain.GetShardCount()),
		ProofTime: settings.ProofTime, ProofIterations: settings.ProofIterations, MaxBlocksPerProof: settings.MaxBlocksPerProof,
		BuildGenesis: func(staged *cluster.Cluster, config *wire.Config) (*wire.Genesis, error) {
			chain.Config, config.Version = config, settings.ConfigVersion+1
			return chain, r.rebuildChain(ctx, chain, staged.Directory)
		},
		InitializeData: func(process *cluster.Process, dataDirectory string) error {
			if process.Role == wire.RoleOrderer {
				return orderer.Restore(vfs.Default, dataDirectory, process.Name, r.state, r.readRecords(ctx, process.Name))
			}
			return r.copyStores(ctx, process.Name, dataDirectory)
		},
	})
}

// rebuildChain writes the opening states to clusterDirectory, and fills workDirectory and state.
func (r *restorer) rebuildChain(ctx context.Context, chain *wire.Genesis, clusterDirectory string) error {
	if err := ordering.ValidateGenesis(chain); err != nil {
		return err
	}
	err := r.Backup.VisitOpeningStates(ctx, func(state *ledger.State) error { return genesis.SaveState(clusterDirectory, state) })
	if err != nil {
		return err
	}
	r.state = ordering.NewState(chain)
	err = r.replayBlocks(ctx, func(shard block.ShardID) (*ledger.State, error) {
		return genesis.LoadState(chain, clusterDirectory, shard)
	})
	// A shard past epoch 0 needs a leader. This one is a start of its preferred leader that never ran.
	for shard := 0; shard < len(r.state.Shards) && err == nil; shard++ {
		if epoch := r.state.Shards[shard].Epoch; epoch != 0 {
			err = r.applyClaim(&wire.EpochClaim{
				Shard: uint32(shard), PreviousEpoch: uint64(epoch), Leader: chain.GetConfig().GetPlacements()[shard].GetReplicas()[0],
			})
		}
	}
	return err
}

func (r *restorer) applyClaim(claim *wire.EpochClaim) error {
	prepared, err := ordering.Prepare(&wire.Command{Command: &wire.Command_EpochClaim{EpochClaim: claim}}, nil)
	if err == nil {
		_, err = r.state.Apply(prepared, 0)
	}
	return err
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
		for height := range r.Height {
			record := new(wire.ChainRecord)
			if !yield(record, errors.Join(ctx.Err(), protodelim.UnmarshalFrom(reader, record))) {
				return
			}
			r.Progress(action, height+1, r.Height)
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
		if fs := vfs.Default; ordering.IsReplica(r.state.Config, shard, nodeName) {
			_, err = vfs.Clone(fs, fs, node.GetShardDirectory(fs, r.workDirectory, shard), node.GetShardDirectory(fs, dataDirectory, shard), vfs.CloneSync)
		}
		return err
	})
}
