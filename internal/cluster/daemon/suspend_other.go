//go:build !linux

package daemon

import "time"

// readSuspendedTime returns 0, since only Linux has CLOCK_BOOTTIME.
func readSuspendedTime() time.Duration { return 0 }
