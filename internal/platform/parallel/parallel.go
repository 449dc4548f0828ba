// Package parallel overlaps blocking calls.
package parallel

import (
	"cmp"
	"sync"
	"sync/atomic"
)

// ForEach calls work with each index below count, at most limit at a time. It returns the error of the lowest index, so
// its result does not depend on scheduling. Calls above that index may be left out.
//
// Each worker starts the next one, so their number grows only while calls block or cores are idle. Nested calls on a
// saturated machine would otherwise queue thousands of goroutines ahead of the heartbeats.
func ForEach(count, limit int, work func(index int) error) (err error) {
	if count <= 1 || limit == 1 {
		for index := 0; index < count && err == nil; index++ {
			err = work(index)
		}
		return err
	}
	var workers sync.WaitGroup
	var takenCount atomic.Int64
	errs := make([]error, count)
	var runWorker func(workerCount int)
	runWorker = func(workerCount int) {
		index := int(takenCount.Add(1)) - 1
		if index+1 < count && workerCount != limit {
			workers.Go(func() { runWorker(workerCount + 1) })
		}
		for ; index < count; index = int(takenCount.Add(1)) - 1 {
			errs[index] = work(index)
		}
	}
	runWorker(1)
	workers.Wait()
	return cmp.Or(errs...)
}
