package placement

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// MaxCopiesPerNode limits the shards that one node copies at a time, which bounds the load that a
// rebalance adds to its disk and to its sources.
const MaxCopiesPerNode = 8

// PlanMoves starts moves towards balanced placements, and returns the number of moves that are in progress
// or yet to start, or whose history holders remain. When that is 0, it has also balanced the preferred leaders.
func PlanMoves(config *wire.Config, shards []chain.ShardStatus) (remainingCount int, err error) {
	projected, copyCounts := make([]*wire.Placement, len(config.GetPlacements())), map[string]int{}
	for shard, current := range config.GetPlacements() {
		// The learner never counted in a majority, so the move can be planned again.
		if isCopying(current) && mustLeaveLater(config, current, current.GetOutgoing(), shards[shard].Leader) {
			endMove(current)
		}
		projected[shard] = &wire.Placement{Replicas: listReplicasAfterMove(current)}
		if NeedsSurvey(current) {
			remainingCount++
		}
		if isCopying(current) {
			copyCounts[current.GetLearners()[0]]++
		}
	}
	replicaCount := len(projected[0].GetReplicas())
	targets, err := Rebalance(config.GetNodes(), projected, replicaCount, config.GetShardLeaderZones())
	if err != nil {
		return 0, err
	}
	for shard, target := range targets {
		added := subtractNodes(target.GetReplicas(), projected[shard].GetReplicas())
		remainingCount += len(added)
		if len(added) > 0 && replicaCount == 1 {
			return 0, fmt.Errorf("shard %d has 1 replica, and a move needs at least 2", shard)
		}
		for _, incoming := range added {
			if !IsMoving(config.Placements[shard]) && copyCounts[incoming] < MaxCopiesPerNode && tryStartMove(config, shard, target, incoming, shards[shard].Leader) {
				copyCounts[incoming]++
			}
		}
	}
	if remainingCount == 0 {
		config.Placements = targets
	}
	return remainingCount, nil
}

// tryStartMove makes incoming the successor of a replica that target lacks, if the zones permit that.
func tryStartMove(config *wire.Config, shard int, target *wire.Placement, incoming, leader string) bool {
	current := config.Placements[shard]
	// A leaving node may be dead, which would block every other move of the shard, so it leaves first.
	removed := subtractNodes(current.GetReplicas(), target.GetReplicas())
	live := slices.DeleteFunc(slices.Clone(removed), func(node string) bool { return isLeaving(config, node) })
	for _, outgoing := range append(subtractNodes(removed, live), live...) {
		move := newMove(current, outgoing, incoming)
		config.Placements[shard] = &wire.Placement{Replicas: listReplicasAfterMove(move)}
		if !mustLeaveLater(config, current, outgoing, leader) && chain.ValidateConfig(config, len(config.Placements)) == nil {
			config.Placements[shard] = move
			return true
		}
	}
	config.Placements[shard] = current
	return false
}

// mustLeaveLater reports whether a leaving follower must leave before outgoing. Such a follower is no successor and
// may be dead, so a handover or a majority may be impossible until it has been replaced.
func mustLeaveLater(config *wire.Config, current *wire.Placement, outgoing, leader string) bool {
	isLeavingFollower := func(node string) bool { return node != leader && isLeaving(config, node) }
	return !isLeavingFollower(outgoing) && slices.ContainsFunc(current.GetReplicas(), isLeavingFollower)
}

// subtractNodes returns a copy of nodes without excluded.
func subtractNodes(nodes, excluded []string) []string {
	return slices.Clip(slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return slices.Contains(excluded, node) }))
}

func removeNode(nodes []string, removed string) []string {
	return subtractNodes(nodes, []string{removed})
}
