package dispatcher

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// machineSlowdowns repeat over the provers. They fit a run on shared hosts, where 3 s proofs took 5.4 s at p50 and 8.4 s at p99.
var machineSlowdowns = []float64{1.45, 1.6, 1.7, 1.75, 1.8, 1.9, 2.1, 2.7}

// nationalLinkTimes fit a run of the national peak, whose jobs have 3 MB.
var nationalLinkTimes = []time.Duration{20e6, 25e6, 25e6, 30e6, 30e6, 30e6, 35e6, 65e6}

// unevenPool describes busy shards whose provers differ in speed, on hosts that stall their processes.
type unevenPool struct {
	name string
	clusterOptions
	hasRegions bool
	// linkTimes, if set, repeat over the nodes. Each is the mean time of one job on the link that all of a node's jobs share.
	linkTimes []time.Duration
	// A node stalls for stallShare of the time, and a prover for half of that.
	stallShare float64
}

type unevenResult struct {
	// queue is the time from a seal to the first job, and total that until the block and all earlier ones are proven.
	queue, total               []time.Duration
	jobsPerProof, workPerProof float64
	messageRate                float64
}

func getQuantile(sorted []time.Duration, quantile float64) time.Duration {
	return sorted[int(quantile*float64(len(sorted)-1))]
}

// stallRepeatedly pauses process for share of the time, in stalls of 10 ms on average.
func (c *testCluster) stallRepeatedly(process *simulator.Process, share float64) {
	const meanStall = float64(10 * time.Millisecond)
	c.AfterFunc(time.Duration(c.Random.ExpFloat64()*meanStall*(1-share)/share), func() {
		process.Pause()
		c.AfterFunc(time.Duration(c.Random.ExpFloat64()*meanStall), func() {
			process.Resume()
			c.stallRepeatedly(process, share)
		})
	})
}

// varySpeeds lets each machine's speed vary by about 12% with a memory of 200 ms, and by 5% with one of 5 s.
func (c *testCluster) varySpeeds() {
	for index, config := range c.config.GetProvers() {
		prover, shortNoise, longNoise := c.provers[config.GetName()], 0.0, 0.0
		var update func()
		update = func() {
			shortNoise, longNoise = 0.85*shortNoise+0.063*c.Random.NormFloat64(), 0.994*longNoise+0.0055*c.Random.NormFloat64()
			prover.slowdown = machineSlowdowns[index%len(machineSlowdowns)] * math.Exp(shortNoise+longNoise)
			c.AfterFunc(30*time.Millisecond, update)
		}
		update()
	}
}

