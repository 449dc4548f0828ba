package detector

import (
	"slices"
	"testing"
)

func countTicksToExpiry(timer *ProgressTimer) int {
	count := 1
	for ; !timer.Tick(tick, 2*tick); count++ {
	}
	return count
}

func TestProgressTimerDoublesUpToItsLimitUntilReset(t *testing.T) {
	timer := &ProgressTimer{MaxDoublingCount: 2}
	var counts []int
	for _, prepare := range []func(){nil, nil, nil, nil, timer.Renew, timer.Reset} {
		if prepare != nil {
			timer.Tick(tick, 2*tick)
			prepare()
		}
		counts = append(counts, countTicksToExpiry(timer))
	}
	if expected := []int{2, 4, 8, 8, 8, 2}; !slices.Equal(counts, expected) {
		t.Errorf("the timer expires after %v ticks, expected %v", counts, expected)
	}
}
