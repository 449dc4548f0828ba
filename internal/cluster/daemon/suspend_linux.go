package daemon

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxSuspendReadingAge limits the system calls of readSuspendedTime, which a leader calls for each forward.
const maxSuspendReadingAge = 10 * time.Millisecond

// suspendReading is a result of queryKernelClocks, with the clocks just before it.
type suspendReading struct {
	monotonicTime, wallTime time.Time
	suspendedTime           time.Duration
}

var lastSuspendReading atomic.Pointer[suspendReading]

// isCurrent reports whether neither clock has moved much since the reading. A suspend advances the wall clock.
func (r *suspendReading) isCurrent(monotonicTime, wallTime time.Time) bool {
	return r != nil && max(monotonicTime.Sub(r.monotonicTime), wallTime.Sub(r.wallTime).Abs()) < maxSuspendReadingAge
}

// readSuspendedTime returns the time for which the machine has been suspended since it booted, or less.
func readSuspendedTime() time.Duration {
	now, reading := time.Now(), lastSuspendReading.Load()
	if wallTime := now.Round(0); !reading.isCurrent(now, wallTime) {
		reading = &suspendReading{monotonicTime: now, wallTime: wallTime, suspendedTime: queryKernelClocks()}
		lastSuspendReading.Store(reading)
	}
	return reading.suspendedTime
}

// queryKernelClocks returns the suspended time. A delay between the two system calls can only lower the result.
func queryKernelClocks() time.Duration {
	var boot, monotonic unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot) // It fails only for invalid arguments.
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic)
	return time.Duration(boot.Nano() - monotonic.Nano())
}
