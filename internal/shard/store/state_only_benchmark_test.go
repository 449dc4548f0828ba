package store

import (
	"fmt"
	"testing"
	"time"
)

// BenchmarkNewReplica stores b.N transfers, and then measures how long a new replica on the same disk takes to reach the tip, and
// the bytes that a network would carry. It has no network and no pacing.
//
//	go test ./internal/shard/store -run '^$' -bench BenchmarkNewReplica -benchtime 16000000x
func BenchmarkNewReplica(b *testing.B) {
	for _, accountCount := range []uint64{625_000, 15_625_000} {
		b.Run(fmt.Sprint("accounts=", accountCount), func(b *testing.B) {
			source := newReplicaBenchmark(b, accountCount, 0)
			source.store.options.Tuning.StateFirstBytes = 1
			source.storeTransfers(b.N, 4000)
			for range 3 {
				source.measureCopy("whole", source.store.CreateFileSet)
				source.measureCopy("state-first", source.store.CreateStateFirstFileSet)
			}
			source.runOnLoop(source.store.Close)
			b.ReportMetric(0, "ns/op")
		})
	}
}

func (r *replicaBenchmark) measureCopy(name string, createFileSet func(func(*FileSet, error))) {
	target := &replicaBenchmark{b: r.b, options: r.options}
	target.options.Directory += "-copy"
	start := time.Now()
	var fileSet *FileSet
	var err error
	r.runOnLoop(func(done func()) {
		createFileSet(func(created *FileSet, createErr error) {
			fileSet, err = created, createErr
			done()
		})
	})
	requireNoError(r.b, err)
	byteCount := target.installFiles(fileSet)
	fileSet.Release()
	target.openStore()
	byteCount += target.replayBlocks(r.store)
	duration := time.Since(start)
	if state, tip := target.store.CloneState(); tip != r.store.Tip() || state.ComputeRoot() != tip.Header.NewRoot {
		r.b.Fatalf("the copy ends at block %d with root %v, expected %+v", tip.Header.Number, state.ComputeRoot(), r.store.Tip())
	}
	r.b.Logf("%s: %d transfers, %v, %d MB, files up to block %d of %d", name, r.b.N, duration.Round(time.Millisecond), byteCount/1e6,
		fileSet.Tip.Header.Number, r.store.Tip().Header.Number)
	target.runOnLoop(target.store.Close)
	requireNoError(r.b, Remove(target.options.FS, target.options.Directory))
}

func (r *replicaBenchmark) installFiles(fileSet *FileSet) (byteCount int64) {
	installer, err := NewInstaller(r.options.FS, r.options.Directory)
	requireNoError(r.b, err)
	buffer := make([]byte, 512<<10)
	for _, file := range fileSet.Files {
		for offset := int64(0); offset == 0 || offset < file.Size; offset += int64(len(buffer)) {
			chunk := buffer[:min(int64(len(buffer)), file.Size-offset)]
			_, err := fileSet.ReadAt(file.Name, chunk, offset)
			requireNoError(r.b, err)
			requireNoError(r.b, installer.Append(file.Name, chunk))
		}
		byteCount += file.Size
	}
	requireNoError(r.b, installer.Finish())
	return byteCount
}

// replayBlocks saves and commits the later blocks of source, with one fsync for each.
func (r *replicaBenchmark) replayBlocks(source *Store) (byteCount int64) {
	for number := r.store.Tip().Header.Number + 1; number <= source.Tip().Header.Number; number++ {
		entry, body, err := source.ReadBlock(number)
		requireNoError(r.b, err)
		r.runOnLoop(func(done func()) {
			r.store.SaveBody(entry.Header.BodyHash, body, func() {
				err = r.store.CommitEncoded(&entry, nil, body)
				done()
			})
		})
		requireNoError(r.b, err)
		byteCount += int64(len(body))
	}
	return byteCount
}
