package state

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// The members of a linked group run in order. When one is rejected, the earlier ones are undone by their inverse
// changes, and the later ones do not run. A prover therefore sees the rejection happen. The arrays never shrink, so an
// undone member may leave a free hold slot or an extension behind; no account or hold differs.
//
// A leader may also reject members without running them, because another member's ID has ended elsewhere. Only
// the ID index shows that, so execution accepts it as it accepts a cancellation.

// isRejectedUnexecuted reports whether no recorded member is the cause of the group's rejection.
func isRejectedUnexecuted(group []block.Operation) bool {
	return !slices.ContainsFunc(group, func(member block.Operation) bool { return member.Result != block.ResultLinkedOperationFailed })
}

// executeGroup runs a valid group. It calls prepare just before each member runs.
func (s *State) executeGroup(group []block.Operation, prepare func(*block.Operation)) ([]outcome, error) {
	outcomes := make([]outcome, len(group))
	s.isLinking = true
	defer func() { s.isLinking, s.undoSteps = false, nil }()
	for index := range group {
		prepare(&group[index])
		result, err := s.executeOperation(&group[index], &outcomes[index].resolved)
		if err != nil {
			return nil, fmt.Errorf("linked operation %d: %w", index, err)
		}
		if result == block.ResultOK {
			continue
		}
		for rejected := index; rejected < len(group); rejected++ {
			prepare(&group[rejected])
			if err := s.describeOpenHold(&group[rejected], &outcomes[rejected].resolved); err != nil {
				return nil, fmt.Errorf("linked operation %d: %w", rejected, err)
			}
		}
		s.isLinking = false
		for _, undo := range slices.Backward(s.undoSteps) {
			undo()
		}
		for other := range outcomes {
			outcomes[other].result = block.ResultLinkedOperationFailed
			if err := s.completeRejection(&group[other], &outcomes[other].resolved); err != nil {
				return nil, fmt.Errorf("linked operation %d: %w", other, err)
			}
		}
		outcomes[index].result = result
		break
	}
	return outcomes, nil
}

func (s *State) replayGroup(group []block.Operation) error {
	for index := range group {
		if err := s.validateOperation(&group[index]); err != nil {
			return fmt.Errorf("linked operation %d: %w", index, err)
		}
	}
	if err := block.ValidateGroup(group, s.shardCount); err != nil {
		return err
	}
	outcomes, err := s.executeGroup(group, func(*block.Operation) {})
	for index := range outcomes {
		if err := outcomes[index].compareRecorded(&group[index]); err != nil {
			return fmt.Errorf("linked operation %d: %w", index, err)
		}
	}
	return err
}

func (s *State) addAccountUndo(index uint64, before Account) {
	s.undoSteps = append(s.undoSteps, func() { s.replaceAccount(index, &before) })
}

func (s *State) replaceAccount(index uint64, account *Account) {
	var update accountUpdate
	s.loadAccount(index, &update)
	update.Account = *account
	s.storeAccount(&update)
}
