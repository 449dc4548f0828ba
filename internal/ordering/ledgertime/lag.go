package ledgertime

import "time"

// MaxReadingAge is how long the clocks of a silent peer count. They may have been corrected since.
const MaxReadingAge = 5 * time.Second

// lag tracks how far ledger time may be behind after a period that no monotonic clock has measured. Every pending forward
// step may be such a period, since a hypervisor can freeze a machine without its kernel's knowledge.
type lag struct {
	maxSize time.Duration
	// Before confirmableAt, the readings may date from before a suspend.
	confirmableAt time.Time
}

// GetMaxLag returns how far ledger time may be behind the true time because of a pending forward step, a suspend or a slow start, or 0.
func (c *Clock) GetMaxLag() time.Duration { return max(c.lag.maxSize, c.startError) }

// ObserveSuspend records that the monotonic clock has just stood still for duration.
func (c *Clock) ObserveSuspend(now time.Time, duration time.Duration) {
	if duration > MaxOffset {
		c.lag = lag{maxSize: c.lag.maxSize + duration, confirmableAt: now.Add(2 * MaxReadingAge)}
	}
}

// trackLag changes the lag only on evidence. wall is the offset of the wall clocks before correction was applied.
func (c *Clock) trackLag(wall offsetRange, correction time.Duration) {
	switch low, high := wall.low-correction, wall.high-correction; {
	case c.step.Size > 0 && low > MaxOffset/2:
		c.lag.maxSize = min(high, low+maxStartDelay) + leadMargin
	case correction > MaxOffset/2, high <= MaxOffset && !c.updatedAt.Before(c.lag.confirmableAt):
		c.lag = lag{}
	}
}
