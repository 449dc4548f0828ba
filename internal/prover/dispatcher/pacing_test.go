package dispatcher

import (
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// setClusterSize lists the cluster's nodes in the config, and shardCount shards.
func (c *testCluster) setClusterSize(shardCount int) {
	c.changeConfig(func(config *wire.Config) {
		config.Nodes, config.Placements = slices.Repeat([]*wire.NodeConfig{{}}, len(c.nodes)), slices.Repeat([]*wire.Placement{{}}, shardCount)
	})
}

func TestLongProofsOnOneWorkerForEachShardEndEvenly(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{nodeCount: 3, shardCount: 48, proverCount: 6, workerCount: 8, proofTime: proof.MaxProofTime})
	c.setClusterSize(48)
	c.runLoad(2 * proof.MaxProofTime)
	c.results, c.latencies = nil, nil
	var proofCounts []int
	for range 3 * proof.MaxProofTime / blockInterval {
		previousCount := len(c.results)
		c.runLoad(blockInterval)
		proofCounts = append(proofCounts, len(c.results)-previousCount)
	}
	if slices.Max(proofCounts) > 10 || len(c.results) < 3*48*95/100 {
		t.Errorf("the block intervals had %v proofs, expected at most 10 each, and 95%% of the workers' 4 on average", proofCounts)
	}
}

func TestOnlyBusyShardGetsAllWorkers(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{nodeCount: 3, shardCount: 1, proverCount: 2, workerCount: 8, proofTime: 3 * time.Second})
	c.setClusterSize(64)
	c.runLoad(10 * time.Second)
	c.latencies = nil
	c.runLoad(5 * time.Second)
	c.requireResults(3*time.Second + 2*dispatchTime)
}

// A busy shard's jobs could otherwise take every token before a quiet shard has a whole one.
func TestOnlyLightRunsTakeTokens(t *testing.T) {
	t.Parallel()
	for weight, isTokenExpected := range map[int]bool{1: true, block.MaxWeight/2 + 1: false} {
		c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 1, workerCount: 2, proofTime: proof.MaxProofTime})
		c.RunFor(proof.MaxProofTime)
		c.enqueueBlock(c.sealBlock(0, weight))
		c.RunFor(dispatchTime)
		if tokenCount := c.dispatchers[0].pacer.tokenCount; c.jobCount != 1 || tokenCount < 1 != isTokenExpected {
			t.Errorf("%.2f tokens remain after %d jobs of weight %d, expected 1 job that takes a token: %t", tokenCount, c.jobCount, weight, isTokenExpected)
		}
	}
}

func TestPausedPinnedProverStallsOnlyItsShardWithLongProofs(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 2, proverCount: 2, workerCount: 1, proofTime: proof.MaxProofTime})
	c.changeConfig(func(config *wire.Config) {
		config.Provers[0].Shards, config.Provers[1].Shards = []uint32{0}, []uint32{1}
	})
	c.enqueueBlock(c.sealBlock(0, 1))
	c.RunFor(time.Second)
	c.provers["prover-1"].process.Pause()
	c.enqueueBlock(c.sealBlock(0, 1))
	c.RunFor(time.Second)
	c.enqueueBlock(c.sealBlock(1, 1))
	c.RunFor(proof.MaxProofTime + time.Second)
	if c.shards[0].resultCount != 0 || c.shards[1].resultCount != 1 {
		t.Errorf("the shards have %d and %d proofs, expected 0 and 1", c.shards[0].resultCount, c.shards[1].resultCount)
	}
}
