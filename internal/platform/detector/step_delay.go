package detector

import "time"

const maxStepDelay = 8 * time.Second

// StepDelay bounds the observed time of one step of a protocol: a round trip and a disk write.
type StepDelay time.Duration

// NewStepDelay returns delay, up to a ceiling that bounds every derived timeout.
func NewStepDelay(delay time.Duration) StepDelay { return StepDelay(min(delay, maxStepDelay)) }

// GetTimeout returns the timeout of work that takes stepCount steps. On healthy machines that is floor.
func (d StepDelay) GetTimeout(floor time.Duration, stepCount int) time.Duration {
	return max(floor, time.Duration(d)*time.Duration(stepCount))
}

// GetTicks is GetTimeout in ticks of interval.
func (d StepDelay) GetTicks(interval time.Duration, floorTicks, stepCount int) int {
	return max(floorTicks, int(d.GetTimeout(0, stepCount)/interval))
}
