package store

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// BenchmarkColdReplica stores b.N transfers with random IDs. It then measures Open, the duplicate check of the
// first block and the cost of further writes, each with the store's files cached and evicted.
//
//	go test ./internal/shard/store -run '^$' -bench ColdReplica -benchtime 16000000x
func BenchmarkColdReplica(b *testing.B) {
	const blockTransfers, furtherTransfers = 4000, 400_000
	for _, accountCount := range []uint64{625_000, 6_250_000} {
		b.Run(fmt.Sprintf("accounts=%d", accountCount), func(b *testing.B) {
			r := newReplicaBenchmark(b, accountCount, 100)
			r.measureWrites("fill-", b.N, blockTransfers)
			for _, prefix := range []string{"warm-", "cold-"} {
				b.ReportMetric(r.reopenStore(prefix == "cold-").Seconds()*1000, prefix+"open-ms")
			}
			r.runOnLoop(r.store.Close)
			r.measureFiles()
			r.openStore()
			for _, prefix := range []string{"cold-", "warm-"} {
				r.reopenStore(prefix == "cold-")
				before := r.readUsage()
				r.storeTransfers(blockTransfers, blockTransfers)
				b.ReportMetric(r.lookupTime.Seconds()*1000, prefix+"first-check-ms")
				b.ReportMetric(float64(r.readUsage().Inblock-before.Inblock)*512/(1<<20), prefix+"first-read-MiB")
				firstNumber := r.number
				r.measureWrites(prefix, min(b.N, furtherTransfers), blockTransfers)
				// A rare merge of the whole ID index dominates the write cost of a short measurement.
				tables := r.store.catalog.getManifest().Tables[idTree]
				if position := slices.IndexFunc(tables, func(table index.TableInfo) bool { return table.LastNumber > firstNumber }); position >= 0 {
					b.ReportMetric(float64(tables[position].EntryCount), prefix+"largest-new-table")
				}
			}
			r.runOnLoop(r.store.Close)
			b.ReportMetric(0, "ns/op")
		})
	}
}

// reopenStore returns the duration of Open with none or all of the store's files in the page cache.
func (r *replicaBenchmark) reopenStore(isCold bool) time.Duration {
	r.runOnLoop(r.store.Close)
	r.store = nil
	runtime.GC()
	time.Sleep(200 * time.Millisecond) // The kernel evicts no mapped page, and a cleanup unmaps the tables.
	paths, err := filepath.Glob(filepath.Join(r.options.Directory, "*"))
	requireNoError(r.b, err)
	for _, path := range paths {
		if !isCold {
			_, err := os.ReadFile(path)
			requireNoError(r.b, err)
			continue
		}
		file, err := os.Open(path)
		requireNoError(r.b, err)
		requireNoError(r.b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		requireNoError(r.b, file.Close())
	}
	return r.openStore()
}

// BenchmarkSaveBodyDuringScrub measures b.N small bodies, each with its own fsync, alternately without a scrub
// and with one at a whole node's rate.
func BenchmarkSaveBodyDuringScrub(b *testing.B) {
	r := newReplicaBenchmark(b, 625_000, 0)
	r.storeTransfers(1_000_000, 4000)
	r.options.Tuning = Tuning{ScrubBytesPerSecond: defaultNodeScrubRate}
	for _, r.options.Tuning.ScrubInterval = range slices.Repeat([]time.Duration{time.Hour, time.Millisecond}, 4) {
		b.Run(fmt.Sprintf("interval=%v", r.options.Tuning.ScrubInterval), func(b *testing.B) {
			r.reopenStore(false)
			var durations []time.Duration
			before := r.readUsage()
			for b.Loop() {
				next := r.buildBlock(20)
				start := time.Now()
				r.runOnLoop(func(done func()) { r.store.SaveBody(next.entry.Header.BodyHash, next.encoded, done) })
				durations = append(durations, time.Since(start))
			}
			slices.Sort(durations)
			b.ReportMetric(durations[b.N/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(durations[b.N*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(float64(r.readUsage().Inblock-before.Inblock)*512/(1<<20)/b.Elapsed().Seconds(), "device-read-MiB/s")
		})
	}
	r.runOnLoop(r.store.Close)
}
