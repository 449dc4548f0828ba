package dispatcher

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// dropJobs drops each job to the provers that isAffected selects. Their other messages pass.
func (c *testCluster) dropJobs(isAffected func(name string) bool) {
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		_, isJob := message.(*wire.ProofJob)
		return (!isJob || !isAffected(to)) && c.countMessage(from, to, message)
	}
}

func TestProverThatReceivesNoJobsDelaysNoFurtherBlock(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 2, proverCount: 4, workerCount: 1})
	c.dropJobs(func(name string) bool { return name == "prover-1" })
	c.runLoad(2 * time.Second)
	c.latencies = nil
	c.runLoad(10 * time.Second)
	c.requireResults(proofTime + tickInterval + dispatchTime)

	c.network.Filter, c.provers["prover-1"].slowdown = c.countMessage, 0.5
	c.runLoad(3 * time.Second)
	c.provers["prover-1"].jobCount, c.jobCount = 0, 0
	c.runLoad(5 * time.Second)
	if count := c.provers["prover-1"].jobCount; count < c.jobCount/4 {
		t.Errorf("after the fault, the fastest of 4 provers got %d of %d jobs", count, c.jobCount)
	}
}

func TestNodeWhoseJobsReachNoProverLacksAProver(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 2, workerCount: 1})
	c.dropJobs(func(string) bool { return true })
	for _, step := range []struct {
		duration  time.Duration
		hasProver bool
	}{{2 * time.Second, true}, {10 * time.Second, false}} {
		c.runLoad(step.duration)
		if c.dispatchers[0].Status().HasProver(0) != step.hasProver {
			t.Fatalf("at %s HasProver is %t, expected %t", c.Now(), !step.hasProver, step.hasProver)
		}
	}
	// After a handover the node sends no job, so nothing else could end the verdict.
	c.dispatchers[0].ReleaseShard(0)
	c.RunFor((jobLossMemoryTicks + 1) * tickInterval)
	if !c.dispatchers[0].Status().HasProver(0) {
		t.Error("the node still lacks a prover, although it has lost no job since the handover")
	}
}
