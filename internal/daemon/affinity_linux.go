package daemon

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// runOnCore runs work on a thread that is bound to one core. coreIndex counts the cores that the process may use,
// and wraps around. If the kernel refuses the binding, work runs unbound.
func runOnCore(coreIndex int, work func()) {
	runtime.LockOSThread()
	var allowed, selected unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) == nil {
		selected.Set(findCPU(&allowed, coreIndex%allowed.Count()))
	}
	isBound := unix.SchedSetaffinity(0, &selected) == nil
	work()
	// A thread that stays locked ends with its goroutine, so no other goroutine inherits the binding.
	if !isBound || unix.SchedSetaffinity(0, &allowed) == nil {
		runtime.UnlockOSThread()
	}
}

// findCPU returns the element of set at index, which must be below set.Count().
func findCPU(set *unix.CPUSet, index int) int {
	for cpu := 0; ; cpu++ {
		if set.IsSet(cpu) {
			if index--; index < 0 {
				return cpu
			}
		}
	}
}
