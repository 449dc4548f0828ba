// Package eventloop is the execution model of all protocol code: callbacks that run one at a time
// on a loop, which also supplies time and randomness. Production loops are goroutines. The
// simulation implements the same interfaces on one seeded scheduler.
package eventloop

import "time"

// MaxTaskWork limits what one task may pass to RecordWork: a few full blocks, or about 15 ms.
const MaxTaskWork = 4 * 8192

// Loop runs tasks one at a time. All methods are safe for concurrent use and never block.
type Loop interface {
	// Now returns a monotonic time, comparable among the loops of one process. Only differences
	// between its values have a meaning.
	Now() time.Time
	// WallTime returns the machine's calendar time, which may be wrong and may jump.
	WallTime() time.Time
	// Random returns a uniformly distributed number.
	Random() uint64
	// Post runs task on the loop. Tasks run in the order in which they were posted.
	Post(task func())
	// PostShort is Post for a task of a few microseconds. The idle loops of one name that get such tasks together run
	// one after another, which is cheaper than waking a thread for each. If one of the tasks blocks, each later
	// loop waits until its next Post or timer.
	PostShort(task func())
	// AfterFunc runs task on the loop after delay. Once cancel has been called on the loop, task
	// does not run.
	AfterFunc(delay time.Duration, task func()) (cancel func())
	// Go runs work off the loop, concurrently with other work, and then runs done on the loop.
	// done may be nil.
	Go(work, done func())
	// RecordWork declares that the running task has processed so many operations, credits or accounts. The simulation
	// charges time for them, and fails a task above MaxTaskWork.
	RecordWork(count int)
	// Fail stops the whole process because of err. It returns, but no further task starts.
	Fail(err error)
}

// Runtime creates the loops of one process.
type Runtime interface {
	NewLoop(name string) Loop
}

// NewElapsedClock returns a function that reads the time since this call. Its result is positive, so a message can use
// zero for an absent time.
func NewElapsedClock(loop Loop) func() time.Duration {
	startTime := loop.Now().Add(-time.Microsecond)
	return func() time.Duration { return loop.Now().Sub(startTime) }
}

// Repeat runs task on loop every interval, for as long as task returns true.
func Repeat(loop Loop, interval time.Duration, task func() bool) {
	loop.AfterFunc(ComputeTickDelay(loop.Now(), interval), func() {
		if task() {
			Repeat(loop, interval, task)
		}
	})
}

// ComputeTickDelay returns the time from now to the first multiple of interval that is at least half an interval away.
// Periodic tasks that use it share their wakeups, which cost more than most of the tasks do.
func ComputeTickDelay(now time.Time, interval time.Duration) time.Duration {
	delay := interval - time.Duration(now.UnixNano())%interval
	if delay < interval/2 {
		delay += interval
	}
	return delay
}
