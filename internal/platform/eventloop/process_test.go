package eventloop

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestTasksRunOneAtATimeInOrder(t *testing.T) {
	const loopCount, producerCount, taskCount = 4, 4, 2000
	process := NewProcess(t.Context())
	var tasks sync.WaitGroup
	tasks.Add(loopCount * producerCount * taskCount)
	var totals [loopCount]int
	for index := range totals {
		loop := process.NewLoop("test")
		for range producerCount {
			go func() {
				expected := 0
				for sequence := range taskCount {
					[]func(func()){loop.Post, loop.PostShort, loop.PostShort}[sequence%3](func() {
						if sequence != expected {
							t.Errorf("task %d ran, expected task %d", sequence, expected)
						}
						expected++
						totals[index]++
						tasks.Done()
					})
				}
			}()
		}
	}
	tasks.Wait()
	for index, total := range totals {
		if total != producerCount*taskCount {
			t.Errorf("loop %d counted %d tasks, expected %d", index, total, producerCount*taskCount)
		}
	}
}

func TestNextTaskReleasesLoopBehindBlockedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		process := NewProcess(t.Context())
		blocked, other := process.NewLoop("test").(*goroutineLoop), process.NewLoop("test").(*goroutineLoop)
		taskCount := 0
		blocked.queueTask(func() { <-t.Context().Done() })
		other.queueTask(func() { taskCount++ })
		blocked.group.waitingLoops = []*goroutineLoop{blocked, other}
		go blocked.group.runWaitingLoops()
		synctest.Wait()
		other.PostShort(func() { taskCount++ })
		synctest.Wait()
		if taskCount != 2 {
			t.Errorf("%d tasks ran, expected 2", taskCount)
		}
	})
}

func TestRepeatRunsAtMultiplesOfItsInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, start := NewProcess(t.Context()).NewLoop("test"), time.Now()
		time.Sleep(3 * time.Millisecond)
		var offsets []time.Duration
		done := make(chan struct{})
		Repeat(loop, 10*time.Millisecond, func() bool {
			offsets = append(offsets, time.Since(start)/time.Millisecond)
			// The second run ends less than half an interval before the next multiple.
			time.Sleep(time.Duration(3*len(offsets)) * time.Millisecond)
			if len(offsets) == 3 {
				close(done)
			}
			return len(offsets) < 3
		})
		<-done
		if expected := []time.Duration{10, 20, 40}; !slices.Equal(offsets, expected) {
			t.Errorf("the task ran after %d ms, expected %d", offsets, expected)
		}
	})
}

func TestShortTaskDoesNotWaitForLoopOfAnotherName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		process := NewProcess(t.Context())
		blocked, hasRun := process.NewLoop("blocked").(*goroutineLoop), false
		blocked.group.waitingLoops = []*goroutineLoop{blocked}
		process.NewLoop("other").PostShort(func() { hasRun = true })
		synctest.Wait()
		if !hasRun {
			t.Error("the task did not run, expected it to get a worker of its own group")
		}
	})
}
