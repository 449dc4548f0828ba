package proof

import (
	"fmt"
	"slices"
	"time"
)

// The range of the proof time.
const (
	MinProofTime = 200 * time.Millisecond
	MaxProofTime = 3 * time.Second
)

// calibrationIterations takes about a quarter of a second.
const calibrationIterations = 64 * stepIterations

// Calibrate measures this machine and returns the iteration count at which a whole proof, output and
// certificate, takes proofTime on an otherwise idle core.
func Calibrate(proofTime time.Duration) (uint64, error) {
	if proofTime < MinProofTime || proofTime > MaxProofTime {
		return 0, fmt.Errorf("proof time is %s, expected %s to %s", proofTime, MinProofTime, MaxProofTime)
	}
	var stepTimes []time.Duration
	evaluation := newDelayEvaluation(delaySeed{}, calibrationIterations)
	for progress := 0.0; progress < 1; {
		start := time.Now()
		progress = evaluation.Step()
		stepTimes = append(stepTimes, time.Since(start))
	}
	return scaleIterations(stepTimes, proofTime), nil
}

// scaleIterations extrapolates from the lower quartile of the step times, because other load on the
// machine lengthens steps and must not make proofs cheaper.
func scaleIterations(stepTimes []time.Duration, proofTime time.Duration) uint64 {
	slices.Sort(stepTimes)
	idleTime := max(stepTimes[len(stepTimes)/4], 1) * time.Duration(len(stepTimes))
	return min(uint64(calibrationIterations*proofTime/idleTime)+1, MaxIterations)
}
