package dispatcher

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// listUnprovenBlocks returns the shard's blocks from the first one without a result on, as no later one can be ordered.
func (c *testCluster) listUnprovenBlocks(id block.ShardID) []*state.SealedBlock {
	shard := c.shards[id]
	index := slices.IndexFunc(shard.blocks, func(sealed *state.SealedBlock) bool {
		_, isPending := shard.sealTimes[sealed.Header.Number]
		return isPending
	})
	if index < 0 {
		return nil
	}
	return shard.blocks[index:]
}

// adoptBlocks makes a node the shard's leader, which announces adopted. It then expects results for enqueued only.
func (c *testCluster) adoptBlocks(nodeIndex int, id block.ShardID, adopted, enqueued []*state.SealedBlock) {
	shard, sealTimes := c.shards[id], map[block.Number]time.Duration{}
	var hashes []block.Hash
	for _, sealed := range adopted {
		hashes = append(hashes, sealed.Header.Hash())
	}
	shard.leader = c.dispatchers[nodeIndex]
	shard.leader.Adopt(id, hashes)
	for _, sealed := range enqueued {
		sealTime, isPending := shard.sealTimes[sealed.Header.Number]
		if !isPending {
			sealTime = c.Now()
		}
		sealTimes[sealed.Header.Number] = sealTime
		shard.leader.Enqueue(sealed, shard.leader.options.Loop.Now())
	}
	c.pendingCount += len(sealTimes) - len(shard.sealTimes)
	shard.sealTimes = sealTimes
}

func (c *testCluster) requireWork(proofCount int) {
	c.t.Helper()
	if expected := proofCount * int(c.config.GetProofIterations()); c.stepCount != expected {
		c.t.Errorf("the provers took %d steps, expected %d for %d proofs", c.stepCount, expected, proofCount)
	}
}

var leaderFaults = map[string]func(*testCluster){
	"killed":   func(c *testCluster) { c.nodes[0].Kill() },
	"cut off":  func(c *testCluster) { c.network.Isolate("node-1") },
	"released": func(c *testCluster) { c.dispatchers[0].ReleaseShard(0) },
}

func TestLeaderChangeRepeatsNoWork(t *testing.T) {
	t.Parallel()
	for name, injectFault := range leaderFaults {
		for _, proofTime := range proofTimes {
			// After the longer vacancy the leases have ended, and some or all of the proofs are complete.
			for _, vacancy := range []time.Duration{0, 100 * time.Millisecond, 2 * time.Second} {
				t.Run(fmt.Sprint(name, " ", proofTime, " ", vacancy), func(t *testing.T) {
					c := newTestCluster(t, clusterOptions{nodeCount: 2, shardCount: 1, proverCount: 4, workerCount: 4, proofTime: proofTime})
					c.runLoad(proofTime + time.Second)
					c.enqueueBlock(c.sealBlock(0, 1))
					c.RunFor(dispatchTime)
					injectFault(c)
					c.RunFor(vacancy)
					c.adoptBlocks(1, 0, c.listUnprovenBlocks(0), c.listUnprovenBlocks(0))
					c.runLoad(time.Second)
					c.requireResults(proofTime + vacancy + dispatchTime)
					c.requireWork(len(c.shards[0].blocks))
				})
			}
		}
	}
}

func TestJobSurvivesSuccessiveLeadersAndThenItsProver(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{nodeCount: 3, shardCount: 1, proverCount: 2, workerCount: 1, proofTime: proof.MaxProofTime})
	c.enqueueBlock(c.sealBlock(0, 1))
	for index := range 2 {
		c.RunFor(800 * time.Millisecond)
		c.nodes[index].Kill()
		c.adoptBlocks(index+1, 0, c.shards[0].blocks, c.shards[0].blocks)
	}
	c.RunFor(200 * time.Millisecond)
	c.provers[c.lastJobProver].process.Kill()
	c.requireResults(proof.MaxProofTime + maxFaultDelay)
}

