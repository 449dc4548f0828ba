package dispatcher

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// rankProvers returns the provers in the order in which they learn of demand: those that answer and had a free worker
// first, and among them those whose proof would arrive soonest. While workers are spare, the slowest and the farthest
// machines therefore get no jobs. See journal/choosing-provers-by-speed.md.
func (d *Dispatcher) rankProvers() []*remoteProver {
	// The rotation spreads jobs over provers of equal rank.
	offset := int(d.options.Loop.Random() % uint64(len(d.provers)))
	ranked := slices.Concat(d.provers[offset:], d.provers[:offset])
	// A prover that has had no job yet counts as just faster than the others, so that it is measured unless it is distant.
	var unknownSpeed uint64
	for _, prover := range ranked {
		unknownSpeed = max(unknownSpeed, prover.iterationsPerSecond+1)
	}
	estimateSeconds := func(prover *remoteProver) float64 {
		if prover.freeWorkerCount == 0 || d.isAnswerLate(prover, 1) {
			return math.Inf(1)
		}
		speed := float64(cmp.Or(prover.iterationsPerSecond, unknownSpeed))
		return float64(d.config.GetProofIterations())/speed + d.estimateLinkDelay(prover).Seconds()
	}
	slices.SortStableFunc(ranked, func(a, b *remoteProver) int { return cmp.Compare(estimateSeconds(a), estimateSeconds(b)) })
	return ranked
}

// probeIdleProver gives a redundant copy of job to the idle prover that was probed longest ago, if it seems slower than the
// chosen one or loses jobs. That renews the measurement, and no block waits for it.
func (d *Dispatcher) probeIdleProver(job *job, chosen *remoteProver) {
	var probed *remoteProver
	for _, prover := range d.provers {
		isPassedOver := d.isSlow(prover) || d.ticks >= d.nextProbeTick &&
			d.computeSlowdown(prover.iterationsPerSecond) > probeRatio*d.computeSlowdown(chosen.iterationsPerSecond)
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

// isLate reports whether the job's only attempt will take notably longer than a whole proof on the median prover. When
// provers are short, a move would only pass the slow worker on to another job.
func (d *Dispatcher) isLate(job *job, a *attempt) bool {
	elapsed := time.Duration(job.progress.GetElapsedMicros()) * time.Microsecond
	expected := elapsed + d.estimateRemainingTime(a, d.computeSlowdown(a.iterationsPerSecond))
	return len(job.attempts) == 1 && d.ticks >= d.shortUntilTick &&
		time.Duration(a.reportTick-a.startTick)*tickInterval >= d.getProofTime()/maxMovesPerProof &&
		float64(expected) > lateRatio*d.poolSlowdown*float64(d.getProofTime())
}

// isFaster reports whether prover would finish the job notably sooner than a, although the blocks must reach it first.
func (d *Dispatcher) isFaster(prover *remoteProver, a *attempt) bool {
	slowdown, proverSlowdown := d.computeSlowdown(a.iterationsPerSecond), d.computeSlowdown(prover.iterationsPerSecond)
	return slowdown > fasterRatio*proverSlowdown && d.estimateRemainingTime(a, slowdown-proverSlowdown) > minResumeGain+prover.link.deliveryTime
}
