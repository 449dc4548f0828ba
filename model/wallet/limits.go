package wallet

import (
	"cmp"
	"math"
)

// LimitKind is an index in Limits.
type LimitKind int

// Each kind below MaxBalance has a Counter.
const (
	DailyDebit LimitKind = iota
	MonthlyDebit
	DailyCredit
	MonthlyCredit
	MaxBalance
)

var (
	debitLimits  = [...]LimitKind{DailyDebit, MonthlyDebit}
	creditLimits = [...]LimitKind{DailyCredit, MonthlyCredit}
)

// Limit is an amount, or no limit if it is the zero value.
type Limit struct {
	IsSet  bool
	Amount int
}

// Limits has one element for each LimitKind.
type Limits [MaxBalance + 1]Limit

// ProfileKey selects the accounts of a profile.
type ProfileKey struct{ Asset, Code int }

// Rules is one version of what the chain stores. It is immutable.
type Rules struct {
	// Offset is the UTC offset, from 0 to ticksPerDay - 1.
	Offset   int
	Profiles map[ProfileKey]Limits
}

// Time is counted in ticks.
const (
	ticksPerDay   = 2
	ticksPerMonth = 2 * ticksPerDay
)

// getPeriod returns the number of the day or month of kind that contains now, and the time at which it ends.
func (r *Rules) getPeriod(kind LimitKind, now int) (number, end int) {
	length := ticksPerDay
	if kind == MonthlyDebit || kind == MonthlyCredit {
		length = ticksPerMonth
	}
	number = (now + r.Offset) / length
	return number, (number+1)*length - r.Offset
}

// Counter is the sum of an account's debits or credits while a limit applied.
type Counter struct {
	Sum int
	// End is the time from which Sum no longer counts: the latest end of the period of any amount in it. So a change of
	// the offset can lengthen a period, and never shortens one.
	End int
	// Serial increases whenever Sum restarts from 0.
	Serial int
}

// CountedDebit says what a hold or an escrow has added to each counter of debitLimits.
type CountedDebit [len(debitLimits)]struct{ Serial, Amount int }

// GetLimits returns the limits that apply to an account.
func (s *Shard) GetLimits(id AccountID) Limits {
	account := s.Accounts[id]
	if account.IsTreasury || id.isSystem() {
		return account.Limits
	}
	limits := s.Rules.Profiles[ProfileKey{id.Asset, account.Code}]
	for kind, own := range account.Limits {
		limits[kind] = cmp.Or(own, limits[kind])
	}
	return limits
}

func (s *Shard) hasEnded(counter *Counter, kind LimitKind) bool {
	if s.variant == counterHasPeriodNumber {
		number, _ := s.Rules.getPeriod(kind, s.Time)
		return counter.End != number+1
	}
	return s.Time >= counter.End
}

// getRoom returns the most that the counters of kinds can take.
func (s *Shard) getRoom(id AccountID, kinds [2]LimitKind) int {
	room, limits := math.MaxInt, s.GetLimits(id)
	for _, kind := range kinds {
		counter := s.Accounts[id].Counters[kind]
		if s.hasEnded(&counter, kind) {
			counter.Sum = 0
		}
		if limits[kind].IsSet {
			room = min(room, max(limits[kind].Amount-counter.Sum, 0))
		}
	}
	return room
}

// countAmount adds amount to each counter of kinds whose limit applies, and to counted.
func (s *Shard) countAmount(id AccountID, kinds [2]LimitKind, amount int, counted *CountedDebit) {
	account, limits := s.Accounts[id], s.GetLimits(id)
	for index, kind := range kinds {
		if !limits[kind].IsSet || amount == 0 {
			continue
		}
		counter := &account.Counters[kind]
		if s.hasEnded(counter, kind) {
			*counter = Counter{Serial: counter.Serial + 1}
		}
		number, end := s.Rules.getPeriod(kind, s.Time)
		counter.Sum, counter.End = counter.Sum+amount, max(counter.End, end)
		switch s.variant {
		case counterHasPeriodNumber:
			counter.End = number + 1
		case releaseByPeriod:
			counter.Serial = number + 1
		}
		if counted[index].Serial != counter.Serial {
			counted[index].Serial, counted[index].Amount = counter.Serial, 0
		}
		counted[index].Amount += amount
	}
	s.Accounts[id] = account
}

// releaseDebit gives up to amount of counted back to the counters that still have it.
func (s *Shard) releaseDebit(key Key, amount int, counted *CountedDebit) {
	s.addEntry(EntryRelease, key, key.From, amount)
	account := s.Accounts[key.From]
	for index, kind := range debitLimits {
		if counter := &account.Counters[kind]; counted[index].Serial == counter.Serial {
			released := min(amount, counted[index].Amount, counter.Sum)
			counter.Sum -= released
			counted[index].Amount -= released
		}
	}
	s.Accounts[key.From] = account
}

// setLimits replaces an account's own limits. A removal that leaves the account without a limit of that kind clears its
// counter, so that a later limit counts from when it is set.
func (s *Shard) setLimits(key Key, limits Limits) {
	account := s.Accounts[key.From]
	previous := account.Limits
	account.Limits = limits
	s.Accounts[key.From] = account
	for kind := range MaxBalance {
		if previous[kind].IsSet && !s.GetLimits(key.From)[kind].IsSet {
			account.Counters[kind] = Counter{Serial: account.Counters[kind].Serial + 1}
			s.addEntry(EntryLimitRemoved, key, key.From, int(kind))
		}
	}
	s.Accounts[key.From] = account
}

func (s *Shard) setCode(id AccountID, code int) {
	account := s.Accounts[id]
	account.Code = code
	if s.variant == codeClearsCounters {
		clear(account.Counters[:])
	}
	s.Accounts[id] = account
}
