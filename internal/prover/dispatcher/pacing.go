package dispatcher

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// With fewer workers than blocks in flight, the shards would take all workers at once, and those would become free at once a
// proof time later. A block that just misses such a burst waits for the whole proof time, and the nodes commit in bursts. So
// a node starts jobs at the rate at which its share of the workers completes them. See journal/uneven-provers.md.

// pacer is a token bucket of first attempts.
type pacer struct {
	isActive   bool
	tokenCount float64
}

// updatePacer runs on each tick.
func (d *Dispatcher) updatePacer() {
	// An idle prover's speed may date from a stall, and only a job renews it.
	proofTime := min(d.getPoolProofTime(), maxPacedSlowdown*d.getProofTime())
	shardCount := d.countShardsWithBlocks()
	workerShare := d.estimateWorkerShare(shardCount)
	jobsPerSecond := workerShare / proofTime.Seconds()
	d.pacer.isActive = proofTime >= minPacedProofTime && jobsPerSecond < float64(shardCount)*blocksPerSecond && !d.hasPinnedProver()
	d.pacer.tokenCount = min(d.pacer.tokenCount+jobsPerSecond*tickInterval.Seconds(), 1+workerShare/burstsPerProof)
}

// hasPinnedProver rules out pacing: the oldest run would hold the token while it waits for its own provers, and stall all other shards.
func (d *Dispatcher) hasPinnedProver() bool {
	return slices.ContainsFunc(d.provers, func(prover *remoteProver) bool { return len(prover.config.GetShards()) > 0 })
}

func (d *Dispatcher) countShardsWithBlocks() int {
	hasBlocks := map[block.ShardID]bool{}
	for _, queued := range d.blocks {
		hasBlocks[queued.header.Shard] = true
	}
	return len(hasBlocks)
}

// estimateWorkerShare returns the workers for shardCount shards of this node: an equal share for each, or more while other shards leave theirs free.
func (d *Dispatcher) estimateWorkerShare(shardCount int) float64 {
	var workerCount, freeCount float64
	for _, prover := range d.provers {
		if prover.isReachable() && !prover.isStopping {
			workerCount += float64(prover.workerCount)
			freeCount += float64(prover.freeWorkerCount)
		}
	}
	equalShare := workerCount * float64(shardCount) / float64(max(len(d.config.GetPlacements()), shardCount, 1))
	return max(equalShare, float64(len(d.jobs))+freeCount/float64(max(len(d.config.GetNodes()), 1)))
}

// needsToken reports whether blocks can gather further ones while they wait.
func (d *Dispatcher) needsToken(blocks run) bool {
	return blocks[0].job == nil && blocks.computeWeight() <= block.MaxWeight/2 && len(blocks) < getMaxRunBlocks(d.config)
}

// listDueRuns returns the waiting runs that may get a worker now, oldest first.
func (d *Dispatcher) listDueRuns() []run {
	runs, tokenCount := d.listWaitingRuns(), d.pacer.tokenCount
	if !d.pacer.isActive || len(d.jobs) == 0 {
		return runs
	}
	return slices.DeleteFunc(runs, func(blocks run) bool {
		if !d.needsToken(blocks) {
			return false
		}
		tokenCount--
		return tokenCount < 0
	})
}
