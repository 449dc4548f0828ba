package store

import (
	"cmp"
	"context"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

type wallClockLoop struct{ eventloop.Loop }

func (wallClockLoop) Now() time.Time { return time.Now() }

func TestPacerTakesAQuarterOfItsCoreUnlessBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pageTime, pageCount = 10 * time.Microsecond, 20_000
		s := &Store{content: &content{options: Options{Loop: wallClockLoop{}}}}
		s.jobs = newJobGroup(&s.options)
		for isBehind, expected := range map[bool]time.Duration{false: 4 * pageCount * pageTime, true: pageCount * pageTime} {
			pace, start := s.newPacer(func() bool { return isBehind }), time.Now()
			for range pageCount {
				time.Sleep(pageTime)
				requireNoError(t, pace())
			}
			if elapsed := time.Since(start); elapsed > expected || elapsed < expected*9/10 {
				t.Errorf("with isBehind %v the job took %v, expected %v", isBehind, elapsed, expected)
			}
		}
	})
}

// BenchmarkBlocksDuringMerge measures b.N blocks of 2,000 transfers, each checked, saved and committed after a pause of
// 5 ms: alone, and while 32 million entries are merged over and over.
//
//	go test ./internal/shard/store -run '^$' -bench BlocksDuringMerge -benchtime 500x -cpu 1,2
func BenchmarkBlocksDuringMerge(b *testing.B) {
	const tableCount, tableEntries = 4, 8 << 20
	r := newReplicaBenchmark(b, 625_000, 100)
	options := index.Options{FS: vfs.Default, Directory: b.TempDir(), Name: "merged", HasFilter: true, MemtableEntries: tableEntries}
	tree, err := index.Open(options, nil, index.Cold{})
	requireNoError(b, err)
	var tables []index.TableInfo
	for number := range uint64(tableCount) {
		entries := make([]index.Entry, tableEntries)
		for position := range entries {
			entries[position] = index.Entry{Key: index.HashedKeyBit | r.random.Uint64(), Number: number + 1, Values: [2]uint64{r.random.Uint64N(1 << 32), r.random.Uint64N(1 << 32)}}
		}
		tree.AddEntries(entries)
		tree.FreezeMemtable()
		edit, err := tree.FlushMemtable(new([]index.Entry))
		requireNoError(b, err)
		tables = tree.ApplyEdit(edit)
	}
	options.MemtableEntries = 0
	for _, mode := range []string{"none", "unpaced", "paced"} {
		b.Run(mode, func(b *testing.B) {
			blocks := r.buildBlocks(b.N)
			ctx, cancel := context.WithCancel(b.Context())
			pace, pageCounts := r.store.newPacer(func() bool { return mode == "unpaced" }), make(chan int)
			go func() {
				pageCount := 0
				for mode != "none" && ctx.Err() == nil {
					merged, _ := index.Open(options, tables, index.Cold{})
					_, _ = merged.MergeTables(index.LargeMerge, func() error { // The last one is cancelled.
						pageCount++
						return cmp.Or(ctx.Err(), pace())
					})
				}
				pageCounts <- pageCount
			}()
			start := time.Now()
			r.reportBlockLatency(b, blocks)
			cancel()
			b.ReportMetric(float64(<-pageCounts)*128/1e6/time.Since(start).Seconds(), "merged-M-entries/s")
		})
	}
	r.runOnLoop(r.store.Close)
}

// BenchmarkBlocksDuringSnapshot is BenchmarkBlocksDuringMerge for snapshots of a shard of 15.6 million accounts, a 64th of a billion.
func BenchmarkBlocksDuringSnapshot(b *testing.B) {
	r := newReplicaBenchmark(b, 15_625_000, 100)
	r.storeTransfers(1, 2000) // Genesis has no snapshot.
	for _, mode := range []string{"none", "snapshots"} {
		b.Run(mode, func(b *testing.B) {
			blocks := r.buildBlocks(b.N)
			ctx, cancel := context.WithCancel(b.Context())
			var snapshots sync.WaitGroup
			snapshots.Go(func() {
				for start, count := time.Now(), 1.0; mode != "none" && ctx.Err() == nil; count++ {
					info, err := r.store.writeSnapshot()
					if err = cmp.Or(err, os.Remove(r.store.catalog.getPath(info.formatName()))); err != nil {
						b.Error(err)
					}
					b.ReportMetric(time.Since(start).Seconds()/count, "s/snapshot")
				}
			})
			r.reportBlockLatency(b, blocks)
			cancel()
			snapshots.Wait()
		})
	}
	r.runOnLoop(r.store.Close)
}

func (r *replicaBenchmark) buildBlocks(count int) []testBlock {
	blocks := make([]testBlock, count)
	for position := range blocks {
		blocks[position] = r.buildBlock(2000)
	}
	return blocks
}

func (r *replicaBenchmark) reportBlockLatency(b *testing.B, blocks []testBlock) {
	durations := make([]time.Duration, len(blocks))
	for position := range blocks {
		due := time.Now().Add(5 * time.Millisecond)
		time.Sleep(time.Until(due))
		r.runOnLoop(func(done func()) { r.storeBlock(&blocks[position], done) })
		durations[position] = time.Since(due)
	}
	slices.Sort(durations)
	for unit, quantile := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(durations[int(quantile*float64(len(blocks)-1))].Seconds()*1000, unit)
	}
	b.ReportMetric(0, "ns/op")
}
