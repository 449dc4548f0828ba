package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const shardCount = 64

func createNodes(nodeCount, zoneCount int) []*wire.NodeConfig {
	nodes := make([]*wire.NodeConfig, nodeCount)
	for index := range nodes {
		nodes[index] = &wire.NodeConfig{Name: fmt.Sprint("node-", index+1)}
		if zoneCount > 0 {
			nodes[index].Zone = fmt.Sprint("zone-", index%zoneCount)
		}
	}
	return nodes
}

// rebalanceAndCheck fails the test unless the result is valid, balanced and a fixed point.
func rebalanceAndCheck(t *testing.T, nodes []*wire.NodeConfig, current []*wire.Placement, replicaCount int) []*wire.Placement {
	t.Helper()
	placements, err := Rebalance(nodes, current, replicaCount, nil)
	if err != nil {
		t.Fatal(err)
	}
	config := &wire.Config{Orderers: []*wire.OrdererConfig{{Name: "orderer-1"}}, Nodes: nodes, Placements: placements, ProofIterations: 1}
	if err := chain.ValidateConfig(config, shardCount); err != nil {
		t.Fatal(err)
	}
	replicas, leaders := map[string]int{}, map[string]int{}
	for _, node := range nodes {
		if !node.Draining {
			replicas[node.Name], leaders[node.Name] = 0, 0
		}
	}
	repeated, _ := Rebalance(nodes, placements, replicaCount, nil)
	for shard, placement := range placements {
		leaders[placement.Replicas[0]]++
		for _, name := range placement.Replicas {
			replicas[name]++
		}
		if len(placement.Replicas) != replicaCount || !slices.Equal(placement.Replicas, repeated[shard].Replicas) {
			t.Fatalf("shard %d has %v, and %v after a second rebalance", shard, placement.Replicas, repeated[shard].Replicas)
		}
	}
	for _, counts := range []map[string]int{replicas, leaders} {
		if values := slices.Collect(maps.Values(counts)); slices.Max(values)-slices.Min(values) > 1 {
			t.Fatalf("unbalanced counts: %v", counts)
		}
	}
	return placements
}

func countCopies(before, after []*wire.Placement) int {
	count := 0
	for shard, placement := range after {
		for _, name := range placement.Replicas {
			if !slices.Contains(before[shard].Replicas, name) {
				count++
			}
		}
	}
	return count
}

func TestNewChainIsBalanced(t *testing.T) {
	for _, layout := range [][3]int{{3, 0, 3}, {4, 0, 3}, {5, 0, 5}, {7, 0, 3}, {6, 3, 5}, {9, 3, 3}, {32, 4, 3}, {192, 3, 3}} {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			rebalanceAndCheck(t, createNodes(layout[0], layout[1]), make([]*wire.Placement, shardCount), layout[2])
		})
	}
}

func TestFailedLeaderSpreadsItsShards(t *testing.T) {
	successions := map[[2]string]int{}
	for _, placement := range rebalanceAndCheck(t, createNodes(9, 3), make([]*wire.Placement, shardCount), 3) {
		successions[[2]string(placement.Replicas[:2])]++
	}
	// A node leads up to 8 shards and has 6 peers in other zones.
	if worst := slices.Max(slices.Collect(maps.Values(successions))); worst > 2 {
		t.Fatalf("one node takes over %d shards of a failed leader, expected at most 2: %v", worst, successions)
	}
}

func TestMembershipChangeCopiesFewReplicas(t *testing.T) {
	initial := rebalanceAndCheck(t, createNodes(5, 0), make([]*wire.Placement, shardCount), 3)
	nodes := createNodes(6, 0)
	grown := rebalanceAndCheck(t, nodes, initial, 3)
	if count := countCopies(initial, grown); count != 32 {
		t.Errorf("adding a sixth node copies %d replicas, expected 32", count)
	}
	nodes[1].Draining = true
	if count := countCopies(grown, rebalanceAndCheck(t, nodes, grown, 3)); count > 34 {
		t.Errorf("draining a node with 32 replicas copies %d, expected at most 34", count)
	}
}

func TestLeadersSpreadWithinTheirZone(t *testing.T) {
	for _, layout := range [][3]int{{6, 3, 3}, {9, 3, 5}, {12, 4, 3}} {
		nodes, zones := createNodes(layout[0], layout[1]), map[uint32]string{}
		for shard := range uint32(shardCount) {
			zones[shard] = "zone-1"
		}
		initial := rebalanceAndCheck(t, nodes, make([]*wire.Placement, shardCount), layout[2])
		placements, err := Rebalance(nodes, initial, layout[2], zones)
		if err != nil {
			t.Fatal(err)
		}
		repeated, _ := Rebalance(nodes, placements, layout[2], zones)
		config := &wire.Config{Orderers: []*wire.OrdererConfig{{Name: "orderer-1"}}, Nodes: nodes, Placements: placements, ProofIterations: 1}
		if err := chain.ValidateConfig(config, shardCount); err != nil {
			t.Errorf("layout %v: %v", layout, err)
		}
		leaderCounts := map[string]int{}
		for shard, placement := range placements {
			leaderCounts[placement.Replicas[0]]++
			if chain.FindNode(config, placement.Replicas[0]).Zone != "zone-1" || !slices.Equal(placement.Replicas, repeated[shard].Replicas) {
				t.Fatalf("layout %v: shard %d has %v and then %v, expected a stable leader in zone-1", layout, shard, placement, repeated[shard])
			}
		}
		if counts := slices.Collect(maps.Values(leaderCounts)); len(counts) != layout[0]/layout[1] || slices.Max(counts)-slices.Min(counts) > 1 {
			t.Errorf("layout %v: leader counts are %v, expected equal ones on the zone's nodes", layout, leaderCounts)
		}
	}
}

func TestUnsafeLayoutIsRefused(t *testing.T) {
	for expected, nodes := range map[string][]*wire.NodeConfig{"need 3 nodes": createNodes(2, 0), "majority": createNodes(6, 2)} {
		if _, err := Plan(nodes, shardCount, 3); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}

func TestSurvivingZonesLeadEquallyManyShards(t *testing.T) {
	for _, layout := range [][3]int{{9, 3, 3}, {12, 3, 3}, {24, 3, 3}, {48, 3, 3}} {
		for _, isSortedByZone := range []bool{true, false} {
			nodes := createNodes(layout[0], layout[1])
			if isSortedByZone {
				slices.SortStableFunc(nodes, func(a, b *wire.NodeConfig) int { return strings.Compare(a.Zone, b.Zone) })
			}
			config := &wire.Config{Nodes: nodes, Placements: rebalanceAndCheck(t, nodes, make([]*wire.Placement, shardCount), layout[2])}
			for index := range layout[1] {
				lostZone := fmt.Sprint("zone-", index)
				counts := countLeadersWithoutZone(config, lostZone)
				if values := slices.Collect(maps.Values(counts)); slices.Max(values)-slices.Min(values) > 2 {
					t.Errorf("layout %v, sorted %t: without %s, the zones lead %v shards, expected equal counts", layout, isSortedByZone, lostZone, counts)
				}
			}
		}
	}
}

func countLeadersWithoutZone(config *wire.Config, lostZone string) map[string]int {
	counts := map[string]int{}
	for _, placement := range config.Placements {
		index := slices.IndexFunc(placement.Replicas, func(name string) bool { return chain.FindNode(config, name).Zone != lostZone })
		counts[chain.FindNode(config, placement.Replicas[index]).Zone]++
	}
	return counts
}
