package parallel

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallsThatDoNotBlockStartFewGoroutines(t *testing.T) {
	const limit = 128
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	initialCount := runtime.NumGoroutine()
	var isExceeded atomic.Bool
	_ = ForEach(2*limit, limit, func(int) error { // No call fails.
		if runtime.NumGoroutine()-initialCount > limit/2 {
			isExceeded.Store(true)
		}
		return nil
	})
	if isExceeded.Load() {
		t.Errorf("more than %d goroutines have waited for one core", limit/2)
	}
}

func TestCallsThatBlockOverlapUpToTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, roundCount = 128, 3
		startTime := time.Now()
		err := ForEach(roundCount*limit, limit, func(int) error { time.Sleep(time.Second); return nil })
		if elapsed := time.Since(startTime); err != nil || elapsed != roundCount*time.Second {
			t.Errorf("ForEach returned %v after %v, expected %d rounds of 1s", err, elapsed, roundCount)
		}
	})
}
