package placement

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A new replica counts for a move or a repair once it has the state and the newest blocks. Its history may take hours longer. So
// the hosts that such a change removes become history holders, unless a majority of the replicas has the history. They follow the
// shard as learners do, but are no part of a move, so they delay no later one. See journal/state-first-copies.md.

// HasHistoryHolders reports whether former hosts keep their copies of the placement's shard.
func HasHistoryHolders(current *wire.Placement) bool { return len(current.GetHistoryHolders()) > 0 }

// updateHistoryHolders adds removed, the hosts that current has just lost, or else releases all holders. A lost node has no copy to keep.
func updateHistoryHolders(config *wire.Config, current *wire.Placement, removed []string, isLagging func(node string) bool, observed *observation) {
	lacksHistory := func(node string) bool { return isLagging(node) || observed.reports[node].GetMissingHistoryNumber() > 0 }
	if hasMajority(current.GetReplicas(), lacksHistory) {
		current.HistoryHolders = nil
		return
	}
	current.HistoryHolders = slices.DeleteFunc(slices.Concat(subtractNodes(current.GetHistoryHolders(), removed), removed), func(node string) bool {
		return chain.FindNode(config, node).GetPresence() == wire.Presence_PRESENCE_LOST
	})
}

// DescribeHistoryHolders says, as AdvanceMoves does, what each shard with history holders waits for.
func DescribeHistoryHolders(config *wire.Config) (obstacles []string) {
	for shard, current := range config.GetPlacements() {
		if HasHistoryHolders(current) {
			obstacles = append(obstacles, fmt.Sprintf("shard %d: the copies on %s stay until a majority of the replicas has the history",
				shard, strings.Join(current.GetHistoryHolders(), ", ")))
		}
	}
	return obstacles
}
