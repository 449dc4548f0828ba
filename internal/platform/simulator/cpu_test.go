package simulator

import (
	"testing"
	"time"
)

// measureWorkTime returns the time in which four loops complete 100 tasks of 1 ms each.
func measureWorkTime(configure func(*Process)) time.Duration {
	const loopCount, tasksPerLoop = 4, 100
	scheduler := NewScheduler(1)
	process, completedCount := scheduler.NewProcess(), 0
	configure(process)
	for range loopCount {
		loop := process.NewLoop("worker")
		for range tasksPerLoop {
			loop.Post(func() {
				loop.RecordWork(int(time.Millisecond / workUnitTime))
				completedCount++
			})
		}
	}
	scheduler.RunUntil(time.Minute, func() bool { return completedCount == loopCount*tasksPerLoop })
	return scheduler.Now()
}

func TestSharedCoresAndStallsLimitThroughput(t *testing.T) {
	for name, test := range map[string]struct {
		configure func(*Process)
		expected  time.Duration
	}{
		"a core for each loop": {func(*Process) {}, 100 * time.Millisecond},
		"two cores":            {func(p *Process) { p.CoreCount = 2 }, 200 * time.Millisecond},
		"one core for a quarter of the time": {func(p *Process) {
			p.CoreCount = 1
			p.SetStallCycle(75*time.Millisecond, 25*time.Millisecond)
		}, 1600 * time.Millisecond},
		"an ended stall cycle": {func(p *Process) {
			p.SetStallCycle(time.Second, time.Millisecond)
			p.SetStallCycle(0, 0)
		}, 100 * time.Millisecond},
	} {
		if actual := measureWorkTime(test.configure); actual < test.expected*9/10 || actual > test.expected*11/10 {
			t.Errorf("%s: the tasks took %v, expected about %v", name, actual, test.expected)
		}
	}
}
