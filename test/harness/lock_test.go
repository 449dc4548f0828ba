package harness

import (
	"testing"
	"time"
)

func TestOnePackageAtATimeHoldsACore(t *testing.T) {
	directory := t.TempDir()
	t.Setenv(lockVariable, "")
	unlock, err := lockCores(directory, []int{1, 2})
	RequireNoError(t, err)
	unlockChild, err := lockCores(directory, []int{1, 2})
	RequireNoError(t, err)
	unlockChild()

	t.Setenv(lockVariable, "")
	unlockDisjoint, err := lockCores(directory, []int{3, 4})
	RequireNoError(t, err)
	defer unlockDisjoint()

	t.Setenv(lockVariable, "")
	locked := make(chan error, 1)
	go func() {
		unlockOverlapping, err := lockCores(directory, []int{0, 2})
		if err == nil {
			unlockOverlapping()
		}
		locked <- err
	}()
	time.Sleep(100 * time.Millisecond)
	if len(locked) > 0 {
		t.Fatal("two packages held core 2")
	}
	unlock()
	RequireNoError(t, ReceiveValue(t, locked))
}
