package state

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/merkle"
)

// block/escrow.go describes the stages of a remote member. An open escrow is a record among the coordinator's holds, under the
// member's key: its payee is the escrow account, and its expiry the deadline. A block has a member in block.StagePayout only while
// that record exists, and always ends it, so a proof covers both the payout and the return.

func (h *hold) isEscrow() bool { return h.groupHash != block.GroupHash{} }

// fundEscrow completes a member in block.StageEscrow whose payer has been debited. BuildOutbox sends the credit.
func (s *State) fundEscrow(details *block.Details, payer *accountUpdate, resolved *block.Resolved) {
	resolved.Deadline = s.timestamp + block.Timestamp(block.EscrowTimeout.Microseconds())
	if details.ExpiresAt != 0 {
		resolved.Deadline = min(resolved.Deadline, details.ExpiresAt)
	}
	if !details.Force {
		counted := s.markCounters(payer)
		resolved.DailySerial, resolved.MonthlySerial = counted[0], counted[1]
		s.storeAccount(payer)
	}
}

// consumeEscrowCredit applies a credit whose kind ConcernsEscrow. The caller must divert excess.
func (s *State) consumeEscrowCredit(credit *block.Credit) (excess uint64, _ error) {
	index, err := s.findAccount(credit.To)
	if err != nil {
		return 0, err
	}
	fields := credit.GetDetails().Fields
	counted := CounterSerials{fields.DailySerial, fields.MonthlySerial}
	if credit.Kind == block.KindEscrow {
		return 0, s.openEscrow(hold{
			key: credit.Key(), to: credit.To, amount: credit.Amount, expiresAt: fields.Deadline, counted: counted, groupHash: fields.GroupHash,
		})
	}
	var payer accountUpdate
	s.loadAccount(index, &payer)
	returned := hold{amount: credit.Amount, counted: counted}
	returned.releaseAmount(&payer.Account, credit.Amount)
	excess = payer.keepReturnedEscrow(payer.findLimits(payer.asset, s.rules, new(block.Limits)), credit.Amount)
	s.storeAccount(&payer)
	return excess, nil
}

// keepReturnedEscrow is keepCredit for money that the account had before. Only its maximum balance applies.
func (a *Account) keepReturnedEscrow(limits *block.Limits, amount uint64) (excess uint64) {
	kept := min(amount, a.getIncomingRoom(&block.Limits{block.MaxBalanceLimit: limits[block.MaxBalanceLimit]}, 0))
	a.AddCredit(kept)
	return amount - kept
}

func (s *State) openEscrow(opened hold) error {
	switch {
	case s.settings.Format < block.Format5 || !opened.to.IsEscrow(s.shardCount) || !opened.isEscrow() || opened.expiresAt == 0:
		return fmt.Errorf("account %d cannot take an escrow with group hash %x and deadline %d in format %s", opened.to, opened.groupHash, opened.expiresAt, s.settings.Format)
	case s.freeHoldSlot == 0 && s.holdSlotCount == merkle.MaxLeafCount:
		return fmt.Errorf("shard %d has reached the limit of %d open holds and escrows", s.shard, s.holdSlotCount)
	}
	s.fillSlot(opened)
	_, err := s.creditAccount(opened.to, opened.amount, true)
	return err
}

// matchesEscrow reports whether member, which is in block.StagePayout, may end open.
func matchesEscrow(member *block.Operation, open *hold) bool {
	return open.isEscrow() && open.to == member.Details.EscrowAccount &&
		(member.Kind == block.KindCancel || open.amount == member.Amount && open.groupHash == member.Details.GroupHash)
}

// readClaimedEscrow checks the leader's claim of the slot of member's escrow, and records it.
func (s *State) readClaimedEscrow(member *block.Operation, resolved *block.Resolved) (hold, error) {
	resolved.HoldSlot = member.Details.Resolved.HoldSlot
	open, err := s.readClaimedHold(member.Key(), resolved.HoldSlot)
	if err == nil && !matchesEscrow(member, &open) {
		err = fmt.Errorf("slot %d has no escrow of %d for this group", resolved.HoldSlot, member.Amount)
	}
	return open, err
}

// endEscrow takes the escrow in slot out of its account.
func (s *State) endEscrow(slot uint64, open hold) {
	s.replaceHold(slot, open, hold{})
	var account accountUpdate
	s.loadAccount(open.to.Index(s.shardCount), &account)
	account.subtractDebit(open.amount)
	s.storeAccount(&account)
}

