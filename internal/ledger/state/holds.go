package state

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/merkle"
	"github.com/pollard-pay/pollard/internal/platform/prefetch"
)

var emptyReferenceDigest = hashReference("")

// digestReference returns 64 bits of a reference's hash, which are not all zero.
func digestReference(reference string) uint64 {
	if reference == "" {
		return emptyReferenceDigest
	}
	return hashReference(reference)
}

func hashReference(reference string) uint64 {
	hash := sha256.Sum256([]byte(reference))
	return binary.LittleEndian.Uint64(hash[:]) | 1
}

func (s *State) getHoldRecord(slot uint64) []byte { return s.holds.accessRecord(uint32(slot - 1)) }

// visitOpenHolds needs a complete state. It records no access.
func (s *State) visitOpenHolds(visit func(slot uint64, open hold)) {
	for index := range s.holdSlotCount {
		if content := s.decodeHold(s.holds.getRecordAt(int(index))); content.amount != 0 {
			visit(index+1, content)
		}
	}
}

// findHoldSlot returns the slot of the open hold with key, or 0. It needs a complete state.
func (s *State) findHoldSlot(key block.Key) uint64 {
	s.indexHolds()
	return s.holdSlots[key]
}

// indexHolds derives holdSlots and diversionSlots from a complete state, unless it has them.
func (s *State) indexHolds() {
	if s.holdSlots == nil {
		s.holdSlots, s.diversionSlots = make(map[block.Key]uint64), make(map[block.Key][]uint64)
		s.visitOpenHolds(s.indexSlot)
	}
}

func (s *State) indexSlot(slot uint64, open hold) {
	switch {
	case s.holdSlots == nil:
	case open.payer != 0:
		s.diversionSlots[open.key] = append(s.diversionSlots[open.key], slot)
	default:
		s.holdSlots[open.key] = slot
	}
}

func (s *State) openHold(operation *block.Operation, counted CounterSerials, resolved *block.Resolved) error {
	if s.freeHoldSlot == 0 && s.holdSlotCount == merkle.MaxLeafCount {
		return fmt.Errorf("shard %d has reached the limit of %d open holds", s.shard, s.holdSlotCount)
	}
	opened := hold{key: operation.Key(), to: operation.To, amount: operation.Amount, expiresAt: operation.GetDetails().ExpiresAt, counted: counted}
	if s.settings.Format >= block.Format3 {
		opened.referenceDigest, opened.labels = digestReference(operation.Reference), newHoldLabels(operation.GetLabels())
	}
	resolved.HoldSlot = s.addHold(opened)
	return nil
}

// addHold is fillSlot, which a rejected group undoes.
func (s *State) addHold(opened hold) uint64 {
	slot := s.fillSlot(opened)
	if s.isLinking {
		s.undoSteps = append(s.undoSteps, func() { s.freeSlot(slot, opened) })
	}
	return slot
}

// getNextSlot returns the slot that was freed last, or else a new one.
func (s *State) getNextSlot() uint64 { return cmp.Or(s.freeHoldSlot, s.holdSlotCount+1) }

// fillSlot stores a hold in the slot of getNextSlot.
func (s *State) fillSlot(opened hold) uint64 {
	slot := s.getNextSlot()
	s.holdSlotCount = max(s.holdSlotCount, slot)
	encoded := s.getHoldRecord(slot)
	s.freeHoldSlot = s.decodeHold(encoded).nextFreeSlot
	// Each free slot names the next, so only that one can be prefetched.
	prefetch.Elements(s.holds.records, holdBytes, []uint32{uint32(s.getNextSlot() - 1)})
	s.storeHold(encoded, opened)
	s.indexSlot(slot, opened)
	if s.expiries != nil {
		s.expiries.addHold(slot, opened)
	}
	return slot
}

// resolveReference checks and records the leader's claim of the hold's reference, and then its labels.
func (h hold) resolveReference(operation *block.Operation, resolved *block.Resolved) error {
	reference := operation.Details.Resolved.HoldReference
	if reference != "" && h.referenceDigest != 0 && h.referenceDigest != digestReference(reference) {
		return fmt.Errorf("hold %s does not have the reference %q", h.key.ID, reference)
	}
	resolved.HoldReference = reference
	return h.resolveLabels(operation, resolved)
}

// describeOpenHold records the hold that a rejected operation leaves open, so that the hold's payee sees the rejection.
func (s *State) describeOpenHold(rejected *block.Operation, resolved *block.Resolved) error {
	if s.settings.Format < block.Format4 || !rejected.Kind.UsesHold() {
		return nil
	}
	slot := rejected.Details.Resolved.HoldSlot
	target, err := s.readClaimedHold(rejected.Details.Target, slot)
	if err != nil || slot == 0 {
		return err
	}
	resolved.HoldSlot, resolved.Account, resolved.HoldAmount = slot, target.to, target.amount
	return target.resolveReference(rejected, resolved)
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
		if content := s.decodeHold(s.getHoldRecord(slot)); content.key == key {
			return content, nil
		}
	}
	return hold{}, fmt.Errorf("hold %s is not in slot %d", key.ID, slot)
}

func (s *State) freeSlot(slot uint64, open hold) {
	s.storeHold(s.getHoldRecord(slot), hold{nextFreeSlot: s.freeHoldSlot})
	s.freeHoldSlot = slot
	if open.payer == 0 {
		delete(s.holdSlots, open.key)
	} else if others := slices.DeleteFunc(s.diversionSlots[open.key], func(other uint64) bool { return other == slot }); len(others) > 0 {
		s.diversionSlots[open.key] = others
	} else {
		delete(s.diversionSlots, open.key)
	}
	if s.expiries != nil {
		s.expiries.removeHold(slot, open)
	}
}

// OpenHold is a hold that has not ended, or a diversion that remains.
type OpenHold struct {
	Slot      uint64
	ID        block.OperationID
	To        block.AccountID
	Amount    uint64
	ExpiresAt block.Timestamp
	Code      uint16
	// Payer is that of a diverted payment, or 0.
	Payer block.AccountID
	// MayHaveText is false if the hold is known to have no reference and no external ID.
	MayHaveText bool
}

// AppendOpenHolds appends the holds of payer among up to slotCount slots from firstSlot, which counts from 1. It
// returns the next slot, or 0 after the last one. A hold keeps its slot while it is open.
func (s *State) AppendOpenHolds(holds []OpenHold, payer block.AccountID, firstSlot, slotCount uint64) (_ []OpenHold, nextSlot uint64) {
	slot := firstSlot
	for ; slot <= s.holdSlotCount && slot-firstSlot < slotCount; slot++ {
		if record := s.holds.getRecordAt(int(slot - 1)); readHoldPayer(record) == payer {
			open := s.decodeHold(record)
			holds = append(holds, OpenHold{
				Slot: slot, ID: open.key.ID, To: open.to, Amount: open.amount, ExpiresAt: open.expiresAt, Payer: open.payer,
				Code: open.labels.code, MayHaveText: open.referenceDigest != emptyReferenceDigest || open.labels.externalIDDigest != 0,
			})
		}
	}
	if slot > s.holdSlotCount {
		return holds, 0
	}
	return holds, slot
}
