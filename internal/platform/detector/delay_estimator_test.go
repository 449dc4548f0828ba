package detector

import (
	"testing"
	"time"
)

func TestDelayEstimatorFollowsMeanAndDeviation(t *testing.T) {
	const floor = 100 * time.Millisecond
	var estimator DelayEstimator
	for _, step := range []struct {
		sample        time.Duration
		count         int
		mean, timeout time.Duration
	}{
		{timeout: floor},
		{sample: 800 * time.Millisecond, count: 1, mean: 800 * time.Millisecond, timeout: 2400 * time.Millisecond},
		{sample: 0, count: 1, mean: 700 * time.Millisecond, timeout: 2700 * time.Millisecond},
		{sample: time.Second, count: 100, mean: time.Second, timeout: time.Second},
		{sample: time.Millisecond, count: 100, mean: time.Millisecond, timeout: floor},
	} {
		for range step.count {
			estimator.Observe(step.sample)
		}
		mean, timeout := estimator.GetMean().Round(time.Millisecond), estimator.GetTimeout(floor).Round(time.Millisecond)
		if mean != step.mean || timeout != step.timeout {
			t.Errorf("after %d samples of %v, the mean is %v and the timeout %v, expected %v and %v", step.count, step.sample, mean, timeout, step.mean, step.timeout)
		}
	}
}

func TestDelayEstimatorDiscardsOldSamples(t *testing.T) {
	var estimator DelayEstimator
	estimator.Observe(time.Second)
	for _, expected := range []time.Duration{time.Second, 0} {
		estimator.Tick(RecoveryTime)
		if estimator.GetMean() != expected {
			t.Errorf("the mean is %v, expected %v", estimator.GetMean(), expected)
		}
	}
}
