package prover

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/wire"
)

// queuedBlock is a block without a proof.
type queuedBlock struct {
	header   block.Header
	hash     block.Hash
	encoded  *wire.ProofJobBlock
	sealTime time.Time
	// job is nil while the block waits for its first worker.
	job        *job
	isAssigned *atomic.Bool
}

// run is consecutive blocks of one shard and epoch that fit one proof. All have the same job, or none.
type run []*queuedBlock

func (r run) computeWeight() (weight int) {
	for _, queued := range r {
		weight += queued.header.Weight
	}
	return weight
}

// listWaitingRuns returns the runs that need a worker, oldest first: the blocks without a job, packed
// into as few runs as possible, and the jobs that need another attempt.
func (d *Dispatcher) listWaitingRuns() []run {
	var runs []run
	lastRunIndexes := map[block.ShardID]int{}
	for _, queued := range d.blocks {
		if job := queued.job; job != nil {
			if queued == job.blocks[0] && job.needsAttempt() {
				runs = append(runs, job.blocks)
			}
		} else if index, exists := lastRunIndexes[queued.header.Shard]; exists && d.canExtend(runs[index], queued) {
			runs[index] = append(runs[index], queued)
		} else {
			lastRunIndexes[queued.header.Shard] = len(runs)
			runs = append(runs, run{queued})
		}
	}
	return runs
}

func (d *Dispatcher) canExtend(blocks run, next *queuedBlock) bool {
	last := blocks[len(blocks)-1]
	return next.header.ParentHash == last.hash && next.header.Epoch == last.header.Epoch &&
		len(blocks) < d.getMaxRunBlocks() && blocks.computeWeight()+next.header.Weight <= block.MaxWeight
}

func (d *Dispatcher) getMaxRunBlocks() int {
	return cmp.Or(int(d.config.GetMaxBlocksPerProof()), block.MaxRunBlocks)
}

// announceNextRun calls OnNextInQueue once for the oldest waiting run, unless that run is new or full.
func (d *Dispatcher) announceNextRun() {
	runs := d.listWaitingRuns()
	if len(runs) == 0 || d.options.OnNextInQueue == nil {
		return
	}
	first := runs[0][0]
	isFull := len(runs[0]) == d.getMaxRunBlocks() ||
		slices.ContainsFunc(runs[1:], func(later run) bool { return later[0].header.Shard == first.header.Shard })
	if !isFull && first.job == nil && first != d.announcedBlock && d.options.Loop.Now().Sub(first.sealTime) >= shortageWait {
		d.announcedBlock = first
		d.options.OnNextInQueue(first.header.Shard)
	}
}
