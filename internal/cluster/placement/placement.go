// Package placement assigns shard replicas and preferred leaders to nodes, and moves replicas in safe steps. It is pure and deterministic.
package placement

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Plan places the replicas of a new chain.
func Plan(nodes []*wire.NodeConfig, shardCount, replicaCount int) ([]*wire.Placement, error) {
	return Rebalance(nodes, make([]*wire.Placement, shardCount), replicaCount, nil)
}

// Rebalance returns the target placements for nodes, keeping as many of the current replicas as it
// can. Nodes that are draining, absent or not listed get no replica, and the result has no learners.
// In order of priority: a shard's replicas are in different zones, its leader is in its zone of leaderZones,
// nodes hold equally many replicas, nodes lead equally many shards, the shards of one leader fail over to
// different nodes, and the other zones lead equally many after a zone's loss. Rebalancing the result changes nothing.
func Rebalance(nodes []*wire.NodeConfig, current []*wire.Placement, replicaCount int, leaderZones map[uint32]string) ([]*wire.Placement, error) {
	p := newPlanner(nodes, current, replicaCount, leaderZones)
	if len(p.nodes) < replicaCount {
		return nil, fmt.Errorf("%d replicas per shard need %d nodes that are not draining, dead or lost, but there are %d",
			replicaCount, replicaCount, len(p.nodes))
	}
	// One replica per shard and round, so that the first round spreads the leaders.
	for round := range replicaCount {
		for shard := range p.shards {
			if len(p.shards[shard]) == round && !p.addBestReplica(shard) {
				return nil, fmt.Errorf("shard %d: one zone would hold a majority of its %d replicas: add nodes in other zones",
					shard, replicaCount)
			}
		}
	}
	for shard := range p.shards {
		p.ensureLeaderZoneReplica(shard)
	}
	for p.moveOneReplica() {
	}
	candidates := make([][]int, len(p.shards))
	for shard := range p.shards {
		candidates[shard] = p.sortLeaderCandidates(shard)
	}
	for p.moveOneFront(candidates) {
	}
	p.spreadSuccessors(candidates)

	placements := make([]*wire.Placement, len(p.shards))
	for shard, replicas := range p.shards {
		placements[shard] = &wire.Placement{}
		for _, node := range replicas {
			placements[shard].Replicas = append(placements[shard].Replicas, p.nodes[node].GetName())
		}
	}
	return placements, nil
}

// planner identifies a node by its index in nodes.
type planner struct {
	nodes        []*wire.NodeConfig
	replicaCount int
	leaderZones  map[uint32]string
	// shards lists each shard's replicas, the preferred leader first.
	shards [][]int
	// loads counts each node's replicas.
	loads []int
	// sharedShards counts the shards that two nodes both host, under both orders of the pair.
	sharedShards map[[2]int]int
}

func newPlanner(nodes []*wire.NodeConfig, current []*wire.Placement, replicaCount int, leaderZones map[uint32]string) *planner {
	p := &planner{replicaCount: replicaCount, leaderZones: leaderZones, shards: make([][]int, len(current)), sharedShards: map[[2]int]int{}}
	indexes := map[string]int{}
	for _, node := range nodes {
		if !node.GetDraining() && node.GetPresence() == wire.Presence_PRESENCE_PRESENT {
			indexes[node.GetName()] = len(p.nodes)
			p.nodes = append(p.nodes, node)
		}
	}
	p.loads = make([]int, len(p.nodes))
	for shard, placement := range current {
		for _, name := range placement.GetReplicas() {
			if node, exists := indexes[name]; exists && len(p.shards[shard]) < replicaCount && p.canHost(shard, node) {
				p.addReplica(shard, node)
			}
		}
	}
	return p
}

func (p *planner) addReplica(shard, node int) {
	p.updateCounts(shard, node, 1)
	p.shards[shard] = append(p.shards[shard], node)
}

func (p *planner) removeReplica(shard, node int) {
	p.shards[shard] = slices.DeleteFunc(p.shards[shard], func(other int) bool { return other == node })
	p.updateCounts(shard, node, -1)
}

func (p *planner) updateCounts(shard, node, delta int) {
	p.loads[node] += delta
	for _, other := range p.shards[shard] {
		p.sharedShards[[2]int{node, other}] += delta
		p.sharedShards[[2]int{other, node}] += delta
	}
}

// countZoneReplicas returns how many of the shard's replicas are in the zone of node.
func (p *planner) countZoneReplicas(shard, node int) int {
	zone, count := p.nodes[node].GetZone(), 0
	for _, other := range p.shards[shard] {
		if zone != "" && p.nodes[other].GetZone() == zone {
			count++
		}
	}
	return count
}

func (p *planner) countSharedShards(shard, node int) int {
	count := 0
	for _, other := range p.shards[shard] {
		count += p.sharedShards[[2]int{node, other}]
	}
	return count
}

