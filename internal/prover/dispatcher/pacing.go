package dispatcher

import (
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// With fewer workers than blocks in flight, greedy shards take all workers at once, and those become free at once a proof
// time later. A block that just misses such a burst waits for the whole proof time. So each shard spreads its jobs evenly
// over that time. See journal/uneven-provers.md.

// updateJobInterval sets the least time between two jobs of one shard, which is 0 unless workers are short.
func (d *Dispatcher) updateJobInterval() {
	proofTime := d.getPoolProofTime()
	for shard, jobTime := range d.lastJobTimes {
		if d.options.Loop.Now().Sub(jobTime) > proofTime {
			delete(d.lastJobTimes, shard)
		}
	}
	var workerCount, freeCount float64
	for _, prover := range d.provers {
		if prover.isReachable() && !prover.isStopping {
			workerCount, freeCount = workerCount+float64(prover.workerCount), freeCount+float64(prover.freeWorkerCount)
		}
	}
	// A shard may use an equal share of all workers, or more while the other nodes' shards leave theirs.
	nodeShare := float64(len(d.jobs)) + freeCount/float64(max(len(d.config.GetNodes()), 1))
	shardShare := max(workerCount/float64(max(len(d.config.GetPlacements()), 1)), nodeShare/float64(max(len(d.lastJobTimes), 1)))
	d.jobInterval = 0
	if interval := time.Duration(pacingRatio * float64(proofTime) / max(shardShare, 1)); shardShare >= minPacedShare && interval > minJobInterval {
		d.jobInterval = interval
	}
}

// isEarly reports whether blocks should gather more of their shard's blocks before they get a worker.
func (d *Dispatcher) isEarly(blocks run) bool {
	if d.jobInterval == 0 || blocks[0].job != nil || blocks.computeWeight() > block.MaxWeight/2 || len(blocks) >= getMaxRunBlocks(d.config) {
		return false
	}
	jobTime, hasJob := d.lastJobTimes[blocks[0].header.Shard]
	return hasJob && d.options.Loop.Now().Sub(jobTime) < d.jobInterval
}
