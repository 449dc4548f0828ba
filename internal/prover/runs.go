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
	header  block.Header
	hash    block.Hash
	encoded *wire.ProofJobBlock
	// openTime, when the block got its first operation, decides its turn. sealTime would reorder the
	// shards by up to a block interval in every round.
	openTime, sealTime time.Time
	// job is nil while the block waits for its first worker.
	job        *job
	isAssigned *atomic.Bool
	// isReserved is set on the first block of a run while a worker waits for the shard's open block.
	isReserved bool
}

// run is consecutive blocks of one shard and epoch that fit one proof. All have the same job, or none.
type run []*queuedBlock

func (r run) computeWeight() (weight int) {
	for _, queued := range r {
		weight += queued.header.Weight
	}
	return weight
}

// RunSize is the part of a proof's capacity that consecutive blocks use. The zero value has no block.
type RunSize struct{ weight, blockCount int }

// GetRemainder returns the weight that one more block can add to the run under config.
func (s RunSize) GetRemainder(config *wire.Config) int {
	if s.blockCount == 0 || s.blockCount >= getMaxRunBlocks(config) {
		return 0
	}
	return block.MaxWeight - s.weight
}

// AddBlock extends the run with a block if that fits, and otherwise starts the next run with it.
func (s *RunSize) AddBlock(weight int, config *wire.Config) (isExtended bool) {
	if max(weight, 1) > s.GetRemainder(config) {
		*s = RunSize{}
	}
	s.weight += weight
	s.blockCount++
	return s.blockCount > 1
}

func getMaxRunBlocks(config *wire.Config) int {
	return cmp.Or(int(config.GetMaxBlocksPerProof()), block.MaxRunBlocks)
}

// packRuns returns, oldest first, the blocks without a job in as few runs as possible, and the jobs that
// need another attempt.
func (d *Dispatcher) packRuns() []run {
	type newestRun struct {
		index int
		size  RunSize
	}
	var runs []run
	newestRuns := map[block.ShardID]newestRun{}
	for _, queued := range d.blocks {
		if job := queued.job; job != nil {
			if queued == job.blocks[0] && job.needsAttempt() {
				runs = append(runs, job.blocks)
			}
			continue
		}
		newest, exists := newestRuns[queued.header.Shard]
		if exists && !runs[newest.index].isFollowedBy(queued) {
			newest.size = RunSize{}
		}
		if !newest.size.AddBlock(queued.header.Weight, d.config) {
			newest.index, runs = len(runs), append(runs, nil)
		}
		runs[newest.index] = append(runs[newest.index], queued)
		newestRuns[queued.header.Shard] = newest
	}
	slices.SortStableFunc(runs, func(a, b run) int { return a[0].openTime.Compare(b[0].openTime) })
	return runs
}

// listWaitingRuns returns the runs that need a worker, oldest first.
func (d *Dispatcher) listWaitingRuns() []run {
	return slices.DeleteFunc(d.packRuns(), func(blocks run) bool { return blocks[0].isReserved })
}

func (r run) isFollowedBy(next *queuedBlock) bool {
	last := r[len(r)-1]
	return next.header.ParentHash == last.hash && next.header.Epoch == last.header.Epoch
}
