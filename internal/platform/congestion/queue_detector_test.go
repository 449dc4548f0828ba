package congestion

import (
	"testing"
	"time"
)

func TestQueueStandsOnlyIfItIsLongForOverThreeQuartersOfTheTime(t *testing.T) {
	var detector QueueDetector
	now := time.Unix(1, 0)
	// Each step repeats a cycle of 100 ms, whose first shortCount milliseconds have a short queue.
	for _, step := range []struct {
		name                   string
		cycleCount, shortCount int
		isStanding             bool
	}{
		{"long for 0.7 s", 7, 0, false},
		{"long for 0.8 s", 1, 0, true},
		{"long for 80% of the time", 10, 20, true},
		{"long for 70% of the time, right afterwards", 1, 30, false},
		{"the same for a minute", 600, 30, false},
		{"long for 80% of the time again", 50, 20, true},
		{"short for 0.3 s", 3, 100, false},
		{"long for 0.7 s again", 7, 0, false},
	} {
		for millisecond := range 100 * step.cycleCount {
			now = now.Add(time.Millisecond)
			detector.ObserveQueue(now, millisecond%100 >= step.shortCount)
		}
		if detector.IsStanding() != step.isStanding {
			t.Errorf("%s: IsStanding is %t, expected %t", step.name, detector.IsStanding(), step.isStanding)
		}
	}
}
