package placement

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A new replica counts for a move or a repair once it has the state and the newest blocks. Its history may take hours longer. So
// the hosts that such a change removes become history holders, unless a majority of the replicas has the history. They follow the
// shard as learners do, but are no part of a move, so they delay no later one. See journal/state-first-copies.md.

// HasHistoryHolders reports whether former hosts keep their copies of the placement's shard.
func HasHistoryHolders(current *wire.Placement) bool { return len(current.GetHistoryHolders()) > 0 }

// NeedsSurvey reports whether AdvanceMoves could change the placement.
func NeedsSurvey(current *wire.Placement) bool {
	return IsMoving(current) || HasHistoryHolders(current)
}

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

func maybeReleaseHistoryHolders(config *wire.Config, current *wire.Placement, observed *observation) {
	if HasHistoryHolders(current) {
		updateHistoryHolders(config, current, nil, func(node string) bool { return !observed.hasReachedTip(node) }, observed)
	}
}

// wouldSwapLoseHistoryMajority reports whether a move would replace a working, complete replica and leave most replicas state-only. One
// failure could then leave no leader that accepts every operation. The wait delays no repair, since that cancels a move in phase 1.
func wouldSwapLoseHistoryMajority(current *wire.Placement, observed *observation) bool {
	isStateOnly := func(node string) bool { return observed.reports[node].GetMissingHistoryNumber() > 0 }
	return observed.reports[current.GetOutgoing()].GetState() == wire.ReplicaReady && isStateOnly(current.GetLearners()[0]) &&
		!hasMajority(listReplicasAfterMove(current), isStateOnly)
}
