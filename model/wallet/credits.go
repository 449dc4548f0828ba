package wallet

import (
	"cmp"
	"math"
	"slices"
)

// Payment is what one operation paid to one account.
type Payment struct {
	Key   Key
	Payee AccountID
}

// PaymentTotals says what can still happen to a Payment.
type PaymentTotals struct {
	// Refundable leaves out Diverted, and what was refunded or returned.
	Refundable int
	// Diverted is the part that remains in the overflow account.
	Diverted                   int
	IsRefundable, IsReturnable bool
}

// Segment has the credits from one block to one shard.
type Segment struct {
	// Time is that of the block's ordering. No block of an earlier day consumes the segment.
	Time    int
	Credits []Credit
}

func (s *Shard) sendCredit(credit Credit) {
	if credit.To.Shard == s.ID {
		s.applyCredit(credit)
	} else {
		s.Outbox = append(s.Outbox, credit)
	}
}

// ConsumeSegment applies the shard's next inbox segment.
func (s *Shard) ConsumeSegment(segment Segment) {
	for _, credit := range segment.Credits {
		s.applyCredit(credit)
	}
	s.applyDeferredDiversions()
}

// getIncomingRoom returns the most that the account may keep of a credit of kind.
func (s *Shard) getIncomingRoom(id AccountID, kind CreditKind) int {
	room := math.MaxInt
	if kind == ForcedCredit || kind == EscrowReturn && s.variant == returnIgnoresMaximum {
		return room
	}
	if limit := s.GetLimits(id)[MaxBalance]; limit.IsSet {
		room = max(limit.Amount-s.Accounts[id].Balance, 0)
	}
	if kind == OrdinaryCredit {
		room = min(room, s.getRoom(id, creditLimits))
	}
	return room
}

// applyCredit credits the whole amount, and at once diverts the part that exceeds a limit. That also holds within a linked group.
func (s *Shard) applyCredit(credit Credit) {
	switch credit.Kind {
	case EscrowCredit:
		s.Escrows[credit.Key] = credit
		s.addAmounts(credit.To, credit.Amount, 0)
		return
	case EscrowReturn:
		s.releaseEscrowedDebit(credit)
	default:
	}
	kept := min(credit.Amount, s.getIncomingRoom(credit.To, credit.Kind))
	s.creditAccount(credit, kept)
	payment := Payment{credit.Key, credit.To}
	totals := s.Payments[payment]
	totals.Refundable, totals.IsRefundable, totals.IsReturnable = totals.Refundable+credit.Refundable, credit.Refundable > 0, credit.IsReturnable
	s.Payments[payment] = totals
	credit.Amount -= kept
	if s.variant == divertAfterGroup {
		s.deferredDiversions = append(s.deferredDiversions, credit)
	} else {
		s.divertExcess(credit)
	}
}

func (s *Shard) creditAccount(credit Credit, kept int) {
	s.addAmounts(credit.To, credit.Amount, 0)
	s.Entries = append(s.Entries, Entry{EntryCredit, credit.Key, credit.To, credit.Amount, credit.Kind})
	if credit.Kind == OrdinaryCredit {
		s.countAmount(credit.To, creditLimits, kept, new(CountedDebit))
	}
}

func (s *Shard) divertExcess(excess Credit) {
	if excess.Amount == 0 {
		return
	}
	s.addAmounts(excess.To, -excess.Amount, 0)
	s.addEntry(EntryDiversion, excess.Key, excess.To, excess.Amount)
	s.addDiverted(Payment{excess.Key, excess.To}, excess.Amount, true)
}

func (s *Shard) applyDeferredDiversions() {
	for _, excess := range s.deferredDiversions {
		s.divertExcess(excess)
	}
	s.deferredDiversions = nil
}

// addDiverted changes a payment's part of the overflow account. isPayeeSide says whether amount comes from the payee, or goes to it.
func (s *Shard) addDiverted(payment Payment, amount int, isPayeeSide bool) {
	s.addAmounts(payment.Payee.getOverflowAccount(), amount, 0)
	totals := s.Payments[payment]
	totals.Diverted += amount
	if isPayeeSide && totals.IsRefundable && s.variant != diversionIsRefundable {
		totals.Refundable -= amount
	}
	s.Payments[payment] = totals
}

// resolveOverflow runs a ReleaseOverflow or a ReturnOverflow.
func (s *Shard) resolveOverflow(operation *Operation) Result {
	payment, amount := Payment{operation.Target, operation.Legs[0].To}, operation.Legs[0].Amount
	totals := s.Payments[payment]
	switch {
	case amount > totals.Diverted || operation.Kind == ReturnOverflow && !totals.IsReturnable:
		return ExceedsPayment
	case operation.Kind == ReturnOverflow:
		s.addDiverted(payment, -amount, false)
		s.addEntry(EntryRepayment, payment.Key, AccountID{}, amount)
		s.sendCredit(Credit{Key: operation.Key, To: payment.Key.From, Amount: amount})
	case amount > s.getIncomingRoom(payment.Payee, OrdinaryCredit) && s.variant != releaseIgnoresLimits:
		return ExceedsCreditLimit
	default:
		s.addDiverted(payment, -amount, true)
		s.creditAccount(Credit{Key: operation.Key, To: payment.Payee, Amount: amount}, amount)
	}
	return OK
}

// GetAvailable returns what a read shows as available while inbox is unconsumed.
func (s *Shard) GetAvailable(id AccountID, inbox []Segment) int {
	return s.projectInbox(inbox, 0).Accounts[id].getAvailable()
}

func (a Account) getAvailable() int { return max(a.Balance-a.Held, 0) }

// projectInbox applies the credits in their order, all at the earliest time at which a block could consume the first. A later
// time could only leave an account more. Only availableByHeightTime uses heightTime.
func (s *Shard) projectInbox(inbox []Segment, heightTime int) *Shard {
	if len(inbox) == 0 {
		return s
	}
	projected := s.OpenBlock(max(s.Time, inbox[0].Time))
	switch s.variant {
	case availableByHeightTime:
		projected.Time = heightTime
	case availableFromSums:
		// Sums by kind have no order, which is the same as applying the forced credits last.
		var credits []Credit
		for _, segment := range inbox {
			credits = append(credits, segment.Credits...)
		}
		slices.SortStableFunc(credits, func(a, b Credit) int { return cmp.Compare(a.Kind, b.Kind) })
		inbox = []Segment{{Credits: credits}}
	}
	for _, segment := range inbox {
		projected.ConsumeSegment(segment)
	}
	return projected
}
