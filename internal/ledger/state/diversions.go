package state

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/merkle"
)

// A credit diverts its excess at once, also within a linked group. The block records each diversion as a block.KindOverflow
// directly after the operation, the group or the segment that caused it. Such a record changes no state.
//
// What remains diverted of one payment to one payee is a record among the holds, under the key (overflow account, the payment's
// ID). So a proof covers the bound of a release or a return. Several payments may have one key. See journal/diversions.md.

// diversion is the part of a hold's record that only a diversion has.
type diversion struct {
	// payer is that of the payment, or 0 in the record of a hold.
	payer        block.AccountID
	isReturnable bool
}

// divertExcess moves excess, which the payee of credit has not kept, to the overflow account.
func (s *State) divertExcess(credit *block.Credit, excess uint64) error {
	overflowID := block.NewOverflowAccountID(s.shard, credit.To.Asset(s.shardCount), s.shardCount)
	var overflow accountUpdate
	s.loadAccount(overflowID.Index(s.shardCount), &overflow)
	overflow.AddCredit(excess)
	s.storeAccount(&overflow)

	key, slot := block.Key{From: overflowID, ID: credit.ID}, s.findPendingSlot(block.Payment{Key: credit.Key(), Payee: credit.To})
	switch {
	case slot != 0:
		s.changeDiverted(slot, excess)
	case s.freeHoldSlot == 0 && s.holdSlotCount == merkle.MaxLeafCount:
		return fmt.Errorf("shard %d has reached the limit of %d open holds and diversions", s.shard, s.holdSlotCount)
	default:
		slot = s.addHold(hold{
			key: key, to: credit.To, amount: excess, referenceDigest: emptyReferenceDigest,
			diversion: diversion{payer: credit.From, isReturnable: credit.IsReturnable()},
		})
	}
	record := block.Operation{
		Kind: block.KindOverflow, From: credit.To, To: overflowID, Amount: excess,
		Details: &block.Details{Target: key, Resolved: block.Resolved{Account: credit.From, HoldSlot: slot, SendsTarget: true}},
	}
	if s.settings.Format >= block.Format6 {
		record.InheritLabels(credit.GetLabels())
	}
	s.unrecorded = append(s.unrecorded, record)
	if s.isLinking {
		s.undoSteps = append(s.undoSteps, func() { s.unrecorded = s.unrecorded[:len(s.unrecorded)-1] })
	}
	return nil
}

// findPendingSlot returns the slot of an earlier diversion of payment, or 0. A payment's credits to one shard are consecutive.
func (s *State) findPendingSlot(payment block.Payment) uint64 {
	for index := len(s.unrecorded) - 1; index >= 0; index-- {
		switch earlier := s.unrecorded[index].GetDivertedPayment(); {
		case earlier == payment:
			return s.unrecorded[index].Details.Resolved.HoldSlot
		case earlier.Key != payment.Key:
			return 0
		}
	}
	return 0
}

// changeDiverted adds change, which may wrap around, to the diversion in slot. It frees an empty one.
func (s *State) changeDiverted(slot, change uint64) {
	record := s.getHoldRecord(slot)
	open := s.decodeHold(record)
	if open.amount+change == 0 {
		s.freeSlot(slot, open)
		return
	}
	open.amount += change
	s.storeHold(record, open)
}

// replayConsequences checks that operations start with the diversions and the returns of escrows that have no record yet, and returns their number.
func (s *State) replayConsequences(operations []block.Operation) (int, error) {
	expected := s.unrecorded
	s.unrecorded = nil
	for index := range expected {
		if index == len(operations) || !slices.Equal(operations[index].AppendEncoding(nil), expected[index].AppendEncoding(nil)) {
			return 0, fmt.Errorf("the block lacks the %s of %d from account %d for payment %s",
				expected[index].Kind, expected[index].Amount, expected[index].From, expected[index].Details.Target.ID)
		}
	}
	return len(expected), nil
}

// recordConsequences appends the diversions and the returns of escrows that have no record yet to the open block.
func (b *Builder) recordConsequences() {
	if unrecorded := b.state.unrecorded; len(unrecorded) > 0 {
		for index := range unrecorded {
			b.paymentCounts[unrecorded[index].To.Shard(b.state.shardCount)]++
		}
		b.addWeight(len(unrecorded))
		b.operations, b.state.unrecorded = append(b.operations, unrecorded...), nil
	}
}

// matchDiversion returns the other party of the payment if request, a release or a return, may name open. Otherwise it returns 0.
func matchDiversion(request *block.Operation, open *hold) block.AccountID {
	recipient, other := open.to, open.payer
	if request.Kind == block.KindReturnOverflow {
		recipient, other = other, recipient
	}
	if named := request.Details.Counterparty; open.payer == 0 || open.key != request.Details.Target || recipient != request.To || named != 0 && named != other {
		return 0
	}
	return other
}

// findDiversionSlot returns the slot of the only diversion that request may name, or 0. It needs a complete state.
func (s *State) findDiversionSlot(request *block.Operation) (found uint64) {
	s.indexHolds()
	for _, slot := range s.diversionSlots[request.Details.Target] {
		switch open := s.decodeHold(s.holds.getRecordAt(int(slot - 1))); {
		case matchDiversion(request, &open) == 0:
		case found != 0:
			return 0
		default:
			found = slot
		}
	}
	return found
}

// readClaimedDiversion is readClaimedHold for a release or a return. Only a complete state checks that no other diversion matches.
func (s *State) readClaimedDiversion(request *block.Operation) (open hold, _ error) {
	slot := request.Details.Resolved.HoldSlot
	if slot != 0 && slot <= s.holdSlotCount {
		open = s.decodeHold(s.getHoldRecord(slot))
	}
	if slot != 0 && matchDiversion(request, &open) == 0 || !s.holds.isPartial() && s.findDiversionSlot(request) != slot {
		return hold{}, fmt.Errorf("the diversion of payment %s is not in slot %d", request.Details.Target.ID, slot)
	}
	return open, nil
}

// resolveDiversion runs a release or a return from the overflow account at index.
func (s *State) resolveDiversion(operation *block.Operation, index uint64, resolved *block.Resolved) (block.Result, error) {
	open, err := s.readClaimedDiversion(operation)
	if err != nil {
		return 0, err
	}
	resolved.HoldSlot = operation.Details.Resolved.HoldSlot
	switch {
	case operation.Amount > open.amount, operation.Kind == block.KindReturnOverflow && !open.isReturnable:
		return block.ResultExceedsPayment, nil
	case operation.Kind == block.KindReleaseOverflow && operation.Amount > s.readIncomingRoom(open.to):
		return block.ResultExceedsCreditLimit, nil
	}
	resolved.Account, resolved.SendsTarget = matchDiversion(operation, &open), true
	s.changeDiverted(resolved.HoldSlot, -operation.Amount)
	var overflow accountUpdate
	s.loadAccount(index, &overflow)
	overflow.subtractDebit(operation.Amount)
	s.storeAccount(&overflow)
	return block.ResultOK, s.payAccount(operation, resolved, operation.To, operation.Amount)
}

func (s *State) readIncomingRoom(id block.AccountID) uint64 {
	var payee accountUpdate
	s.loadAccount(id.Index(s.shardCount), &payee)
	limits := payee.GetLimits(payee.asset, s.rules)
	return payee.getIncomingRoom(&limits, s.timestamp)
}
