package store

import (
	"cmp"
	"errors"
	"math"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// scanChunkHolds limits the time for which ListOpenHolds blocks a Commit.
const scanChunkHolds = 1 << 14

// ListOpenHolds returns up to limit holds of payer that are open in the newest state, by ascending slot from
// firstSlot, which counts from 1. It reads the shard's open holds, and no history.
func (s *Store) ListOpenHolds(payer block.AccountID, firstSlot uint64, limit int) (holds []state.OpenHold, err error) {
	for slot := firstSlot; slot != 0 && len(holds) < limit && err == nil; {
		err = s.readState(0, func(state *state.State) {
			if state.GetAccount(payer.Index(s.options.ShardCount)).Held == 0 {
				slot = 0
			} else {
				holds, slot = state.AppendOpenHolds(holds, payer, slot, scanChunkHolds)
			}
		})
	}
	return holds[:min(limit, len(holds))], err
}

// A capture takes its hold's reference, also after an archive has taken the hold's block. So the history tree, which an
// archive leaves on disk, has a copy under a hash of the hold's key.
const firstHoldKey = 1 << 60

func (s *Store) computeHoldKey(hold block.Key) uint64 {
	return firstHoldKey | s.hashTerm(hold.From, string(hold.ID[:]))>>5
}

func (s *Store) appendHoldEntries(entries []index.Entry, body *block.Body) []index.Entry {
	for position := range body.Operations {
		hold := &body.Operations[position]
		if hold.Kind != block.KindHold || hold.Result != block.ResultOK || hold.Reference == "" {
			continue
		}
		entries = appendByteEntries(entries, s.computeHoldKey(hold.Key()), body.Number, []byte(hold.Reference))
	}
	return entries
}

// GetHoldReference returns the reference of the operation with the key hold, or nil if none is committed. It fails with
// ErrArchived if the block is archived and the index has no copy: the hold has no reference, or an earlier release indexed it.
func (s *Store) GetHoldReference(hold block.Key) (reference *string, _ error) {
	err := s.FindRecords([]block.Key{hold}, func(_ int, record Record) {
		if record.Operation != nil && record.Operation.Key() == hold {
			reference = &record.Operation.Reference
		}
	})
	if !errors.Is(err, ErrArchived) {
		return reference, err
	}
	indexed, indexErr := s.readIndexedReference(hold)
	if indexed == "" {
		return nil, cmp.Or(indexErr, err)
	}
	return &indexed, nil
}

// readIndexedReference returns the history tree's copy of a hold's reference, or "" if it has none.
func (s *Store) readIndexedReference(hold block.Key) (string, error) {
	data, err := readByteEntries(s.trees[historyTree], index.Query{Key: s.computeHoldKey(hold), Last: math.MaxUint64})
	return string(data), err
}
