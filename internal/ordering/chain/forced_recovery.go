package chain

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// applyForcedRecovery starts a generation, as a restore does, because the lost processes may have exposed blocks that the chain lacks.
func (s *State) applyForcedRecovery(command *wire.ForcedRecovery) ([]Event, error) {
	generation, limit := block.Generation(command.GetGeneration()), block.GetMaxGeneration(len(s.Shards))
	if active := GetActiveVersion(s.Config); active < version.V5 {
		return nil, fmt.Errorf("%w: a forced recovery needs cluster version %d, but %d is active", ErrInvalid, version.V5, active)
	}
	if generation <= s.Generation() || generation > limit {
		return nil, fmt.Errorf("%w: generation is %d, expected %d to %d", ErrInvalid, generation, s.Generation()+1, limit)
	}
	next := proto.CloneOf(s.Config)
	next.Version++
	for _, name := range command.GetLostNames() {
		MarkLost(next, name)
	}
	confirmedHeight := uint64(s.Height)
	if command.ConfirmedHeight != nil && GetActiveVersion(s.Config) >= version.V6 {
		confirmedHeight = command.GetConfirmedHeight()
		// The previous generation has shown these blocks at the heights up to its own start.
		if generations := s.Config.GetGenerations(); len(generations) > 0 {
			confirmedHeight = max(confirmedHeight, generations[len(generations)-1].GetParentHeight())
		}
	}
	s.StartGeneration(generation, next)
	started := next.GetGenerations()[len(next.GetGenerations())-1]
	started.IsRecovery, started.UnconfirmedHeightCount = true, uint64(s.Height)-min(confirmedHeight, uint64(s.Height))
	return []Event{{Config: next}}, nil
}

// GetConfirmedHeight returns the greatest height at which every process of generation has shown the block that this history has. It
// is below that of GetSharedHeight if a forced recovery has kept uncommitted blocks, which a lost majority may have replaced.
func (v *View) GetConfirmedHeight(generation block.Generation) (_ block.Height, isKnown bool) {
	height, isKnown := v.GetSharedHeight(generation)
	var ancestor block.Generation
	for _, successor := range v.Config.GetGenerations() {
		if ancestor == generation {
			return height - block.Height(successor.GetUnconfirmedHeightCount()), true
		}
		ancestor = block.Generation(successor.GetNumber())
	}
	return height, isKnown
}

// IsHeightConfirmed reports whether height, which a client has learned in generation, means the same in this history.
func (v *View) IsHeightConfirmed(generation block.Generation, height block.Height) bool {
	confirmedHeight, isKnown := v.GetConfirmedHeight(generation)
	return isKnown && height <= confirmedHeight
}

// countUnconfirmedHeights returns the UnconfirmedHeightCount of a generation that starts at height, and so replaces those of
// generations that have started above it.
func countUnconfirmedHeights(generations []*wire.Generation, height uint64) uint64 {
	for _, replaced := range generations {
		if replaced.GetParentHeight() > height {
			return height - min(height, replaced.GetParentHeight()-replaced.GetUnconfirmedHeightCount())
		}
	}
	return 0
}

// WasRecoveredFrom reports whether only forced recoveries, at least one, lead from generation to that of config. The
// running cluster has then accepted the operations of that generation's epochs, and must report those that it drops.
func WasRecoveredFrom(config *wire.Config, generation block.Generation) bool {
	generations := config.GetGenerations()
	for index := len(generations) - 1; index >= 0 && generations[index].GetIsRecovery(); index-- {
		if (&View{Config: &wire.Config{Generations: generations[:index]}}).Generation() == generation {
			return true
		}
	}
	return false
}
