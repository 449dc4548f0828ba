package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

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
// archive leaves on disk, has a copy: its length and its bytes, in consecutive entries under a hash of the hold's key.
const (
	firstHoldKey   = 1 << 60
	holdEntryBytes = 16
)

func (s *Store) computeHoldKey(hold block.Key) uint64 {
	return firstHoldKey | s.hashTerm(hold.From, string(hold.ID[:]))>>5
}

func (s *Store) appendHoldEntries(entries []index.Entry, body *block.Body) []index.Entry {
	for position := range body.Operations {
		hold := &body.Operations[position]
		if hold.Kind != block.KindHold || hold.Result != block.ResultOK || hold.Reference == "" {
			continue
		}
		key := s.computeHoldKey(hold.Key())
		for part := range slices.Chunk(append([]byte{byte(len(hold.Reference))}, hold.Reference...), holdEntryBytes) {
			var padded [holdEntryBytes]byte
			copy(padded[:], part)
			values := [2]uint64{binary.LittleEndian.Uint64(padded[:]), binary.LittleEndian.Uint64(padded[8:])}
			entries = append(entries, index.Entry{Key: key, Number: uint64(body.Number), Values: values})
		}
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
	var encoded []byte
	err := s.trees[historyTree].ScanEntries(index.Query{Key: s.computeHoldKey(hold), Last: math.MaxUint64}, func(part index.Entry) bool {
		encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, part.Values[0]), part.Values[1])
		return len(encoded) <= int(encoded[0])
	})
	if err != nil || len(encoded) == 0 || len(encoded) <= int(encoded[0]) {
		return "", err
	}
	return string(encoded[1:][:encoded[0]]), nil
}
