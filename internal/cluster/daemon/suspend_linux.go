package daemon

import (
	"time"

	"golang.org/x/sys/unix"
)

// readSuspendedTime returns the time for which the machine has been suspended since it booted. A delay between the two
// system calls can only lower the result.
func readSuspendedTime() time.Duration {
	var boot, monotonic unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot) // It fails only for invalid arguments.
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic)
	return time.Duration(boot.Nano() - monotonic.Nano())
}
