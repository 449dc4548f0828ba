package daemon

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

type threadSettings struct {
	cores    unix.CPUSet
	priority int
}

// getThreadSettings returns the settings of a new goroutine after prepare.
func getThreadSettings(t *testing.T, prepare func() error) (settings threadSettings) {
	done := make(chan error)
	go func() {
		err := errors.Join(prepare(), unix.SchedGetaffinity(0, &settings.cores))
		if err == nil {
			settings.priority, err = unix.Getpriority(unix.PRIO_PROCESS, 0)
		}
		done <- err
	}()
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	return settings
}

func TestBindThreadUsesEveryCoreAndAffectsNoOtherGoroutine(t *testing.T) {
	initial, distinctSets := getThreadSettings(t, func() error { return nil }), map[unix.CPUSet]bool{}
	for coreIndex := range initial.cores.Count() + 1 {
		bound := getThreadSettings(t, func() error { return bindThread(coreIndex) })
		if expected := max(initial.priority-workerNiceness, 1); bound.cores.Count() != 1 || bound.priority != expected {
			t.Fatalf("core index %d: %d cores and priority %d, expected 1 and %d", coreIndex, bound.cores.Count(), bound.priority, expected)
		}
		if other := getThreadSettings(t, func() error { return nil }); other != initial {
			t.Fatalf("another goroutine has the settings %v, expected %v", other, initial)
		}
		distinctSets[bound.cores] = true
	}
	if len(distinctSets) != initial.cores.Count() {
		t.Errorf("threads were bound to %d distinct cores, expected %d", len(distinctSets), initial.cores.Count())
	}
}
