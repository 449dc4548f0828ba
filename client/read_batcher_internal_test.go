package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestMergedReadWaitsForNoDistantRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip, readCount = 60 * time.Millisecond, 1000
		var requestCount atomic.Int64
		batcher := &readBatcher[int, int]{readAll: func(_ context.Context, queries ...int) ([]int, error) {
			requestCount.Add(1)
			time.Sleep(roundTrip)
			return queries, nil
		}}
		queue := new(readQueue[int, int])
		var callers sync.WaitGroup
		for index := range readCount {
			time.Sleep(200 * time.Microsecond)
			callers.Go(func() {
				read, startTime := &singleRead[int, int]{query: index, done: make(chan struct{})}, time.Now()
				batcher.enqueueRead(queue, read)
				<-read.done
				if read.result != index || time.Since(startTime) > roundTrip+maxMergeDelay {
					t.Errorf("read %d gave %d after %v, expected at most %v", index, read.result, time.Since(startTime), roundTrip+maxMergeDelay)
				}
			})
		}
		callers.Wait()
		if requestCount.Load() > readCount/10 {
			t.Errorf("%d reads took %d requests, expected at most a tenth as many", readCount, requestCount.Load())
		}
	})
}
