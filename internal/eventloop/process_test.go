package eventloop

import (
	"sync"
	"testing"
	"testing/synctest"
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
		blocked, other := process.NewLoop("blocked").(*goroutineLoop), process.NewLoop("other").(*goroutineLoop)
		taskCount := 0
		blocked.queueTask(func() { <-t.Context().Done() })
		other.queueTask(func() { taskCount++ })
		process.groupedLoops = []*goroutineLoop{blocked, other}
		go process.runGroup()
		synctest.Wait()
		other.PostShort(func() { taskCount++ })
		if synctest.Wait(); taskCount != 2 {
			t.Errorf("%d tasks ran, expected 2", taskCount)
		}
	})
}
