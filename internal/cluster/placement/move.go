package placement

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A move replaces one replica of a shard in three configuration changes. The placement records the phase:
//
//  1. Copy. The new node is the only learner. The outgoing replica is the least preferred leader.
//  2. Swap, once the learner has reached the tip and the outgoing replica does not lead. The outgoing node
//     is now the only learner, because blocks sealed before the swap may count it in their majority.
//  3. Drop, once those blocks are ordered and the replicas have applied them. The outgoing node may stay as a history holder.
//
// So a move never reduces the number of copies of an ordered block below a majority of the replicas. A node counts as having
// reached the tip only if it has also applied the configuration that began the phase.

// IsMoving reports whether the placement has a move or a repair in progress.
func IsMoving(placement *wire.Placement) bool { return len(placement.GetLearners()) > 0 }

func isCopying(placement *wire.Placement) bool {
	return IsMoving(placement) && !isRepairing(placement) && slices.Contains(placement.GetReplicas(), placement.GetOutgoing())
}

// newMove returns phase 1 of a move.
func newMove(current *wire.Placement, outgoing, incoming string) *wire.Placement {
	return &wire.Placement{
		Replicas: append(removeNode(current.GetReplicas(), outgoing), outgoing), Learners: []string{incoming}, Outgoing: outgoing,
		HistoryHolders: current.GetHistoryHolders(),
	}
}

// listReplicasAfterMove returns the replicas that the placement has once its move, if any, is complete.
func listReplicasAfterMove(placement *wire.Placement) []string {
	if isRepairing(placement) {
		return placement.GetRepairReplicas()
	}
	if isCopying(placement) {
		return append(removeNode(placement.GetReplicas(), placement.GetOutgoing()), placement.GetLearners()[0])
	}
	return placement.GetReplicas()
}

// endMove drops the learners.
func endMove(placement *wire.Placement) {
	placement.Learners, placement.Outgoing, placement.RepairReplicas = nil, "", nil
	placement.SwapVersion, placement.AutomaticVersion = 0, 0
}

// isLeaving reports whether the node is draining, dead or lost, and so is to hold no replica.
func isLeaving(config *wire.Config, node string) bool {
	return chain.FindNode(config, node).GetDraining() || chain.IsAbsent(config, node)
}

// AdvanceMoves takes each move to its next phase and releases history holders where that is safe, and says what the other shards
// wait for. config must be a copy of the current configuration, whose placements have not changed since survey began.
func AdvanceMoves(config *wire.Config, survey *Survey) (obstacles []string) {
	for shard, current := range config.GetPlacements() {
		observed := &survey.observations[shard]
		maybeReleaseHistoryHolders(config, current, observed)
		obstacle := advanceMove(config, shard, observed, nil)
		if holders := config.GetPlacements()[shard].GetHistoryHolders(); obstacle == "" && len(holders) > 0 {
			obstacle = fmt.Sprintf("the copies on %s stay until a majority of the replicas has the history", strings.Join(holders, ", "))
		}
		if obstacle != "" {
			obstacles = append(obstacles, fmt.Sprintf("shard %d: %s", shard, obstacle))
		}
	}
	return obstacles
}

// advanceMove gives no further replica to the nodes in excluded.
func advanceMove(config *wire.Config, shard int, observed *observation, excluded []string) (obstacle string) {
	placement := config.GetPlacements()[shard]
	if !IsMoving(placement) {
		return ""
	}
	if obstacle, isHandled := stepRepair(config, shard, observed, excluded); isHandled {
		return obstacle
	}
	if isCopying(placement) {
		return trySwap(config, placement, observed)
	}
	return tryDrop(config, placement, observed)
}

func trySwap(config *wire.Config, placement *wire.Placement, observed *observation) (obstacle string) {
	switch incoming := placement.GetLearners()[0]; {
	case isLeaving(config, incoming):
		// The learner never counted in a majority, so the move can be cancelled.
		endMove(placement)
	case !observed.hasReachedTip(incoming):
		return observed.describeLag(incoming)
	case wouldSwapLoseHistoryMajority(placement, observed):
		return incoming + " is copying the history"
	case observed.tip.Leader == placement.GetOutgoing():
		return placement.GetOutgoing() + " has not yet handed over its leadership"
	default:
		placement.Replicas, placement.Learners = listReplicasAfterMove(placement), []string{placement.GetOutgoing()}
		placement.SwapVersion = config.GetVersion() + 1
	}
	return ""
}

func tryDrop(config *wire.Config, placement *wire.Placement, observed *observation) (obstacle string) {
	if !observed.isSettled {
		return "the leader has not yet reported that its earlier blocks are ordered"
	}
	// A leaving minority may be dead, and is next to be replaced.
	isLagging := func(node string) bool { return !observed.hasReachedTip(node) }
	for _, node := range placement.GetReplicas() {
		if isLagging(node) && (!hasMajority(placement.GetReplicas(), isLagging) || !isLeaving(config, node)) {
			return observed.describeLag(node)
		}
	}
	updateHistoryHolders(config, placement, placement.GetLearners(), isLagging, observed)
	endMove(placement)
	return ""
}
