// Package longhistory measures what the length of the history costs a node. journal/cold-history.md has the figures.
package longhistory

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

const (
	requestLatency = 20 * time.Millisecond
	// sampleCount moments of the history are read again once they are cold.
	sampleCount = 20
	// usageSnapshots is the number of snapshots, up to each tenth of the run, over which the usage is averaged.
	usageSnapshots = 8
)

// BenchmarkLongHistory runs b.N transfers through two shards, and reports their usage after a tenth and at the end. It
// then compares cold answers with those from before they moved. 200 million transfers need 20 GB:
//
//	go test ./test/longhistory -run '^$' -bench LongHistory/ordered -benchtime 200000000x -timeout 2h
//
// The deep variant has as many snapshots as a year at 15,000 transfers/s once b.N is 1,880,000.
func BenchmarkLongHistory(b *testing.B) {
	ordered := settings{accountCount: 625_000, blockTransfers: 1000, snapshotChunks: 156, windowSnapshots: 3}
	random := ordered
	random.hasRandomIDs = true
	b.Run("ordered", func(b *testing.B) { measureHistory(b, ordered) })
	b.Run("random", func(b *testing.B) { measureHistory(b, random) })
	b.Run("deep", func(b *testing.B) {
		measureHistory(b, settings{accountCount: 2000, blockTransfers: 20, snapshotChunks: 1, windowSnapshots: 100})
	})
}

// sample is a query with the answer that it had while its blocks were local.
type sample struct {
	kind     string
	height   block.Height
	request  *wire.ShardQuery
	expected *wire.ShardAnswer
}

func measureHistory(b *testing.B, chosen settings) {
	snapshotCount := b.N / (chosen.snapshotChunks * roundsPerChunk * shardCount * chosen.blockTransfers)
	if snapshotCount <= chosen.windowSnapshots {
		return // The testing package starts with b.N = 1.
	}
	l := newLedger(b, chosen)
	var samples []sample
	var usages []usage
	for snapshot := 1; snapshot <= snapshotCount; snapshot++ {
		var operation *block.Operation
		for range l.snapshotChunks {
			operation = l.appendChunk()
		}
		l.takeSnapshot()
		if snapshot%max(1, snapshotCount/sampleCount) == 0 && snapshot < snapshotCount-l.windowSnapshots {
			samples = append(samples, l.createSamples(operation)...)
		}
		tenth := max(1, snapshotCount/10)
		if remaining := (tenth - snapshot%tenth) % tenth; remaining < usageSnapshots {
			usages = append(usages, l.measureUsage())
			if remaining == 0 {
				fmt.Printf("%d transfers, per replica: %s\n", l.transferCount, formatUsage(usages))
				usages = nil
			}
		}
	}
	l.measureColdReads(samples)
	l.measureInstallation()
	_, locationBytes := measureDirectory(l.objects.String())
	b.ReportMetric(float64(locationBytes)/float64(l.transferCount), "location-B/transfer")
	b.ReportMetric(0, "ns/op")
	for _, s := range l.shards {
		requireNoError(b, s.runOnLoop(func(done func(error)) { s.store.Close(func() { done(nil) }) }))
	}
}

func (l *ledger) createSamples(operation *block.Operation) []sample {
	key, merchant := query.EncodeKey(operation.Key()), block.NewAccountID(0, 1, shardCount)
	newStatement := func(account block.AccountID) *wire.ShardQuery {
		return &wire.ShardQuery{Query: &wire.ShardQuery_Statement{Statement: &wire.StatementQuery{Account: uint64(account), Limit: 100, Descending: true}}}
	}
	samples := []sample{
		{kind: "receipt", request: &wire.ShardQuery{Query: &wire.ShardQuery_Payments{Payments: key}}},
		{kind: "evidence", request: &wire.ShardQuery{Query: &wire.ShardQuery_OperationPath{OperationPath: key}}},
		{kind: "wallet-statement", height: l.tip.Height, request: newStatement(operation.From)},
		{kind: "merchant-statement", height: l.tip.Height, request: newStatement(merchant)},
		{kind: "balance", height: l.tip.Height, request: &wire.ShardQuery{Query: &wire.ShardQuery_Accounts{
			Accounts: &wire.AccountsQuery{Indexes: []uint64{operation.From.Index(shardCount)}},
		}}},
	}
	for index := range samples {
		var err error
		samples[index].expected, err = l.answerQuery(l.b.Context(), l.tip.Height, samples[index].request)
		requireNoError(l.b, err)
	}
	return samples
}

