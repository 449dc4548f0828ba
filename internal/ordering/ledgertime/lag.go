package ledgertime

import (
	"slices"
	"time"
)

// MaxReadingAge is how long the clocks of a silent peer count. They may have been corrected since.
const MaxReadingAge = 5 * time.Second

// lag tracks how far ledger time may be behind after a period that no monotonic clock has measured. A pending forward
// step is then as likely to be that period as an error of the wall clocks.
type lag struct {
	// isUnconfirmed is set from such a period until the wall clocks of a majority agree with ledger time.
	isUnconfirmed bool
	maxSize       time.Duration
	// Before confirmableAt, the readings may date from before a suspend.
	confirmableAt time.Time
}

// GetMaxLag returns how far ledger time may be behind the true time because of a stop, a suspend or a slow start, or 0.
func (c *Clock) GetMaxLag() time.Duration { return max(c.lag.maxSize, c.startError) }

// ObserveSuspend records that the monotonic clock has just stood still for duration.
func (c *Clock) ObserveSuspend(now time.Time, duration time.Duration) {
	if duration > MaxOffset {
		c.lag = lag{isUnconfirmed: true, maxSize: c.lag.maxSize + duration, confirmableAt: now.Add(2 * MaxReadingAge)}
	}
}

// trackLag changes the lag only on evidence. wall is the offset of the wall clocks before correction was applied.
func (c *Clock) trackLag(wall offsetRange, correction time.Duration, readings []Reading) {
	switch low, high := wall.low-correction, wall.high-correction; {
	case c.step.Size > 0 && low > MaxOffset/2:
		if c.lag.isUnconfirmed || slices.ContainsFunc(readings, func(reading Reading) bool { return reading.MaxLag > 0 }) {
			c.lag.isUnconfirmed, c.lag.maxSize = true, min(high, low+maxStartDelay)+leadMargin
		}
	case correction > MaxOffset/2:
		c.lag = lag{}
	case high <= MaxOffset && !c.updatedAt.Before(c.lag.confirmableAt):
		// Clocks that are behind, as before their first synchronization, confirm nothing.
		c.lag = lag{isUnconfirmed: c.lag.isUnconfirmed && low < -MaxOffset}
	}
}