// executePayout is executeOperation for a member in block.StagePayout. Its payer's rules were applied when it funded the escrow.
func (s *State) executePayout(member *block.Operation, resolved *block.Resolved) (block.Result, error) {
	open, err := s.readClaimedEscrow(member, resolved)
	switch {
	case err != nil:
		return 0, err
	case s.hasExpired(open.expiresAt):
		return block.ResultExpired, nil
	case member.Kind == block.KindCancel:
		return block.ResultCancelled, nil
	}
	if result, err := s.checkPayees(member, resolved); err != nil || result != block.ResultOK {
		return result, err
	}
	if member.Details.Force && s.isExcessRepayment(member, member.Amount) {
		return block.ResultExcessRepayment, nil
	}
	s.endEscrow(resolved.HoldSlot, open)
	resolved.IsForced = member.Details.Force
	return block.ResultOK, s.payOut(member, resolved, member.To, member.Amount)
}

// returnEscrow sends the escrow of a rejected member in block.StagePayout back. It does nothing for any other rejected operation.
func (s *State) returnEscrow(rejected *block.Operation, resolved *block.Resolved) error {
	if rejected.GetStage() != block.StagePayout {
		return nil
	}
	open, err := s.readClaimedEscrow(rejected, resolved)
	if err != nil {
		return err
	}
	s.endEscrow(resolved.HoldSlot, open)
	details := &block.Details{Target: open.key}
	details.Resolved.EscrowTerms = block.EscrowTerms{DailySerial: open.counted[0], MonthlySerial: open.counted[1]}
	record := block.Operation{Kind: block.KindReturnEscrow, From: open.to, To: open.key.From, Amount: open.amount, Details: details}
	if s.settings.Format >= block.Format6 {
		record.Reference = rejected.Reference
		record.InheritLabels(rejected.GetLabels())
	}
	s.unrecorded = append(s.unrecorded, record)
	return nil
}

// VisitEscrowPayers calls visit with the payer of each open escrow among up to slotCount slots from firstSlot, which counts from 1.
// It returns the next slot, or 0 if no later one has an escrow.
func (s *State) VisitEscrowPayers(firstSlot, slotCount uint64, visit func(block.AccountID)) (nextSlot uint64) {
	if !s.hasEscrowedMoney() {
		return 0
	}
	for slot := firstSlot; slot <= s.holdSlotCount; slot++ {
		if slot-firstSlot == slotCount {
			return slot
		}
		if record := s.holds.getRecordAt(int(slot - 1)); readHoldPayer(record).Shard(s.shardCount) != s.shard {
			if open := s.decodeHold(record); open.isEscrow() {
				visit(open.key.From)
			}
		}
	}
	return 0
}

func (s *State) hasEscrowedMoney() bool {
	for asset := range block.MaxAssetCount {
		if s.GetAccount(block.NewEscrowAccountID(s.shard, block.AssetID(asset), s.shardCount).Index(s.shardCount)).Balance > 0 {
			return true
		}
	}
	return false
}

// CountEscrows returns the number of open escrows.
func (b *Builder) CountEscrows() int { return b.state.expiries.escrowCount }

// LacksEscrow reports whether operation is a member in block.StagePayout whose escrow is not open. Such a member must not be executed.
func (b *Builder) LacksEscrow(operation *block.Operation) bool {
	return operation.GetStage() == block.StagePayout && !matchesEscrow(operation, new(b.findHold(operation.Key())))
}

// claimEscrowsInFork returns a copy of group whose members in block.StagePayout name their slots in fork. An escrow is ordered before
// its coordinator consumes it, so this adds those that fork lacks.
func (b *Builder) claimEscrowsInFork(fork *State, group []block.Operation) ([]block.Operation, error) {
	group = slices.Clone(group)
	for index := range group {
		member := &group[index]
		if member.GetStage() != block.StagePayout {
			continue
		}
		member.Details = new(*member.Details)
		slot := b.state.findHoldSlot(member.Key())
		if _, err := fork.readClaimedHold(member.Key(), slot); err != nil {
			slot = fork.getNextSlot()
			if err := fork.openEscrow(b.findHold(member.Key())); err != nil {
				return nil, err
			}
		}
		member.Details.Resolved.HoldSlot = slot
	}
	return group, nil
}
