package placement

import (
	"cmp"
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

// CheckTipsSurvive returns an error if reports, which were made after view, prove that only lostNodes have a final block. A
// host that has not reported, or has not opened its store, proves nothing. uploadedHeight is that of the history location, or 0.
func CheckTipsSurvive(view *chain.View, lostNodes []string, reports []*wire.ReplicaReport, uploadedHeight block.Height) error {
	for _, report := range reports {
		uploadedHeight = max(uploadedHeight, block.Height(report.GetStorage().GetUploadedHeight()))
	}
	reportsByShard := wire.IndexReports(reports, len(view.Shards))
	for _, shard := range ListShardsWithoutMajority(view.Config, lostNodes) {
		tip, heldNumber := &view.Shards[shard], block.Number(0)
		shardReports, survivors := reportsByShard[shard], subtractNodes(chain.ListHosts(view.Config, shard), lostNodes)
		slices.SortFunc(survivors, func(a, b string) int {
			return cmp.Compare(shardReports[a].GetMissingHistoryNumber(), shardReports[b].GetMissingHistoryNumber())
		})
		for _, node := range survivors {
			switch report := shardReports[node]; {
			case report == nil || report.GetState() == wire.ReplicaOpening:
				heldNumber = tip.Number
			// A state-only copy only continues another one, or the location.
			case block.Number(report.GetMissingHistoryNumber()) <= heldNumber || block.Height(report.GetMissingHistoryHeight()) <= uploadedHeight:
				heldNumber = max(heldNumber, block.Number(report.GetNumber()))
			}
		}
		if heldNumber < tip.Number && uploadedHeight < tip.Height {
			return fmt.Errorf("the surviving copies of shard %d end at block %d, and the history location, if any, at height %d, but block %d at height %d is final",
				shard, heldNumber, uploadedHeight, tip.Number, tip.Height)
		}
	}
	return nil
}
