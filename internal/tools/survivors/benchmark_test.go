package survivors_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/node"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
	"github.com/pollard-pay/pollard/internal/tools/restore"
	"github.com/pollard-pay/pollard/internal/tools/survivors"
)

const benchmarkShards, benchmarkAccounts = 8, 80_000

// writeLargeNode returns the data directory of a node that has blockCount blocks of transfers within their shards.
func writeLargeNode(b *testing.B, blockCount, transfersPerBlock int) string {
	cluster, err := config.Create(b.TempDir(), config.CreateOptions{
		Topology: newTopology(b), ShardCount: benchmarkShards, ProofIterations: 1, InitializeData: func(*config.Process, string) error { return nil },
		BuildGenesis: func(_ *config.Cluster, chainConfig *wire.Config) (*wire.Genesis, error) {
			created, err := genesis.BuildUniform(b.Context(), benchmarkShards, benchmarkAccounts, 1e9)
			requireNoError(b, err)
			created.Config = chainConfig
			return created, nil
		},
	})
	requireNoError(b, err)
	directory, chainID := cluster.GetDataDirectory("node-1"), chain.ComputeChainID(cluster.Genesis)
	loop, random := eventloop.NewProcess(b.Context()).NewLoop("store"), rand.New(rand.NewPCG(1, 1))
	var builders [benchmarkShards]*state.Builder
	var stores [benchmarkShards]*store.Store
	for shard := range block.ShardID(benchmarkShards) {
		loadGenesis := func() (*state.State, error) { return genesis.LoadState(cluster.Genesis, "", shard) }
		opening, err := loadGenesis()
		requireNoError(b, err)
		builders[shard] = state.NewBuilder(opening, chainID, 1, 0, block.Hash{})
		builders[shard].Configure(state.Settings{Format: block.NewestFormat})
		stores[shard], err = store.Open(store.Options{
			FS: vfs.Default, Directory: node.GetShardDirectory(vfs.Default, directory, shard), Loop: loop, ChainID: chainID, Shard: shard,
			ShardCount: benchmarkShards, LoadGenesis: loadGenesis,
		})
		requireNoError(b, err)
	}
	previous, pending := block.Entry{ChainHash: chainID, Timestamp: block.Timestamp(cluster.Genesis.GetCreatedAt())}, make(chan struct{}, 256)
	for index := range blockCount {
		shard, timestamp := block.ShardID(index%benchmarkShards), previous.Timestamp+1
		builders[shard].OpenBlock(timestamp)
		for position := range transfersPerBlock {
			payer := 1 + random.Uint64N(benchmarkAccounts/benchmarkShards-3)
			transfer := block.Operation{From: block.NewAccountID(shard, payer, benchmarkShards), To: block.NewAccountID(shard, payer+1, benchmarkShards), Amount: 1}
			binary.BigEndian.PutUint64(transfer.ID[:], uint64(index*transfersPerBlock+position+1))
			builders[shard].Execute(&transfer)
		}
		sealed := builders[shard].Seal()
		entry := block.Entry{Header: sealed.Header, Height: previous.Height + 1, Timestamp: timestamp}
		entry.ChainHash = block.ExtendChainHash(previous.ChainHash, entry.Height, timestamp, sealed.Header.Hash())
		previous = entry
		pending <- struct{}{}
		loop.Post(func() {
			stores[shard].SaveBody(entry.Header.BodyHash, sealed.EncodedBody, func() {
				if err := stores[shard].Commit(&entry, nil); err != nil {
					b.Error(err)
				}
				<-pending
			})
		})
	}
	for range cap(pending) {
		pending <- struct{}{}
	}
	for _, opened := range stores {
		loop.Post(func() { opened.Close(func() { <-pending }) })
		pending <- struct{}{}
	}
	return directory
}

// watchLiveHeap returns a function that ends the sampling and returns the greatest live heap, in bytes.
func watchLiveHeap() (finish func() uint64) {
	runtime.GC()
	var sampler sync.WaitGroup
	var peak uint64
	stop, sample := make(chan struct{}), []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	sampler.Go(func() {
		for {
			metrics.Read(sample)
			peak = max(peak, sample[0].Value.Uint64())
			select {
			case <-stop:
				return
			case <-time.After(20 * time.Millisecond):
			}
		}
	})
	return func() uint64 {
		close(stop)
		sampler.Wait()
		return peak
	}
}

// The time includes the data of 5 orderers and 3 nodes. Run it with -benchtime 1x.
func BenchmarkRestoreFromOneNode(b *testing.B) {
	for _, size := range []struct{ blockCount, transfersPerBlock int }{{100_000, 1}, {1_000_000, 1}, {3_000, 1000}, {30_000, 1000}} {
		b.Run(fmt.Sprintf("%d blocks of %d", size.blockCount, size.transfersPerBlock), func(b *testing.B) {
			directories, err := survivors.Open([]string{writeLargeNode(b, size.blockCount, size.transfersPerBlock)}, func(string) {})
			requireNoError(b, err)
			defer directories.Close()
			finish := watchLiveHeap()
			for b.Loop() {
				var replayStart time.Time
				start := time.Now()
				cluster, err := restore.CreateCluster(b.Context(), b.TempDir(), restore.Options{
					Directories: directories, HeightRule: restore.NewestHeight, IsReadOnly: true, Topology: newTopology(b), Warn: func(warning string) { b.Error(warning) },
					Progress: func(string, block.Height, block.Height) { replayStart = cmp.Or(replayStart, time.Now()) },
				})
				requireNoError(b, err)
				if height := cluster.Genesis.GetConfig().GetGenerations()[0].GetParentHeight(); height != uint64(size.blockCount) {
					b.Fatalf("the restore has height %d, expected %d", height, size.blockCount)
				}
				b.ReportMetric(replayStart.Sub(start).Seconds(), "s-before-replay")
			}
			b.ReportMetric(float64(finish())/(1<<20), "MiB-live-heap")
		})
	}
}
