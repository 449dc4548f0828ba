package store

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
)

// BenchmarkReplica runs b.N transfers through one replica on a real disk, and then measures reads and Open.
// For one shard's share of a billion transfers:
//
//	go test ./internal/shard/store -run '^$' -bench BenchmarkReplica -benchtime 16000000x
func BenchmarkReplica(b *testing.B) {
	for _, setting := range []struct{ accountCount, blockTransfers, randomIDPercent int }{
		{625_000, 4000, 0}, {625_000, 4000, 100}, {625_000, 230, 0}, {625_000, 1150, 0}, {6_250_000, 4000, 0},
	} {
		b.Run(fmt.Sprintf("accounts=%d,block=%d,random=%d", setting.accountCount, setting.blockTransfers, setting.randomIDPercent), func(b *testing.B) {
			r := newReplicaBenchmark(b, uint64(setting.accountCount), setting.randomIDPercent)
			r.measureWrites("", b.N, setting.blockTransfers)
			r.measureReads()
			r.runOnLoop(r.store.Close)
			r.measureFiles()
			b.ReportMetric(float64(r.openStore().Milliseconds()), "open-ms")
			r.runOnLoop(r.store.Close)
			b.ReportMetric(0, "ns/op")
		})
	}
}

// requestKeys is one shard's part of a request with 1,000 transfers.
const requestKeys = 16

type replicaBenchmark struct {
	*generator
	b           *testing.B
	options     Options
	store       *Store
	keyBuffer   []block.Key
	sampledKeys []block.Key
	commitTimes []time.Duration
	lookupTime  time.Duration
}

func newReplicaBenchmark(b *testing.B, accountCount uint64, randomIDPercent int) *replicaBenchmark {
	r := &replicaBenchmark{b: b, generator: newGenerator(1, accountCount, randomIDPercent)}
	r.upgradeNumber = 1
	r.options = Options{
		FS: vfs.Default, Directory: filepath.Join(b.TempDir(), "shard"), Loop: eventloop.NewProcess(b.Context()).NewLoop("shard"),
		ChainID: testChainID, Shard: testShard, ShardCount: testShardCount, LoadGenesis: r.loadGenesis,
	}
	r.openStore()
	return r
}

func (r *replicaBenchmark) openStore() time.Duration {
	start := time.Now()
	opened, err := Open(r.options)
	requireNoError(r.b, err)
	r.store = opened
	return time.Since(start)
}

func (r *replicaBenchmark) runOnLoop(task func(done func())) {
	finished := make(chan struct{})
	r.options.Loop.Post(func() { task(func() { close(finished) }) })
	<-finished
}

