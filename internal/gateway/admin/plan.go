package admin

import (
	"slices"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/cluster/placement"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// maxCopiesPerNode limits the shards that one node copies at a time, which bounds the load that a
// rebalance adds to its disk and to its sources.
const maxCopiesPerNode = 8

// planMoves starts moves towards balanced placements, and returns the number of moves that are in progress
// or yet to start. When that is 0, it has also balanced the preferred leaders.
func planMoves(config *wire.Config, shards []chain.ShardStatus) (remainingCount int, err error) {
	projected, copyCounts := make([]*wire.Placement, len(config.GetPlacements())), map[string]int{}
	for shard, current := range config.GetPlacements() {
		// The learner never counted in a majority, so the move can be planned again.
		if isCopying(current) && mustLeaveLater(config, current, current.GetOutgoing(), shards[shard].Leader) {
			current.Learners, current.Outgoing = nil, ""
		}
		projected[shard] = &wire.Placement{Replicas: listReplicasAfterMove(current)}
		if isMoving(current) {
			remainingCount++
		}
		if isCopying(current) {
			copyCounts[current.GetLearners()[0]]++
		}
	}
	replicaCount := len(projected[0].GetReplicas())
	targets, err := placement.Rebalance(config.GetNodes(), projected, replicaCount, config.GetShardLeaderZones())
	if err != nil {
		return 0, connect.NewError(connect.CodeFailedPrecondition, err.Error())
	}
	for shard, target := range targets {
		added := subtractNodes(target.GetReplicas(), projected[shard].GetReplicas())
		remainingCount += len(added)
		if len(added) > 0 && replicaCount == 1 {
			return 0, connect.Errorf(connect.CodeFailedPrecondition, "shard %d has 1 replica, and a move needs at least 2", shard)
		}
		for _, incoming := range added {
			if !isMoving(config.Placements[shard]) && copyCounts[incoming] < maxCopiesPerNode && tryStartMove(config, shard, target, incoming, shards[shard].Leader) {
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
	// A draining node may be dead, which would block every other move of the shard, so it leaves first.
	removed := subtractNodes(current.GetReplicas(), target.GetReplicas())
	live := slices.DeleteFunc(slices.Clone(removed), func(node string) bool { return isDraining(config, node) })
	for _, outgoing := range append(subtractNodes(removed, live), live...) {
		move := newMove(current.GetReplicas(), outgoing, incoming)
		config.Placements[shard] = &wire.Placement{Replicas: listReplicasAfterMove(move)}
		if !mustLeaveLater(config, current, outgoing, leader) && chain.ValidateConfig(config, len(config.Placements)) == nil {
			config.Placements[shard] = move
			return true
		}
	}
	config.Placements[shard] = current
	return false
}

// mustLeaveLater reports whether a draining follower must leave before outgoing. Such a follower is no successor and
// may be dead, so a handover or a majority may be impossible until it has been replaced.
func mustLeaveLater(config *wire.Config, current *wire.Placement, outgoing, leader string) bool {
	isDrainingFollower := func(node string) bool { return node != leader && isDraining(config, node) }
	return !isDrainingFollower(outgoing) && slices.ContainsFunc(current.GetReplicas(), isDrainingFollower)
}

func subtractNodes(nodes, excluded []string) []string {
	for _, node := range excluded {
		nodes = removeElement(nodes, node)
	}
	return slices.Clip(nodes)
}
