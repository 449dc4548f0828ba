package ledgertime

import (
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Step is a difference between the wall clocks of a majority and ledger time. The zero value means none.
type Step struct {
	// Size is positive if the wall clocks are ahead.
	Size, Age time.Duration
}

// DecodeStep is the inverse of Step.Encode.
func DecodeStep(step *wire.ClockStep) Step {
	return Step{time.Duration(step.GetSize()) * time.Microsecond, time.Duration(step.GetAge()) * time.Microsecond}
}

// Encode returns nil for the zero value.
func (s Step) Encode() *wire.ClockStep {
	if s.Size == 0 {
		return nil
	}
	return &wire.ClockStep{Size: s.Size.Microseconds(), Age: uint64(s.Age.Microseconds())}
}

// isContinuedBy lets a step shrink to half of MaxOffset, so that an offset near that limit is reported steadily.
func (s Step) isContinuedBy(offset time.Duration) bool {
	return s.Size != 0 && offset.Abs() > MaxOffset/2+tolerance && (offset-s.Size).Abs() <= MaxOffset
}
