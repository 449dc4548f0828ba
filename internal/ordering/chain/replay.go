package chain

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// ReplayBlock rebuilds the state from a recorded chain, one entry at a time. It makes every check of Apply
// but those of the proof. The record has no epoch claims, so the shard gets the entry's epoch and no leader.
// After an error the state is undefined.
func (s *State) ReplayBlock(entry *block.Entry, outbox block.Outbox) error {
	header := &entry.Header
	candidate := &block.RunBlock{Header: *header, Outbox: outbox}
	status, err := s.getShard(header.Shard)
	if err != nil {
		return err
	}
	if err := checkFullOutbox(candidate); err != nil {
		return err
	}
	status.Epoch = max(status.Epoch, header.Epoch)
	if s.inboxes[header.Shard], err = s.checkBlock(candidate, status, s.inboxes[header.Shard]); err != nil {
		return err
	}
	if ordered := s.orderBlock(candidate, header.Hash(), entry.Timestamp).Entry; ordered != *entry {
		return fmt.Errorf("%w: the entry has height %d and chain hash %s, expected %d and %s",
			ErrInvalid, entry.Height, entry.ChainHash, ordered.Height, ordered.ChainHash)
	}
	return nil
}
