package dispatcher

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// dispatchTime covers a few round trips.
const dispatchTime = 15 * time.Millisecond

func TestEveryBlockGetsItsOwnProofWithEnoughWorkers(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{nodeCount: 16, shardCount: 64, proverCount: 34, workerCount: 8, proofTime: time.Second})
	c.runLoad(2 * time.Second)
	c.requireResults(time.Second + 2*dispatchTime)
	if count := slices.Max(c.listBlockCounts()); count != 1 {
		t.Errorf("a proof covers %d blocks", count)
	}
}

func TestRunsFillTheProofCapacity(t *testing.T) {
	t.Parallel()
	for maxBlocks, expected := range map[uint32][]int{0: {1, 3, 1, 1}, 2: {1, 2, 2, 1}, 1: {1, 1, 1, 1, 1, 1}} {
		c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 1, workerCount: 1, maxBlocksPerProof: maxBlocks})
		for _, weight := range []int{1, 4000, 4000, 192, 1, block.MaxWeight} {
			c.enqueueBlock(c.sealBlock(0, weight))
			c.RunFor(20 * time.Millisecond)
		}
		c.requireResults(6 * (proofTime + dispatchTime))
		if counts := c.listBlockCounts(); !slices.Equal(counts, expected) {
			t.Errorf("max_blocks_per_proof %d: block counts are %v, expected %v", maxBlocks, counts, expected)
		}
	}
}

func TestShardsGetEqualTurnsWithFewWorkers(t *testing.T) {
	t.Parallel()
	for _, maxBlocks := range []uint32{0, 1} {
		// Some nodes lead one shard and others two.
		c := newTestCluster(t, clusterOptions{nodeCount: 11, shardCount: 16, proverCount: 2, workerCount: 2, maxBlocksPerProof: maxBlocks})
		c.runLoad(20 * time.Second)
		for index, shard := range c.shards {
			// Four workers can complete 25 proofs per shard.
			if shard.resultCount < 23 {
				t.Errorf("max_blocks_per_proof %d: shard %d has %d proofs", maxBlocks, index, shard.resultCount)
			}
		}
	}
}

func TestTurnsFollowTheOpenTime(t *testing.T) {
	t.Parallel()
	for nodeCount := 1; nodeCount <= 3; nodeCount++ {
		c := newTestCluster(t, clusterOptions{nodeCount: nodeCount, shardCount: 3, proverCount: 1, workerCount: 1})
		for shard, age := range []time.Duration{0, 0, blockInterval} {
			c.enqueueBlockWithAge(c.sealBlock(block.ShardID(shard), 1), age)
			c.RunFor(20 * time.Millisecond)
		}
		c.requireResults(3 * (proofTime + dispatchTime))
		if c.results[1].Shard != 2 {
			t.Errorf("%d nodes: the second proof is of shard %d, expected 2", nodeCount, c.results[1].Shard)
		}
	}
}

func TestWorkerWaitsBrieflyForTheOpenBlock(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		sealOpenBlock       func(c *testCluster, done func())
		expectedBlockCounts []int
	}{
		"sealed": {func(c *testCluster, done func()) {
			c.enqueueBlock(c.sealBlock(1, 1))
			done()
		}, []int{1, 2, 1}},
		"no answer": {func(*testCluster, func()) {}, []int{1, 1, 1}},
		"cancelled": {func(c *testCluster, done func()) {
			c.dispatchers[0].CancelShard(1)
			c.pendingCount--
			done()
		}, []int{1, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, clusterOptions{shardCount: 3, proverCount: 1, workerCount: 1})
			c.dispatchers[0].options.SealOpenBlock = func(shard block.ShardID, done func()) {
				if shard != 1 {
					t.Fatalf("shard %d was asked to seal, although its run is new or full", shard)
				}
				test.sealOpenBlock(c, done)
			}
			for shard, weight := range []int{1, 1, block.MaxWeight} {
				c.enqueueBlock(c.sealBlock(block.ShardID(shard), weight))
			}
			c.requireResults(time.Duration(len(test.expectedBlockCounts))*(proofTime+dispatchTime) + sealTimeout)
			if counts := c.listBlockCounts(); !slices.Equal(counts, test.expectedBlockCounts) {
				t.Errorf("block counts are %v, expected %v", counts, test.expectedBlockCounts)
			}
		})
	}
}

var proverFaults = map[string]func(*testProver){
	"killed":  func(p *testProver) { p.process.Kill() },
	"paused":  func(p *testProver) { p.process.Pause() },
	"starved": func(p *testProver) { p.slowdown = 1000 },
	"slow":    func(p *testProver) { p.slowdown = 10 },
}

