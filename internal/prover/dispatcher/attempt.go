package dispatcher

import (
	"cmp"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover"
)

// attemptPhase is where the prover's reports place an attempt.
type attemptPhase uint8

const (
	// attemptSent has had no report. No attempt returns to it.
	attemptSent attemptPhase = iota
	// attemptQueued waits for a worker of the prover.
	attemptQueued
	attemptRunning
)

// attemptSpeed compares an attempt with what other provers could do.
type attemptSpeed uint8

const (
	speedNormal attemptSpeed = iota
	// speedLate moves the job if a faster prover has a free worker. Each report decides between it and speedNormal.
	speedLate
	// speedLagging duplicates the job, since another prover would finish notably sooner. Only ticks begin and end it.
	speedLagging
)

// attempt is a job on one prover. Fields named after ticks hold values of Dispatcher.ticks.
type attempt struct {
	prover   *remoteProver
	phase    attemptPhase
	speed    attemptSpeed
	sendTime time.Time
	// precedingCount is the number of this node's jobs that were undelivered at sendTime, to any prover.
	precedingCount int
	// reportTick is the time of the last report that listed the job, or else of sending it. The reports have come without a
	// timeout since startTick, which is unset in attemptSent. Invariant: startTick <= reportTick.
	reportTick, startTick int
	fraction              float64
	// iterationsPerSecond is the speed of the attempt's own worker, or 0. meanSpeed is its average over a part of a proof.
	iterationsPerSecond, meanSpeed float64
	// hasGap means that the last report's log did not continue the job's, and that no resend has been requested since.
	hasGap bool

	// A milestone is the first report, each further 1/slowRatio of the proof, and the result.
	milestoneTick     int
	milestoneFraction float64
	// Two timeouts run independently. isOverdue lasts until the next report, and isStalled until the next milestone, so
	// neither a report nor a trickle of progress keeps a job on one prover. attemptSent is never stalled.
	isOverdue, isStalled bool
}

func (a *attempt) isDelivered() bool { return a.phase != attemptSent }

func (d *Dispatcher) recordProgress(sender *remoteProver, job *job, update *wire.ProofProgress) {
	if slices.Contains(job.overtaken, sender) {
		d.sendCancellation(sender, job)
		return
	}
	reported, elapsedTicks := d.confirmAttempt(job, sender)
	reported.phase, reported.fraction, reported.iterationsPerSecond = attemptRunning, update.GetFraction(), float64(update.GetIterationsPerSecond())
	reported.meanSpeed = d.averageSpeed(cmp.Or(reported.meanSpeed, sender.meanSpeed), reported.iterationsPerSecond, elapsedTicks)
	if update.GetIsQueued() {
		reported.phase = attemptQueued
	}
	if reported.fraction >= reported.milestoneFraction+1.0/slowRatio {
		reported.milestoneTick, reported.milestoneFraction, reported.isStalled = d.ticks, reported.fraction, false
	}
	job.progress, reported.hasGap = prover.MergeProgress(job.progress, update)
	if reported.hasGap {
		sender.nextPollTick = d.ticks
	}
	switch {
	case reported.speed == speedLagging:
	case d.isLate(job, reported):
		reported.speed = speedLate
	default:
		reported.speed = speedNormal
	}
}

// confirmAttempt records that job runs on prover. The attempt is new if an earlier leader sent it, or if it was
// given up although the job was only delayed.
func (d *Dispatcher) confirmAttempt(job *job, prover *remoteProver) (confirmed *attempt, ticksSinceReport int) {
	confirmed = job.findAttempt(prover)
	if confirmed == nil {
		confirmed = &attempt{prover: prover, reportTick: d.ticks}
		job.attempts = append(job.attempts, confirmed)
	} else if !confirmed.isDelivered() {
		d.recordDelivery(prover, d.options.Loop.Now().Sub(confirmed.sendTime))
	}
	if !confirmed.isDelivered() || confirmed.isOverdue {
		confirmed.startTick = d.ticks
	}
	if !confirmed.isDelivered() {
		prover.jobLoss, confirmed.phase = nil, attemptRunning
		confirmed.milestoneTick, confirmed.milestoneFraction = d.ticks, job.progress.GetFraction()
	}
	ticksSinceReport = d.ticks - confirmed.reportTick
	confirmed.reportTick, confirmed.isOverdue = d.ticks, false
	return confirmed, ticksSinceReport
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

// assessAttempt updates the attempt's timeouts and speed, and reports whether it can still give a proof.
func (d *Dispatcher) assessAttempt(job *job, a *attempt) bool {
	// Only a slowdown beyond the 2 of a shared physical core suggests that reports wait for the CPU too.
	timeoutTicks := d.getReportTicks() + int(silenceTicks*min(max(d.poolSlowdown-1, 1), maxTimeoutFactor))
	if a.isDelivered() {
		timeoutTicks = max(timeoutTicks, d.getReportTicks()+countTicks(d.poolJitter))
		d.detectStall(job, a, timeoutTicks)
	} else {
		timeoutTicks += (job.byteCount + len(job.progress.GetLog())) / transferBytesPerTick
		// A job may wait behind others on a saturated link, where each duplicate displaces a proof.
		roundTrip := a.prover.link.roundTrip.Get()
		timeoutTicks = max(job.getTimeoutTicks(timeoutTicks), timeoutTicks+countTicks(d.getDeliveryTimeout(a)), countTicks(roundTrip+d.poolJitter))
	}
	a.isOverdue = d.ticks-a.reportTick >= timeoutTicks
	if d.isLagging(a) {
		a.speed = speedLagging
	} else if a.speed == speedLagging {
		a.speed = speedNormal
	}
	switch {
	case !a.prover.isReachable():
		d.metrics.failures.WithLabelValues("unreachable").Inc()
		return false
	case a.isOverdue && a.prover.reportTick-a.reportTick >= timeoutTicks/2:
		// The prover still reports, but not this job: the job or its result was lost, or the prover restarted.
		d.metrics.failures.WithLabelValues("lost").Inc()
		if !a.isDelivered() {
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
		return a.isDelivered() && !a.isOverdue && a.fraction < 1 && a.reportTick-a.startTick >= sampleTicks
	}
	estimate := func(a *attempt) time.Duration {
		return d.estimateRemainingTime(a, d.computeSlowdown(a.iterationsPerSecond))
	}
	var best *attempt
	for _, a := range job.attempts {
		if isComparable(a) && a.phase == attemptRunning && !a.isStalled && (best == nil || estimate(a) < estimate(best)) {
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
