package placement

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// MaxAutomaticMoves limits the replicas of absent nodes that are copied at a time, since nobody watches the load that they add.
// Repairs are exempt: their shards pay nothing meanwhile.
const MaxAutomaticMoves = 4

// IsAutomatic reports whether the nodes continue the placement's move or repair by themselves.
func IsAutomatic(current *wire.Placement) bool { return current.GetAutomaticVersion() != 0 }

// StepAutomaticMoves modifies config, a copy of the current configuration, by one step towards placements without absent nodes. It
// moves no other replica, and releases the history holders that are no longer needed. survey may be nil, and the nodes in excluded get no further replica.
func StepAutomaticMoves(config *wire.Config, survey *Survey, excluded []string) {
	moveCount := 0
	for shard, current := range config.GetPlacements() {
		isSurveyed := survey != nil && proto.Equal(current, survey.config.GetPlacements()[shard])
		if isSurveyed {
			maybeReleaseHistoryHolders(config, current, &survey.observations[shard])
		}
		switch {
		case !IsAutomatic(current):
		case isCopying(current) && !chain.IsAbsent(config, current.GetOutgoing()):
			endMove(current) // The node has returned, and keeps its replica.
		case isSurveyed:
			advanceMove(config, shard, &survey.observations[shard], excluded)
		}
		current = config.GetPlacements()[shard]
		if IsAutomatic(current) && !isRepairing(current) {
			moveCount++
		}
	}
	isAbsent := func(node string) bool { return chain.IsAbsent(config, node) }
	for shard, current := range config.GetPlacements() {
		switch {
		case IsAutomatic(current) || !slices.ContainsFunc(current.GetReplicas(), isAbsent) && !isAbsent(current.GetOutgoing()):
		case !hasMajority(current.GetReplicas(), isAbsent):
			if planRepair(config, shard, isAbsent, excluded) {
				current.AutomaticVersion = config.GetVersion() + 1
			}
		case moveCount < MaxAutomaticMoves && tryStartAutomaticMove(config, shard, excluded):
			config.Placements[shard].AutomaticVersion = config.GetVersion() + 1
			moveCount++
		}
	}
}

// tryStartAutomaticMove continues a move that an interrupted command may have left. It replaces one that has not yet swapped a
// replica that is present, since its handover or its majority may need the successor of an absent one.
func tryStartAutomaticMove(config *wire.Config, shard int, excluded []string) bool {
	current := config.GetPlacements()[shard]
	if IsMoving(current) && (!isCopying(current) || chain.IsAbsent(config, current.GetOutgoing())) {
		return true
	}
	for _, outgoing := range current.GetReplicas() {
		if !chain.IsAbsent(config, outgoing) {
			continue
		}
		if incoming := chooseSuccessor(config, shard, current.GetReplicas(), outgoing, excluded); incoming != "" {
			config.Placements[shard] = newMove(current, outgoing, incoming)
			return true
		}
	}
	return false
}
