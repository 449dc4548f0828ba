package store

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// VisitTipState calls visit with the final state, if that is intact and its last block has number. visit must neither modify
// nor keep the state. It reads only memory.
func (s *Store) VisitTipState(number block.Number, visit func(*state.State)) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.stateErr == nil && s.tip.Header.Number == number {
		visit(s.state)
	}
}

// HasChangesInMemory reports whether a read of accounts after block number needs no index table. It must be called on the loop.
// A running flush replaces its memtables off the loop, so those count as tables.
func (s *Store) HasChangesInMemory(number block.Number) bool {
	return number >= max(s.flush.indexedNumber, s.flush.frozenNumber)
}
