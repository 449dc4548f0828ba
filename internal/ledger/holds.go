package ledger

import (
	"encoding/binary"
	"fmt"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/merkle"
)

// holdRecord is an encoded hold.
type holdRecord = [holdBytes]byte

// hold is the content of one slot, which is one leaf. Slots count from 1. In a free slot only
// nextFreeSlot may be set.
type hold struct {
	key          block.Key
	to           block.AccountID
	amount       uint64
	expiresAt    block.Timestamp
	nextFreeSlot uint64
}

func decodeHold(encoded *holdRecord) hold {
	getWord := func(index int) uint64 { return binary.LittleEndian.Uint64(encoded[16+8*index:]) }
	return hold{
		key:          block.Key{ID: block.OperationID(encoded[:]), From: block.AccountID(getWord(0))},
		to:           block.AccountID(getWord(1)),
		amount:       getWord(2),
		expiresAt:    block.Timestamp(getWord(3)),
		nextFreeSlot: getWord(4),
	}
}

func (h hold) encode(encoded *holdRecord) {
	copy(encoded[:], h.key.ID[:])
	for index, word := range [...]uint64{uint64(h.key.From), uint64(h.to), h.amount, uint64(h.expiresAt), h.nextFreeSlot} {
		binary.LittleEndian.PutUint64(encoded[16+8*index:], word)
	}
}

func (s *State) getHoldRecord(slot uint64) *holdRecord {
	return (*holdRecord)(s.holds.accessRecord(uint32(slot - 1)))
}

// visitOpenHolds needs a complete state. It records no access.
func (s *State) visitOpenHolds(visit func(slot uint64, open hold)) {
	for index := range s.holdSlotCount {
		if content := decodeHold((*holdRecord)(s.holds.getRecordAt(int(index)))); content.amount != 0 {
			visit(index+1, content)
		}
	}
}

// findHoldSlot returns the slot of the open hold with key, or 0. It needs a complete state.
func (s *State) findHoldSlot(key block.Key) uint64 {
	if s.holdSlots == nil {
		s.holdSlots = make(map[block.Key]uint64)
		s.visitOpenHolds(func(slot uint64, open hold) { s.holdSlots[open.key] = slot })
	}
	return s.holdSlots[key]
}

// openHold stores the operation's hold in the slot that was freed last, or else in a new one.
func (s *State) openHold(operation *block.Operation, resolved *block.Resolved) error {
	slot := s.freeHoldSlot
	if slot == 0 {
		if s.holdSlotCount == merkle.MaxLeafCount {
			return fmt.Errorf("shard %d has reached the limit of %d open holds", s.shard, s.holdSlotCount)
		}
		s.holdSlotCount++
		slot = s.holdSlotCount
	}
	encoded := s.getHoldRecord(slot)
	s.freeHoldSlot = decodeHold(encoded).nextFreeSlot
	opened := hold{key: operation.Key(), to: operation.To, amount: operation.Amount, expiresAt: operation.GetDetails().ExpiresAt}
	opened.encode(encoded)
	if s.holdSlots != nil {
		s.holdSlots[opened.key] = slot
	}
	if s.expiries != nil {
		s.expiries.addHold(slot, opened)
	}
	resolved.HoldSlot = slot
	return nil
}

// endHold runs a capture, void or expiry of a hold of the account at index.
func (s *State) endHold(operation *block.Operation, index uint64, resolved *block.Resolved) (block.Result, error) {
	slot := operation.Details.Resolved.HoldSlot
	target, err := s.readClaimedHold(operation.Details.Target, slot)
	if err != nil {
		return 0, err
	}
	resolved.HoldSlot = slot
	switch hasExpired := s.hasExpired(target.expiresAt); {
	case operation.Kind == block.KindExpireHold:
		if !hasExpired {
			return 0, fmt.Errorf("hold in slot %d with expiry %d has not expired at %d", slot, target.expiresAt, s.timestamp)
		}
	case slot == 0 || hasExpired:
		return block.ResultHoldNotOpen, nil
	}
	record := s.getRecord(index)
	payer := decodeAccount(record)
	var captured uint64
	if operation.Kind == block.KindCapture {
		switch captured = operation.Amount; {
		case payer.Frozen:
			return block.ResultFrozen, nil
		case captured > target.amount:
			return block.ResultExceedsHold, nil
		case captured == 0:
			captured = target.amount
		}
	}
	resolved.Account, resolved.HoldAmount = target.to, target.amount
	payer.Held -= target.amount
	payer.Balance -= captured
	s.writeAccount(index, record, payer)
	s.freeSlot(slot, target.key)
	if captured == 0 {
		return block.ResultOK, nil
	}
	return block.ResultOK, s.payAccount(target.to, captured)
}

// readClaimedHold checks the leader's claim that the hold with key is in slot, or is not open if slot
// is 0. A witness cannot show absence, so only a complete state checks the latter.
func (s *State) readClaimedHold(key block.Key, slot uint64) (hold, error) {
	if slot == 0 {
		if !s.holds.isPartial() && s.findHoldSlot(key) != 0 {
			return hold{}, fmt.Errorf("hold %s is recorded as not open, but is in slot %d", key.ID, s.findHoldSlot(key))
		}
		return hold{}, nil
	}
	if slot <= s.holdSlotCount {
		if content := decodeHold(s.getHoldRecord(slot)); content.key == key {
			return content, nil
		}
	}
	return hold{}, fmt.Errorf("hold %s is not in slot %d", key.ID, slot)
}

func (s *State) freeSlot(slot uint64, key block.Key) {
	hold{nextFreeSlot: s.freeHoldSlot}.encode(s.getHoldRecord(slot))
	s.freeHoldSlot = slot
	delete(s.holdSlots, key)
	if s.expiries != nil {
		s.expiries.removeHold(slot)
	}
}
