package dispatcher

import (
	"slices"
	"sync"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// handleOffer gives the reserved worker the oldest run that suits it, or declines.
func (d *Dispatcher) handleOffer(prover *remoteProver) {
	runs := d.listDueRuns()
	index := slices.IndexFunc(runs, func(blocks run) bool { return d.shouldUse(prover, blocks) })
	d.sendDemand(prover, d.computeDemand(prover, runs[index+1:]), index < 0)
	switch {
	case index < 0:
	case d.shouldWaitForOpenBlock(runs[index], runs[index+1:]):
		d.waitForOpenBlock(prover, runs[index][0])
	default:
		d.assignRun(prover, runs[index])
	}
}

// shouldWaitForOpenBlock reports whether provers are short and blocks are their shard's newest, with room for another.
func (d *Dispatcher) shouldWaitForOpenBlock(blocks run, laterRuns []run) bool {
	first, size := blocks[0], runSize{weight: blocks.computeWeight(), blockCount: len(blocks)}
	return d.options.SealOpenBlock != nil && first.job == nil && d.options.Loop.Now().Sub(first.sealTime) >= shortageWait &&
		size.getRemainder(d.config) >= MinRunRemainder &&
		!slices.ContainsFunc(laterRuns, func(later run) bool { return later[0].header.Shard == first.header.Shard })
}

// waitForOpenBlock assigns the run that starts with first once the shard has sealed its open block, or after sealTimeout.
func (d *Dispatcher) waitForOpenBlock(prover *remoteProver, first *queuedBlock) {
	first.wait = waitForSeal
	assign := sync.OnceFunc(func() {
		first.wait = waitNone
		// The shard may have been cancelled or the prover removed meanwhile.
		runs := d.listWaitingRuns()
		if index := slices.IndexFunc(runs, func(blocks run) bool { return blocks[0] == first && canProve(prover, blocks) }); index >= 0 {
			d.assignRun(prover, runs[index])
		} else {
			d.sendDemand(prover, d.computeDemand(prover, d.listDueRuns()), true)
		}
	})
	d.options.Loop.AfterFunc(sealTimeout, assign)
	d.options.SealOpenBlock(first.header.Shard, func() { d.postChange(assign) })
}

func (d *Dispatcher) assignRun(prover *remoteProver, blocks run) {
	switch job := blocks[0].job; {
	case job != nil && job.shouldMove():
		d.sendAttempt(job, prover, "move")
		return
	case job != nil:
		d.sendAttempt(job, prover, "duplicate")
		return
	}
	if d.needsToken(blocks) {
		d.pacer.tokenCount = max(d.pacer.tokenCount-1, 0)
	}
	job := d.addJob(blocks)
	d.serviceRate.jobCount++
	d.metrics.queueSeconds.Observe(d.options.Loop.Now().Sub(blocks[0].sealTime).Seconds())
	d.sendAttempt(job, prover, "first")
	d.probeIdleProver(job, prover)
}

// canProve reports whether prover takes jobs, serves the shard, and has neither started nor refused the run.
func canProve(prover *remoteProver, blocks run) bool {
	job := blocks[0].job
	return prover.isReachable() && !prover.isStopping && prover.config.ServesShard(uint32(blocks[0].header.Shard)) &&
		(job == nil || job.findAttempt(prover) == nil && !slices.Contains(job.refusers, prover))
}

// shouldUse admits an unhealthy prover only for a run that no healthy one can take, and for a move only a faster one that is no farther.
func (d *Dispatcher) shouldUse(prover *remoteProver, blocks run) bool {
	if !canProve(prover, blocks) || !prover.link.hasRoom() {
		return false
	}
	if job := blocks[0].job; job != nil && job.shouldMove() {
		return d.isHealthy(prover) && d.getDetour(prover) <= d.getDetour(job.attempts[0].prover) && d.isFaster(prover, job.attempts[0])
	}
	if d.isHealthy(prover) {
		return true
	}
	if job := blocks[0].job; job != nil && slices.ContainsFunc(job.attempts, func(a *attempt) bool { return !a.isOverdue && !a.isStalled }) {
		return false
	}
	return !slices.ContainsFunc(d.provers, func(other *remoteProver) bool { return d.isHealthy(other) && canProve(other, blocks) })
}

// computeDemand tells a distant prover only of the runs that have already waited for as long as its detour.
func (d *Dispatcher) computeDemand(prover *remoteProver, runs []run) (demand []time.Time) {
	now, detour := d.options.Loop.Now(), d.getDetour(prover)
	for _, blocks := range runs {
		if len(demand) < maxDemandRuns && (detour == 0 || now.Sub(blocks[0].sealTime) >= detour) && d.shouldUse(prover, blocks) {
			demand = append(demand, blocks[0].openTime)
		}
	}
	return demand
}

// updateDemands tells some provers of changed demand, within demandFanOut and maxUpdatesPerTick. An
// outdated demand costs only a declined offer or a turn out of order.
func (d *Dispatcher) updateDemands() {
	if len(d.provers) == 0 {
		return
	}
	runs := d.listDueRuns()
	provers, newCount := d.provers, 0
	if len(runs) > 0 {
		provers = d.rankProvers()
	}
	for _, prover := range provers {
		count, limit := &d.updateCount, maxUpdatesPerTick
		if len(prover.demand) == 0 {
			count, limit = &newCount, demandFanOut
		}
		if *count >= limit {
			continue
		}
		if demand := d.computeDemand(prover, runs); !slices.EqualFunc(demand, prover.demand, time.Time.Equal) {
			*count++
			d.sendDemand(prover, demand, false)
		}
	}
}

// pollProvers renews demands before they expire. An empty one serves as a health check.
func (d *Dispatcher) pollProvers() {
	runs := d.listDueRuns()
	for _, prover := range d.provers {
		if d.ticks >= prover.nextPollTick || d.options.Loop.Now().After(prover.pollDeadline) {
			d.sendDemand(prover, d.computeDemand(prover, runs), false)
		}
	}
}

// CheckProvers polls every prover at the next tick. A node calls it when it claims a shard, so that its adoption need not
// wait for the provers that failed together with the previous leader.
func (d *Dispatcher) CheckProvers() {
	d.options.Loop.Post(func() {
		for _, prover := range d.provers {
			prover.nextPollTick = d.ticks
		}
	})
}

func (d *Dispatcher) sendDemand(prover *remoteProver, demand []time.Time, declinesOffer bool) {
	message, now := &wire.WorkerDemand{DeclinesOffer: declinesOffer, Subscriptions: d.listSubscriptions(prover)}, d.options.Loop.Now()
	message.SendMicros, message.IsStopRecorded = d.readClock().Microseconds(), prover.config.GetStopped()
	jitter := d.poolJitter + lateTicksPerRenewal*d.tickLateness.GetTimeout(0)
	message.RoundTripMicros, message.JitterMicros = uint32(prover.link.getDistance().Microseconds()), uint32(jitter.Microseconds())
	for _, openTime := range demand {
		message.AgeMicros = append(message.AgeMicros, uint64(now.Sub(openTime).Microseconds()))
	}
	if prover.awaitTick == nil {
		prover.awaitTick = new(d.ticks)
	}
	pollTicks := idlePollTicks
	if len(demand) > 0 || !prover.isReachable() {
		pollTicks = demandPollTicks
	}
	prover.demand, prover.nextPollTick = demand, d.ticks+pollTicks
	// Leases end by the prover's clock, so late ticks must not delay their renewal.
	prover.pollDeadline = now.Add(time.Duration(pollTicks) * tickInterval)
	d.options.Network.Send(prover.config.GetName(), message)
}
