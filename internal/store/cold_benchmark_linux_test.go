package store

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// BenchmarkColdReplica stores b.N transfers with random IDs. It then measures Open, the duplicate check of the
// first block and the cost of further writes: first with the store's files cached, and then evicted.
//
//	go test ./internal/store -run '^$' -bench ColdReplica -benchtime 16000000x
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
			for _, prefix := range []string{"warm-", "cold-"} {
				r.reopenStore(prefix == "cold-")
				before := r.readUsage()
				r.storeTransfers(blockTransfers, blockTransfers)
				b.ReportMetric(r.lookupTime.Seconds()*1000, prefix+"first-check-ms")
				b.ReportMetric(float64(r.readUsage().Inblock-before.Inblock)*512/(1<<20), prefix+"first-read-MiB")
				r.measureWrites(prefix, min(b.N, furtherTransfers), blockTransfers)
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
	time.Sleep(200 * time.Millisecond) // The kernel evicts no mapped page, and a cleanup unmaps the runs.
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
