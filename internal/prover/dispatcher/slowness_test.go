package dispatcher

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// stalls are faults of a prover that keeps reporting.
var stalls = map[string]func(*testProver){
	"no step":            func(p *testProver) { p.slowdown = 1e6 },
	"trickle":            func(p *testProver) { p.slowdown = 12 },
	"hung witness check": func(p *testProver) { p.process.MaxWorkDelay = 1000 * time.Hour },
}

func (c *testCluster) setLinkDelay(delay time.Duration) {
	c.network.GetLinkDelay = func(string, string) time.Duration { return delay }
}

// measureLoad runs the load for a warm-up, and then for duration with new counts.
func (c *testCluster) measureLoad(duration time.Duration) {
	c.runLoad(15 * time.Second)
	c.results, c.latencies, c.jobCount = nil, nil, c.countRunningJobs()
	for _, shard := range c.shards {
		shard.resultCount = 0
	}
	c.runLoad(duration)
}

func TestStalledWorkerLosesItsJobEvenUnderCongestion(t *testing.T) {
	t.Parallel()
	for name, stall := range stalls {
		for _, proofTime := range proofTimes {
			t.Run(fmt.Sprint(name, " ", proofTime), func(t *testing.T) {
				c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 4, workerCount: 1, proofTime: proofTime})
				c.dispatchers[0].congestedUntilTick, c.dispatchers[0].shortUntilTick = 1<<30, 1<<30
				c.hideProverSpeeds()
				c.stallFirstProvers(1, stall)
				c.enqueueBlock(c.sealBlock(0, 1))
				c.RunFor(time.Minute)
				t.Log("latencies:", c.latencies)
				c.requireResults(2*proofTime + 500*time.Millisecond)
			})
		}
	}
}

// stallFirstProvers applies stall to the receivers of the first count jobs.
func (c *testCluster) stallFirstProvers(count int, stall func(*testProver)) {
	filter := c.network.Filter
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		if _, isJob := message.(*wire.ProofJob); isJob && c.jobCount < count {
			stall(c.provers[to])
		}
		return filter(from, to, message)
	}
}

func TestJobOutlastsManyStalledProvers(t *testing.T) {
	t.Parallel()
	for name, stall := range stalls {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 9, workerCount: 1})
			c.stallFirstProvers(maxAttempts, stall)
			c.enqueueBlock(c.sealBlock(0, 1))
			c.requireResults(5 * time.Second)
		})
	}
}

func TestStalledProverGetsNoFurtherJobs(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{nodeCount: 4, shardCount: 8, proverCount: 4, workerCount: 64})
	c.runLoad(time.Second)
	stalls["no step"](c.provers[c.lastJobProver])
	c.runLoad(500 * time.Millisecond)
	c.requireResults(proofTime + maxFaultDelay)
	c.runLoad(5 * time.Second)
	c.requireResults(proofTime + dispatchTime)
}

func TestSlowWitnessChecksCauseFewDuplicates(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 2, proverCount: 4, workerCount: 16})
	for _, prover := range c.provers {
		prover.process.MaxWorkDelay = 4 * time.Second
	}
	c.measureLoad(20 * time.Second)
	c.requireFewDuplicates()
}

func (c *testCluster) requireFewDuplicates() {
	c.t.Helper()
	proofCount := len(c.results) + c.countRunningJobs()
	c.t.Logf("%d jobs for %d proofs", c.jobCount, proofCount)
	if len(c.results) == 0 || c.jobCount > proofCount*12/10 {
		c.t.Error("expected at most 1.2 jobs for each proof")
	}
}

func TestNodeWithSlowLinksKeepsItsShareOfBusyProvers(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond} {
		c := newTestCluster(t, clusterOptions{nodeCount: 4, shardCount: 16, proverCount: 2, workerCount: 2})
		c.network.SendDelays["node-1"] = delay
		c.measureLoad(20 * time.Second)
		var counts []int
		for _, shard := range c.shards {
			counts = append(counts, shard.resultCount)
		}
		// Four workers can complete 25 proofs per shard.
		t.Logf("delay %s: proofs per shard: %v", delay, counts)
		if slices.Min(counts) < 20 {
			t.Errorf("delay %s: a shard has %d proofs, expected at least 20", delay, slices.Min(counts))
		}
	}
}

func TestDistantProversReachTheLocalProofRate(t *testing.T) {
	t.Parallel()
	for _, options := range []clusterOptions{
		{nodeCount: 4, shardCount: 16, proverCount: 2, workerCount: 2},
		{nodeCount: 8, shardCount: 64, proverCount: 4, workerCount: 8},
		{nodeCount: 1, shardCount: 8, proverCount: 4, workerCount: 1},
	} {
		countProofs := func(roundTrip time.Duration) int {
			c := newTestCluster(t, options)
			c.setLinkDelay(roundTrip / 2)
			c.measureLoad(5 * time.Second)
			return len(c.results)
		}
		local, distant := countProofs(0), countProofs(70*time.Millisecond)
		t.Logf("%+v: %d local and %d distant proofs", options, local, distant)
		if distant < local*95/100 {
			t.Error("expected at least 95% of the local proofs")
		}
	}
}

func TestSlowLinksCauseFewDuplicates(t *testing.T) {
	t.Parallel()
	for name, slowDown := range map[string]func(*testCluster){
		"1 s each way": func(c *testCluster) { c.setLinkDelay(time.Second) },
		"3 s each way": func(c *testCluster) { c.setLinkDelay(3 * time.Second) },
		"0 to 2 s":     func(c *testCluster) { c.network.MaxLatency = 2 * time.Second },
		"stalls": func(c *testCluster) {
			c.network.GetLinkDelay = func(string, string) time.Duration { return 2*time.Second - c.Now()%(2*time.Second) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, clusterOptions{nodeCount: 3, shardCount: 6, proverCount: 2, workerCount: 2})
			slowDown(c)
			c.measureLoad(time.Minute)
			c.requireFewDuplicates()
			t.Log("highest latency:", slices.Max(append(c.latencies, 0)))
			c.requireResults(30 * time.Second)
		})
	}
}

func TestNodesWithLateTicksKeepTheirJobs(t *testing.T) {
	t.Parallel()
	const pauseTime = 300 * time.Millisecond
	c := newTestCluster(t, clusterOptions{nodeCount: 3, shardCount: 6, proverCount: 2, workerCount: 1, proofTime: 3 * time.Second})
	for _, node := range c.nodes {
		for start := c.DrawDuration(0, pauseTime); start < time.Minute; start += pauseTime + 5*time.Millisecond {
			c.AfterFunc(start, node.Pause)
			c.AfterFunc(start+pauseTime, node.Resume)
		}
	}
	c.measureLoad(time.Minute)
	if proofCount := len(c.results) + c.countRunningJobs(); c.jobCount > proofCount+1 {
		t.Errorf("%d jobs were sent for %d proofs, expected at most one more", c.jobCount, proofCount)
	}
}

func TestOfferedJobIsNeverRejectedAsBusy(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{nodeCount: 2, shardCount: 8, proverCount: 4, workerCount: 1})
	c.network.SendDelays["node-1"] = 200 * time.Millisecond
	c.runLoad(3 * time.Second)
	busyCount := 0
	c.network.Filter = func(_ wire.Peer, _ string, message proto.Message) bool {
		if result, isResult := message.(*wire.ProofResult); isResult && result.GetBusy() {
			busyCount++
		}
		return true
	}
	c.runLoad(30 * time.Second)
	if busyCount > 0 {
		t.Errorf("provers rejected %d jobs as busy, expected none", busyCount)
	}
}