func runUnevenPool(t testing.TB, pool unevenPool, warmUp, duration time.Duration) (result unevenResult) {
	c := newTestCluster(t, pool.clusterOptions)
	c.setClusterSize(len(c.shards))
	c.network.MinLatency, c.network.MaxLatency = 700*time.Microsecond, 2*time.Millisecond
	if pool.hasRegions {
		c.network.GetLinkDelay = func(from, to string) time.Duration { return getRoundTrip(from, to) / 2 }
	}
	c.varySpeeds()
	if pool.stallShare > 0 {
		for _, node := range c.nodes {
			c.stallRepeatedly(node, pool.stallShare)
		}
		for _, config := range c.config.GetProvers() {
			c.stallRepeatedly(c.provers[config.GetName()].process, pool.stallShare/2)
		}
	}
	link, isSent, idleTimes := c.NewProcess(), map[uint64]bool{}, map[string]time.Duration{}
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		c.countMessage(from, to, message)
		job, isJob := message.(*wire.ProofJob)
		if !isJob {
			return true
		}
		transferTime := c.DrawDuration(2*time.Millisecond, 6*time.Millisecond)
		if pool.linkTimes != nil {
			linkTime := pool.linkTimes[getProcessNumber(from.Name)%len(pool.linkTimes)]
			idleTimes[from.Name] = max(idleTimes[from.Name], c.Now()) + c.DrawDuration(linkTime/2, linkTime*3/2)
			transferTime = idleTimes[from.Name] - c.Now()
		}
		if pool.hasRegions {
			transferTime += getRoundTrip(from.Name, to) * 3 / 2
		}
		link.AfterFunc(transferTime, func() { c.provers[to].handler(from, message) })
		if sent := c.findJobBlocks(job.GetId()); !isSent[job.GetId()] {
			isSent[job.GetId()] = true
			result.queue = append(result.queue, c.Now()-c.shards[sent[0].header.Shard].sealTimes[sent[0].header.Number])
		}
		return false
	}
	// A block is ordered only after all earlier ones of its shard.
	sealTimes, orderedCounts := make([][]time.Duration, len(c.shards)), make([]int, len(c.shards))
	for _, dispatcher := range c.dispatchers {
		dispatcher.options.OnResult = func(proven Result) {
			c.recordResult(proven)
			shard := proven.Shard
			for ; orderedCounts[shard] < len(sealTimes[shard]); orderedCounts[shard]++ {
				if _, isPending := c.shards[shard].sealTimes[block.Number(orderedCounts[shard]+1)]; isPending {
					break
				}
				result.total = append(result.total, c.Now()-sealTimes[shard][orderedCounts[shard]])
			}
		}
	}
	runLoad := func(period time.Duration) {
		for index := range int(period/blockInterval) * len(c.shards) {
			shard := index % len(c.shards)
			sealTimes[shard] = append(sealTimes[shard], c.Now())
			c.enqueueBlock(c.sealBlock(block.ShardID(shard), 1))
			c.RunFor(blockInterval / time.Duration(len(c.shards)))
		}
	}
	runLoad(warmUp)
	result, c.results, c.jobCount, c.stepCount, c.messageCount = unevenResult{}, nil, 0, 0, 0
	runLoad(duration)
	slices.Sort(result.queue)
	slices.Sort(result.total)
	proofCount := float64(len(c.results))
	result.jobsPerProof, result.messageRate = float64(c.jobCount)/proofCount, float64(c.messageCount)/duration.Seconds()
	result.workPerProof = float64(c.stepCount) / float64(c.config.GetProofIterations()) / proofCount
	return result
}

func (c *testCluster) findJobBlocks(id uint64) run {
	for _, dispatcher := range c.dispatchers {
		if found := dispatcher.findJob(id); found != nil {
			return found.blocks
		}
	}
	return nil
}

func newUnevenPool(name string, nodeCount, proverCount, workerCount int, proofTime time.Duration, stallShare float64) unevenPool {
	options := clusterOptions{seed: 1, nodeCount: nodeCount, shardCount: 64, proverCount: proverCount, workerCount: workerCount, proofTime: proofTime}
	return unevenPool{name: name, clusterOptions: options, stallShare: stallShare}
}

func TestFewUnevenWorkersGiveNearlyTheLeastLatency(t *testing.T) {
	t.Parallel()
	// Each shard gets a job every 1.8 s, and the median prover takes 5.4 s.
	const jobInterval, medianProofTime = 1800 * time.Millisecond, 5400 * time.Millisecond
	pool := newUnevenPool("", 3, 8, 6, 3*time.Second, 0)
	pool.shardCount = 16
	result := runUnevenPool(t, pool, 10*time.Second, 15*time.Second)
	if wait := getQuantile(result.queue, 0.99); wait > jobInterval*4/3 {
		t.Errorf("the p99 of the wait for a worker is %s, expected at most a third above %s", wait, jobInterval)
	}
	if latency := getQuantile(result.total, 0.99); latency > jobInterval+medianProofTime+time.Second {
		t.Errorf("the p99 from seal to proof is %s, expected at most 1 s above %s", latency, jobInterval+medianProofTime)
	}
	if result.jobsPerProof > 3 || result.workPerProof > 1.1 {
		t.Errorf("a proof took %.2f jobs and %.2f times its work, expected at most 3 and 1.1", result.jobsPerProof, result.workPerProof)
	}
}

