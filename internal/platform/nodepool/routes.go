package nodepool

import (
	"math"
	"slices"
	"time"
)

// maxNearDelay is how much longer than the shortest round trip that of a near node may be. It separates regions, but
// not the data centers of one region.
const maxNearDelay = 10 * time.Millisecond

// Routes is an immutable routing table with at least one target.
type Routes struct {
	Targets []Target
	// leaders has an index into Targets for each shard: its leader or, failing that, a near node that forwards.
	leaders []int
	// readers has an index into Targets for each shard: its leader if that is near, and otherwise a near node. A read
	// takes a round trip from that node to the ordering majority, and must not cross between regions before it.
	readers []int
	// leaderNodes has each shard's leader, or nil if the pool has no connection to that.
	leaderNodes []*Node
	// nodeCount includes the nodes that are not available yet.
	nodeCount int
}

// ShardCount returns the number of shards.
func (r *Routes) ShardCount() int { return len(r.leaders) }

// SelectTarget returns the index in Targets of the node for the operations of an account. It returns the node excluded,
// which may be nil, only if there is no other.
func (r *Routes) SelectTarget(account uint64, excluded *Node) int {
	return r.avoidNode(r.leaders[account%uint64(len(r.leaders))], excluded)
}

// SelectReadTarget is SelectTarget for a call that needs no leader.
func (r *Routes) SelectReadTarget(account uint64, excluded *Node) int {
	return r.avoidNode(r.readers[account%uint64(len(r.readers))], excluded)
}

func (r *Routes) avoidNode(index int, excluded *Node) int {
	if r.Targets[index].Node == excluded {
		return (index + 1) % len(r.Targets)
	}
	return index
}

// selectUntriedTarget returns the read target of an account or, if that is among triedNodes, the next one that is not.
func (r *Routes) selectUntriedTarget(account uint64, triedNodes []*Node) (_ Target, isFound bool) {
	first := r.SelectReadTarget(account, nil)
	for offset := range r.Targets {
		if target := r.Targets[(first+offset)%len(r.Targets)]; !slices.Contains(triedNodes, target.Node) {
			return target, true
		}
	}
	return Target{}, false
}

// IsIndirect reports whether node has to forward the operations of account, and the pool has another node to try.
func (r *Routes) IsIndirect(account uint64, node *Node) bool {
	return r.nodeCount > 1 && r.leaderNodes[account%uint64(len(r.leaderNodes))] != node
}

func (p *Pool) publishRoutes() {
	targets, nearCount := p.listTargets()
	if len(targets) == 0 {
		p.routes.Store(nil)
		return
	}
	indexes := map[*Node]int{}
	for index, target := range targets {
		indexes[target.Node] = index
	}
	routes := &Routes{Targets: targets, nodeCount: len(p.nodes)}
	// The shards without a near leader are dealt in turn, since their numbers can have a common divisor with nearCount.
	distantCount := 0
	for _, route := range p.shards {
		leaderNode := p.byEndpoint[route.Endpoint]
		leader, isTarget := indexes[leaderNode]
		reader := leader
		if !isTarget || leader >= nearCount {
			reader = distantCount % nearCount
			distantCount++
		}
		if !isTarget {
			leader = reader
		}
		routes.leaders, routes.readers, routes.leaderNodes = append(routes.leaders, leader), append(routes.readers, reader), append(routes.leaderNodes, leaderNode)
	}
	p.routes.Store(routes)
}

// listTargets returns the nodes that get new requests, of which the first nearCount are near.
func (p *Pool) listTargets() (targets []Target, nearCount int) {
	nodes := slices.DeleteFunc(slices.Clone(p.nodes), func(node *Node) bool { return !node.isAvailable() })
	// An avoided node keeps its open requests, and gets new ones only if there is no other.
	if slices.ContainsFunc(nodes, func(node *Node) bool { return !node.isAvoided }) {
		nodes = slices.DeleteFunc(nodes, func(node *Node) bool { return node.isAvoided })
	}
	if len(nodes) == 0 {
		return nil, 0
	}
	maxRoundTrip := p.computeMaxNearRoundTrip(nodes)
	var distant []Target
	for _, node := range nodes {
		if target := (Target{Node: node, Available: node.available}); node.roundTrip <= maxRoundTrip {
			targets = append(targets, target)
		} else {
			distant = append(distant, target)
		}
	}
	return append(targets, distant...), len(targets)
}

// computeMaxNearRoundTrip returns the round trip up to which usableNodes, at least one, are near. While fewer than half of the
// nearest region's nodes are usable, all nodes count as near. The next region would otherwise serve the callers of two, and the
// first node of a returning region those of all its neighbours.
func (p *Pool) computeMaxNearRoundTrip(usableNodes []*Node) time.Duration {
	shortest := usableNodes[0].roundTrip
	members := slices.DeleteFunc(slices.Clone(p.nodes), func(node *Node) bool { return node.isUnlisted && !node.isAvailable() })
	for _, node := range members {
		if node.roundTrip > 0 {
			shortest = min(shortest, node.roundTrip)
		}
	}
	countNear := func(nodes []*Node) (count int) {
		for _, node := range nodes {
			if shortest <= node.roundTrip && node.roundTrip <= shortest+maxNearDelay {
				count++
			}
		}
		return count
	}
	if 2*countNear(usableNodes) < countNear(members) {
		return math.MaxInt64
	}
	return shortest + maxNearDelay
}
