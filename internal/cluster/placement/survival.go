package placement

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// ListShardsWithoutMajority returns the shards of which lostNodes have too many replicas.
func ListShardsWithoutMajority(config *wire.Config, lostNodes []string) (shards []block.ShardID) {
	for shard, current := range config.GetPlacements() {
		if !hasMajority(current.GetReplicas(), func(node string) bool { return slices.Contains(lostNodes, node) }) {
			shards = append(shards, block.ShardID(shard))
		}
	}
	return shards
}
