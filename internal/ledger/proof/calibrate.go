package proof

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"
)

// The range of the proof time.
const (
	MinProofTime = 200 * time.Millisecond
	MaxProofTime = 3 * time.Second
)

const (
	calibrationRoundTime  = 400 * time.Millisecond
	maxCalibrationRounds  = 8
	maxCalibrationThreads = 8
	// A probe lasts tens of microseconds, so some find a core undisturbed when no whole step does.
	probeIterations = 63
	probesPerSample = 32
	// The median probe over the fastest one is below idleProbeRatio on idle cores, and above sharedProbeRatio
	// if most probes shared a physical core and the fastest did not.
	idleProbeRatio   = 1.03
	sharedProbeRatio = 1.25
)

// calibrationSample holds the times of one step and of the fastest probe just before it.
type calibrationSample struct{ probeTime, stepTime time.Duration }

// Calibrate measures this machine and returns the iteration count at which a whole proof, output and
// certificate, takes proofTime on an undisturbed core. Under load a proof therefore takes longer.
func Calibrate(proofTime time.Duration) (uint64, error) {
	if proofTime < MinProofTime || proofTime > MaxProofTime {
		return 0, fmt.Errorf("proof time is %s, expected %s to %s", proofTime, MinProofTime, MaxProofTime)
	}
	stepTime := time.Duration(math.MaxInt64)
	for range maxCalibrationRounds {
		samples := measureRound()
		stepTime = min(stepTime, estimateIdleStepTime(samples))
		if hasUndisturbedProbe(samples) {
			break
		}
	}
	// Each segment of stepIterations takes one step in each of the two phases.
	return min(uint64(stepIterations*proofTime/(2*stepTime))+1, MaxIterations), nil
}

func measureRound() []calibrationSample {
	threadSamples := make([][]calibrationSample, min(runtime.GOMAXPROCS(0), maxCalibrationThreads))
	var group sync.WaitGroup
	for thread := range threadSamples {
		group.Go(func() {
			for start := time.Now(); len(threadSamples[thread]) == 0 || time.Since(start) < calibrationRoundTime; {
				threadSamples[thread] = append(threadSamples[thread], measureSample())
			}
		})
	}
	group.Wait()
	return slices.Concat(threadSamples...)
}

// hasUndisturbedProbe returns false if the spread of the probes suggests that all of them shared a physical core.
func hasUndisturbedProbe(samples []calibrationSample) bool {
	sorted := slices.SortedFunc(slices.Values(samples), func(a, b calibrationSample) int { return cmp.Compare(a.probeTime, b.probeTime) })
	ratio := float64(sorted[len(sorted)/2].probeTime) / float64(sorted[0].probeTime)
	return ratio < idleProbeRatio || ratio > sharedProbeRatio
}

func measureSample() calibrationSample {
	probeTime := measureStep(probeIterations)
	for range probesPerSample - 1 {
		probeTime = min(probeTime, measureStep(probeIterations))
	}
	return calibrationSample{probeTime, measureStep(stepIterations)}
}

func measureStep(iterations uint64) time.Duration {
	evaluation := newDelayEvaluation(delaySeed{}, iterations)
	start := time.Now()
	evaluation.squareSegment(0)
	return max(time.Since(start), 1)
}

// estimateIdleStepTime scales the fastest probe by the median ratio of a step to its probe. Other load
// slows a core even without preempting it, through a shared physical core, and must not make proofs cheaper.
func estimateIdleStepTime(samples []calibrationSample) time.Duration {
	fastest := samples[0]
	ratios := make([]float64, len(samples))
	for index, sample := range samples {
		ratios[index] = float64(sample.stepTime) / float64(sample.probeTime)
		fastest = calibrationSample{min(fastest.probeTime, sample.probeTime), min(fastest.stepTime, sample.stepTime)}
	}
	slices.Sort(ratios)
	return min(time.Duration(float64(fastest.probeTime)*ratios[len(ratios)/2]), fastest.stepTime)
}
