package placement

import (
	"cmp"
	"slices"
)

// spreadSuccessors varies the second replica, which takes over first, among the shards of each leader and of each zone.
func (p *planner) spreadSuccessors(candidates [][]int) {
	followersByLeader := make([][][]int, len(p.nodes))
	for shard, replicas := range p.shards {
		if len(candidates[shard]) > 1 {
			replicas = candidates[shard]
		}
		if len(replicas) > 1 {
			followersByLeader[replicas[0]] = append(followersByLeader[replicas[0]], replicas[1:])
		}
	}
	for _, followers := range followersByLeader {
		for p.moveOneFront(followers) {
		}
	}
	nodesByZone := map[string][]int{}
	for node, config := range p.nodes {
		nodesByZone[config.GetZone()] = append(nodesByZone[config.GetZone()], node)
	}
	// The zones are independent, so their order does not matter. The loss of a zone with one node is that of a leader.
	for zone, nodes := range nodesByZone {
		loss := zoneLoss{planner: p, zone: zone, nodesByZone: nodesByZone, followersByLeader: followersByLeader}
		for zone != "" && len(nodes) > 1 && loss.moveOneSuccessor() {
		}
	}
}

// zoneLoss balances the shards that the other zones lead without zone. A shard's proofs come from the provers of its leader's
// region, so one region must not inherit all shards of another. See journal/region-loss-and-return.md.
type zoneLoss struct {
	*planner
	zone        string
	nodesByZone map[string][]int
	// followersByLeader has the lists that may be reordered. They share the memory of planner.shards.
	followersByLeader [][][]int
}

// successorSwap moves followers[position] to the front, in a shard of leader.
type successorSwap struct {
	leader    int
	followers []int
	position  int
}

func (s successorSwap) apply() {
	s.followers[0], s.followers[s.position] = s.followers[s.position], s.followers[0]
}

func (l zoneLoss) getZone(node int) string { return l.nodes[node].GetZone() }

// countLeaders returns the number of shards that each node and each zone leads after the loss.
func (l zoneLoss) countLeaders() (byNode []int, byZone map[string]int) {
	byNode, byZone = make([]int, len(l.nodes)), map[string]int{}
	for _, replicas := range l.shards {
		if index := slices.IndexFunc(replicas, func(node int) bool { return l.getZone(node) != l.zone }); index >= 0 {
			byNode[replicas[index]]++
			byZone[l.getZone(replicas[index])]++
		}
	}
	return byNode, byZone
}

// listSwaps returns the swaps that bring two zones' shards per node closer together, the best for the two nodes first.
func (l zoneLoss) listSwaps() (swaps []successorSwap) {
	byNode, byZone := l.countLeaders()
	isImprovement := func(source, target string) bool {
		return source != l.zone && target != l.zone &&
			(2*byZone[source]-1)*len(l.nodesByZone[target]) > (2*byZone[target]+1)*len(l.nodesByZone[source])
	}
	for _, leader := range l.nodesByZone[l.zone] {
		for _, followers := range l.followersByLeader[leader] {
			for position, target := range followers {
				if isImprovement(l.getZone(followers[0]), l.getZone(target)) {
					swaps = append(swaps, successorSwap{leader, followers, position})
				}
			}
		}
	}
	computeCost := func(s successorSwap) int { return byNode[s.followers[s.position]] - byNode[s.followers[0]] }
	slices.SortStableFunc(swaps, func(a, b successorSwap) int { return cmp.Compare(computeCost(a), computeCost(b)) })
	return swaps
}

// moveOneSuccessor makes the best swap after which the leader's own shards are still spread, so that no release undoes it.
func (l zoneLoss) moveOneSuccessor() bool {
	for _, swap := range l.listSwaps() {
		swap.apply()
		var copies [][]int
		for _, followers := range l.followersByLeader[swap.leader] {
			copies = append(copies, slices.Clone(followers))
		}
		if !l.moveOneFront(copies) {
			return true
		}
		swap.apply()
	}
	return false
}
