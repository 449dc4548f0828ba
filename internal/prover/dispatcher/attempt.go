package dispatcher

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover"
)

// attempt is a job on one prover.
type attempt struct {
	prover   *remoteProver
	sendTime time.Time
	// reportTick is the time of the last report that listed the job, or else of sending it.
	reportTick int
	// isStarted is set by the first report, which came at startTick.
	isStarted bool
	startTick int
	fraction  float64
	// iterationsPerSecond is the speed of the attempt's own worker, or 0.
	iterationsPerSecond uint64
	// hasGap means that the last report's log did not continue the job's.
	hasGap bool
	// isOverdue means that the reports have stopped.
	isOverdue bool
	// isQueued means that the job waits for a worker of the prover.
	isQueued bool
	// A milestone is the first report, each further 1/slowRatio of the proof, and the result. isStalled means that the
	// next one is overdue, so neither a report nor a trickle of progress keeps a job on one prover.
	milestoneTick     int
	milestoneFraction float64
	isStalled         bool
	// isLagging means that another prover would finish notably sooner.
	isLagging bool
	// isLate means that the job should move if a faster prover has a free worker.
	isLate bool
}

// recordProgress ignores an unknown job: it may belong to the shard's next leader, and otherwise its lease ends.
func (d *Dispatcher) recordProgress(sender *remoteProver, update *wire.ProofProgress) {
	job := d.findJob(update.GetJobId())
	if job == nil {
		sender.losesJobs = false // A distant prover reports a probe only after its job has ended elsewhere.
		return
	}
	if slices.Contains(job.overtaken, sender) {
		d.sendCancellation(sender, job)
		return
	}
	reported := d.confirmAttempt(job, sender)
	reported.fraction, reported.iterationsPerSecond, reported.isQueued = update.GetFraction(), update.GetIterationsPerSecond(), update.GetIsQueued()
	if reported.fraction >= reported.milestoneFraction+1.0/slowRatio {
		reported.milestoneTick, reported.milestoneFraction, reported.isStalled = d.ticks, reported.fraction, false
	}
	if job.progress, reported.hasGap = prover.MergeProgress(job.progress, update); reported.hasGap {
		sender.nextPollTick = d.ticks
	}
	reported.isLate = d.isLate(job, reported)
}

// confirmAttempt records that job runs on prover. The attempt is new if an earlier leader sent it, or if it was
// given up although the job was only delayed.
func (d *Dispatcher) confirmAttempt(job *job, prover *remoteProver) *attempt {
	confirmed := job.findAttempt(prover)
	if confirmed == nil {
		confirmed = &attempt{prover: prover}
		job.attempts = append(job.attempts, confirmed)
	} else if !confirmed.isStarted {
		prover.link.recordDelivery(d.options.Loop.Now().Sub(confirmed.sendTime))
	}
	if !confirmed.isStarted || confirmed.isOverdue {
		confirmed.startTick = d.ticks
	}
	if !confirmed.isStarted {
		prover.losesJobs = false
		confirmed.milestoneTick, confirmed.milestoneFraction = d.ticks, job.progress.GetFraction()
	}
	confirmed.reportTick, confirmed.isStarted, confirmed.isOverdue = d.ticks, true, false
	return confirmed
}

// listSubscriptions names the jobs that this node expects from prover.
func (d *Dispatcher) listSubscriptions(prover *remoteProver) (subscriptions []*wire.ProofSubscription) {
	for _, job := range d.jobs {
		if a := job.findAttempt(prover); a != nil {
			subscription := &wire.ProofSubscription{JobId: job.record.GetId()}
			if a.hasGap {
				subscription.ResendOffset, a.hasGap = new(uint64(len(job.progress.GetLog()))), false
			}
			subscriptions = append(subscriptions, subscription)
		}
	}
	return subscriptions
}