// maxFaultDelay is what a failing prover may add to a block's latency.
const maxFaultDelay = 300 * time.Millisecond

var proofTimes = []time.Duration{proof.MinProofTime, time.Second, proof.MaxProofTime}

func TestFaultyProverDelaysBlocksByAtMost300Milliseconds(t *testing.T) {
	t.Parallel()
	for name, injectFault := range proverFaults {
		for _, proofTime := range proofTimes {
			t.Run(fmt.Sprint(name, " ", proofTime), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(max(time.Second/proofTime, 1)) {
					workerCount := int(20 * proofTime / time.Second)
					c := newTestCluster(t, clusterOptions{seed: seed, nodeCount: 4, shardCount: 16, proverCount: 5, workerCount: workerCount, proofTime: proofTime})
					c.runLoad(time.Second + proofTime)
					injectFault(c.provers[c.lastJobProver])
					c.runLoad(5 * time.Second)
					c.requireResults(proofTime + maxFaultDelay)
				}
			})
		}
	}
}

func TestJobResumesAfterAFaultAtAnyTime(t *testing.T) {
	t.Parallel()
	for name, injectFault := range proverFaults {
		t.Run(name, func(t *testing.T) {
			for faultTime := dispatchTime; faultTime < time.Second; faultTime += 37 * time.Millisecond {
				c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 2, workerCount: 1, proofTime: time.Second})
				c.enqueueBlock(c.sealBlock(0, 1))
				c.RunFor(faultTime)
				injectFault(c.provers[c.lastJobProver])
				c.requireResults(time.Second + maxFaultDelay)
				if work := time.Duration(c.stepCount) * iterationTime; work < time.Second || work > time.Second+100*time.Millisecond {
					t.Errorf("fault at %s: the provers worked for %s on a proof of 1s", faultTime, work)
				}
			}
		})
	}
}

func TestResumingProverExecutesTheBlocksItself(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 2, workerCount: 1})
	c.enqueueBlock(c.sealBlock(0, 1))
	c.RunFor(proofTime / 2)
	c.provers[c.lastJobProver].process.Kill()
	c.dispatchers[0].blocks[0].encoded.Witness = nil
	c.requireResults(2 * time.Second)
	if c.results[0].Refusal == nil {
		t.Error("a prover signed blocks that only the failed prover had executed")
	}
}

func TestLostReportDoesNotLoseProgress(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 2, workerCount: 1, proofTime: time.Second})
	c.enqueueBlock(c.sealBlock(0, 1))
	c.RunFor(100 * time.Millisecond)
	c.network.LossProbability = 1
	c.RunFor(60 * time.Millisecond)
	c.network.LossProbability = 0
	c.RunFor(300 * time.Millisecond)
	c.provers[c.lastJobProver].process.Kill()
	c.requireResults(time.Second + maxFaultDelay)
}

func TestLostResultIsSentAgain(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 1, workerCount: 1})
	c.enqueueBlock(c.sealBlock(0, 1))
	c.RunFor(proofTime - dispatchTime)
	c.network.LossProbability = 1
	c.RunFor(2 * dispatchTime)
	c.network.LossProbability = 0
	c.requireResults(time.Second)
	c.requireWork(1)
}

func TestWrongIntermediateValueRestartsTheJob(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 2, workerCount: 1})
	c.enqueueBlock(c.sealBlock(0, 1))
	c.RunFor(proofTime / 2)
	c.provers[c.lastJobProver].process.Kill()
	c.dispatchers[0].jobs[0].progress.Log[0]++
	c.requireResults(2*proofTime + maxFaultDelay)
}

func TestOvertakenAttemptIsCancelled(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 2, workerCount: 1, proofTime: proof.MaxProofTime})
	c.enqueueBlock(c.sealBlock(0, 1))
	c.RunFor(100 * time.Millisecond)
	paused := c.provers[c.lastJobProver].process
	paused.Pause()
	c.RunFor(400 * time.Millisecond)
	paused.Resume()
	c.requireResults(proof.MaxProofTime + maxFaultDelay)
	if work := time.Duration(c.stepCount) * iterationTime; c.jobCount != 2 || work > proof.MaxProofTime+maxFaultDelay {
		t.Errorf("%d attempts worked for %s on a proof of %s", c.jobCount, work, proof.MaxProofTime)
	}
}

// hideProverSpeeds makes each prover report a normal speed, as it would if its other workers were fast.
func (c *testCluster) hideProverSpeeds() {
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		report, isReport := message.(*wire.ProverReport)
		if isReport {
			report.IterationsPerSecond = uint64(time.Second / iterationTime)
			c.dispatchers[0].HandleMessage(from, report)
		}
		return !isReport && c.countMessage(from, to, message)
	}
}

