package orderer_test

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/ordering/orderer"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	benchmarkShards = 64
	blockInterval   = 250 * time.Millisecond
)

// directNetwork calls the recipient's handler. handlers is complete before any process starts.
type directNetwork struct {
	self     wire.Peer
	handlers map[string]wire.Handler
}

func (n directNetwork) Send(to string, message proto.Message)     { n.handlers[to](n.self, message) }
func (n directNetwork) SendBulk(to string, message proto.Message) { n.Send(to, message) }

func (directNetwork) GetBulkProgress(string) wire.BulkProgress { return wire.BulkProgress{} }

func (directNetwork) CountAcknowledgedBytes(string) uint64 { return 0 }

// shardLoad builds the blocks of one shard. Each consumes the shard's whole inbox.
type shardLoad struct {
	shard  block.ShardID
	node   string
	client *client.Client

	mutex     sync.Mutex
	inboxEnd  uint64
	inboxHash block.Hash
}

func (l *shardLoad) handleUpdate(update client.Update) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, event := range update.Events {
		if event.Block == nil {
			continue
		}
		for _, segment := range event.Block.Outbox {
			if segment.Destination == l.shard {
				l.inboxEnd, l.inboxHash = l.inboxEnd+uint64(segment.Count), block.ExtendInboxHash(l.inboxHash, event.Block.Entry.Height, segment.Hash)
			}
		}
	}
}

func (l *shardLoad) buildOutbox(segmentCredits int) (outbox block.Outbox) {
	for destination := range block.ShardID(benchmarkShards) {
		if destination != l.shard {
			credit := block.Credit{
				From: block.NewAccountID(l.shard, 0, benchmarkShards), To: block.NewAccountID(destination, 0, benchmarkShards),
				Amount: 1, Reference: "order 1234567890123", // The encoded credit has 40 bytes.
			}
			outbox = append(outbox, block.NewSegment(destination, slices.Repeat([]block.Credit{credit}, segmentCredits)))
		}
	}
	return outbox
}

func (l *shardLoad) buildBlock(outbox block.Outbox) *wire.Command {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	header := buildHeader(l.client.View(), l.shard, outbox)
	header.TotalMoney += l.inboxEnd - header.InboxCursor
	header.InboxCursor, header.InboxHash = l.inboxEnd, l.inboxHash
	return buildRunCommand(header, outbox, validProof)
}

func (l *shardLoad) proposeCommand(b *testing.B, command *wire.Command) time.Duration {
	result, startedAt := make(chan error, 1), time.Now()
	l.client.Propose(command, func(err error) { result <- err })
	if err := <-result; err != nil {
		b.Error(err)
	}
	return time.Since(startedAt)
}

func startBenchmarkCluster(b *testing.B, genesis *wire.Genesis) []*shardLoad {
	requireNoError := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	directory, handlers := b.TempDir(), map[string]wire.Handler{}
	process := eventloop.NewProcess(b.Context())
	var starts []func()
	for _, config := range genesis.GetConfig().GetOrderers() {
		name, path := config.GetName(), filepath.Join(directory, config.GetName())
		requireNoError(orderer.Bootstrap(vfs.Default, path, name, genesis))
		member, err := orderer.New(orderer.Options{
			Name: name, Loop: process.NewLoop("orderer"), Network: directNetwork{wire.Peer{Name: name, Role: wire.RoleOrderer}, handlers},
			FS: vfs.Default, Directory: path, Genesis: genesis, Verifier: fixedVerifier{},
		})
		requireNoError(err)
		b.Cleanup(func() { requireNoError(member.Close()) })
		handlers[name], starts = member.HandleMessage, append(starts, member.Start)
	}
	loads, loadsByNode := make([]*shardLoad, benchmarkShards), map[string][]*shardLoad{}
	for shard, placement := range genesis.GetConfig().GetPlacements() {
		loads[shard] = &shardLoad{shard: block.ShardID(shard), node: placement.GetReplicas()[0]}
		loadsByNode[loads[shard].node] = append(loadsByNode[loads[shard].node], loads[shard])
	}
	for _, config := range genesis.GetConfig().GetNodes() {
		name := config.GetName()
		node, err := client.New(client.Options{
			Name: name, Loop: process.NewLoop("client"), Network: directNetwork{wire.Peer{Name: name, Role: wire.RoleNode}, handlers},
			FS: vfs.NewMem(), Directory: dataDirectory, Genesis: genesis, OnUpdate: func(update client.Update) {
				for _, load := range loadsByNode[name] {
					load.handleUpdate(update)
				}
			},
		})
		requireNoError(err)
		for _, load := range loadsByNode[name] {
			load.client = node
		}
		handlers[name], starts = node.HandleMessage, append(starts, node.Start)
	}
	for _, start := range starts {
		start()
	}
	for shard, load := range loads {
		claim := buildClaimCommand(shard, 1)
		claim.GetEpochClaim().Leader = load.node
		load.proposeCommand(b, claim)
	}
	requireNoError(context.Cause(process.Context()))
	return loads
}

// BenchmarkOrdering measures the time from a proposal until its node has applied it. One iteration is one
// block of each shard, on a 250 ms schedule. The orderers fsync to real disks. The network, the nodes' disks
// and proof verification cost nothing.
func BenchmarkOrdering(b *testing.B) {
	// At 30% cross-shard, these outboxes are those of 54,000, 1,020,000 and 5,000,000 transfers a second.
	for _, segmentCredits := range []int{1, 19, 93} {
		b.Run(fmt.Sprint("credits-per-segment=", segmentCredits), func(b *testing.B) {
			loads := startBenchmarkCluster(b, buildGenesis(benchmarkShards, 3*benchmarkShards))
			latencies := make([]time.Duration, b.N*benchmarkShards)
			var group sync.WaitGroup
			b.ResetTimer()
			startedAt := time.Now()
			for shard, load := range loads {
				group.Go(func() {
					outbox := load.buildOutbox(segmentCredits)
					for index := shard; index < len(latencies); index += benchmarkShards {
						time.Sleep(time.Until(startedAt.Add(time.Duration(index) * blockInterval / benchmarkShards)))
						latencies[index] = load.proposeCommand(b, load.buildBlock(outbox))
					}
				})
			}
			group.Wait()
			slices.Sort(latencies)
			for unit, percentile := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
				b.ReportMetric(latencies[(len(latencies)-1)*percentile/100].Seconds()*1000, unit)
			}
		})
	}
}

// BenchmarkMemory logs the live heap of one orderer as its chain grows, with the outboxes of 54,000 transfers a second.
// One iteration is the blocks of ten minutes, ordered without pauses. Without cgo, the heap includes Pebble's memory.
func BenchmarkMemory(b *testing.B) {
	genesis := buildGenesis(benchmarkShards, 1)
	genesis.Config.Orderers = genesis.Config.Orderers[:1]
	for _, placement := range genesis.GetConfig().GetPlacements() {
		placement.Replicas = []string{"node-1"}
	}
	loads := startBenchmarkCluster(b, genesis)
	var mebibytes []uint64
	for b.Loop() {
		var group sync.WaitGroup
		for _, load := range loads {
			group.Go(func() {
				outbox := load.buildOutbox(1)
				for range 10 * time.Minute / blockInterval {
					load.proposeCommand(b, load.buildBlock(outbox))
				}
			})
		}
		group.Wait()
		runtime.GC()
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		mebibytes = append(mebibytes, statistics.HeapAlloc>>20)
	}
	b.Log("live MiB after each iteration:", mebibytes)
}
