package chain

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// IsReplica reports whether node is a replica of shard. A learner is not a replica.
func IsReplica(config *wire.Config, shard block.ShardID, node string) bool {
	return slices.Contains(config.GetPlacements()[shard].GetReplicas(), node)
}

// HostsShard reports whether node is a replica, a learner or a history holder of shard.
func HostsShard(config *wire.Config, shard block.ShardID, node string) bool {
	placement := config.GetPlacements()[shard]
	return IsReplica(config, shard, node) || slices.Contains(placement.GetLearners(), node) || slices.Contains(placement.GetHistoryHolders(), node)
}

// ListHostedShards returns, in ascending order, the shards that node hosts.
func ListHostedShards(config *wire.Config, node string) []block.ShardID {
	var shards []block.ShardID
	for shard := range block.ShardID(len(config.GetPlacements())) {
		if HostsShard(config, shard, node) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// ListHosts returns the replicas of shard, then its learners, and then its other history holders.
func ListHosts(config *wire.Config, shard block.ShardID) []string {
	placement := config.GetPlacements()[shard]
	return slices.Concat(placement.GetReplicas(), placement.GetLearners(), ListOtherHistoryHolders(placement))
}

// ListOtherHistoryHolders returns the history holders that are neither replicas nor learners.
func ListOtherHistoryHolders(placement *wire.Placement) []string {
	return subtractNames(subtractNames(placement.GetHistoryHolders(), placement.GetReplicas()), placement.GetLearners())
}

// FindNode returns the node with the given name, or nil.
func FindNode(config *wire.Config, name string) *wire.NodeConfig {
	for _, node := range config.GetNodes() {
		if node.GetName() == name {
			return node
		}
	}
	return nil
}

// ComputeMajority returns the size of the smallest majority of memberCount members.
func ComputeMajority(memberCount int) int { return memberCount/2 + 1 }