func TestJobOfOneSlowWorkerIsDuplicated(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 2, workerCount: 1})
	c.hideProverSpeeds()
	c.enqueueBlock(c.sealBlock(0, 1))
	c.RunFor(dispatchTime)
	c.provers[c.lastJobProver].slowdown = 10
	c.requireResults(proofTime + maxFaultDelay)
}

func TestSlowProverIsAvoidedUntilItRecovers(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{nodeCount: 2, shardCount: 8, proverCount: 2, workerCount: 8})
	slow := c.provers["prover-1"]
	slow.slowdown = 10
	c.runLoad(time.Second)
	c.requireResults(time.Second)
	c.runLoad(5 * time.Second)
	c.requireResults(proofTime + dispatchTime)
	slow.slowdown = 1
	c.runLoad(2 * time.Second)
	slow.jobCount, c.jobCount = 0, 0
	c.runLoad(5 * time.Second)
	if slow.jobCount < c.jobCount/3 {
		t.Errorf("the recovered prover got %d of %d jobs", slow.jobCount, c.jobCount)
	}
}

func TestEquallySlowProversCauseNoDuplicates(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 2, proverCount: 4, workerCount: 16})
	for _, prover := range c.provers {
		prover.slowdown = 10
	}
	c.runLoad(5 * time.Second)
	c.requireResults(3 * time.Second)
	c.jobCount, c.results = 0, nil
	c.runLoad(10 * time.Second)
	c.requireResults(10*proofTime + dispatchTime)
	if c.jobCount != len(c.results) {
		t.Errorf("%d jobs were sent for %d proofs", c.jobCount, len(c.results))
	}
}

func TestPausedPinnedProverStallsOnlyItsShard(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 2, proverCount: 2, workerCount: 2})
	c.changeConfig(func(config *wire.Config) {
		config.Provers[0].Shards, config.Provers[1].Shards = []uint32{0}, []uint32{1}
	})
	c.provers["prover-1"].process.Pause()
	c.runLoad(5 * time.Second)
	c.RunFor(proofTime)
	if c.shards[0].resultCount != 0 || c.shards[1].resultCount != 20 || slices.Max(c.latencies) > proofTime+dispatchTime {
		t.Fatalf("shards have %d and %d proofs, latencies %v", c.shards[0].resultCount, c.shards[1].resultCount, c.latencies)
	}
	c.provers["prover-1"].process.Resume()
	c.requireResults(6 * time.Second)
}

func TestBacklogClearsAfterAllProversPause(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{nodeCount: 2, shardCount: 8, proverCount: 3, workerCount: 4})
	c.runLoad(time.Second)
	for _, prover := range c.provers {
		prover.process.Pause()
	}
	c.runLoad(5 * time.Second)
	c.jobCount = 0
	c.RunFor(5 * time.Minute)
	if status := c.dispatchers[0].Status(); status.ReachableProvers != 0 || c.jobCount != 0 {
		t.Fatalf("status is %+v and %d jobs were sent during the pause", status, c.jobCount)
	}
	for _, config := range c.config.Provers {
		c.provers[config.Name].process.Resume()
	}
	c.RunFor(time.Second)
	if c.pendingCount != 0 {
		t.Errorf("%d blocks have no proof", c.pendingCount)
	}
}

func TestInvalidBlockIsRefusedByDistinctProvers(t *testing.T) {
	t.Parallel()
	for proverCount := 1; proverCount <= 3; proverCount++ {
		c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: proverCount, workerCount: 4})
		sealed := c.sealBlock(0, 1)
		sealed.Header.TotalMoney++
		c.enqueueBlock(sealed)
		c.requireResults(proofTime)
		if result := c.results[0]; result.Refusal == nil || result.Proof != nil || c.jobCount != min(proverCount, 2) || c.provers[c.lastJobProver].jobCount != 1 {
			t.Errorf("%d provers: result is %+v after %d jobs", proverCount, result, c.jobCount)
		}
	}
}

func TestWrongAnswerOfOneProverIsNotReported(t *testing.T) {
	t.Parallel()
	for name, corrupt := range map[string]func(*wire.ProofResult){
		"proof":   func(result *wire.ProofResult) { result.GetProof()[50]++ },
		"key":     func(result *wire.ProofResult) { result.GetProof()[0]++ },
		"refusal": func(result *wire.ProofResult) { result.Outcome = &wire.ProofResult_Refusal{Refusal: "faulty memory"} },
	} {
		c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 2, workerCount: 4})
		var faultyProver string
		c.network.Filter = func(from wire.Peer, _ string, message proto.Message) bool {
			result, isResult := message.(*wire.ProofResult)
			if !isResult || cmp.Or(faultyProver, from.Name) != from.Name {
				return true
			}
			faultyProver = from.Name
			corrupt(result)
			c.dispatchers[0].HandleMessage(from, result)
			return false
		}
		c.enqueueBlock(c.sealBlock(0, 1))
		c.requireResults(2 * (proofTime + dispatchTime))
		if result := c.results[0]; result.Refusal != nil || chain.CheckProofPolicy(c.config, decodeClaim(result.Proof)) != nil {
			t.Errorf("wrong %s: result is %+v", name, result)
		}
	}
}

