package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// FindHeldNumbers returns the last block that a copy or the history location has, for each shard of which none has the tip. reports were
// made after view, and uploaded is the location's. obstacle is not empty if a host that is not in lostNodes may have more than it shows.
func FindHeldNumbers(view, uploaded *chain.View, lostNodes []string, reports []*wire.ReplicaReport) (heldNumbers map[block.ShardID]block.Number, obstacle string) {
	heldNumbers = map[block.ShardID]block.Number{}
	reportsByShard := wire.IndexReports(reports, len(view.Shards))
	for shard := range block.ShardID(len(view.Shards)) {
		hosts := slices.DeleteFunc(subtractNodes(chain.ListHosts(view.Config, shard), lostNodes), func(node string) bool { return chain.IsLost(view.Config, node) })
		heldNumber, hasLeader := uploaded.Shards[shard].Number, false
		// A state-only copy only continues another one, or the location.
		slices.SortStableFunc(hosts, func(a, b string) int {
			return cmp.Compare(reportsByShard[shard][a].GetMissingHistoryNumber(), reportsByShard[shard][b].GetMissingHistoryNumber())
		})
		for _, node := range hosts {
			if report := reportsByShard[shard][node]; report.GetMissingHistoryNumber() <= uint64(heldNumber) {
				heldNumber, hasLeader = max(heldNumber, block.Number(report.GetNumber())), hasLeader || report.GetLeading()
			}
		}
		if hasLeader || heldNumber >= view.Shards[shard].Number {
			continue
		}
		for _, node := range hosts {
			switch report := reportsByShard[shard][node]; {
			case report == nil:
				return nil, fmt.Sprintf("%s does not report on shard %d, and may have block %d: start it, or name it as lost", node, shard, heldNumber+1)
			case report.LastSavedNumber == nil:
				return nil, fmt.Sprintf("the replica of shard %d on %s is %s, and may have block %d", shard, node, report.GetState(), heldNumber+1)
			case report.GetMissingHistoryNumber() > uint64(heldNumber):
				return nil, fmt.Sprintf("the replica of shard %d on %s has the state after block %d, but not the blocks before it: name it as lost to discard those too",
					shard, node, report.GetMissingHistoryNumber())
			case report.GetLastSavedNumber() > uint64(heldNumber) && report.GetMissingNumber() != uint64(heldNumber)+1:
				return nil, fmt.Sprintf("the replica of shard %d on %s is catching up, and may have block %d", shard, node, heldNumber+1)
			}
		}
		heldNumbers[shard] = heldNumber
	}
	return heldNumbers, ""
}
