package prover

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/wire"
)

// job is a run whose blocks are fixed, because a prover has been asked for its proof.
type job struct {
	id         uint64
	blocks     run
	iterations uint64
	byteCount  int
	attempts   []*attempt
	// lossCount counts the attempts that a reachable prover did not report.
	lossCount int
	// verifyingCount counts the proofs that are being verified.
	verifyingCount int
	refusers       []*remoteProver
	refusal        error
}

// attempt is a job on one prover.
type attempt struct {
	prover *remoteProver
	// reportTick is the time of the last report that listed the job, or else of sending it.
	reportTick int
	progress   float64
	isStarted  bool
	// slowdown is the attempt's own proof time over the configured one, between the last two samples, or 0.
	slowdown, sampleProgress float64
	sampleTick               int
	// isOverdue means that the reports have stopped.
	isOverdue bool
	// isLagging means that a typical prover would finish sooner even if it started now.
	isLagging bool
}

func (j *job) findAttempt(prover *remoteProver) *attempt {
	for _, candidate := range j.attempts {
		if candidate.prover == prover {
			return candidate
		}
	}
	return nil
}

func (j *job) removeAttempt(prover *remoteProver) {
	j.attempts = slices.DeleteFunc(j.attempts, func(a *attempt) bool { return a.prover == prover })
}

func (j *job) needsAttempt() bool {
	return j.verifyingCount == 0 && len(j.attempts) < maxAttempts &&
		!slices.ContainsFunc(j.attempts, func(a *attempt) bool { return !a.isOverdue && !a.isLagging })
}

func (d *Dispatcher) addJob(blocks run) *job {
	d.lastJobID++
	added := &job{id: d.lastJobID, blocks: blocks, iterations: d.config.GetProofIterations()}
	for _, queued := range blocks {
		queued.job = added
		added.byteCount += len(queued.encoded.GetBody()) + len(queued.encoded.GetWitness())
	}
	d.jobs = append(d.jobs, added)
	return added
}

func (d *Dispatcher) findJob(id uint64) *job {
	if index := slices.IndexFunc(d.jobs, func(candidate *job) bool { return candidate.id == id }); index >= 0 {
		return d.jobs[index]
	}
	return nil
}

// removeJob cancels the job's attempts. Those of its blocks that are still queued wait for a new job.
func (d *Dispatcher) removeJob(removed *job) {
	for _, attempt := range removed.attempts {
		d.sendCancellation(attempt.prover, removed.id)
	}
	for _, queued := range removed.blocks {
		queued.job = nil
	}
	d.jobs = slices.DeleteFunc(d.jobs, func(candidate *job) bool { return candidate == removed })
}

func (d *Dispatcher) sendCancellation(prover *remoteProver, jobID uint64) {
	d.options.Network.Send(prover.config.GetName(), &wire.ProofCancellation{JobId: jobID})
}

func (d *Dispatcher) sendAttempt(job *job, prover *remoteProver, kind string) {
	message := &wire.ProofJob{
		Id: job.id, Iterations: job.iterations,
		ReportIntervalMicros: uint64(d.getReportTicks()) * uint64(tickInterval.Microseconds()),
	}
	for _, queued := range job.blocks {
		message.Blocks = append(message.Blocks, queued.encoded)
	}
	job.attempts = append(job.attempts, &attempt{prover: prover, reportTick: d.ticks, isLagging: prover.isSlow})
	d.metrics.attempts.WithLabelValues(kind).Inc()
	d.options.Network.SendBulk(prover.config.GetName(), message)
}

func (d *Dispatcher) recordProgress(prover *remoteProver, progress *wire.ProofProgress) {
	job := d.findJob(progress.GetJobId())
	if job == nil {
		d.sendCancellation(prover, progress.GetJobId())
		return
	}
	reported := job.findAttempt(prover)
	if reported == nil {
		// The attempt was given up, but the job was only delayed.
		reported = &attempt{prover: prover}
		job.attempts = append(job.attempts, reported)
	}
	d.sampleSlowdown(reported, progress.GetFraction())
	reported.reportTick, reported.progress, reported.isStarted, reported.isOverdue = d.ticks, progress.GetFraction(), true, false
}

// sampleSlowdown measures one worker, which may share its core with a busy process while the prover's other workers are fast.
func (d *Dispatcher) sampleSlowdown(a *attempt, progress float64) {
	switch elapsedTicks := d.ticks - a.sampleTick; {
	case !a.isStarted || a.isOverdue:
		a.slowdown = 0
	case elapsedTicks >= sampleTicks && progress > a.sampleProgress:
		a.slowdown = float64(elapsedTicks) * tickInterval.Seconds() / (progress - a.sampleProgress) / d.getProofTime().Seconds()
	default:
		return
	}
	a.sampleTick, a.sampleProgress = d.ticks, progress
}

// assessJobs finds the attempts that have failed or need a duplicate.
func (d *Dispatcher) assessJobs() {
	for _, job := range slices.Clone(d.jobs) {
		job.attempts = slices.DeleteFunc(job.attempts, func(a *attempt) bool { return !d.assessAttempt(job, a) })
		d.resolveFailures(job)
	}
}

// assessAttempt updates the attempt's flags and reports whether it can still give a proof.
func (d *Dispatcher) assessAttempt(job *job, a *attempt) bool {
	// Only a slowdown beyond the 2 of a shared physical core suggests that reports wait for the CPU too.
	timeoutTicks := d.getReportTicks() + int(silenceTicks*min(max(d.poolSlowdown-1, 1), maxTimeoutFactor))
	if !a.isStarted {
		timeoutTicks = (timeoutTicks + job.byteCount/transferBytesPerTick) * min(1+job.lossCount, maxTimeoutFactor)
	}
	a.isOverdue = d.ticks-a.reportTick >= timeoutTicks
	slowdown := d.computeSlowdown(a.prover)
	// Under overload, bursts of other work slow many workers briefly, and each duplicate displaces a full proof.
	if d.ticks >= d.congestedUntilTick {
		slowdown = max(slowdown, a.slowdown)
	}
	a.isLagging = slowdown > slowRatio*d.poolSlowdown && (1-a.progress)*slowdown > d.poolSlowdown
	switch {
	case !a.prover.isReachable:
		d.metrics.failures.WithLabelValues("unreachable").Inc()
		return false
	case a.isOverdue && a.prover.reportTick-a.reportTick >= timeoutTicks/2:
		// The prover still reports, but not this job: the job or its result was lost, or the prover restarted.
		d.metrics.failures.WithLabelValues("lost").Inc()
		job.lossCount++
		if job.lossCount > 1 {
			a.prover.avoidUntilTick = d.ticks + avoidTicks
		}
		return false
	}
	return true
}