// A node that gains shards predicts a long wait, since it has measured its rate of jobs with fewer.
func TestLaggingJobMovesUnlessFullRunsWaitLong(t *testing.T) {
	t.Parallel()
	for weight, isMoveExpected := range map[int]bool{1: true, block.MaxWeight: false} {
		c := newTestCluster(t, clusterOptions{shardCount: 2, proverCount: 3, workerCount: 1, proofTime: 3 * time.Second})
		c.changeConfig(func(config *wire.Config) {
			for _, prover := range config.GetProvers() {
				prover.Shards = []uint32{0}
			}
		})
		c.enqueueBlock(c.sealBlock(1, weight))
		c.RunFor(time.Second)
		dispatcher := c.dispatchers[0]
		dispatcher.serviceRate.waitingTicks = 1e6
		c.enqueueBlock(c.sealBlock(0, 1))
		c.RunFor(dispatchTime)
		c.provers[c.lastJobProver].slowdown = 2
		c.RunFor(2 * time.Second)
		if hasMoved := c.jobCount > 1; hasMoved != isMoveExpected {
			t.Errorf("beside a waiting run of weight %d, the job has moved: %t, expected %t", weight, hasMoved, isMoveExpected)
		}
	}
}

func TestBusyLinkOfANodeDoesNotCollapse(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		// One job for each block takes 78% of the link.
		pool := newUnevenPool("", 1, 13, 2, proofTime, 0.15)
		pool.seed, pool.shardCount, pool.linkTimes = seed, 3, []time.Duration{65 * time.Millisecond}
		result := runUnevenPool(t, pool, 2*time.Second, time.Minute)
		if latency := getQuantile(result.total, 0.99); latency > 700*time.Millisecond || result.jobsPerProof > 1.25 {
			t.Errorf("seed %d: the p99 is %s with %.2f jobs for each proof, expected at most 700ms and 1.25", seed, latency, result.jobsPerProof)
		}
	}
}

func TestProgressReportsDoNotWidenTheSearchForAWorker(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 16, workerCount: 1})
	askedCount := 0
	c.network.Filter = func(_ wire.Peer, _ string, message proto.Message) bool {
		if demand, isDemand := message.(*wire.WorkerDemand); isDemand && len(demand.GetAgeMicros()) > 0 {
			askedCount++
		}
		return false
	}
	c.RunFor(tickInterval / 5)
	c.enqueueBlock(c.sealBlock(0, 1))
	for _, config := range c.config.GetProvers() {
		report := &wire.ProverReport{PublicKey: config.GetPublicKey(), WorkerCount: 1, FreeWorkerCount: 1}
		c.dispatchers[0].HandleMessage(wire.Peer{Name: config.GetName(), Role: wire.RoleProver}, report)
	}
	c.RunFor(tickInterval / 5)
	if askedCount != demandFanOut {
		t.Errorf("%d provers were asked for a worker before the first answer, expected %d", askedCount, demandFanOut)
	}
}

// BenchmarkUnevenPool reports simulated times. Its ns/op is the CPU time of the whole simulation.
func BenchmarkUnevenPool(b *testing.B) {
	national := newUnevenPool("regions", 24, 39, 8, proofTime, 0.15)
	national.hasRegions, national.linkTimes = true, nationalLinkTimes
	for _, pool := range []unevenPool{
		newUnevenPool("quiet", 3, 24, 8, proofTime, 0),
		newUnevenPool("stalls", 3, 24, 8, proofTime, 0.15),
		newUnevenPool("tight", 3, 16, 8, proofTime, 0.15),
		national,
		newUnevenPool("enough", 3, 232, 8, 3*time.Second, 0),
		newUnevenPool("nominal", 3, 128, 8, 3*time.Second, 0),
		newUnevenPool("one", 3, 8, 8, 3*time.Second, 0),
		newUnevenPool("short", 3, 24, 8, 3*time.Second, 0),
	} {
		b.Run(fmt.Sprint(pool.proofTime, "/", pool.name), func(b *testing.B) {
			result := runUnevenPool(b, pool, 2*time.Second+3*pool.proofTime, 15*time.Second)
			for unit, value := range map[string]float64{
				"queue-p50-ms": getQuantile(result.queue, 0.5).Seconds() * 1000, "queue-p99-ms": getQuantile(result.queue, 0.99).Seconds() * 1000,
				"p50-ms": getQuantile(result.total, 0.5).Seconds() * 1000, "p99-ms": getQuantile(result.total, 0.99).Seconds() * 1000,
				"jobs/proof": result.jobsPerProof, "work/proof": result.workPerProof, "messages/s": result.messageRate,
			} {
				b.ReportMetric(value, unit)
			}
		})
	}
}
