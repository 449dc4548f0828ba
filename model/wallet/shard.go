package wallet

import (
	"maps"
	"slices"
)

// Shard is one shard after a block, with that block's effects.
type Shard struct {
	ID    int
	Time  int
	Rules *Rules

	// The state root covers these.
	Accounts map[AccountID]Account
	Holds    map[Key]Hold
	Escrows  map[Key]Credit

	// The ID index has these.
	Records  map[Key]Record
	Payments map[Payment]PaymentTotals
	// IsEscrowPaid has each escrow that has ended on this shard. False means that it was returned.
	IsEscrowPaid map[Key]bool

	Entries []Entry
	Outbox  []Credit

	variant Variant
	// deferredDiversions is used only by divertAfterGroup.
	deferredDiversions []Credit
}

// Hold is an open hold.
type Hold struct {
	Leg
	ExpiresAt int
	Counted   CountedDebit
}

// NewShard returns a genesis state with those of accounts that belong to the shard id.
func NewShard(id int, rules *Rules, accounts map[AccountID]Account) *Shard {
	s := &Shard{
		ID: id, Rules: rules, Accounts: maps.Clone(accounts), Holds: map[Key]Hold{}, Escrows: map[Key]Credit{},
		Records: map[Key]Record{}, Payments: map[Payment]PaymentTotals{}, IsEscrowPaid: map[Key]bool{},
	}
	maps.DeleteFunc(s.Accounts, func(account AccountID, _ Account) bool { return account.Shard != id })
	return s
}

// OpenBlock returns a copy of the shard on which its next block can run.
func (s *Shard) OpenBlock(now int) *Shard {
	next := s.clone()
	next.Time, next.Entries, next.Outbox = now, nil, nil
	return next
}

func (s *Shard) clone() *Shard {
	clone := *s
	clone.Accounts, clone.Holds, clone.Escrows = maps.Clone(s.Accounts), maps.Clone(s.Holds), maps.Clone(s.Escrows)
	clone.Records, clone.Payments, clone.IsEscrowPaid = maps.Clone(s.Records), maps.Clone(s.Payments), maps.Clone(s.IsEscrowPaid)
	clone.Entries, clone.Outbox = slices.Clip(s.Entries), slices.Clip(s.Outbox)
	return &clone
}

func (s *Shard) addEntry(kind EntryKind, key Key, account AccountID, amount int) {
	s.Entries = append(s.Entries, Entry{Kind: kind, Key: key, Account: account, Amount: amount})
}

func (s *Shard) addAmounts(id AccountID, balance, held int) {
	account := s.Accounts[id]
	account.Balance, account.Held = account.Balance+balance, account.Held+held
	s.Accounts[id] = account
}

// executeOperation runs an operation whose payer is on this shard. A rejection changes nothing.
func (s *Shard) executeOperation(operation *Operation) Result {
	if result := s.checkAccounts(operation); result != OK {
		return result
	}
	switch operation.Kind {
	case Transfer, Refund:
		return s.executePayment(operation)
	case OpenHold:
		return s.resizeHold(operation.Key, Hold{Leg: Leg{To: operation.Legs[0].To}, ExpiresAt: operation.ExpiresAt}, operation.sumLegs())
	case AdjustHold, Capture, Void:
		return s.changeHold(operation)
	case ReleaseOverflow, ReturnOverflow:
		return s.resolveOverflow(operation)
	case Cancel:
		return Cancelled
	case SetCode:
		s.setCode(operation.From, operation.Code)
	case SetLimits:
		s.setLimits(operation.Key, operation.Limits)
	}
	return OK
}

// checkAccounts makes the checks that need only the IDs.
func (s *Shard) checkAccounts(operation *Operation) Result {
	resolvesOverflow := operation.Kind == ReleaseOverflow || operation.Kind == ReturnOverflow
	namesSystemAccount := operation.From.isSystem() && !resolvesOverflow
	for _, leg := range operation.Legs {
		if leg.Amount > 0 && leg.To.Asset != operation.From.Asset && s.variant != noAssetCheck {
			return AssetMismatch
		}
		namesSystemAccount = namesSystemAccount || leg.To.isSystem()
	}
	if namesSystemAccount && s.variant != systemAccountsCanPay {
		return SystemAccount
	}
	return OK
}

// authorizeDebit checks amount against the payer's funds and limits, and counts it.
func (s *Shard) authorizeDebit(key Key, amount int, counted *CountedDebit) Result {
	if payer := s.Accounts[key.From]; !payer.IsTreasury && amount > payer.Balance-payer.Held {
		return InsufficientFunds
	}
	if amount > s.getRoom(key.From, debitLimits) {
		s.addEntry(EntryLimitRejection, key, key.From, amount)
		return ExceedsDebitLimit
	}
	s.countAmount(key.From, debitLimits, amount, counted)
	return OK
}

