package dispatcher

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestSlowerProverGetsFewJobsWhileFasterWorkersAreFree(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{nodeCount: 2, shardCount: 8, proverCount: 4, workerCount: 4})
	slower := c.provers["prover-1"]
	slower.slowdown = 1.4
	c.runLoad(2 * time.Second)
	slower.jobCount, c.jobCount, c.latencies = 0, 0, nil
	c.runLoad(5 * time.Second)
	if slower.jobCount > c.jobCount/10 {
		t.Errorf("the slowest of 4 provers got %d of %d jobs", slower.jobCount, c.jobCount)
	}
	// The slower prover needs 1.4 times proofTime, so this bound fails if any block waits for it.
	c.requireResults(proofTime + tickInterval + dispatchTime)

	slower.slowdown = 0.8
	c.runLoad(3 * time.Second)
	slower.jobCount, c.jobCount = 0, 0
	c.runLoad(5 * time.Second)
	if slower.jobCount < c.jobCount/3 {
		t.Errorf("the prover that became the fastest got %d of %d jobs", slower.jobCount, c.jobCount)
	}
}

func TestSilentProversDoNotDelayNewBlocks(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 12, workerCount: 2})
	c.runLoad(time.Second)
	for _, config := range c.config.Provers[1:] {
		c.provers[config.Name].process.Pause()
	}
	c.runLoad(3 * blockInterval)
	c.latencies = nil
	c.runLoad(2 * blockInterval)
	c.requireResults(proofTime + dispatchTime)
}

func TestLateJobMovesToAFasterProver(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 3, workerCount: 1, proofTime: time.Second})
	c.enqueueBlock(c.sealBlock(0, 1))
	c.RunFor(100 * time.Millisecond)
	c.provers[c.lastJobProver].slowdown = 2
	c.requireResults(time.Second + 150*time.Millisecond)
	if work := time.Duration(c.stepCount) * iterationTime; c.jobCount != 2 || work > 1100*time.Millisecond {
		t.Errorf("%d attempts worked for %s on a proof of 1s", c.jobCount, work)
	}
}

func TestJobMovesALimitedNumberOfTimes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 40, workerCount: 1, proofTime: proof.MaxProofTime})
	c.enqueueBlock(c.sealBlock(0, 1))
	for range proof.MaxProofTime / tickInterval {
		c.RunFor(tickInterval)
		c.provers[c.lastJobProver].slowdown = 2
	}
	if c.jobCount < 2 || c.jobCount > 1+maxMovesPerProof {
		t.Errorf("the job was sent %d times in one proof time, expected 2 to %d", c.jobCount, 1+maxMovesPerProof)
	}
}

func TestNoJobMovesWhileProversAreShort(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{nodeCount: 2, shardCount: 16, proverCount: 3, workerCount: 2})
	c.provers["prover-1"].slowdown = 2
	c.runLoad(2 * time.Second)
	c.jobCount, c.results = c.countRunningJobs(), nil
	c.runLoad(10 * time.Second)
	if proofCount := len(c.results) + c.countRunningJobs(); c.jobCount > proofCount {
		t.Errorf("%d jobs were sent for %d proofs", c.jobCount, proofCount)
	}
}

func TestSaturatedLinksCarryFewDuplicates(t *testing.T) {
	t.Parallel()
	const transferTime, duration = 100 * time.Millisecond, 20 * time.Second
	// The links carry 20 jobs a second, the workers could prove 160, and the shards offer 64.
	c := newTestCluster(t, clusterOptions{nodeCount: 4, shardCount: 16, proverCount: 2, workerCount: 16, maxBlocksPerProof: 1})
	idleTimes, link := map[string]time.Duration{}, c.NewProcess()
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		_, isJob := message.(*wire.ProofJob)
		if isJob {
			idleTimes[to] = max(idleTimes[to], c.Now()) + transferTime
			link.AfterFunc(idleTimes[to]-c.Now(), func() { c.provers[to].handler(from, message) })
		}
		return !isJob
	}
	for range duration / blockInterval {
		for id, shard := range c.shards {
			if len(shard.sealTimes) < 12 {
				c.enqueueBlock(c.sealBlock(block.ShardID(id), 1))
			}
			c.RunFor(blockInterval / time.Duration(len(c.shards)))
		}
	}
	if capacity := int(2 * duration / transferTime); len(c.results) < capacity*85/100 {
		t.Errorf("%d proofs, expected at least 85%% of the links' capacity of %d", len(c.results), capacity)
	}
}

func TestNearProversAreUsedBeforeFasterDistantOnes(t *testing.T) {
	c := newTestCluster(t, clusterOptions{shardCount: 4, proverCount: 8, workerCount: 4})
	isNear := func(name string) bool { return name <= "prover-2" }
	c.network.GetLinkDelay = func(from, to string) time.Duration {
		if isNear(from) && isNear(to) {
			return 0
		}
		return 30 * time.Millisecond
	}
	for name, prover := range c.provers {
		if !isNear(name) {
			prover.slowdown = 0.9
		}
	}
	c.runLoad(3 * time.Second)
	c.latencies = nil
	c.runLoad(3 * time.Second)
	c.requireResults(proofTime + dispatchTime)
}

func TestDistantProverIsChargedTheDeliveryOfItsJobs(t *testing.T) {
	c := newTestCluster(t, clusterOptions{shardCount: 4, proverCount: 4, workerCount: 8})
	isDistant := func(name string) bool { return name >= "prover-3" }
	c.network.GetLinkDelay = func(from, to string) time.Duration {
		if isDistant(from) || isDistant(to) {
			return 10 * time.Millisecond
		}
		return 0
	}
	// The distant provers save more than their two round trips, but less than the transfer of a job.
	link := c.NewProcess()
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		_, isJob := message.(*wire.ProofJob)
		if isJob && isDistant(to) {
			link.AfterFunc(120*time.Millisecond, func() { c.provers[to].handler(from, message) })
		}
		return !isJob || !isDistant(to)
	}
	for _, name := range []string{"prover-1", "prover-2"} {
		c.provers[name].slowdown = 1.3
	}
	c.runLoad(4 * time.Second)
	c.latencies = nil
	c.runLoad(3 * time.Second)
	c.requireResults(proofTime*13/10 + tickInterval + dispatchTime)
}

func TestFastProverIsAskedAgainSoonAfterItWasFull(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 4, workerCount: 1})
	dispatcher := c.dispatchers[0]
	for _, prover := range dispatcher.provers {
		prover.meanSpeed = 50
	}
	fastest := dispatcher.provers[0]
	fastest.meanSpeed, fastest.freeWorkerCount = 100, 0
	for reportAge, isExpectedFirst := range map[int]bool{0: false, fullTicks: true} {
		fastest.reportTick = dispatcher.ticks - reportAge
		if isFirst := dispatcher.rankProvers()[0] == fastest; isFirst != isExpectedFirst {
			t.Errorf("%d ticks after its report without a free worker, the fastest prover is first: %t, expected %t", reportAge, isFirst, isExpectedFirst)
		}
	}
}
