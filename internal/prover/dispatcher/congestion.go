package dispatcher

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// serviceRate measures how often the node gets a worker while runs wait. Both sums decay exponentially.
type serviceRate struct{ waitingTicks, jobCount float64 }

func (r *serviceRate) recordTick(hasWaitingRuns bool, timeConstant time.Duration) {
	decay := 1 - float64(tickInterval)/float64(timeConstant)
	r.waitingTicks, r.jobCount = decay*r.waitingTicks, decay*r.jobCount
	if hasWaitingRuns {
		r.waitingTicks++
	}
}

func (r *serviceRate) estimateWait(runCount int) time.Duration {
	return time.Duration(float64(runCount) * float64(tickInterval) * r.waitingTicks / max(r.jobCount, 1))
}

// assessCongestion returns the shards whose new operations would wait too long for a worker, and whose next
// proof is full without them. The wait is predicted from the queue's length, since its age would show an
// overload only seconds later. A slow or absent ordering leader does not lengthen this queue.
func (d *Dispatcher) assessCongestion() map[block.ShardID]bool {
	runs := slices.DeleteFunc(d.listWaitingRuns(), func(blocks run) bool { return blocks[0].job != nil && blocks[0].job.shouldMove() })
	d.queueWait = 0
	for _, queued := range d.blocks {
		if queued.job == nil && queued.wait != waitForAdoption {
			d.queueWait = d.options.Loop.Now().Sub(queued.sealTime)
			break
		}
	}
	if d.queueWait >= shortageWait {
		d.shortUntilTick = d.ticks + shortageTicks
	}
	maxWait := baseQueueWait + d.getPoolProofTime()
	d.serviceRate.recordTick(len(runs) > 0, maxWait)
	if d.serviceRate.estimateWait(len(runs)) <= maxWait {
		return nil
	}
	d.congestedUntilTick = d.ticks + int(maxWait/tickInterval)
	weights, isCongested, now := map[block.ShardID]int{}, map[block.ShardID]bool{}, d.options.Loop.Now()
	for _, blocks := range runs {
		// A shard with pinned provers may have free workers while other shards wait.
		if shard := blocks[0].header.Shard; weights[shard] > 0 || now.Sub(blocks[0].sealTime) >= shortageWait {
			weights[shard] += blocks.computeWeight()
			isCongested[shard] = isCongested[shard] || weights[shard] > block.MaxWeight-MinRunRemainder || len(blocks) >= getMaxRunBlocks(d.config)
			if isCongested[shard] {
				d.refusingUntilTick = d.congestedUntilTick
			}
		}
	}
	return isCongested
}