// startRunOfThreeBlocks returns a cluster whose first node died during one job of three blocks.
func startRunOfThreeBlocks(t *testing.T) (*testCluster, []*state.SealedBlock) {
	c := newTestCluster(t, clusterOptions{nodeCount: 2, shardCount: 1, proverCount: 2, workerCount: 1})
	for range 3 {
		c.enqueueBlock(c.sealBlock(0, 1))
	}
	c.RunFor(proofTime / 2)
	c.nodes[0].Kill()
	return c, c.shards[0].blocks
}

func TestAdoptedPrefixGetsTheProofOfTheWholeRun(t *testing.T) {
	t.Parallel()
	c, blocks := startRunOfThreeBlocks(t)
	c.adoptBlocks(1, 0, blocks[:2], blocks[:2])
	c.requireResults(proofTime + dispatchTime)
	c.requireWork(1)
	if counts := c.listBlockCounts(); !slices.Equal(counts, []int{2}) {
		t.Errorf("block counts are %v, expected one result of 2", counts)
	}
}

func TestAnnouncedBlockThatIsNeverEnqueuedIsLeftOut(t *testing.T) {
	t.Parallel()
	c, blocks := startRunOfThreeBlocks(t)
	c.adoptBlocks(1, 0, blocks, blocks[:2])
	c.requireResults(proofTime + enqueueTimeoutTicks*tickInterval)
	c.requireWork(1)
}

func TestPrefixIsProvenAloneAfterItsProverFails(t *testing.T) {
	t.Parallel()
	c, blocks := startRunOfThreeBlocks(t)
	c.adoptBlocks(1, 0, blocks[:2], blocks[:2])
	c.RunFor(dispatchTime)
	c.provers[c.lastJobProver].process.Pause()
	c.requireResults(2*proofTime + maxFaultDelay)
}

// A run must be submitted from the first block of its proof on.
func TestRunWhoseFirstBlockIsAlreadyOrderedIsProvenAgain(t *testing.T) {
	t.Parallel()
	c, blocks := startRunOfThreeBlocks(t)
	c.adoptBlocks(1, 0, blocks, blocks[1:])
	c.requireResults(2 * proofTime)
}

func TestNextLeaderResumesAfterLosingLeaderAndProvers(t *testing.T) {
	t.Parallel()
	const detectionTime = 100 * time.Millisecond
	c := newTestCluster(t, clusterOptions{nodeCount: 3, shardCount: 1, proverCount: 4, workerCount: 16, proofTime: proof.MaxProofTime})
	c.changeConfig(func(config *wire.Config) {
		config.Nodes = []*wire.NodeConfig{{Name: "node-1", Zone: "a"}, {Name: "node-2", Zone: "a"}, {Name: "node-3", Zone: "b"}}
		config.Placements = []*wire.Placement{{Replicas: []string{"node-1", "node-2", "node-3"}}}
	})
	c.runLoad(4 * time.Second)
	for _, name := range []string{"node-1", "node-2", c.lastJobProver} {
		c.network.Isolate(name)
	}
	c.RunFor(detectionTime)
	// The first block has a result, which the cluster has yet to order.
	blocks := c.shards[0].blocks[3:]
	c.adoptBlocks(2, 0, blocks, blocks)
	c.RunFor(detectionTime)
	if _, isPending := c.shards[0].sealTimes[blocks[0].Header.Number]; isPending {
		t.Error("the completed proof was not collected")
	}
	c.requireResults(proof.MaxProofTime + detectionTime + 200*time.Millisecond)
}

