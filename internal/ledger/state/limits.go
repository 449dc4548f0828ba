package state

import (
	"cmp"
	"math"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// model/wallet has these rules without their storage, and journal/wallet-model.md the counterexamples that shaped them.

// Counter is the sum of an account's debits or credits while a limit applied.
type Counter struct {
	Sum uint64
	// Period is the one that ends last among those of the amounts in Sum. So a change of the UTC offset can lengthen a
	// counter's life, and never shortens it.
	Period block.Period
}

func (c *Counter) hasEnded(now block.Timestamp) bool { return now >= c.Period.GetEnd() }

// DescribeCounter returns the sum of kind, and its day or month, such as 2030-01-31 or 2030-01. That is "" if the sum is 0.
func (a *Account) DescribeCounter(kind block.LimitKind) (sum uint64, period string) {
	counter, layout := &a.Counters[kind], time.DateOnly
	switch {
	case counter.Sum == 0:
		return 0, ""
	case kind.IsMonthly():
		layout = "2006-01"
	}
	return counter.Sum, counter.Period.GetLastDate().Format(layout)
}

// CounterSerials has an element for the daily and for the monthly debit counter. A serial number names one sum from its start
// to its restart, and is never used again on the shard. It is 0 until a hold counts against that sum.
type CounterSerials [block.DebitLimitKindCount]uint64

// calendar has the periods that contain one ledger time.
type calendar struct {
	now        block.Timestamp
	day, month block.Period
}

func newCalendar(offset block.UTCOffset, now block.Timestamp) calendar {
	return calendar{now: now, day: offset.GetDay(now), month: offset.GetMonth(now)}
}

// getCalendar returns the calendar of the block that is being executed.
func (s *State) getCalendar() *calendar {
	if offset := s.GetUTCOffset(); s.calendar.now != s.timestamp || s.calendar.day.Offset != offset || s.calendar.month.LastDay == 0 {
		s.calendar = newCalendar(offset, s.timestamp)
	}
	return &s.calendar
}

// GetLimitRules returns the rules that the shard has adopted last.
func (s *State) GetLimitRules() *block.LimitRules { return s.rules }

// GetUTCOffset returns the offset of the shard's days and months.
func (s *State) GetUTCOffset() block.UTCOffset { return s.rules.GetOffset() }

// adoptRules starts a block whose body has rules, which may be nil.
func (s *State) adoptRules(rules *block.LimitRules) {
	if rules != nil {
		s.rules, s.hasRules = rules, true
	}
}

// GetLimits returns the limits that apply to the account, which has asset.
func (a *Account) GetLimits(asset block.AssetID, rules *block.LimitRules) block.Limits {
	return *a.findLimits(asset, rules, new(block.Limits))
}

// findLimits is GetLimits without a copy, unless both the account and its profile have limits. Then it fills merged.
func (a *Account) findLimits(asset block.AssetID, rules *block.LimitRules, merged *block.Limits) *block.Limits {
	if rules == nil || a.Treasury {
		return &a.Limits
	}
	profile := rules.FindLimits(block.ProfileKey{Asset: asset, Code: a.Code})
	switch {
	case profile == nil:
		return &a.Limits
	case !a.Limits.HasDebitLimit() && !a.Limits.HasIncomingLimit():
		return profile
	}
	for kind, own := range &a.Limits {
		merged[kind] = cmp.Or(own, profile[kind])
	}
	return merged
}

// getSum returns what counts against the limit of kind at the ledger time now. lateDebits is the account's sum in
// block.LateDebits. Those are its last debits, so any excess over the ended sum is from before the limit was set.
func (a *Account) getSum(kind block.LimitKind, now block.Timestamp, lateDebits uint64) uint64 {
	counter := &a.Counters[kind]
	if counter.hasEnded(now) {
		return min(lateDebits, counter.Sum)
	}
	return counter.Sum
}

// getRoom returns the most that the daily counter of kind and the monthly one after it can take.
func (a *Account) getRoom(daily block.LimitKind, limits *block.Limits, now block.Timestamp, late lateSums) uint64 {
	room := uint64(math.MaxUint64)
	for kind := daily; kind <= daily+1; kind++ {
		if limit := limits[kind]; limit != 0 {
			room = min(room, limit.GetAmount()-min(a.getSum(kind, now, late[kind]), limit.GetAmount()))
		}
	}
	return room
}

// countAmount adds amount, which is within getRoom, to the same counters if their limits apply.
func (a *Account) countAmount(daily block.LimitKind, limits *block.Limits, periods *calendar, late lateSums, amount uint64) {
	for offset, period := range [...]*block.Period{&periods.day, &periods.month} {
		kind := daily + block.LimitKind(offset)
		if limits[kind] == 0 || amount == 0 {
			continue
		}
		counter := &a.Counters[kind]
		if counter.hasEnded(periods.now) {
			sum := a.getSum(kind, periods.now, late[kind])
			a.clearCounter(kind)
			counter.Sum = sum
		}
		if counter.Period == (block.Period{}) || period.GetEnd() > counter.Period.GetEnd() {
			counter.Period = *period
		}
		counter.Sum += amount
	}
}

func (a *Account) clearCounter(kind block.LimitKind) {
	a.Counters[kind] = Counter{}
	if kind <= block.MonthlyDebitLimit {
		a.Serials[kind] = 0
	}
}

// countDebit counts amount against the debit limits of payer, whose ID is id, unless it exceeds one.
func (s *State) countDebit(payer *accountUpdate, id block.AccountID, amount uint64) block.Result {
	limits := payer.findLimits(payer.asset, s.rules, new(block.Limits))
	if !limits.HasDebitLimit() {
		return block.ResultOK
	}
	late := getLateSums(&s.lateDebits, id)
	if amount > payer.getRoom(block.DailyDebitLimit, limits, s.timestamp, late) {
		return block.ResultExceedsDebitLimit
	}
	payer.countAmount(block.DailyDebitLimit, limits, s.getCalendar(), late, amount)
	return block.ResultOK
}

// markCounters returns the serial numbers of the counters to which countDebit has just added a hold, and 0 for the others.
func (s *State) markCounters(payer *accountUpdate) (counted CounterSerials) {
	limits := payer.GetLimits(payer.asset, s.rules)
	for kind := range counted {
		if limits[kind] == 0 || s.settings.Format < block.Format5 {
			continue
		}
		if payer.Serials[kind] == 0 {
			s.lastCounterSerial++
			payer.Serials[kind] = s.lastCounterSerial
		}
		counted[kind] = payer.Serials[kind]
	}
	return counted
}

// changeLimits runs a KindSetLimits. A removal that leaves the account without a limit of that kind clears its counter, so
// that a later limit counts from when it is set.
func (s *State) changeLimits(account *accountUpdate, details *block.Details) {
	if details.Limits.SetsOverdraft {
		account.OverdraftLimit = details.Limits.Overdraft
	}
	for position, change := range details.GetLimitChanges() {
		kind, hadLimit := block.LimitKind(position), account.Limits[position] != 0
		switch change {
		case 0:
			continue
		case block.RemovedLimit:
			account.Limits[kind] = 0
		default:
			account.Limits[kind] = change
		}
		isRemoved := hadLimit && account.GetLimits(account.asset, s.rules)[kind] == 0
		// Format3 keeps the sum of a removed limit, so Format4 also clears a sum that no limit has.
		if format := s.settings.Format; kind != block.MaxBalanceLimit && (isRemoved && format >= block.Format4 || !hadLimit && format == block.Format4) {
			account.clearCounter(kind)
		}
	}
}

// hasNoLimits is a quick check. If it is false, the shard may still have no account with a limit.
func (s *State) hasNoLimits() bool { return s.rules == nil && s.hasOnlyShortAccounts() }
