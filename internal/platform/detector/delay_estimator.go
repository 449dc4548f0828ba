package detector

import "time"

// maxSmoothingGap is the longest idle time across which samples are smoothed, if the owner calls Tick.
const maxSmoothingGap = 3 * time.Second

// DelayEstimator predicts the duration of one kind of work at one peer, such as a round trip or a disk write, with the
// smoothed mean and deviation of RFC 6298. The zero value has no sample.
type DelayEstimator struct {
	mean, deviation time.Duration
	hasSample       bool
	// idleTime is the sum of the ticks since the last sample.
	idleTime time.Duration
}

// Observe records the duration of one completed piece of work.
func (e *DelayEstimator) Observe(sample time.Duration) {
	if !e.hasSample || e.idleTime > sample+maxSmoothingGap {
		*e = DelayEstimator{mean: sample, deviation: sample / 2, hasSample: true}
		return
	}
	e.idleTime = 0
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 4
	e.mean += (sample - e.mean) / 8
}

// Tick accounts for one tick of the owner's timer. It discards the samples once the next is RecoveryTime overdue, since
// rare work would take minutes to replace them.
func (e *DelayEstimator) Tick(interval time.Duration) {
	e.idleTime += interval
	if e.idleTime > e.mean+RecoveryTime {
		*e = DelayEstimator{}
	}
}

// GetMean returns the smoothed mean, or 0 without a sample.
func (e *DelayEstimator) GetMean() time.Duration { return e.mean }

// GetTimeout returns the mean plus four deviations, and at least floor.
func (e *DelayEstimator) GetTimeout(floor time.Duration) time.Duration {
	return max(e.mean+4*e.deviation, floor)
}
