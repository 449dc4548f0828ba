package daemon

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

// workerNiceness lets requests, heartbeats and progress reports preempt a bound worker.
const workerNiceness = 10

// bindThread binds the calling goroutine to one core and lowers its priority, for the rest of its life. The thread
// stays locked, so it ends with the goroutine. coreIndex counts the cores that the process may use, and wraps around.
func bindThread(coreIndex int) error {
	runtime.LockOSThread()
	var allowed, selected unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return fmt.Errorf("get CPU affinity: %w", err)
	}
	selected.Set(findCPU(&allowed, coreIndex%allowed.Count()))
	if err := unix.SchedSetaffinity(0, &selected); err != nil {
		return fmt.Errorf("set CPU affinity: %w", err)
	}
	// On Linux both calls apply to the calling thread, and the first returns 20 minus its nice value.
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err == nil {
		err = unix.Setpriority(unix.PRIO_PROCESS, 0, 20-priority+workerNiceness)
	}
	if err != nil {
		return fmt.Errorf("lower thread priority: %w", err)
	}
	return nil
}

// findCPU returns the element of set at index, which must be below set.Count().
func findCPU(set *unix.CPUSet, index int) int {
	for cpu := 0; ; cpu++ {
		if set.IsSet(cpu) {
			index--
			if index < 0 {
				return cpu
			}
		}
	}
}
