package daemon

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	defaultTimerSlack = 50 * time.Microsecond
	// timerSlack is how late the kernel may end a thread's sleep. Go's timers already have a resolution of 1 ms.
	timerSlack = time.Millisecond
)

// RestartWithTimerSlack executes the program again, under the same process ID, with a timer slack of timerSlack. While any
// goroutine runs, the Go runtime's monitor thread sleeps for 20 µs at a time, and those wakeups were an eighth of the
// CPU time of nodes and orderers: see journal/cpu-at-the-peak.md. That thread has the slack that the process started with.
//
// It returns if the slack is not the kernel's default, or on an error, which costs only CPU time. Call it from an init
// function: those run on the first thread, which alone has the parent-death signal, and before any signal is handled.
func RestartWithTimerSlack() {
	path, err := os.Executable()
	if err != nil || getTimerSlack() != defaultTimerSlack {
		return
	}
	if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil && getTimerSlack() == timerSlack {
		_ = unix.Exec(path, os.Args, os.Environ())
	}
}

func getTimerSlack() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(nanoseconds)
}
