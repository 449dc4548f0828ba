package detector

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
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

func TestProgressTimerAddsJitterOnlyAfterExpiry(t *testing.T) {
	timer := &ProgressTimer{Random: rand.NewPCG(1, 1).Uint64}
	var timeouts []time.Duration
	for range 200 {
		timer.Expire()
		timeouts = append(timeouts, timer.GetTimeout(time.Second))
	}
	timeouts = timeouts[defaultMaxDoublingCount:]
	if lowest, highest := slices.Min(timeouts), slices.Max(timeouts); lowest != 64*time.Second || highest != 80*time.Second {
		t.Errorf("at the limit, timeouts range from %v to %v, expected 64s to 80s", lowest, highest)
	}
	if timer.Reset(); timer.GetTimeout(time.Second) != time.Second {
		t.Errorf("after Reset the timeout is %v, expected 1s", timer.GetTimeout(time.Second))
	}
}
