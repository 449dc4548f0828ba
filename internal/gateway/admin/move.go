package admin

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A move replaces one replica of a shard in three configuration changes. The placement records the phase:
//
//  1. Copy. The new node is the only learner. The outgoing replica is the least preferred leader.
//  2. Swap, once the learner has reached the tip and the outgoing replica does not lead. The outgoing node
//     is now the only learner, because blocks sealed before the swap may count it in their majority.
//  3. Drop, once those blocks are ordered and the replicas have applied them.
//
// So a move never reduces the number of copies of an ordered block below a majority of the replicas. A node counts as having
// reached the tip only if it has also applied the configuration that began the phase.

func isMoving(placement *wire.Placement) bool { return len(placement.GetLearners()) > 0 }

func isCopying(placement *wire.Placement) bool {
	return isMoving(placement) && slices.Contains(placement.GetReplicas(), placement.GetOutgoing())
}

// newMove returns phase 1 of a move.
func newMove(replicas []string, outgoing, incoming string) *wire.Placement {
	return &wire.Placement{Replicas: append(removeElement(replicas, outgoing), outgoing), Learners: []string{incoming}, Outgoing: outgoing}
}

// listReplicasAfterMove returns the replicas that the placement has once its move, if any, is complete.
func listReplicasAfterMove(placement *wire.Placement) []string {
	if isCopying(placement) {
		return append(removeElement(placement.GetReplicas(), placement.GetOutgoing()), placement.GetLearners()[0])
	}
	return placement.GetReplicas()
}

// advanceMoves takes each move to its next phase where that is safe, and says what the others wait for.
func advanceMoves(config *wire.Config, observations []observation) (obstacles []string) {
	for shard, placement := range config.GetPlacements() {
		var obstacle string
		switch {
		case isCopying(placement):
			obstacle = trySwap(config, placement, &observations[shard])
		case isMoving(placement):
			obstacle = tryDrop(config, placement, &observations[shard])
		}
		if obstacle != "" {
			obstacles = append(obstacles, fmt.Sprintf("shard %d: %s", shard, obstacle))
		}
	}
	return obstacles
}

func trySwap(config *wire.Config, placement *wire.Placement, observed *observation) (obstacle string) {
	switch incoming := placement.GetLearners()[0]; {
	case isDraining(config, incoming):
		// The learner never counted in a majority, so the move can be cancelled.
		placement.Learners, placement.Outgoing = nil, ""
	case !observed.hasReachedTip(incoming):
		return describeLag(incoming, observed)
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
	// A draining minority may be dead, and is next to be replaced.
	lagging := slices.DeleteFunc(slices.Clone(placement.GetReplicas()), observed.hasReachedTip)
	hasMajority := len(placement.GetReplicas())-len(lagging) >= chain.ComputeMajority(len(placement.GetReplicas()))
	for _, node := range lagging {
		if !hasMajority || !isDraining(config, node) {
			return describeLag(node, observed)
		}
	}
	placement.Learners, placement.Outgoing, placement.SwapVersion = nil, "", 0
	return ""
}

func describeLag(node string, observed *observation) string {
	report := observed.reports[node]
	if observed.hasTipBlock(node) {
		return fmt.Sprintf("%s has not yet applied version %d of the configuration", node, observed.minConfigVersion)
	}
	return fmt.Sprintf("%s (%s) has not yet reached block %d", node, cmp.Or(report.GetState(), "unreachable"), observed.tip.Number)
}
