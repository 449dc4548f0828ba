package dispatcher

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// regionRoundTrips is in milliseconds, and is indexed by the numbers of two processes modulo 3.
var regionRoundTrips = [3][3]int{{0, 30, 60}, {30, 0, 70}, {60, 70, 0}}

func getProcessNumber(name string) int {
	_, suffix, _ := strings.Cut(name, "-")
	number, _ := strconv.Atoi(suffix) // Every name ends in a number.
	return number
}

func getRegion(name string) int { return getProcessNumber(name) % 3 }

func getRoundTrip(from, to string) time.Duration {
	return time.Duration(regionRoundTrips[getRegion(from)][getRegion(to)]) * time.Millisecond
}

// regionalLoad describes 64 busy shards on 24 nodes, with provers of 8 workers on shared hosts in three regions.
type regionalLoad struct {
	name        string
	proverCount int
	// Every fourth prover is stolenSlowdown times slower than the others, which take 1.5 to 2 proof times.
	stolenSlowdown float64
	// maxLatency bounds a message's wait for a core. A job takes transferTime more, and two round trips between regions.
	maxLatency, transferTime time.Duration
}

type regionalResult struct {
	p50, p90, p99                          time.Duration
	jobsPerProof, distantShare, workerTime float64
}

func runRegionalLoad(t testing.TB, load regionalLoad, duration time.Duration) regionalResult {
	c := newTestCluster(t, clusterOptions{seed: 1, nodeCount: 24, shardCount: 64, proverCount: load.proverCount, workerCount: 8, maxBlocksPerProof: 1})
	c.changeConfig(func(config *wire.Config) { config.Nodes = slices.Repeat([]*wire.NodeConfig{{}}, len(c.nodes)) })
	c.network.MaxLatency, c.network.GetLinkDelay = load.maxLatency, func(from, to string) time.Duration { return getRoundTrip(from, to) / 2 }
	link, distantCount := c.NewProcess(), 0
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		_, isJob := message.(*wire.ProofJob)
		c.countMessage(from, to, message)
		if isJob {
			roundTrip := getRoundTrip(from.Name, to)
			if roundTrip > 0 {
				distantCount++
			}
			link.AfterFunc(c.DrawDuration(load.transferTime/2, load.transferTime*3/2)+roundTrip*3/2, func() { c.provers[to].handler(from, message) })
		}
		return !isJob
	}
	// Each host's speed varies by about 15%, with a memory of 200 ms.
	names, noise := slices.Sorted(maps.Keys(c.provers)), make([]float64, load.proverCount)
	runFor := func(period time.Duration) {
		for range period / blockInterval {
			for shard := range c.shards {
				if shard%8 == 0 {
					for index, name := range names {
						noise[index] = 0.85*noise[index] + 0.08*c.Random.NormFloat64()
						c.provers[name].slowdown = (1.5 + 0.5*float64(index%5)/4) * math.Exp(noise[index])
						if index%4 == 0 {
							c.provers[name].slowdown *= load.stolenSlowdown
						}
					}
				}
				c.enqueueBlock(c.sealBlock(block.ShardID(shard), 1))
				c.RunFor(blockInterval / time.Duration(len(c.shards)))
			}
		}
	}
	runFor(duration / 2)
	c.latencies, c.jobCount, c.stepCount, distantCount = nil, 0, 0, 0
	runFor(duration)
	slices.Sort(c.latencies)
	count := len(c.latencies)
	return regionalResult{
		p50: c.latencies[count/2], p90: c.latencies[count*9/10], p99: c.latencies[count*99/100],
		jobsPerProof: float64(c.jobCount) / float64(count), distantShare: float64(distantCount) / float64(c.jobCount),
		workerTime: float64(c.stepCount) * float64(iterationTime) / float64(proofTime) / float64(count),
	}
}

var busyHosts = regionalLoad{"busy hosts", 27, 1.8, 10 * time.Millisecond, 25 * time.Millisecond}

func TestJobsStayInTheirRegionWhileItHasWorkers(t *testing.T) {
	t.Parallel()
	// The median prover takes 370 ms, and the slowest 720.
	if result := runRegionalLoad(t, busyHosts, 3*time.Second); result.distantShare > 0.02 || result.p99 > 550*time.Millisecond {
		t.Errorf("got %+v, expected at most 2%% of the jobs in another region and a p99 of at most 550 ms", result)
	}
}

func TestDistantProversTakeWhatTheRegionCannot(t *testing.T) {
	t.Parallel()
	// The node's own region has prover-1, with 2 of the 5 workers that the load needs.
	c := newTestCluster(t, clusterOptions{shardCount: 6, proverCount: 3, workerCount: 2, maxBlocksPerProof: 1})
	c.network.GetLinkDelay = func(from, to string) time.Duration { return getRoundTrip(from, to) / 2 }
	c.runLoad(2 * time.Second)
	c.latencies = nil
	c.runLoad(10 * time.Second)
	c.requireResults(proofTime + 4*70*time.Millisecond)

	c.provers["prover-1"].process.Pause()
	c.provers["prover-2"].slowdown, c.provers["prover-3"].slowdown = 0.5, 0.5
	c.runLoad(2 * time.Second)
	c.latencies = nil
	c.runLoad(2 * time.Second)
	c.requireResults(proofTime + 2*70*time.Millisecond + dispatchTime)
}

func TestNodeOfALargeClusterProbesRarely(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 4, workerCount: 4})
	c.changeConfig(func(config *wire.Config) { config.Nodes = slices.Repeat([]*wire.NodeConfig{{}}, 4*probingNodeCount) })
	slower := c.provers["prover-1"]
	slower.slowdown = 1.4
	c.runLoad(2 * time.Second)
	slower.jobCount = 0
	c.runLoad(10 * time.Second)
	if slower.jobCount < 4 || slower.jobCount > 6 {
		t.Errorf("the slower prover got %d jobs in 10 s, expected a probe every 2 s", slower.jobCount)
	}
}

// BenchmarkRegions reports the simulated time from a seal to its proof.
func BenchmarkRegions(b *testing.B) {
	for _, load := range []regionalLoad{
		{"quiet hosts", 27, 1, time.Millisecond, 5 * time.Millisecond},
		busyHosts,
		{"busy hosts and few provers", 18, 1.8, 10 * time.Millisecond, 25 * time.Millisecond},
		{"busy hosts and many provers", 39, 1.8, 10 * time.Millisecond, 25 * time.Millisecond},
	} {
		b.Run(load.name, func(b *testing.B) {
			result := runRegionalLoad(b, load, 6*time.Second)
			for unit, value := range map[string]float64{
				"ns/op": 0, "p50-ms": result.p50.Seconds() * 1000, "p90-ms": result.p90.Seconds() * 1000, "p99-ms": result.p99.Seconds() * 1000,
				"jobs/proof": result.jobsPerProof, "distant-share": result.distantShare, "work/proof": result.workerTime,
			} {
				b.ReportMetric(value, unit)
			}
		})
	}
}
