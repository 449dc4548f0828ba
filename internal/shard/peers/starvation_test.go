package peers

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/cpumeter"
)

// Each latency is a minimum, so a sample that completes between two stalls would hide them.
func TestNodeWithAThirdOfItsCPUTimeIsSlow(t *testing.T) {
	const (
		stallTime, runTime = 200 * time.Millisecond, 100 * time.Millisecond
		// meanDelay is the mean wait of a task that becomes runnable at a uniformly random time.
		meanDelay  = stallTime / 2 * 2 / 3
		cycleCount = 100
	)
	// checkSlowness samples the condition of node "a" after each call of runCycle.
	checkSlowness := func(runCycle func(*testCluster, *testNode)) error {
		c, slowCount := startCluster(), 0
		node := c.nodes["a"]
		for range cycleCount {
			runCycle(c, node)
			if node.GetCondition().IsSlow {
				slowCount++
			}
		}
		if slowCount <= cycleCount/2 {
			return fmt.Errorf("the node is slow in %d of %d cycles and reports a latency of %v, expected it to be slow in most at a mean delay of %v",
				slowCount, cycleCount, node.GetCondition().Latency, meanDelay)
		}
		return nil
	}
	delayEveryProbe := func(c *testCluster, node *testNode) {
		node.chainDelay = meanDelay
		c.RunFor(stallTime + runTime)
	}
	stallProcess := func(c *testCluster, node *testNode) {
		node.process.Pause()
		c.RunFor(stallTime)
		node.process.Resume()
		c.RunFor(runTime)
	}
	if err := checkSlowness(delayEveryProbe); err != nil {
		t.Errorf("with a constant delay: %v", err)
	}
	if err := checkSlowness(stallProcess); err != nil {
		t.Errorf("with stalls: %v", err)
	}
}

func (c *testCluster) listStarvedNodes() []string {
	return slices.DeleteFunc(slices.Clone(nodeNames), func(name string) bool { return !c.nodes[name].GetCondition().IsStarved })
}

func (c *testCluster) hasStarvedNode() bool { return len(c.listStarvedNodes()) > 0 }

func TestStalledNodeIsStarvedQuicklyAndUntilItsStallsEnd(t *testing.T) {
	c := startCluster()
	node := c.nodes["a"]
	node.process.SetStallCycle(75*time.Millisecond, 25*time.Millisecond)
	c.RunFor(700 * time.Millisecond)
	if peer := c.nodes["b"].GetCondition(); !node.GetCondition().IsStarved || !slices.Equal(peer.ImpairedNodes, []string{"a"}) {
		t.Fatalf("the conditions are %+v and %+v, expected only the first node to be starved", node.GetCondition(), peer)
	}
	if c.RunUntil(time.Minute, func() bool { return !node.GetCondition().IsStarved }) {
		t.Fatal("the starvation ended during the stalls")
	}
	node.process.SetStallCycle(0, 0)
	c.RunFor(5 * time.Second)
	if condition := node.GetCondition(); condition.IsSlow || condition.FirstHeldShard != 1 {
		t.Errorf("the condition after the stalls is %+v, expected a healthy node", condition)
	}
}

func TestEqualStallsStarveNoNode(t *testing.T) {
	for name, test := range map[string]struct{ maxStallTime, maxRunTime time.Duration }{
		"short and frequent":  {40 * time.Millisecond, 60 * time.Millisecond},
		"a fifth of the time": {200 * time.Millisecond, 800 * time.Millisecond},
		"most of the time":    {300 * time.Millisecond, 100 * time.Millisecond},
		"long and rare":       {time.Second, 10 * time.Second},
	} {
		c := startCluster()
		for _, name := range nodeNames {
			var stall func()
			stall = func() {
				stallTime := c.DrawDuration(time.Millisecond, test.maxStallTime)
				c.nodes[name].process.SetStallCycle(stallTime, time.Hour)
				c.AfterFunc(stallTime+c.DrawDuration(time.Millisecond, test.maxRunTime), stall)
			}
			stall()
		}
		if c.RunUntil(3*time.Minute, c.hasStarvedNode) {
			t.Errorf("%s: %v is starved after %v, expected no node", name, c.listStarvedNodes(), c.Now())
		}
	}
}

func TestEqualBurstsOfContentionStarveNoNodeButALastingOneDoes(t *testing.T) {
	// These are the usages of a node with 2 cores, beside 0, 1 and 2 busy loops on each.
	usages := []cpumeter.Usage{{UsedCores: 0.8, SpareCores: 1.2}, {UsedCores: 0.8, SpareCores: 0.1, DeniedCores: 0.9}, {UsedCores: 0.5, DeniedCores: 1.5}}
	c, hasBursts := startCluster(), true
	for _, name := range nodeNames {
		var startBurst func()
		startBurst = func() {
			c.nodes[name].usage = usages[0]
			if hasBursts {
				c.nodes[name].usage = usages[c.Random.IntN(len(usages))]
				c.AfterFunc(c.DrawDuration(200*time.Millisecond, 2*time.Second), startBurst)
			}
		}
		startBurst()
	}
	// Nothing distinguishes the first burst from a lasting shortage.
	c.RunFor(10 * time.Second)
	if c.RunUntil(2*time.Minute, c.hasStarvedNode) {
		t.Errorf("%v is starved after %v, expected no node", c.listStarvedNodes(), c.Now())
	}
	hasBursts = false
	c.RunFor(2 * time.Second)
	c.nodes["a"].usage = usages[2]
	if !c.RunUntil(30*time.Second, c.hasStarvedNode) {
		t.Error("no node is starved after 30 s with a quarter of its peers' capacity")
	}
}

