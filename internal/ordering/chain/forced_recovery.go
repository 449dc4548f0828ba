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
	s.StartGeneration(generation, next)
	next.Generations[len(next.Generations)-1].IsRecovery = true
	return []Event{{Config: next}}, nil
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
