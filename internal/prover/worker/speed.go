package worker

import (
	"cmp"
	"math"
	"time"
)

// minStallTime is the time without a step from which a worker counts as stalled.
const minStallTime = 50 * time.Millisecond

// speedMeter measures one job in iterations per second. It divides by elapsed time, not CPU time, so that a
// process that is throttled or paused repeatedly reports itself as slow.
type speedMeter struct {
	// average is 0 before the server's first sample.
	average    float64
	sampleTime time.Time
	// sampleFraction is the job's progress at sampleTime, and sampleIterations its last increase.
	sampleFraction, sampleIterations float64
}

func (s *Server) startSpeedMeter(job *runningJob) {
	job.speed = speedMeter{
		average: s.speed, sampleTime: s.options.Loop.Now(), sampleFraction: job.progress.Load().Fraction,
		sampleIterations: cmp.Or(s.sampleIterations, float64(job.record.GetIterations())),
	}
}

// addSpeedSample returns the moving average after a sample that stands for seconds.
func addSpeedSample(average, sample, seconds float64) float64 {
	if average == 0 {
		return max(sample, 1)
	}
	return max(average-math.Expm1(-seconds/speedTimeConstant.Seconds())*(sample-average), 1)
}

// sampleSpeed adds the job's progress since its last sample to the job's and the server's moving averages.
func (s *Server) sampleSpeed(job *runningJob) {
	meter, now, fraction := &job.speed, s.options.Loop.Now(), job.progress.Load().Fraction
	seconds := now.Sub(meter.sampleTime).Seconds()
	if fraction == meter.sampleFraction || seconds <= 0 {
		return
	}
	meter.sampleIterations = (fraction - meter.sampleFraction) * float64(job.record.GetIterations())
	meter.sampleTime, meter.sampleFraction, s.sampleIterations = now, fraction, meter.sampleIterations
	meter.average = addSpeedSample(meter.average, meter.sampleIterations/seconds, seconds)
	s.speed = addSpeedSample(s.speed, meter.sampleIterations/seconds, seconds/float64(len(s.jobs)))
}

// getSpeed returns the speed of a job that has reached fraction, or 0 if it is unknown. A worker that gets no CPU gives no samples, but it is
// slower than one that repeats its last increase right now.
func (m *speedMeter) getSpeed(fraction float64, now time.Time) uint64 {
	speed := m.average
	if elapsed := now.Sub(m.sampleTime); elapsed >= minStallTime && fraction == m.sampleFraction && fraction < 1 {
		speed = min(cmp.Or(speed, math.Inf(1)), m.sampleIterations/elapsed.Seconds())
	}
	return uint64(math.Ceil(speed))
}
