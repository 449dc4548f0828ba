package dispatcher

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// runAdmittedLoad offers each shard one block of weight per blockInterval, and returns each shard's number of refused blocks.
func (c *testCluster) runAdmittedLoad(duration time.Duration, weight int) []int {
	refusalCounts := make([]int, len(c.shards))
	for range duration / blockInterval {
		for shard := range block.ShardID(len(c.shards)) {
			if c.dispatchers[0].Status().CongestedShards[shard] {
				refusalCounts[shard]++
			} else {
				c.enqueueBlock(c.sealBlock(shard, weight))
			}
			c.RunFor(blockInterval / time.Duration(len(c.shards)))
		}
	}
	return refusalCounts
}

func TestCongestionBoundsTheWaitAndKeepsWorkersBusy(t *testing.T) {
	t.Parallel()
	// Four shards offer 16 full blocks a second, and the worker proves five.
	c := newTestCluster(t, clusterOptions{shardCount: 4, proverCount: 1, workerCount: 1})
	c.runAdmittedLoad(10*time.Second, block.MaxWeight)
	if expected := int(10 * time.Second / (proofTime + dispatchTime)); len(c.results) < expected {
		t.Errorf("%d proofs, expected at least %d", len(c.results), expected)
	}
	c.requireResults(2500 * time.Millisecond)
}

func TestStatusShowsTheWaitForAWorker(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 4, proverCount: 1, workerCount: 2})
	c.RunFor(time.Second)
	if status := c.dispatchers[0].Status(); status.QueueWait != 0 || status.CountUnqueuedWorkers(0) != 2 {
		t.Errorf("an idle pool has a wait of %s and %d workers, expected none and 2", status.QueueWait, status.CountUnqueuedWorkers(0))
	}
	c.runAdmittedLoad(time.Second, block.MaxWeight)
	if status := c.dispatchers[0].Status(); status.QueueWait < proofTime || status.CountUnqueuedWorkers(0) != 0 {
		t.Errorf("a full pool has a wait of %s and %d workers, expected at least %s and none", status.QueueWait, status.CountUnqueuedWorkers(0), proofTime)
	}
}

func TestStalledPinnedProverCongestsOnlyItsShard(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 2, proverCount: 2, workerCount: 1})
	c.changeConfig(func(config *wire.Config) {
		config.Provers[0].Shards, config.Provers[1].Shards = []uint32{0}, []uint32{1}
	})
	c.provers["prover-1"].process.Pause()
	if refusalCounts := c.runAdmittedLoad(5*time.Second, block.MaxWeight); refusalCounts[0] == 0 || refusalCounts[1] != 0 {
		t.Errorf("refusal counts are %v, expected refusals of shard 0 only", refusalCounts)
	}
}