func (p *planner) canHost(shard, node int) bool {
	return !slices.Contains(p.shards[shard], node) &&
		(p.nodes[node].GetZone() == "" || p.countZoneReplicas(shard, node)+1 < chain.ComputeMajority(p.replicaCount))
}

func (p *planner) addBestReplica(shard int) bool {
	best, bestCost := -1, [3]int{}
	for node := range p.nodes {
		cost := [3]int{p.countZoneReplicas(shard, node), p.loads[node], p.countSharedShards(shard, node)}
		if p.canHost(shard, node) && (best < 0 || slices.Compare(cost[:], bestCost[:]) < 0) {
			best, bestCost = node, cost
		}
	}
	if best >= 0 {
		p.addReplica(shard, best)
	}
	return best >= 0
}

func (p *planner) isInLeaderZone(shard, node int) bool {
	zone := p.leaderZones[uint32(shard)]
	return zone != "" && p.nodes[node].GetZone() == zone
}

// ensureLeaderZoneReplica replaces the shard's last replica if none is in its leader zone, and that zone has a node.
func (p *planner) ensureLeaderZoneReplica(shard int) {
	best := -1
	for node := range p.nodes {
		if p.isInLeaderZone(shard, node) && (best < 0 || p.loads[node] < p.loads[best]) {
			best = node
		}
	}
	if best >= 0 && p.countZoneReplicas(shard, best) == 0 {
		p.removeReplica(shard, p.shards[shard][p.replicaCount-1])
		p.addReplica(shard, best)
	}
}

// sortLeaderCandidates returns the prefix of the shard's replicas from which its leader is chosen.
func (p *planner) sortLeaderCandidates(shard int) []int {
	replicas := p.shards[shard]
	if count := MoveToFront(replicas, func(node int) bool { return p.isInLeaderZone(shard, node) }); count > 0 {
		return replicas[:count]
	}
	return replicas
}

// MoveToFront is a stable partition of replicas, the preferred ones first. It returns their number.
func MoveToFront[T any](replicas []T, isPreferred func(T) bool) (count int) {
	for index, replica := range replicas {
		if isPreferred(replica) {
			copy(replicas[count+1:], replicas[count:index])
			replicas[count] = replica
			count++
		}
	}
	return count
}

// moveOneReplica makes the move that most reduces the imbalance without concentrating a shard in a zone.
func (p *planner) moveOneReplica() bool {
	bestShard, bestSource, bestTarget, bestCost := -1, 0, 0, [3]int{}
	for shard, replicas := range p.shards {
		for position, source := range replicas {
			for target := range p.nodes {
				if p.loads[source]-p.loads[target] < 2 || slices.Contains(replicas, target) {
					continue
				}
				if p.nodes[source].GetZone() != p.nodes[target].GetZone() &&
					(p.countZoneReplicas(shard, target) >= p.countZoneReplicas(shard, source) ||
						p.isInLeaderZone(shard, source) && p.countZoneReplicas(shard, source) == 1) {
					continue
				}
				cost := [3]int{p.loads[target] - p.loads[source], p.countSharedShards(shard, target), -position}
				if bestShard < 0 || slices.Compare(cost[:], bestCost[:]) < 0 {
					bestShard, bestSource, bestTarget, bestCost = shard, source, target, cost
				}
			}
		}
	}
	if bestShard >= 0 {
		p.removeReplica(bestShard, bestSource)
		p.addReplica(bestShard, bestTarget)
	}
	return bestShard >= 0
}

// moveOneFront reorders lists so that a node passes one first position to a node that has at least
// two fewer. The two may have no list in common, so it searches breadth first for a chain of swaps.
func (p *planner) moveOneFront(lists [][]int) bool {
	listsByFront := make([][][]int, len(p.nodes))
	for _, list := range lists {
		listsByFront[list[0]] = append(listsByFront[list[0]], list)
	}
	for source := range p.nodes {
		receivedLists := map[int][]int{source: nil}
		for queue := []int{source}; len(queue) > 0; queue = queue[1:] {
			node := queue[0]
			if len(listsByFront[source])-len(listsByFront[node]) >= 2 {
				for node != source {
					node = swapToFront(receivedLists[node], node)
				}
				return true
			}
			for _, list := range listsByFront[node] {
				for _, other := range list {
					if _, isVisited := receivedLists[other]; !isVisited {
						receivedLists[other] = list
						queue = append(queue, other)
					}
				}
			}
		}
	}
	return false
}

// swapToFront exchanges node with the first element of nodes, which it returns.
func swapToFront(nodes []int, node int) int {
	previous := nodes[0]
	nodes[slices.Index(nodes, node)] = previous
	nodes[0] = node
	return previous
}
