package worker

import (
	"testing"
	"time"
)

func TestOnlyAStallLowersTheSpeedBetweenSamples(t *testing.T) {
	// The last sample came one step after the job's start.
	meter := speedMeter{average: 1_000_000, sampleFraction: 0.01, sampleIterations: 1000}
	for name, test := range map[string]struct {
		fraction float64
		elapsed  time.Duration
		expected uint64
	}{
		"running":       {0.3, 2 * minStallTime, 1_000_000},
		"between steps": {0.01, minStallTime / 2, 1_000_000},
		"stalled":       {0.01, time.Second, 1000},
	} {
		if speed := meter.getSpeed(test.fraction, meter.sampleTime.Add(test.elapsed)); speed != test.expected {
			t.Errorf("%s: speed is %d, expected %d", name, speed, test.expected)
		}
	}
}
