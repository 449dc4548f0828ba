package placement

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A repair replaces all failed replicas of a shard that has no majority, in two configuration changes:
//
//  1. Copy. Each successor becomes a learner. The outgoing node of a move in phase 2 stays one, since it may have the only copy.
//  2. Replace, once a majority of the new replicas has the tip: see chain.RecordShardRepair.
//
// Nothing is deleted before the second one, so the repair is cancelled if a majority returns.

func isRepairing(current *wire.Placement) bool { return len(current.GetRepairReplicas()) > 0 }

// countAvailable returns the number of nodes for which hasFailed is false.
func countAvailable(nodes []string, hasFailed func(node string) bool) int {
	return len(slices.DeleteFunc(slices.Clone(nodes), hasFailed))
}

func hasMajority(replicas []string, hasFailed func(node string) bool) bool {
	return countAvailable(replicas, hasFailed) >= chain.ComputeMajority(len(replicas))
}

// stepRepair starts, continues or cancels a repair of a moving shard. isHandled is false if the shard needs none.
func stepRepair(config *wire.Config, shard int, observed *observation, excluded []string) (obstacle string, isHandled bool) {
	current := config.GetPlacements()[shard]
	hasFailed := func(node string) bool { return isLeaving(config, node) && observed.reports[node] == nil }
	if chain.GetActiveVersion(config) < version.V5 || hasMajority(current.GetReplicas(), hasFailed) {
		if !isRepairing(current) {
			return "", false
		}
		cancelRepair(config, shard)
		return "", true
	}
	planned := current.GetRepairReplicas()
	if !planRepair(config, shard, hasFailed, excluded) {
		return "too few nodes can take the replicas that it needs for a majority", true
	}
	if !slices.Equal(planned, current.GetRepairReplicas()) {
		return "", true
	}
	isLagging := func(node string) bool {
		// The leader of the tip's epoch is a replica in every configuration since its claim, so it deletes nothing.
		report := observed.reports[node]
		isLeaderAtTip := observed.hasTipBlock(node) && report.GetLeading() && report.GetEpoch() == uint64(observed.tip.Epoch)
		return !observed.hasReachedTip(node) && !isLeaderAtTip
	}
	if !hasMajority(planned, isLagging) {
		lagging := planned[slices.IndexFunc(planned, isLagging)]
		if problem := observed.reports[lagging].GetProblem(); problem != "" {
			return fmt.Sprintf("%s: %s", observed.describeLag(lagging), problem), true
		}
		return observed.describeLag(lagging), true
	}
	removed := subtractNodes(chain.ListHosts(config, block.ShardID(shard)), planned)
	config.Placements[shard] = &wire.Placement{Replicas: planned, HistoryHolders: current.GetHistoryHolders()}
	updateHistoryHolders(config, config.Placements[shard], removed, isLagging, observed)
	chain.RecordShardRepair(config, block.ShardID(shard), observed.tip.Number)
	return "", true
}

// planRepair sets the shard's RepairReplicas and learners. It changes nothing, and returns false, if no majority would result.
func planRepair(config *wire.Config, shard int, hasFailed func(node string) bool, excluded []string) bool {
	current := config.GetPlacements()[shard]
	planned := slices.Clone(current.GetReplicas())
	for _, outgoing := range current.GetReplicas() {
		if !hasFailed(outgoing) {
			continue
		}
		if incoming := chooseSuccessor(config, shard, planned, outgoing, excluded); incoming != "" {
			planned = append(removeNode(planned, outgoing), incoming)
		}
	}
	if !hasMajority(planned, hasFailed) {
		return false
	}
	// An equal set must not count as a new plan.
	if len(subtractNodes(planned, current.GetRepairReplicas())) == 0 {
		return true
	}
	MoveToFront(planned, func(node string) bool { return !hasFailed(node) })
	if isCopying(current) {
		current.Outgoing = ""
	}
	current.RepairReplicas, current.Learners = planned, subtractNodes(planned, current.GetReplicas())
	if outgoing := current.GetOutgoing(); outgoing != "" && !slices.Contains(current.GetLearners(), outgoing) {
		current.Learners = append(current.Learners, outgoing)
	}
	if current.GetAutomaticVersion() != 0 {
		current.AutomaticVersion = config.GetVersion() + 1
	}
	return true
}

// cancelRepair returns to phase 2 of the move that the repair has interrupted, or to no move. Its learners never counted in a majority.
func cancelRepair(config *wire.Config, shard int) {
	if current := config.GetPlacements()[shard]; current.GetOutgoing() == "" {
		endMove(current)
	} else {
		current.RepairReplicas, current.Learners = nil, []string{current.GetOutgoing()}
	}
}

// chooseSuccessor returns the node that should replace outgoing among replicas, or "" if none can. In order of priority, that is
// a learner of the shard, a node in the zone of outgoing, and the node with the fewest copies.
func chooseSuccessor(config *wire.Config, shard int, replicas []string, outgoing string, excluded []string) (successor string) {
	zone, remaining := chain.FindNode(config, outgoing).GetZone(), removeNode(replicas, outgoing)
	loads := map[string]int{}
	for index := range config.GetPlacements() {
		for _, node := range chain.ListHosts(config, block.ShardID(index)) {
			loads[node]++
		}
	}
	var bestCost [3]int
	for _, node := range config.GetNodes() {
		name, current := node.GetName(), config.GetPlacements()[shard]
		isLearner := slices.Contains(current.GetLearners(), name)
		zoneCount := 1 + countAvailable(remaining, func(other string) bool { return chain.FindNode(config, other).GetZone() != node.GetZone() })
		if isLeaving(config, name) || slices.Contains(replicas, name) || !isLearner && slices.Contains(excluded, name) ||
			node.GetZone() != "" && zoneCount >= chain.ComputeMajority(len(replicas)) {
			continue
		}
		cost := [3]int{1, 1, loads[name]}
		if isLearner {
			cost[0] = 0
		}
		if node.GetZone() == zone {
			cost[1] = 0
		}
		if successor == "" || slices.Compare(cost[:], bestCost[:]) < 0 {
			successor, bestCost = name, cost
		}
	}
	return successor
}