func (r *replicaBenchmark) readUsage() (usage syscall.Rusage) {
	requireNoError(r.b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage
}

func (r *replicaBenchmark) readCPUTime() time.Duration {
	usage := r.readUsage()
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// storeTransfers alternates between building blocks, which is not counted, and storing them. The process's
// CPU time includes the kernel, the garbage collector, flushes, merges and snapshots.
func (r *replicaBenchmark) storeTransfers(minCount, blockTransfers int) (transferCount int, cpuTime time.Duration) {
	const roundTransfers = 200_000
	r.commitTimes, r.lookupTime = nil, 0
	for transferCount < minCount {
		var blocks []testBlock
		for end := min(transferCount+roundTransfers, minCount); transferCount < end; transferCount += blockTransfers {
			blocks = append(blocks, r.buildBlock(blockTransfers))
		}
		start := r.readCPUTime()
		r.runOnLoop(func(done func()) { r.storeBlocks(blocks, done) })
		cpuTime += r.readCPUTime() - start
	}
	return transferCount, cpuTime
}

// measureWrites reports the costs of storeTransfers in units that start with prefix.
func (r *replicaBenchmark) measureWrites(prefix string, minCount, blockTransfers int) {
	transferCount, cpuTime := r.storeTransfers(minCount, blockTransfers)
	slices.Sort(r.commitTimes)
	r.b.ReportMetric(float64(cpuTime-r.lookupTime)/float64(transferCount), prefix+"write-cpu-ns/transfer")
	r.b.ReportMetric(float64(r.lookupTime)/float64(transferCount), prefix+"miss-ns/transfer")
	r.b.ReportMetric(r.commitTimes[len(r.commitTimes)/2].Seconds()*1000, prefix+"commit-p50-ms")
	r.b.ReportMetric(r.commitTimes[len(r.commitTimes)*99/100].Seconds()*1000, prefix+"commit-p99-ms")
	r.b.ReportMetric(slices.Max(r.commitTimes).Seconds()*1000, prefix+"commit-max-ms")
}

// storeBlocks looks for duplicates of each block's operations, saves it and commits it. It lets each flush
// finish, as it does at any real block rate, and ends when no background job is left.
func (r *replicaBenchmark) storeBlocks(blocks []testBlock, done func()) {
	if r.store.flush.phase != flushIdle || len(blocks) == 0 && r.store.jobs.runningCount > 0 {
		r.options.Loop.AfterFunc(5*time.Millisecond, func() { r.storeBlocks(blocks, done) })
		return
	}
	if len(blocks) == 0 {
		done()
		return
	}
	r.storeBlock(&blocks[0], func() { r.storeBlocks(blocks[1:], done) })
}

func (r *replicaBenchmark) storeBlock(next *testBlock, done func()) {
	keys := r.keyBuffer[:0]
	for index := range next.body.Operations {
		keys = append(keys, next.body.Operations[index].Key())
	}
	r.keyBuffer, r.sampledKeys = keys, append(r.sampledKeys, keys[:len(keys)/100]...)
	start := time.Now()
	for request := range slices.Chunk(keys, requestKeys) {
		if err := r.store.FindRecords(request, func(int, Record) { r.b.Error("found a new key") }); err != nil {
			r.b.Error(err)
		}
	}
	r.lookupTime += time.Since(start)
	r.store.SaveBody(next.entry.Header.BodyHash, next.encoded, func() {
		start := time.Now()
		if err := r.store.Commit(&next.entry, nil); err != nil {
			r.b.Error(err)
		}
		r.commitTimes = append(r.commitTimes, time.Since(start))
		done()
	})
}

func (r *replicaBenchmark) measureReads() {
	const readCount = 50_000
	tipNumber := r.store.Tip().Header.Number
	measure := func(unit string, read func() error) {
		start := time.Now()
		for range readCount {
			if err := read(); err != nil {
				r.b.Fatal(err)
			}
		}
		r.b.ReportMetric(float64(time.Since(start))/readCount, unit)
	}
	findKey := func(keys []block.Key) error {
		result := ErrNotFound
		err := r.store.FindRecords(keys[r.random.IntN(len(keys)):][:1], func(int, Record) { result = nil })
		return cmp.Or(err, result)
	}
	getAccount := func(number block.Number) error {
		_, err := r.store.GetAccountsAt([]uint64{r.random.Uint64N(r.accountCount)}, number)
		return err
	}
	measure("recent-hit-ns", func() error { return findKey(r.sampledKeys[max(0, len(r.sampledKeys)-200):]) })
	measure("old-hit-ns", func() error { return findKey(r.sampledKeys) })
	measure("recent-balance-ns", func() error { return getAccount(tipNumber - 1) })
	measure("old-balance-ns", func() error { return getAccount(block.Number(r.random.Uint64N(uint64(tipNumber)))) })
	measure("list-20-ns", func() error {
		_, err := r.store.ListAccountBlocks(r.random.Uint64N(r.accountCount), BlockRange{Last: tipNumber, IsDescending: true, Limit: 20})
		return err
	})
}

func (r *replicaBenchmark) measureFiles() {
	var size int64
	requireNoError(r.b, filepath.Walk(filepath.Dir(r.options.Directory), func(_ string, info os.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return err
	}))
	r.b.ReportMetric(float64(size)/float64(r.b.N), "disk-B/transfer")
	measureHeap := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The second collection empties the pools, which all stores share.
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc) / (1 << 20)
	}
	withStore := measureHeap()
	r.store = nil
	r.b.ReportMetric(withStore-measureHeap(), "heap-MiB")
}