func newLoad(usedCores, spareCores float64, wait time.Duration) cpuLoad {
	return cpuLoad{Usage: cpumeter.Usage{UsedCores: usedCores, SpareCores: spareCores}, wait: wait}
}

// These are loads of a node with 8 cores.
var (
	healthyLoad   = newLoad(4, 4, time.Millisecond)
	saturatedLoad = newLoad(8, 0, 20*time.Millisecond)
	starvedLoad   = newLoad(2, 0, 8*time.Millisecond)
)

func (s *starvation) observeFor(duration time.Duration, own cpuLoad, peerLoads ...cpuLoad) {
	var peers []peerLoad
	for _, load := range peerLoads {
		peers = append(peers, peerLoad{cpuLoad: load})
	}
	for range duration / loadInterval {
		s.observe(s.sampleTime+loadInterval, own, own, peers)
	}
}

func TestNodeIsStarvedOnlyIfItsPeersHaveRoom(t *testing.T) {
	for name, test := range map[string]struct {
		own, first, second cpuLoad
		expected           bool
	}{
		"healthy peers":                       {starvedLoad, healthyLoad, healthyLoad, true},
		"timely ticks beside waiting threads": {cpuLoad{Usage: cpumeter.Usage{UsedCores: 2, DeniedCores: 6}}, healthyLoad, healthyLoad, true},
		"the busiest node":                    {saturatedLoad, newLoad(1, 7, 0), newLoad(1, 7, 0), false},
		"a small node that keeps up":          {newLoad(1, 1, time.Millisecond), healthyLoad, healthyLoad, false},
		"saturated peers":                     {starvedLoad, saturatedLoad, saturatedLoad, false},
		"nearly saturated peers":              {starvedLoad, newLoad(7.7, 0.3, 0), newLoad(7.7, 0.3, 0), false},
		"starved peers":                       {starvedLoad, starvedLoad, starvedLoad, false},
		"one peer with room for both":         {starvedLoad, starvedLoad, healthyLoad, true},
		"one peer with room for one":          {starvedLoad, starvedLoad, newLoad(6.5, 1.5, 0), false},
		"peers that do not report a load":     {starvedLoad, decodeLoad(nil), decodeLoad(nil), false},
	} {
		var s starvation
		s.observeFor(time.Second, test.own, test.first, test.second)
		if s.isStarved != test.expected {
			t.Errorf("%s: isStarved is %t, expected %t", name, s.isStarved, test.expected)
		}
	}
}

func TestStarvationEndsOnlyWithRoom(t *testing.T) {
	// Without its shards, the node's tasks hardly wait.
	unloaded := newLoad(0.7, 1.3, time.Millisecond)
	for name, test := range map[string]struct {
		own, peer cpuLoad
		expected  bool
	}{
		"the same capacity":       {unloaded, newLoad(5, 3, time.Millisecond), true},
		"saturated peers":         {unloaded, saturatedLoad, true},
		"its full capacity":       {newLoad(0.7, 7.3, 0), newLoad(5, 3, time.Millisecond), false},
		"a load that has fallen":  {unloaded, newLoad(1, 7, 0), false},
		"peers that are as short": {unloaded, starvedLoad, false},
	} {
		var s starvation
		s.observeFor(time.Second, starvedLoad, healthyLoad, healthyLoad)
		s.observeFor(time.Minute, test.own, test.peer, test.peer)
		if s.isStarved != test.expected {
			t.Errorf("%s: isStarved is %t, expected %t", name, s.isStarved, test.expected)
		}
	}
}

func TestStarvationEndsOnceNoPeerCanTakeTheCallers(t *testing.T) {
	var s starvation
	s.observeFor(time.Second, starvedLoad, healthyLoad, healthyLoad)
	starvedPeer := peerLoad{cpuLoad: healthyLoad, isStarved: true}
	s.observe(s.sampleTime+loadInterval, starvedLoad, starvedLoad, []peerLoad{starvedPeer, {cpuLoad: healthyLoad}})
	if !s.isStarved {
		t.Fatal("the starvation has ended beside a healthy peer")
	}
	for range 100 {
		s.observe(s.sampleTime+loadInterval, starvedLoad, starvedLoad, []peerLoad{starvedPeer})
		if s.isStarved {
			t.Fatal("the node is starved although its only peer is too")
		}
	}
}

func TestShardsReturnOneAtATimeAfterAGrowingDelay(t *testing.T) {
	const shardCount = 64
	var s starvation
	for _, expectedDelay := range []time.Duration{0, firstReturnDelay, 2 * firstReturnDelay, 4 * firstReturnDelay} {
		s.observeFor(time.Second, starvedLoad, healthyLoad, healthyLoad)
		s.observeFor(time.Duration(recoverySamples)*loadInterval+expectedDelay, healthyLoad, healthyLoad, healthyLoad)
		for expected := range shardCount + 1 {
			if actual := s.findFirstHeldShard(s.sampleTime+time.Duration(expected)*returnInterval, shardCount); int(actual) != expected {
				t.Fatalf("with a delay of %v the first held shard is %d, expected %d", expectedDelay, actual, expected)
			}
		}
	}
	s.observeFor(starvationMemory, healthyLoad, healthyLoad, healthyLoad)
	s.observeFor(time.Second, starvedLoad, healthyLoad, healthyLoad)
	if s.returnDelay != 0 {
		t.Errorf("returnDelay is %v after %v without a starvation, expected 0", s.returnDelay, starvationMemory)
	}
}
