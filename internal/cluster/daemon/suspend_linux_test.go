package daemon

import (
	"testing"
	"time"
)

func TestSuspendReadingExpiresWithEitherClock(t *testing.T) {
	start := time.Unix(1_000_000, 0)
	reading := &suspendReading{monotonicTime: start, wallTime: start}
	for name, test := range map[string]struct {
		monotonicStep, wallStep time.Duration
		expected                bool
	}{
		"recent":                       {time.Millisecond, time.Millisecond, true},
		"suspend":                      {time.Millisecond, time.Minute, false},
		"wall clock set back":          {time.Millisecond, -time.Minute, false},
		"old, with the same wall time": {maxSuspendReadingAge, 0, false},
	} {
		if actual := reading.isCurrent(start.Add(test.monotonicStep), start.Add(test.wallStep)); actual != test.expected {
			t.Errorf("%s: isCurrent returned %t, expected %t", name, actual, test.expected)
		}
	}
}
