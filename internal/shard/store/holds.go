package store

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// scanChunkHolds limits the time for which ListOpenHolds blocks a Commit.
const scanChunkHolds = 1 << 14

// ListOpenHolds returns up to limit holds of payer that are open in the newest state, by ascending slot from
// firstSlot, which counts from 1. Those of an overflow account are its diversions. It reads the shard's open holds, and no history.
func (s *Store) ListOpenHolds(payer block.AccountID, firstSlot uint64, limit int) (holds []state.OpenHold, err error) {
	for slot := firstSlot; slot != 0 && len(holds) < limit && err == nil; {
		err = s.readState(0, func(state *state.State) {
			account := state.GetAccount(payer.Index(s.options.ShardCount))
			if hasDiversions := payer.IsOverflow(s.options.ShardCount) && account.Balance > 0; account.Held == 0 && !hasDiversions {
				slot = 0
			} else {
				holds, slot = state.AppendOpenHolds(holds, payer, slot, scanChunkHolds)
			}
		})
	}
	return holds[:min(limit, len(holds))], err
}

// VisitEscrowPayers calls visit with the payer of each escrow that stays open in the newest state during the call.
func (s *Store) VisitEscrowPayers(visit func(block.AccountID)) (err error) {
	for slot := uint64(1); slot != 0 && err == nil; {
		err = s.readState(0, func(state *state.State) { slot = state.VisitEscrowPayers(slot, scanChunkHolds, visit) })
	}
	return err
}

// FindOperation returns the operation with the identity key, or nil if none is committed.
func (s *Store) FindOperation(key block.Key) (operation *block.Operation, _ error) {
	err := s.FindRecords([]block.Key{key}, func(_ int, record Record) {
		if record.Operation != nil && record.Operation.Key() == key {
			operation = record.Operation
		}
	})
	return operation, err
}
