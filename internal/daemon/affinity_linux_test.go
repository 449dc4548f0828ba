package daemon

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestRunOnCoreUsesEachCoreOnceAndRestoresAffinity(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	getAffinity := func() (set unix.CPUSet) {
		if err := unix.SchedGetaffinity(0, &set); err != nil {
			t.Fatal(err)
		}
		return set
	}
	allowed, distinctSets := getAffinity(), map[unix.CPUSet]bool{}
	for coreIndex := range allowed.Count() + 1 {
		var bound unix.CPUSet
		runOnCore(coreIndex, func() { bound = getAffinity() })
		if after := getAffinity(); bound.Count() != 1 || after != allowed {
			t.Fatalf("core index %d: %d cores during the work and %d after, expected 1 and %d", coreIndex, bound.Count(), after.Count(), allowed.Count())
		}
		distinctSets[bound] = true
	}
	if len(distinctSets) != allowed.Count() {
		t.Errorf("the work ran on %d distinct cores, expected %d", len(distinctSets), allowed.Count())
	}
}
