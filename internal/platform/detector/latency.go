package detector

import "time"

const (
	// latencyWindow is how long a latency must last to count. A sample stays for one to two windows.
	latencyWindow = 400 * time.Millisecond
	// A machine is slower than another if its latency exceeds slowRatio times the other's, plus slowMargin. The
	// ratio ignores a slowdown of all machines, and the margin the distances between regions.
	slowRatio  = 2
	slowMargin = 50 * time.Millisecond
)

// Latency is the lowest latency of a repeated operation in the recent past. Unlike a mean, it ignores jitter
// and single stalls, and recovers with the first fast sample. The zero value reports 0.
type Latency struct {
	elapsed time.Duration
	// previous is the minimum of the last window that had samples, and current that of the open window.
	previous, current time.Duration
	hasCurrent        bool
}

// Tick accounts for one tick of the owner's timer.
func (l *Latency) Tick(interval time.Duration) {
	l.elapsed += interval
	if l.elapsed >= latencyWindow && l.hasCurrent {
		*l = Latency{previous: l.current}
	}
}

// Observe records the latency of one operation.
func (l *Latency) Observe(sample time.Duration) {
	if !l.hasCurrent || sample < l.current {
		l.current, l.hasCurrent = sample, true
	}
}

// ObservePending records the age of an operation that is still running, so that one that hangs counts before it ends.
func (l *Latency) ObservePending(age time.Duration) {
	if age > l.Get() {
		l.Observe(age)
	}
}

// Get returns the latency.
func (l *Latency) Get() time.Duration {
	if l.hasCurrent {
		return min(l.previous, l.current)
	}
	return l.previous
}

// IsOutlier reports whether latency is so far above other that work should move. Both must be lasting values, as those of
// Latency are.
func IsOutlier(latency, other time.Duration) bool { return latency > slowRatio*other+slowMargin }
