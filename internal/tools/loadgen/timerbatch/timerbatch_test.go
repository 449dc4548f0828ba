package timerbatch

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallbacksOfOneBatchRunInOrderAndNeverEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, startedAt := NewGroup(), time.Now()
		var order []int
		var timers []Timer
		for index := range 5 {
			delay := time.Second + time.Duration(4-index)*Resolution/5
			timers = append(timers, group.StartTimer(delay, func() {
				if elapsed := time.Since(startedAt); elapsed < delay || elapsed > delay+Resolution {
					t.Errorf("callback %d ran after %s, expected %s and at most %s more", index, elapsed, delay, Resolution)
				}
				order = append(order, index)
			}))
		}
		group.StopTimer(timers[2])
		time.Sleep(2 * time.Second)
		synctest.Wait()
		group.StopTimer(timers[0])
		if expected := []int{0, 1, 3, 4}; !slices.Equal(order, expected) || len(group.batches) != 0 {
			t.Errorf("callbacks %v ran and %d batches remain, expected %v and none", order, len(group.batches), expected)
		}
	})
}