func (s *Shard) debitPayer(operation *Operation, counted *CountedDebit) Result {
	amount, kind := operation.sumLegs(), EntryUncountedDebit
	if !operation.Force {
		if result := s.authorizeDebit(operation.Key, amount, counted); result != OK {
			return result
		}
		kind = EntryDebit
	}
	s.addAmounts(operation.From, -amount, 0)
	s.addEntry(kind, operation.Key, operation.From, amount)
	return OK
}

func (s *Shard) executePayment(operation *Operation) Result {
	payment, amount := Payment{operation.Target, operation.From}, operation.sumLegs()
	totals := s.Payments[payment]
	if operation.Kind == Refund && amount > totals.Refundable {
		return ExceedsPayment
	}
	if result := s.debitPayer(operation, new(CountedDebit)); result != OK {
		return result
	}
	if operation.Kind == Refund {
		totals.Refundable -= amount
		s.Payments[payment] = totals
		s.addEntry(EntryRepayment, operation.Target, AccountID{}, amount)
	}
	s.payLegs(operation)
	return OK
}

// payLegs sends the credits of an operation whose amount has been debited.
func (s *Shard) payLegs(operation *Operation) {
	s.addEntry(EntryPayment, operation.Key, AccountID{}, operation.sumLegs())
	for _, leg := range operation.Legs {
		if leg.Amount == 0 {
			continue
		}
		credit := Credit{Key: operation.Key, To: leg.To, Amount: leg.Amount, Refundable: leg.Amount, IsReturnable: true}
		if operation.Force {
			credit.Kind = ForcedCredit
		}
		switch {
		case operation.Kind == Refund:
			credit.Refundable = 0
		case operation.Refunder == leg.To:
			credit.Refundable = operation.sumLegs()
		case operation.Refunder != AccountID{}:
			// The refunder may refund this leg too, and its shard would not know of a return.
			credit.Refundable, credit.IsReturnable = 0, s.variant == everyLegIsReturnable
		}
		s.sendCredit(credit)
	}
}

// resizeHold sets the amount of the hold key, which ends at 0.
func (s *Shard) resizeHold(key Key, hold Hold, amount int) Result {
	increase := amount - hold.Amount
	if increase > 0 {
		if result := s.authorizeDebit(key, increase, &hold.Counted); result != OK {
			return result
		}
		s.addEntry(EntryReservation, key, key.From, increase)
	} else {
		if s.variant == holdKeepsCount {
			hold.Counted = CountedDebit{}
		}
		s.releaseDebit(key, -increase, &hold.Counted)
	}
	s.addAmounts(key.From, 0, increase)
	hold.Amount = amount
	s.Holds[key] = hold
	if amount == 0 {
		delete(s.Holds, key)
	}
	return OK
}

func (s *Shard) changeHold(operation *Operation) Result {
	hold, isOpen := s.Holds[operation.Target]
	switch {
	case !isOpen || s.isHoldDue(hold):
		return HoldNotOpen
	case operation.Kind == AdjustHold:
		return s.resizeHold(operation.Target, hold, operation.Amount)
	case operation.Kind == Void:
		return s.resizeHold(operation.Target, hold, 0)
	case operation.Amount > hold.Amount:
		return ExceedsHold
	}
	hold.Amount -= operation.Amount
	// What was captured stays counted, also if the hold later grows while no limit applies.
	for index := range hold.Counted {
		hold.Counted[index].Amount = min(hold.Counted[index].Amount, hold.Amount)
	}
	s.addAmounts(operation.From, -operation.Amount, -operation.Amount)
	s.addEntry(EntryUncountedDebit, operation.Key, operation.From, operation.Amount)
	s.payLegs(&Operation{Key: operation.Key, Legs: [2]Leg{{hold.To, operation.Amount}}})
	if operation.KeepOpen {
		return s.resizeHold(operation.Target, hold, hold.Amount)
	}
	return s.resizeHold(operation.Target, hold, 0)
}

func (s *Shard) isHoldDue(hold Hold) bool { return hold.ExpiresAt != 0 && s.Time >= hold.ExpiresAt }

// ExpireHold ends the hold key if it is past its expiry, and reports whether it did.
func (s *Shard) ExpireHold(key Key) bool {
	hold := s.Holds[key]
	return s.isHoldDue(hold) && s.resizeHold(key, hold, 0) == OK
}
