package peers

import (
	"time"

	"github.com/pollard-pay/pollard/internal/platform/cpumeter"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// loadInterval is the least duration of one sample. A longer stall is also one sample.
	loadInterval = 4 * heartbeatInterval
	// Each sample has a weight of 1/smoothingSamples in the mean, to which it contributes a wait of at most maxSampleWait.
	smoothingSamples = 4
	maxSampleWait    = 200 * time.Millisecond
	// typicalSamples replaces smoothingSamples for the typical wait, and contentionSamples for the contended share.
	typicalSamples, contentionSamples = 100, 300
	// A tick that is over minStallTime late shows that the whole process did not run.
	minStallTime = 10 * time.Millisecond

	// A node is short of CPU time if its tasks wait for longWait, or for shortWait while under minSpareShare of its capacity is spare.
	longWait, shortWait = 15 * time.Millisecond, 2 * time.Millisecond
	minSpareShare       = 0.15
)

// cpuLoad describes a node's CPU time in an interval.
type cpuLoad struct {
	cpumeter.Usage
	// wait is the mean delay of a task that becomes due at a uniformly random time. Unlike a minimum, it shows stalls.
	wait time.Duration
}

func (l cpuLoad) getCapacity() float64 { return l.UsedCores + l.SpareCores }

func (l cpuLoad) isShort() bool {
	// Among many cores, some thread soon runs the monitor's timer although most others wait.
	isWaiting := l.wait >= shortWait || l.DeniedCores > l.UsedCores
	return l.wait >= longWait || isWaiting && l.SpareCores <= minSpareShare*l.getCapacity()
}

// isContended reports whether the node is short of CPU time for another reason than its own load.
func (l cpuLoad) isContended() bool { return l.isShort() && l.DeniedCores > l.UsedCores/2 }

func decodeLoad(encoded *wire.CpuLoad) cpuLoad {
	return cpuLoad{
		Usage: cpumeter.Usage{UsedCores: float64(encoded.GetUsedCores()), SpareCores: float64(encoded.GetSpareCores())},
		wait:  time.Duration(encoded.GetWaitMicros()) * time.Microsecond,
	}
}

// loadSampler derives the node's cpuLoad from the lateness of the monitor's ticks and from its cpumeter.Usage.
type loadSampler struct {
	// dueTime is that of the next tick. The open sample has lasted since startTime.
	dueTime, startTime time.Time
	// waitSum is the total wait of the sample's dueCount ticks, which include those that a stall has skipped.
	waitSum, stallTime time.Duration
	dueCount           int
	mean               cpuLoad
	typicalWait        time.Duration
	// contendedShare is the share of the recent samples that were contended, or within a starvation.
	contendedShare float64
}

// recordTick is called at each tick. The next one is due after nextDelay.
func (s *loadSampler) recordTick(now time.Time, nextDelay time.Duration) {
	if s.dueTime.IsZero() {
		s.dueTime, s.startTime = now, now
	}
	lateness := max(0, now.Sub(s.dueTime))
	skippedCount := int(lateness / heartbeatInterval)
	meanWait := lateness - time.Duration(skippedCount)*heartbeatInterval/2
	s.waitSum += time.Duration(skippedCount+1) * meanWait
	s.dueCount += skippedCount + 1
	if lateness > minStallTime {
		s.stallTime += lateness
	}
	s.dueTime = now.Add(nextDelay)
}

func (s *loadSampler) isSampleDue() bool { return s.dueCount >= int(loadInterval/heartbeatInterval) }

// finishSample returns the open sample, and adds it to the mean, which has no DeniedCores.
func (s *loadSampler) finishSample(now time.Time, usage cpumeter.Usage, isStarved bool) cpuLoad {
	sample := cpuLoad{Usage: usage, wait: min(s.waitSum/time.Duration(s.dueCount), maxSampleWait)}
	// The cores of a stopped process are idle, but of no use to it.
	stallShare := s.stallTime.Seconds() / max(now.Sub(s.startTime), loadInterval).Seconds()
	sample.SpareCores = max(0, sample.SpareCores-stallShare*sample.getCapacity())
	s.startTime, s.waitSum, s.stallTime, s.dueCount = now, 0, 0, 0

	s.contendedShare -= s.contendedShare / contentionSamples
	if isStarved || sample.isContended() {
		s.contendedShare += 1.0 / contentionSamples
	}
	s.typicalWait += (sample.wait - s.typicalWait) / typicalSamples
	s.mean.wait += (sample.wait - s.mean.wait) / smoothingSamples
	s.mean.UsedCores += (sample.UsedCores - s.mean.UsedCores) / smoothingSamples
	s.mean.SpareCores += (sample.SpareCores - s.mean.SpareCores) / smoothingSamples
	return sample
}

func (s *loadSampler) encodeMeans(isStarved bool) *wire.CpuLoad {
	return &wire.CpuLoad{
		WaitMicros: s.mean.wait.Microseconds(), TypicalWaitMicros: s.typicalWait.Microseconds(), ContendedShare: float32(s.contendedShare),
		UsedCores: float32(s.mean.UsedCores), SpareCores: float32(s.mean.SpareCores), IsStarved: isStarved,
	}
}
