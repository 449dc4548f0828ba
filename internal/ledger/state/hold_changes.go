package state

import (
	"cmp"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// changeHold runs a capture, void, adjustment or expiry of a hold of the account at index.
func (s *State) changeHold(operation *block.Operation, index uint64, resolved *block.Resolved) (block.Result, error) {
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
	var payer accountUpdate
	s.loadAccount(index, &payer)
	changed := target
	var captured uint64
	if operation.Kind == block.KindCapture {
		captured = cmp.Or(operation.Amount, target.amount)
		switch {
		case payer.IsFrozen() && !operation.Details.Force:
			return block.ResultFrozen, nil
		case captured > target.amount:
			return block.ResultExceedsHold, nil
		}
		changed.captureAmount(captured)
	}
	if amount := computeRemainder(operation, target.amount); amount <= changed.amount {
		changed.releaseAmount(&payer.Account, changed.amount-amount)
	} else {
		if result := s.increaseHold(&changed, &payer, amount-changed.amount); result != block.ResultOK {
			return result, nil
		}
		resolved.UncountedLimits = s.findUncountedLimits(&payer)
	}
	payer.Held += changed.amount - target.amount
	if !s.debitAccount(&payer, captured) {
		return block.ResultExceedsDebtLimit, nil
	}
	resolved.Account, resolved.HoldAmount = target.to, target.amount
	s.replaceHold(slot, target, changed)
	if captured == 0 {
		return block.ResultOK, nil
	}
	if s.settings.Format >= block.Format3 {
		resolved.SendsTarget = true
		if err := target.resolveReference(operation, resolved); err != nil {
			return 0, err
		}
	}
	return block.ResultOK, s.payOut(operation, resolved, target.to, captured)
}

// computeRemainder returns what a hold of amount reserves once operation, which names it, has succeeded.
func computeRemainder(operation *block.Operation, amount uint64) uint64 {
	switch {
	case operation.Kind == block.KindAdjustHold:
		return operation.Amount
	case operation.Details.KeepOpen:
		return amount - min(operation.Amount, amount)
	}
	return 0
}

// replaceHold stores changed in the slot of open, or frees the slot if nothing remains. A rejected group undoes that.
func (s *State) replaceHold(slot uint64, open, changed hold) {
	isEnded := changed.amount == 0
	if isEnded {
		s.freeSlot(slot, open)
	} else {
		s.storeHold(s.getHoldRecord(slot), changed)
	}
	if s.isLinking {
		s.addHoldUndo(slot, open, isEnded)
	}
}

func (s *State) addHoldUndo(slot uint64, open hold, isEnded bool) {
	s.undoSteps = append(s.undoSteps, func() {
		if isEnded {
			s.fillSlot(open)
		} else {
			s.storeHold(s.getHoldRecord(slot), open)
		}
	})
}

// A hold has one serial number for each debit counter. After an increase in a later period, that counter has only the hold's newest
// part. A capture uses the oldest part first, and a release the newest, so no counter gets back more than it has of the hold.

// increaseHold adds amount to open, under the rules for a new hold.
func (s *State) increaseHold(open *hold, payer *accountUpdate, amount uint64) block.Result {
	if result := s.authorizeDebit(payer, open.key.From, amount); result != block.ResultOK {
		return result
	}
	for kind, serial := range s.markCounters(payer) {
		switch serial {
		case open.counted[kind]:
		case 0:
			open.uncounted[kind] += amount
		default:
			open.counted[kind], open.uncounted[kind] = serial, open.amount
		}
	}
	open.amount += amount
	return block.ResultOK
}

// captureAmount takes amount off the hold, and leaves it in the counters.
func (h *hold) captureAmount(amount uint64) {
	h.amount -= amount
	for kind, uncounted := range h.uncounted {
		h.uncounted[kind] -= min(uncounted, amount)
	}
}

// releaseAmount takes amount off the hold, and off those counters of payer that still have it.
func (h *hold) releaseAmount(payer *Account, amount uint64) {
	for kind, serial := range h.counted {
		released := min(amount, h.amount-h.uncounted[kind])
		if serial != 0 && serial == payer.Serials[kind] {
			payer.Counters[kind].Sum -= released
		}
		h.uncounted[kind] -= amount - released
	}
	h.amount -= amount
}

// RaisesHold reports whether the last of members, a KindAdjustHold, would raise an open hold after the others.
func (b *Builder) RaisesHold(members []block.Operation) bool {
	return b.computeNeededAmount(members, len(members)-1) > 0
}

// computeNeededAmount returns the Amount of group[index] or, for an adjustment, its increase after the earlier members.
func (b *Builder) computeNeededAmount(group []block.Operation, index int) uint64 {
	operation := &group[index]
	if operation.Kind != block.KindAdjustHold {
		return operation.Amount
	}
	reserved := b.findHold(operation.Details.Target).amount
	for earlier := 0; earlier < index && reserved != 0; earlier++ {
		if member := &group[earlier]; member.Kind.UsesHold() && member.Details.Target == operation.Details.Target {
			reserved = computeRemainder(member, reserved)
		}
	}
	if reserved == 0 {
		return 0
	}
	return operation.Amount - min(reserved, operation.Amount)
}
