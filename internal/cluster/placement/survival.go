package placement

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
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

// FindRevocationObstacle returns "" if each shard of node has another replica with all its final blocks, and none that is still copying
// them. reports were made after view.
func FindRevocationObstacle(view *chain.View, node string, reports []*wire.ReplicaReport) string {
	reportsByShard := wire.IndexReports(reports, len(view.Shards))
	for _, shard := range chain.ListHostedShards(view.Config, node) {
		hasCopy := view.Shards[shard].Number == 0
		for _, other := range subtractNodes(view.Config.GetPlacements()[shard].GetReplicas(), []string{node}) {
			switch report := reportsByShard[shard][other]; {
			case report == nil:
			case report.GetState() != wire.ReplicaReady:
				return fmt.Sprintf("the replica of shard %d on %s is %s", shard, other, report.GetState())
			case block.Number(report.GetNumber()) >= view.Shards[shard].Number:
				hasCopy = true
			}
		}
		if !hasCopy {
			return fmt.Sprintf("no other replica reports block %d of shard %d", view.Shards[shard].Number, shard)
		}
	}
	return ""
}
