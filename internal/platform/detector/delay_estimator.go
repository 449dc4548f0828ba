package detector

import "time"

// DelayEstimator predicts the duration of one kind of work at one peer, such as a round trip or a disk write, with the
// smoothed mean and deviation of RFC 6298. The zero value has no sample.
type DelayEstimator struct {
	mean, deviation time.Duration
	hasSample       bool
}

// Observe records the duration of one completed piece of work.
func (e *DelayEstimator) Observe(sample time.Duration) {
	if !e.hasSample {
		*e = DelayEstimator{mean: sample, deviation: sample / 2, hasSample: true}
		return
	}
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 4
	e.mean += (sample - e.mean) / 8
}

// GetMean returns the smoothed mean, or 0 without a sample.
func (e *DelayEstimator) GetMean() time.Duration { return e.mean }

// GetTimeout returns the mean plus four deviations, and at least floor.
func (e *DelayEstimator) GetTimeout(floor time.Duration) time.Duration {
	return max(e.mean+4*e.deviation, floor)
}