func TestConfigChangeRestartsRunningJobs(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 2, workerCount: 1})
	for index, change := range []func(*wire.Config){
		func(config *wire.Config) { config.ProofIterations++ },
		func(config *wire.Config) {
			for _, prover := range config.Provers {
				prover.Revoked = prover.Name == c.lastJobProver
			}
		},
	} {
		c.enqueueBlock(c.sealBlock(0, 1))
		c.RunFor(proofTime / 4)
		c.changeConfig(change)
		c.requireResults(proofTime * 3 / 2)
		claim := decodeClaim(c.results[index].Proof)
		if err := chain.CheckProofPolicy(c.config, claim); err != nil {
			t.Error(err)
		}
	}
}

func TestProverWithAnotherKeyIsUnreachable(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 1, workerCount: 1})
	c.changeConfig(func(config *wire.Config) { config.Provers[0].PublicKey = deriveKey("other") })
	c.runLoad(time.Second)
	if status := c.dispatchers[0].Status(); status.ReachableProvers != 0 || c.jobCount != 0 {
		t.Errorf("status is %+v after %d jobs", status, c.jobCount)
	}
}

func TestCancelShardFreesTheWorker(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 2, proverCount: 1, workerCount: 1})
	c.dispatchers[0].Enqueue(c.sealBlock(0, 1), c.dispatchers[0].options.Loop.Now())
	c.dispatchers[0].Enqueue(c.sealBlock(0, 1), c.dispatchers[0].options.Loop.Now())
	c.RunFor(proofTime / 4)
	c.dispatchers[0].CancelShard(0)
	c.enqueueBlock(c.sealBlock(1, 1))
	c.requireResults(proofTime + iterationTime + dispatchTime)
}

func TestEveryBlockIsProvenOnceOnAFaultyNetwork(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		c := newTestCluster(t, clusterOptions{seed: seed, nodeCount: 3, shardCount: 6, proverCount: 1 + int(seed%3), workerCount: 1 + int(seed%4)})
		c.network.LossProbability, c.network.DuplicateProbability, c.network.DelayProbability = 0.2, 0.2, 0.2
		c.runLoad(5 * time.Second)
		c.provers["prover-1"].process.Kill()
		c.startProver("prover-1")
		c.runLoad(5 * time.Second)
		c.network.LossProbability, c.network.DuplicateProbability, c.network.DelayProbability = 0, 0, 0
		c.RunFor(5 * time.Second)
		if c.pendingCount != 0 {
			t.Errorf("seed %d: %d blocks have no proof", seed, c.pendingCount)
		}
	}
}

// BenchmarkAssignment reports the simulated time from seal to result, less the proof time.
func BenchmarkAssignment(b *testing.B) {
	for _, options := range []clusterOptions{
		{proverCount: 2, proofTime: proofTime}, {proverCount: 7, proofTime: proofTime}, {proverCount: 9, proofTime: proofTime},
		{proverCount: 48, proofTime: 3 * time.Second}, {proverCount: 130, proofTime: 3 * time.Second},
	} {
		options.nodeCount, options.shardCount, options.workerCount = 16, 64, 8
		b.Run(fmt.Sprintf("provers=%d/time=%s", options.proverCount, options.proofTime), func(b *testing.B) {
			for b.Loop() {
				c := newTestCluster(b, options)
				c.runLoad(30 * time.Second)
				slices.Sort(c.latencies)
				for _, percentile := range []int{50, 99} {
					latency := c.latencies[len(c.latencies)*percentile/100] - options.proofTime
					b.ReportMetric(latency.Seconds()*1000, fmt.Sprintf("p%d-ms", percentile))
				}
				b.ReportMetric(float64(c.jobCount)/float64(len(c.results)+c.countRunningJobs()), "jobs/proof")
				b.ReportMetric(float64(c.messageCount)/30, "messages/s")
			}
		})
	}
}

func (c *testCluster) countRunningJobs() (count int) {
	for _, dispatcher := range c.dispatchers {
		count += len(dispatcher.jobs)
	}
	return count
}
