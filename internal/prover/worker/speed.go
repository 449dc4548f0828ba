package worker

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// minStallTime is the time without a step from which a worker counts as stalled, and minServerStallTime that for all workers together.
	minStallTime       = 50 * time.Millisecond
	minServerStallTime = 150 * time.Millisecond
	// unknownProofTime stands for the proof time before the first sample. It exceeds every round trip.
	unknownProofTime = time.Hour
)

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
	s.speed = addSpeedSample(s.speed, meter.sampleIterations/seconds, seconds/float64(len(s.listStartedJobs())))
	s.progressTime = now
}

// getSpeed returns the speed that a new job can expect, or 0 if it is unknown. It falls while no job makes progress.
func (s *Server) getSpeed(now time.Time) uint64 {
	speed, hasStepped := s.speed, func(job *runningJob) bool { return job.progress.Load().Fraction != job.speed.sampleFraction }
	if elapsed := now.Sub(s.progressTime); len(s.jobs) > 0 && elapsed >= minServerStallTime && !slices.ContainsFunc(s.listStartedJobs(), hasStepped) {
		speed = min(speed, max(s.sampleIterations/elapsed.Seconds(), 1))
	}
	return uint64(speed)
}

func (s *Server) estimateProofTime(now time.Time) time.Duration {
	speed := s.getSpeed(now)
	if speed == 0 {
		return unknownProofTime
	}
	return time.Duration(float64(s.iterations) / float64(speed) * float64(time.Second))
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