// assessAttempt updates the attempt's flags and reports whether it can still give a proof.
func (d *Dispatcher) assessAttempt(job *job, a *attempt) bool {
	// Only a slowdown beyond the 2 of a shared physical core suggests that reports wait for the CPU too.
	timeoutTicks := d.getReportTicks() + int(silenceTicks*min(max(d.poolSlowdown-1, 1), maxTimeoutFactor))
	if a.isStarted {
		timeoutTicks = max(timeoutTicks, d.getReportTicks()+countTicks(d.poolJitter))
		d.detectStall(job, a, timeoutTicks)
	} else {
		timeoutTicks += (job.byteCount + len(job.progress.GetLog())) / transferBytesPerTick
		// A job may wait behind others on a saturated link, where each duplicate displaces a proof.
		roundTrip := a.prover.link.roundTrip.Get()
		timeoutTicks = max(job.getTimeoutTicks(timeoutTicks), timeoutTicks+countTicks(2*max(a.prover.link.deliveryTime, roundTrip)), countTicks(roundTrip+d.poolJitter))
	}
	a.isOverdue, a.isLagging = d.ticks-a.reportTick >= timeoutTicks, d.isLagging(a)
	switch {
	case !a.prover.isReachable:
		d.metrics.failures.WithLabelValues("unreachable").Inc()
		return false
	case a.isOverdue && a.prover.reportTick-a.reportTick >= timeoutTicks/2:
		// The prover still reports, but not this job: the job or its result was lost, or the prover restarted.
		d.metrics.failures.WithLabelValues("lost").Inc()
		if !a.isStarted {
			a.prover.link.recordLoss(d.options.Loop.Now().Sub(a.sendTime))
			d.recordLostJob(a.prover)
		}
		job.timer.Expire()
		job.lossCount++
		if job.lossCount > 1 {
			a.prover.avoidUntilTick = d.ticks + avoidTicks
		}
		return false
	}
	return true
}

func (j *job) getTimeoutTicks(baseTicks int) int {
	return countTicks(j.timer.GetTimeout(time.Duration(baseTicks) * tickInterval))
}

// detectStall allows each milestone the time of a whole proof on the median prover, plus slackTicks. A stalled attempt
// continues beside its duplicate.
func (d *Dispatcher) detectStall(job *job, a *attempt, slackTicks int) {
	baseTicks := countTicks(d.milestoneTime.GetTimeout(d.getPoolProofTime())) + slackTicks
	if !a.isStalled && !a.isOverdue && d.ticks-a.milestoneTick >= job.getTimeoutTicks(baseTicks) {
		d.metrics.failures.WithLabelValues("stalled").Inc()
		a.isStalled, a.prover.avoidUntilTick = true, d.ticks+avoidTicks
		job.timer.Expire()
	}
}

func (d *Dispatcher) isLagging(a *attempt) bool {
	slowdown := d.computeSlowdown(a.prover.iterationsPerSecond)
	// Under overload, bursts of other work slow many workers briefly, and each duplicate displaces a full proof.
	if d.ticks >= d.congestedUntilTick {
		slowdown = max(slowdown, d.computeSlowdown(a.iterationsPerSecond))
	}
	return slowdown > slowRatio*d.poolSlowdown && d.estimateRemainingTime(a, slowdown-d.poolSlowdown) > minResumeGain
}

func (d *Dispatcher) estimateRemainingTime(a *attempt, slowdown float64) time.Duration {
	return time.Duration((1 - a.fraction) * slowdown * float64(d.getProofTime()))
}

// cancelOvertakenAttempts keeps, of the attempts that have run long enough to be compared, the one that will finish first.
func (d *Dispatcher) cancelOvertakenAttempts(job *job) {
	isComparable := func(a *attempt) bool {
		// After the last step only the witness check remains, whose end is unknown and which cannot be interrupted.
		return a.isStarted && !a.isOverdue && a.fraction < 1 && a.reportTick-a.startTick >= sampleTicks
	}
	estimate := func(a *attempt) time.Duration {
		return d.estimateRemainingTime(a, d.computeSlowdown(a.iterationsPerSecond))
	}
	var best *attempt
	for _, a := range job.attempts {
		if isComparable(a) && !a.isQueued && !a.isStalled && (best == nil || estimate(a) < estimate(best)) {
			best = a
		}
	}
	job.attempts = slices.DeleteFunc(job.attempts, func(a *attempt) bool {
		if best == nil || a == best || !isComparable(a) {
			return false
		}
		d.sendCancellation(a.prover, job)
		job.overtaken = append(job.overtaken, a.prover)
		return true
	})
}
