package dispatcher

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// blockWait is what keeps a block without a job from asking for a worker.
type blockWait uint8

const (
	waitNone blockWait = iota
	// waitForAdoption lasts while the block may still get the job of an earlier leader.
	waitForAdoption
	// waitForSeal is that of a run's first block while a reserved worker waits for the shard's open block.
	waitForSeal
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
	job *job
	// isAssigned is set once the block has had a job. It is read on other loops.
	isAssigned atomic.Bool
	// wait is waitNone while the block has a job.
	wait blockWait
}

// run is consecutive blocks of one shard and epoch that fit one proof. All have the same job, or none.
type run []*queuedBlock

func (r run) computeWeight() (weight int) {
	for _, queued := range r {
		weight += queued.header.Weight
	}
	return weight
}

func (r run) listHashes() []block.Hash {
	hashes := make([]block.Hash, len(r))
	for index, queued := range r {
		hashes[index] = queued.hash
	}
	return hashes
}

// typicalRunBlocks is the initial capacity of a run. While provers are short, runs are packed for every message.
const typicalRunBlocks = 8

// runSize is the part of a proof's capacity that consecutive blocks use. The zero value has no block.
type runSize struct{ weight, blockCount int }

// getRemainder returns the weight that one more block can add to the run under config.
func (s runSize) getRemainder(config *wire.Config) int {
	if s.blockCount == 0 || s.blockCount >= getMaxRunBlocks(config) {
		return 0
	}
	return block.MaxWeight - s.weight
}

// addBlock extends the run with a block if that fits, and otherwise starts the next run with it.
func (s *runSize) addBlock(weight int, config *wire.Config) (isExtended bool) {
	if max(weight, 1) > s.getRemainder(config) {
		*s = runSize{}
	}
	s.weight += weight
	s.blockCount++
	return s.blockCount > 1
}

func getMaxRunBlocks(config *wire.Config) int {
	return cmp.Or(int(config.GetMaxBlocksPerProof()), block.MaxRunBlocks)
}

// GetRunRemainder returns the weight that one more block could add to the proof that the shard's newest blocks
// wait for, after blocks of laterWeights that are not enqueued yet. It is 0 if no enqueued block waits for its
// first worker. It takes no lock and may be called on any loop.
func (d *Dispatcher) GetRunRemainder(shard block.ShardID, laterWeights ...int) int {
	blocks, config, size := d.listUnassignedBlocks(shard), d.status.Load().config, runSize{}
	if len(blocks) == 0 {
		return 0
	}
	for _, queued := range blocks {
		size.addBlock(queued.header.Weight, config)
	}
	for _, weight := range laterWeights {
		size.addBlock(weight, config)
	}
	return size.getRemainder(config)
}

func (d *Dispatcher) listUnassignedBlocks(shard block.ShardID) []*queuedBlock {
	value, _ := d.newestBlocks.Load(shard)
	blocks, _ := value.([]*queuedBlock)
	for len(blocks) > 0 && blocks[0].isAssigned.Load() {
		blocks = blocks[1:]
	}
	return blocks
}

// packRuns returns, oldest first, the blocks without a job in as few runs as possible, and the jobs that
// need another attempt or should move.
func (d *Dispatcher) packRuns() []run {
	type newestRun struct {
		index int
		size  runSize
	}
	var runs []run
	newestRuns := map[block.ShardID]newestRun{}
	for _, queued := range d.blocks {
		if job := queued.job; job != nil {
			if queued == job.blocks[0] && job.hasAllBlocks() && job.needsWorker() {
				runs = append(runs, job.blocks)
			}
			continue
		}
		if queued.wait == waitForAdoption {
			continue
		}
		newest, exists := newestRuns[queued.header.Shard]
		if exists && !runs[newest.index].isFollowedBy(queued) {
			newest.size = runSize{}
		}
		if !newest.size.addBlock(queued.header.Weight, d.config) {
			newest.index, runs = len(runs), append(runs, make(run, 0, typicalRunBlocks))
		}
		runs[newest.index] = append(runs[newest.index], queued)
		newestRuns[queued.header.Shard] = newest
	}
	slices.SortStableFunc(runs, func(a, b run) int { return a[0].openTime.Compare(b[0].openTime) })
	return runs
}

// listWaitingRuns returns the runs that need a worker, oldest first.
func (d *Dispatcher) listWaitingRuns() []run {
	return slices.DeleteFunc(d.packRuns(), func(blocks run) bool { return blocks[0].wait == waitForSeal })
}

func (r run) isFollowedBy(next *queuedBlock) bool {
	last := r[len(r)-1]
	return next.header.ParentHash == last.hash && next.header.Epoch == last.header.Epoch
}
