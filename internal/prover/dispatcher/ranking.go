package dispatcher

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/proof"
)

// rankProvers returns the provers in the order in which they learn of demand: those that answer and may have a free worker
// first, and among them those whose proof would arrive soonest. While workers are spare, the slowest and the farthest
// machines therefore get no jobs. See journal/choosing-provers-by-speed.md.
func (d *Dispatcher) rankProvers() []*remoteProver {
	// The rotation spreads jobs over provers of equal rank.
	offset := int(d.options.Loop.Random() % uint64(len(d.provers)))
	ranked := slices.Concat(d.provers[offset:], d.provers[:offset])
	// A prover that has had no job yet counts as just faster than the others, so that it is measured unless it is distant.
	var unknownSpeed float64
	for _, prover := range ranked {
		unknownSpeed = max(unknownSpeed, prover.meanSpeed+1)
	}
	estimateSeconds := func(prover *remoteProver) float64 {
		if prover.freeWorkerCount == 0 && d.ticks-prover.reportTick < fullTicks || d.isAnswerLate(prover, 1) {
			return math.Inf(1)
		}
		speed := cmp.Or(prover.meanSpeed, unknownSpeed)
		return float64(d.config.GetProofIterations())/speed + d.estimateLinkDelay(prover).Seconds()
	}
	for _, prover := range ranked {
		prover.rankSeconds = estimateSeconds(prover)
	}
	slices.SortStableFunc(ranked, func(a, b *remoteProver) int { return cmp.Compare(a.rankSeconds, b.rankSeconds) })
	return ranked
}

// probeIdleProver gives a redundant copy of job to the idle prover that was probed longest ago, if it seems slower than the
// chosen one or loses jobs. That renews the measurement, and no block waits for it.
func (d *Dispatcher) probeIdleProver(job *job, chosen *remoteProver) {
	var probed *remoteProver
	for _, prover := range d.provers {
		isPassedOver := d.isSlow(prover) || d.ticks >= d.nextProbeTick &&
			d.computeSlowdown(prover.meanSpeed) > probeRatio*d.computeSlowdown(chosen.meanSpeed)
		// The nodes of a distant prover's own region measure it.
		needsProbe := isPassedOver && d.getDetour(prover) == 0 && prover.freeWorkerCount == prover.workerCount || prover.jobLoss != nil && prover.freeWorkerCount > 0
		if needsProbe && d.ticks >= prover.nextProbeTick && canProve(prover, job.blocks) &&
			(probed == nil || prover.nextProbeTick < probed.nextProbeTick) {
			probed = prover
		}
	}
	if probed != nil {
		if probed.jobLoss != nil {
			// The previous probe has not arrived either. Its job ended elsewhere before its attempt could time out.
			probed.jobLoss.last = max(probed.jobLoss.last, probed.nextProbeTick-probeTicks)
		}
		probed.nextProbeTick, d.nextProbeTick = d.ticks+probeTicks, d.ticks+probeTicks/2*max(1, len(d.config.GetNodes())/probingNodeCount)
		d.sendAttempt(job, probed, "probe")
	}
}

// isLate reports whether the job's only attempt should move to a faster worker. See journal/uneven-provers.md.
func (d *Dispatcher) isLate(job *job, a *attempt) bool {
	if len(job.attempts) != 1 || time.Duration(a.reportTick-a.startTick)*tickInterval < d.getProofTime()/maxMovesPerProof {
		return false
	}
	elapsed, poolProofTime := time.Duration(job.progress.GetElapsedMicros())*time.Microsecond, d.getPoolProofTime()
	slowdown := d.computeSlowdown(a.meanSpeed)
	if !d.areWorkersShort() && float64(elapsed+d.estimateRemainingTime(a, slowdown)) > lateRatio*float64(poolProofTime) {
		return true
	}
	// If workers are short, a move passes the slow one on to another job. Jobs then take turns on it, each until it has fallen maxLag behind.
	lag := elapsed - time.Duration(a.fraction*float64(poolProofTime))
	return d.ticks >= d.refusingUntilTick && lag > maxLag && d.estimateRemainingTime(a, slowdown-d.poolSlowdown) > minFurtherLag
}

func (d *Dispatcher) areWorkersShort() bool { return d.ticks < d.shortUntilTick }

// isFaster reports whether prover would finish the job notably sooner than a, although the blocks must reach it first.
func (d *Dispatcher) isFaster(prover *remoteProver, a *attempt) bool {
	slowdown, proverSlowdown := d.computeSlowdown(a.meanSpeed), d.computeSlowdown(prover.meanSpeed)
	if d.areWorkersShort() && proverSlowdown > d.poolSlowdown {
		return false // The job would fall further behind there, and move again.
	}
	cost := max(prover.link.deliveryTime, deliveriesPerMove*d.deliveryTime)
	return slowdown > fasterRatio*proverSlowdown && d.estimateRemainingTime(a, slowdown-proverSlowdown) > minResumeGain+cost
}

// averageSpeed adds a reported speed, which stands for elapsedTicks, to mean. A prover's own average is as short as the
// shortest proof needs, and predicts little of a long one.
func (d *Dispatcher) averageSpeed(mean, sample float64, elapsedTicks int) float64 {
	timeConstant := (d.getProofTime() - proof.MinProofTime) / speedWindowsPerProof
	if mean == 0 || sample == 0 || timeConstant == 0 {
		return sample
	}
	return mean - math.Expm1(-float64(elapsedTicks)*float64(tickInterval)/float64(timeConstant))*(sample-mean)
}
