package detector

import (
	"cmp"
	"time"
)

const (
	defaultMaxDoublingCount = 6
	// RecoveryTime of timely waits restores a timeout that guards a continuous exchange, which never completes.
	RecoveryTime = 10 * time.Second
)

// ProgressTimer is the timeout of work that is abandoned or repeated on expiry. Each expiry doubles it, so work that
// has become slower than the base timeout still completes. The owner passes in that base, which is a constant or comes
// from a DelayEstimator. It either calls Tick, or waits for GetTimeout itself and then calls Expire.
// The zero value is ready for use.
type ProgressTimer struct {
	// MaxDoublingCount limits the doublings. If it is 0, the timeout grows to 64 times its base.
	MaxDoublingCount int

	elapsed, timelyTime time.Duration
	doublingCount       int
}

// GetTimeout returns base, doubled for each expiry since the last Reset.
func (t *ProgressTimer) GetTimeout(base time.Duration) time.Duration {
	return base << t.doublingCount
}

// Tick accounts for one tick of the owner's timer. If the timeout has passed, it calls Expire and returns true.
func (t *ProgressTimer) Tick(interval, base time.Duration) (hasExpired bool) {
	t.elapsed += interval
	if t.elapsed < t.GetTimeout(base) {
		return false
	}
	t.Expire()
	return true
}

// Expire restarts the timer with a doubled timeout.
func (t *ProgressTimer) Expire() {
	t.elapsed, t.timelyTime, t.doublingCount = 0, 0, min(t.doublingCount+1, cmp.Or(t.MaxDoublingCount, defaultMaxDoublingCount))
}

// Renew restarts the timer with the same timeout. It is for progress, such as more bytes or a higher log index, and not
// for a message that shows none.
func (t *ProgressTimer) Renew() { t.elapsed = 0 }

// Reset restarts the timer with the base timeout. It is for completed work, such as a commit.
func (t *ProgressTimer) Reset() { t.elapsed, t.doublingCount = 0, 0 }

// ObserveWait records a wait that ended before the timeout. Timely waits of RecoveryTime in a row call Reset.
func (t *ProgressTimer) ObserveWait(waitTime time.Duration, isTimely bool) {
	t.timelyTime += waitTime
	if !isTimely {
		t.timelyTime = 0
	} else if t.timelyTime >= RecoveryTime {
		t.Reset()
	}
}

// UndoExpiry halves a doubled timeout, once an expiry has turned out to have another cause than slowness.
func (t *ProgressTimer) UndoExpiry() { t.doublingCount = max(t.doublingCount-1, 0) }
