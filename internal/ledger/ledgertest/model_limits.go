package ledgertest

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

var (
	debitLimits  = []block.LimitKind{block.DailyDebitLimit, block.MonthlyDebitLimit}
	creditLimits = []block.LimitKind{block.DailyCreditLimit, block.MonthlyCreditLimit}
)

func (m *model) getLimits(id block.AccountID) block.Limits {
	account := m.accounts[id]
	for _, profile := range m.rules[id.Shard(m.shardCount)].ListProfiles() {
		for kind, limit := range profile.Limits {
			if profile.Asset == account.Asset && profile.Code == account.Code && !account.Treasury {
				account.Limits[kind] = cmp.Or(account.Limits[kind], limit)
			}
		}
	}
	return account.Limits
}

// getPeriod returns the current day or month on the shard of id.
func (m *model) getPeriod(id block.AccountID, kind block.LimitKind) block.Period {
	offset := m.rules[id.Shard(m.shardCount)].GetOffset()
	local := m.now.Time().Add(time.Duration(offset) * time.Minute)
	for kind.IsMonthly() && local.AddDate(0, 0, 1).Month() == local.Month() {
		local = local.AddDate(0, 0, 1)
	}
	return block.Period{LastDay: uint32(local.Unix() / (24 * 60 * 60)), Offset: offset}
}

func (m *model) getRoom(id block.AccountID, kinds []block.LimitKind) uint64 {
	room, limits := uint64(math.MaxUint64), m.getLimits(id)
	for _, kind := range kinds {
		counter := m.accounts[id].Counters[kind]
		if m.now >= counter.Period.GetEnd() {
			counter.Sum = 0
		}
		if limit := limits[kind].GetOptionalAmount(); limit != nil {
			room = min(room, *limit-min(counter.Sum, *limit))
		}
	}
	return room
}

func (a *Account) clearCounter(kind block.LimitKind) {
	a.Counters[kind] = state.Counter{}
	if slices.Contains(debitLimits, kind) {
		a.Serials[kind] = 0
	}
}

func (m *model) countAmount(id block.AccountID, kinds []block.LimitKind, amount uint64) {
	account, limits := m.accounts[id], m.getLimits(id)
	for _, kind := range kinds {
		if limits[kind] == 0 || amount == 0 {
			continue
		}
		counter, period := &account.Counters[kind], m.getPeriod(id, kind)
		if m.now >= counter.Period.GetEnd() {
			account.clearCounter(kind)
		}
		if *counter == (state.Counter{}) || period.GetEnd() > counter.Period.GetEnd() {
			counter.Period = period
		}
		counter.Sum += amount
	}
	m.accounts[id] = account
}

// countedParts has what one hold has in its payer's daily and monthly counters, while those have the serial numbers.
type countedParts [block.DebitLimitKindCount]struct{ serial, amount uint64 }

func (m *model) countDebit(operation *block.Operation) {
	amount, key := m.computeDebit(operation), operation.Key()
	debitKinds := []block.Kind{block.KindTransfer, block.KindSplit, block.KindHold, block.KindRefund, block.KindAdjustHold}
	if !slices.Contains(debitKinds, operation.Kind) || operation.GetDetails().Force || amount == 0 {
		return
	}
	m.countAmount(operation.From, debitLimits, amount)
	if operation.Kind == block.KindAdjustHold {
		key = operation.Details.Target
	} else if operation.Kind != block.KindHold || m.format < block.Format5 {
		return
	}
	counted := m.counted[key]
	payer, lastSerial := m.accounts[operation.From], &m.lastSerials[operation.From.Shard(m.shardCount)]
	for _, kind := range debitLimits {
		if m.getLimits(operation.From)[kind] == 0 {
			continue
		}
		if payer.Serials[kind] == 0 {
			*lastSerial++
			payer.Serials[kind] = *lastSerial
		}
		if counted[kind].serial != payer.Serials[kind] {
			counted[kind].serial, counted[kind].amount = payer.Serials[kind], 0
		}
		counted[kind].amount += amount
	}
	m.accounts[operation.From], m.counted[key] = payer, counted
}

// releaseDebit lowers a hold from uncaptured to remainder.
func (m *model) releaseDebit(hold block.Key, uncaptured, remainder uint64) {
	counted := m.counted[hold]
	for kind, part := range counted {
		released := min(part.amount, uncaptured-remainder)
		counted[kind].amount = min(part.amount, uncaptured) - released
		m.updateAccount(hold.From, func(a *Account) {
			if part.serial == a.Serials[kind] {
				a.Counters[kind].Sum -= released
			}
		})
	}
	m.counted[hold] = counted
}

func (m *model) setLimits(id block.AccountID, details *block.Details) {
	previous := m.accounts[id].Limits
	m.updateAccount(id, func(a *Account) {
		if details.Limits.SetsOverdraft {
			a.OverdraftLimit = details.Limits.Overdraft
		}
		for kind, change := range details.GetLimitChanges() {
			if change != 0 {
				a.Limits[kind], _ = block.ParseLimit(block.LimitKind(kind), change.GetOptionalAmount())
			}
		}
	})
	for kind := range block.MaxBalanceLimit {
		if previous[kind] != 0 && m.getLimits(id)[kind] == 0 {
			m.updateAccount(id, func(a *Account) { a.clearCounter(kind) })
		}
	}
}