// slowObjects adds requestLatency to each read.
type slowObjects struct{ objectstore.Store }

func (s slowObjects) ReadObject(ctx context.Context, name string) ([]byte, error) {
	time.Sleep(requestLatency)
	return s.Store.ReadObject(ctx, name)
}

func (s slowObjects) ReadRange(ctx context.Context, name string, offset int64, size int) ([]byte, error) {
	time.Sleep(requestLatency)
	return s.Store.ReadRange(ctx, name, offset, size)
}

// resetReader gives the stores a slow location and an empty cache.
func (l *ledger) resetReader() {
	l.reader.Reader = location.NewReader(func(string) (objectstore.Store, error) { return slowObjects{l.objects}, nil }, location.DefaultCacheBytes)
	l.reader.SetConfig(l.getConfig().GetHistory())
}

func (l *ledger) measureColdReads(samples []sample) {
	time.Sleep(5 * time.Second) // The stores finish deleting, and so stop using the reader.
	times := map[string][]time.Duration{}
	for _, next := range samples {
		l.resetReader()
		height, start := next.height, time.Now()
		if height == 0 {
			height = l.tip.Height
		}
		answer, err := l.answerQuery(l.b.Context(), height, next.request)
		times[next.kind] = append(times[next.kind], time.Since(start))
		requireNoError(l.b, err)
		if !proto.Equal(answer, next.expected) || proto.Size(answer) == 0 {
			l.b.Fatalf("the cold answer to %v is %v, expected %v", next.request, answer, next.expected)
		}
	}
	for kind, sorted := range times {
		slices.Sort(sorted)
		l.b.ReportMetric(float64(sorted[len(sorted)/2].Milliseconds()), kind+"-p50-ms")
		l.b.ReportMetric(float64(slices.Max(sorted).Milliseconds()), kind+"-max-ms")
	}
}

func (l *ledger) measureInstallation() {
	l.resetReader()
	options, start := l.shards[0].options, time.Now()
	options.Directory = filepath.Join(l.b.TempDir(), "installed")
	requireNoError(l.b, store.InstallSnapshot(l.b.Context(), options, l.getConfig().GetHistory().GetSnapshot().GetShards()[0]))
	l.b.ReportMetric(time.Since(start).Seconds(), "install-s")
}

// usage is that of all shards.
type usage struct{ diskBytes, fileCount, mappingCount, openFileCount, heapBytes int }

func measureDirectory(directory string) (fileCount, size int) {
	// The stores delete files meanwhile, so errors are expected.
	_ = filepath.Walk(directory, func(_ string, info os.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			fileCount, size = fileCount+1, size+int(info.Size())
		}
		return nil
	})
	return fileCount, size
}

func (l *ledger) measureUsage() (measured usage) {
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&memory)
	mappings, err := os.ReadFile("/proc/self/maps")
	requireNoError(l.b, err)
	openFiles, err := os.ReadDir("/proc/self/fd")
	requireNoError(l.b, err)
	measured.heapBytes, measured.openFileCount = int(memory.HeapAlloc), len(openFiles)
	for _, s := range l.shards {
		fileCount, size := measureDirectory(s.options.Directory)
		measured.fileCount, measured.diskBytes = measured.fileCount+fileCount, measured.diskBytes+size
		measured.mappingCount += strings.Count(string(mappings), s.options.Directory)
	}
	return measured
}

func formatUsage(usages []usage) string {
	var sum usage
	maxDiskBytes, count := 0, len(usages)
	for _, next := range usages {
		sum = usage{sum.diskBytes + next.diskBytes, sum.fileCount + next.fileCount, sum.mappingCount + next.mappingCount, sum.openFileCount + next.openFileCount, sum.heapBytes + next.heapBytes}
		maxDiskBytes = max(maxDiskBytes, next.diskBytes)
	}
	return fmt.Sprintf("%.0f MB (at most %.0f) in %d files, %d mappings; process: %d open files, %d MiB of heap",
		float64(sum.diskBytes)/1e6/float64(count*shardCount), float64(maxDiskBytes)/1e6/shardCount, sum.fileCount/count/shardCount,
		sum.mappingCount/count/shardCount, sum.openFileCount/count, sum.heapBytes/count>>20)
}
