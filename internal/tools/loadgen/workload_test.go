package loadgen

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

const sampleCount = 100_000

func checkShare(t *testing.T, name string, count int, expected float64) {
	t.Helper()
	if actual := float64(count) / sampleCount; math.Abs(actual-expected) > 5*math.Sqrt(expected*(1-expected)/sampleCount) {
		t.Errorf("%s has share %.4f, expected %.4f", name, actual, expected)
	}
}

func TestZipfMatchesExactProbabilities(t *testing.T) {
	const rankCount = 200
	for _, exponent := range []float64{0, 0.5, 0.99, 1, 1.5} {
		sampler, random, sum := newZipf(rankCount, exponent), rand.New(rand.NewPCG(1, 2)), 0.0
		var counts [rankCount]int
		for range sampleCount {
			counts[sampler.drawIndex(random)]++
		}
		for index := range counts {
			sum += math.Pow(float64(index+1), -exponent)
		}
		for index, count := range counts {
			checkShare(t, "a rank", count, math.Pow(float64(index+1), -exponent)/sum)
		}
	}
}

func TestWorkloadHasRequestedShares(t *testing.T) {
	const shardCount, accountCount = 64, 64 * 100_001
	isCrossShard := func(p payment) bool { return p.from%shardCount != p.to%shardCount }
	for name, test := range map[string]struct {
		traffic  Traffic
		matches  func(payment) bool
		expected float64
	}{
		"cross-shard":        {Traffic{CrossShard: 0.3, Skew: 1.1}, isCrossShard, 0.3},
		"mostly cross-shard": {Traffic{CrossShard: 0.98, HotPayee: 0.5}, isCrossShard, 0.98},
		"hot payee":          {Traffic{HotPayee: 0.5}, func(p payment) bool { return p.to == 65 && p.hot }, 0.5},
		"hot payer":          {Traffic{HotPayer: 0.5}, func(p payment) bool { return p.from == 65 && p.hot }, 0.5},
		"hot shards":         {Traffic{HotShards: 4, HotShardShare: 0.8}, func(p payment) bool { return p.hot }, 0.8 + 0.2*4/shardCount},
		"equal shards":       {Traffic{Skew: 2, SkewPerShard: true}, func(p payment) bool { return p.to%shardCount == 1 }, 1.0 / shardCount},
	} {
		test.traffic.MaxAmount, test.traffic.Partition, test.traffic.PartitionCount = 100, 1, 3
		shards := slices.Repeat([]*pollardv1.ShardRoute{{AccountCount: accountCount / shardCount}}, shardCount)
		workload, err := newWorkload(test.traffic, newAccountSpace(shards, &test.traffic))
		if err != nil {
			t.Fatal(err)
		}
		matchCount := 0
		for _, payments := range workload.createSchedules(10*sampleCount, 100*time.Millisecond) {
			for p := range payments {
				if p.from == p.to || max(p.from, p.to) > accountCount || (p.from-1)/shardCount%3 != 1 || (p.to-1)/shardCount%3 != 1 {
					t.Fatalf("%s: %+v is invalid or outside the partition", name, p)
				}
				if test.matches(p) {
					matchCount++
				}
			}
		}
		checkShare(t, name, matchCount, test.expected)
	}
}

func TestGeneratedIDVersions(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000)
	ordered, random := generateID(now, false), generateID(now, true)
	if ordered.Version() != 7 || !time.Unix(ordered.Time().UnixTime()).Equal(now) || random.Version() != 4 {
		t.Errorf("got %s and %s, expected version 7 at %s and version 4", ordered, random, now)
	}
}