func TestOrphanedJobYieldsItsWorker(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isAnnounced bool
		maxWait     time.Duration
	}{"block is not adopted": {true, 3 * tickInterval}, "shard has no leader": {false, 1400 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, clusterOptions{nodeCount: 2, shardCount: 2, proverCount: 1, workerCount: 1, proofTime: proof.MaxProofTime})
			c.dispatchers[0].Enqueue(c.sealBlock(0, 1), c.dispatchers[0].options.Loop.Now())
			c.RunFor(100 * time.Millisecond)
			c.nodes[0].Kill()
			if test.isAnnounced {
				c.dispatchers[1].Adopt(0, nil)
			}
			c.enqueueBlock(c.sealBlock(1, 1))
			c.requireResults(proof.MaxProofTime + test.maxWait)
		})
	}
}

func TestStoppedOrphanResumesAfterALateAdoption(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{nodeCount: 2, shardCount: 2, proverCount: 1, workerCount: 1, proofTime: proof.MaxProofTime})
	c.enqueueBlock(c.sealBlock(0, 1))
	c.RunFor(100 * time.Millisecond)
	c.nodes[0].Kill()
	c.enqueueBlock(c.sealBlock(1, 1))
	c.RunFor(2 * time.Second)
	c.adoptBlocks(1, 0, c.shards[0].blocks, c.shards[0].blocks)
	c.requireResults(2*proof.MaxProofTime + 100*time.Millisecond)
	// The stop may interrupt one step.
	if limit := 2*int(c.config.GetProofIterations()) + 1; c.stepCount > limit {
		t.Errorf("the provers took %d steps, expected at most %d", c.stepCount, limit)
	}
}

func TestFormerLeaderCannotCancelAnAdoptedJob(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{nodeCount: 2, shardCount: 1, proverCount: 1, workerCount: 1})
	c.enqueueBlock(c.sealBlock(0, 1))
	c.RunFor(proofTime / 4)
	c.adoptBlocks(1, 0, c.shards[0].blocks, c.shards[0].blocks)
	c.RunFor(proofTime / 4)
	c.dispatchers[0].CancelShard(0)
	c.requireResults(proofTime + dispatchTime)
}

func TestEveryBlockIsProvenThroughLeaderChangesOnAFaultyNetwork(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		c := newTestCluster(t, clusterOptions{seed: seed, nodeCount: 3, shardCount: 3, proverCount: 1 + int(seed%3), workerCount: 1 + int(seed%4)})
		c.changeConfig(func(config *wire.Config) {
			config.Placements = slices.Repeat([]*wire.Placement{{Replicas: []string{"node-1", "node-2", "node-3"}}}, len(c.shards))
		})
		c.network.LossProbability, c.network.DuplicateProbability, c.network.DelayProbability = 0.1, 0.2, 0.2
		for range 30 {
			c.runLoad(blockInterval)
			shard := block.ShardID(c.Random.IntN(len(c.shards)))
			c.shards[shard].leader.ReleaseShard(shard)
			c.RunFor(c.DrawDuration(time.Millisecond, 100*time.Millisecond))
			c.adoptBlocks(c.Random.IntN(len(c.nodes)), shard, c.listUnprovenBlocks(shard), c.listUnprovenBlocks(shard))
		}
		c.network.LossProbability, c.network.DuplicateProbability, c.network.DelayProbability = 0, 0, 0
		c.RunFor(10 * time.Second)
		if c.pendingCount != 0 || c.countRunningJobs() != 0 {
			t.Errorf("seed %d: %d blocks have no proof, and %d jobs remain", seed, c.pendingCount, c.countRunningJobs())
		}
	}
}

func TestAdoptionDoesNotWaitForProversThatFailedWithTheLeader(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 2, shardCount: 1, proverCount: 4, workerCount: 1})
	c.nodes[0].Kill()
	c.enqueueBlock(c.sealBlock(0, 1))
	for _, config := range c.config.Provers[1:] {
		c.network.Isolate(config.Name)
	}
	const electionTime = 200 * time.Millisecond
	c.dispatchers[1].CheckProvers()
	c.RunFor(electionTime)
	c.adoptBlocks(1, 0, c.shards[0].blocks, c.shards[0].blocks)
	c.requireResults(electionTime + proofTime + dispatchTime)
}
