package nodepool

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

func TestReadsGoToNearNodesAndOperationsToLeaders(t *testing.T) {
	// Node i leads shard i. The names of near nodes start with "a".
	names := []string{"c1", "a1", "b1", "c2", "a2", "b2"}
	roundTrips := map[string]int{"a1": 1, "a2": 8, "b1": 30, "b2": 31, "c1": 60, "c2": 60}
	for _, test := range []struct{ unavailable, avoided, expectedReaders, expectedLeaders string }{
		{"", "", "a1 a1 a2 a1 a2 a2", "c1 a1 b1 c2 a2 b2"},
		{"c1 c2", "", "a1 a1 a2 a1 a2 a2", "a1 a1 b1 a1 a2 b2"},
		{"a1", "a2", "c1 c1 b1 c2 b1 b2", "c1 c1 b1 c2 b1 b2"},
	} {
		p := &Pool{byEndpoint: map[string]*Node{}}
		for _, name := range names {
			node := &Node{Endpoint: name, health: health{roundTrip: time.Duration(roundTrips[name]) * time.Millisecond, isAvoided: name == test.avoided}}
			if !strings.Contains(test.unavailable, name) {
				node.available = t.Context()
			}
			p.nodes, p.byEndpoint[name], p.shards = append(p.nodes, node), node, append(p.shards, &pollardv1.ShardRoute{Endpoint: name})
		}
		p.publishRoutes()
		routes := p.routes.Load()
		var readers, leaders []string
		for account := range uint64(len(names)) {
			readers = append(readers, routes.Targets[routes.SelectReadTarget(account, nil)].Endpoint)
			leaders = append(leaders, routes.Targets[routes.SelectTarget(account, nil)].Endpoint)
		}
		if actual, expected := fmt.Sprint(readers, leaders), fmt.Sprintf("[%s] [%s]", test.expectedReaders, test.expectedLeaders); actual != expected {
			t.Errorf("without %q and avoiding %q, the targets of reads and operations are %s, expected %s", test.unavailable, test.avoided, actual, expected)
		}
	}
}

func TestAllRegionsShareTheCallsOfOneThatHasFewUsableNodes(t *testing.T) {
	const regionSize, shardCount = 8, 64
	for usableCount, expectedShardCounts := range map[int][3]int{0: {0, 32, 32}, 1: {4, 32, 28}, 3: {12, 28, 24}, 4: {64, 0, 0}, 8: {64, 0, 0}} {
		p := &Pool{shards: slices.Repeat([]*pollardv1.ShardRoute{{}}, shardCount)}
		for index := range 3 * regionSize {
			roundTrip := time.Millisecond + time.Duration(index/regionSize)*30*time.Millisecond
			p.nodes = append(p.nodes, &Node{health: health{roundTrip: roundTrip, available: t.Context(), isAvoided: usableCount <= index && index < regionSize}})
		}
		p.publishRoutes()
		routes := p.routes.Load()
		var shardCounts [3]int
		for account := range uint64(shardCount) {
			shardCounts[slices.Index(p.nodes, routes.Targets[routes.SelectReadTarget(account, nil)].Node)/regionSize]++
		}
		if shardCounts != expectedShardCounts {
			t.Errorf("with %d of %d near nodes, the regions get the reads of %v shards, expected %v", usableCount, regionSize, shardCounts, expectedShardCounts)
		}
	}
}

func TestRemovedNodesDoNotCountForTheirRegion(t *testing.T) {
	p := &Pool{byEndpoint: map[string]*Node{}, options: Options{revocations: new(revocationList)}}
	for _, name := range []string{"near", "removed-1", "removed-2", "distant"} {
		p.byEndpoint[name] = &Node{Endpoint: name, health: health{roundTrip: time.Millisecond}}
		p.nodes = append(p.nodes, p.byEndpoint[name])
	}
	p.nodes[0].available, p.nodes[3].available, p.nodes[3].roundTrip = t.Context(), t.Context(), 30*time.Millisecond
	if err := p.mergeRouting(&pollardv1.GetRoutingResponse{ShardCount: 1, Shards: []*pollardv1.ShardRoute{{}}, Endpoints: []string{"near", "distant"}}); err != nil {
		t.Fatal(err)
	}
	if _, nearCount := p.listTargets(); nearCount != 1 {
		t.Errorf("%d nodes are near, expected 1", nearCount)
	}
}

func TestReturningNodeGetsNoCallsWhileItsHeightIsOld(t *testing.T) {
	current, returning := &Node{health: health{available: t.Context(), height: 900}}, &Node{}
	p := &Pool{ctx: t.Context(), nodes: []*Node{current, returning}, options: Options{revocations: new(revocationList)}}
	p.recordRecentHeight()
	current.height = 1000
	p.recordRecentHeight()
	for _, step := range []struct {
		height        uint64
		expectedCount int
	}{{100, 1}, {500, 1}, {950, 2}} {
		p.finishProbe(returning, &pollardv1.GetRoutingResponse{Height: step.height, ShardCount: 1, Shards: []*pollardv1.ShardRoute{{}}}, time.Millisecond, nil)
		if count := len(p.routes.Load().Targets); count != step.expectedCount {
			t.Errorf("with the returning node at height %d, the routes have %d targets, expected %d", step.height, count, step.expectedCount)
		}
	}
}
