package simulation

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

var debitLimits = []block.LimitKind{block.DailyDebitLimit, block.MonthlyDebitLimit}

// debitHistory completes the debit counters of one account.
type debitHistory struct {
	// restarts counts how often each counter has started from 0.
	restarts [block.MaxBalanceLimit]int
	// debits are all that were subject to limits.
	debits []countedDebit
}

type countedDebit struct {
	executedAt, orderedAt block.Timestamp
	amount                uint64
	// isExempt is set for each kind of limit that did not apply to the debit, from block.Format6 on.
	isExempt [block.DebitLimitKindCount]bool
}

func (m *model) getLimits(id block.AccountID) block.Limits {
	account := m.accounts[id]
	for _, profile := range m.getShard(id).rules.ListProfiles() {
		for kind, limit := range profile.Limits {
			if profile.Asset == id.Asset(m.shardCount) && profile.Code == account.code && !account.treasury {
				account.limits[kind] = cmp.Or(account.limits[kind], limit)
			}
		}
	}
	return account.limits
}

// getPeriod returns the day or the month that contains now on the shard of id.
func (m *model) getPeriod(id block.AccountID, kind block.LimitKind, now block.Timestamp) block.Period {
	return getPeriodUnder(m.getShard(id).rules.GetOffset(), kind, now)
}

func getPeriodUnder(offset block.UTCOffset, kind block.LimitKind, now block.Timestamp) block.Period {
	local := now.Time().Add(time.Duration(offset) * time.Minute)
	for kind.IsMonthly() && local.AddDate(0, 0, 1).Day() != 1 {
		local = local.AddDate(0, 0, 1)
	}
	return block.Period{LastDay: uint32(local.Unix() / (24 * 60 * 60)), Offset: offset}
}

// getSum starts a period with the debits that were ordered in it and executed earlier, as far as the ended sum has them. The
// period is that of the current offset or of the ended sum's, whichever has more.
func (m *model) getSum(id block.AccountID, kind block.LimitKind, now block.Timestamp) (sum uint64) {
	counter := m.accounts[id].counters[kind]
	if now < counter.Period.GetEnd() {
		return counter.Sum
	}
	if !slices.Contains(debitLimits, kind) {
		return 0
	}
	for _, offset := range []block.UTCOffset{counter.Period.Offset, m.getShard(id).rules.GetOffset()} {
		current, lateSum := getPeriodUnder(offset, kind, now), uint64(0)
		for _, debit := range m.debitHistories[id].debits {
			if !debit.isExempt[kind] && getPeriodUnder(offset, kind, debit.orderedAt) == current && getPeriodUnder(offset, kind, debit.executedAt) != current {
				lateSum += debit.amount
			}
		}
		sum = max(sum, lateSum)
	}
	return min(sum, counter.Sum)
}

func (m *model) getRoom(id block.AccountID, kinds []block.LimitKind, now block.Timestamp) uint64 {
	room, limits := uint64(math.MaxUint64), m.getLimits(id)
	for _, kind := range kinds {
		if limit := limits[kind].GetOptionalAmount(); limit != nil {
			room = min(room, *limit-min(m.getSum(id, kind, now), *limit))
		}
	}
	return room
}

// countAmount returns the debitHistory.restarts of each counter that it raises.
func (m *model) countAmount(id block.AccountID, kinds []block.LimitKind, now block.Timestamp, amount uint64) map[block.LimitKind]int {
	counted, history := map[block.LimitKind]int{}, m.debitHistories[id]
	for _, kind := range kinds {
		if m.getLimits(id)[kind] == 0 || amount == 0 {
			continue
		}
		previous := m.accounts[id].counters[kind].Period
		counter := state.Counter{Sum: m.getSum(id, kind, now) + amount, Period: m.getPeriod(id, kind, now)}
		if now >= previous.GetEnd() {
			history.restarts[kind]++
		} else if previous.GetEnd() >= counter.Period.GetEnd() {
			counter.Period = previous
		}
		m.updateAccount(id, func(account *modelAccount) { account.counters[kind] = counter })
		counted[kind] = history.restarts[kind]
	}
	m.debitHistories[id] = history
	return counted
}

// countedParts has what a hold or an escrow has in each debit counter, while that has the debitHistory.restarts.
type countedParts [block.DebitLimitKindCount]struct {
	restarts int
	amount   uint64
}

func (m *model) countDebit(entry *block.Entry, operation *block.Operation) {
	amount, debitKinds := m.computeDebit(operation), []block.Kind{block.KindTransfer, block.KindSplit, block.KindHold, block.KindRefund, block.KindAdjustHold}
	if !slices.Contains(debitKinds, operation.Kind) || operation.GetDetails().Force || operation.GetStage() == block.StagePayout || amount == 0 {
		return
	}
	owner := m.getFirstRecord(operation.Key())
	if operation.Kind == block.KindAdjustHold {
		owner = m.records[operation.Details.Target]
	}
	for kind, restarts := range m.countAmount(operation.From, debitLimits, entry.Header.Timestamp, amount) {
		part := &owner.counted[kind]
		if part.restarts != restarts {
			part.restarts, part.amount = restarts, 0
		}
		if entry.Header.Format >= block.Format5 {
			part.amount += amount
		}
	}
	history := m.debitHistories[operation.From]
	debit := countedDebit{executedAt: entry.Header.Timestamp, orderedAt: entry.Timestamp, amount: amount}
	for _, kind := range debitLimits {
		debit.isExempt[kind] = entry.Header.Format >= block.Format6 && m.getLimits(operation.From)[kind] == 0
	}
	history.debits = append(slices.Clip(history.debits), debit)
	m.debitHistories[operation.From] = history
}

// releaseDebit lowers a hold or an escrow from uncaptured to remainder, also in the counters that still have it.
func (m *model) releaseDebit(hold *record, uncaptured, remainder uint64) {
	payer := hold.operation.From
	for kind, part := range hold.counted {
		released := min(part.amount, uncaptured-remainder)
		if part.restarts == m.debitHistories[payer].restarts[kind] {
			m.updateAccount(payer, func(account *modelAccount) { account.counters[kind].Sum -= released })
		}
		hold.counted[kind].amount = min(part.amount, uncaptured) - released
	}
}

func (m *model) setLimits(id block.AccountID, details *block.Details) {
	previous := m.accounts[id].limits
	m.updateAccount(id, func(account *modelAccount) {
		if details.Limits.SetsOverdraft {
			account.overdraftLimit = details.Limits.Overdraft
		}
		for kind, change := range details.GetLimitChanges() {
			if change != 0 {
				account.limits[kind], _ = block.ParseLimit(block.LimitKind(kind), change.GetOptionalAmount())
			}
		}
	})
	history := m.debitHistories[id]
	for kind := range block.MaxBalanceLimit {
		if previous[kind] != 0 && m.getLimits(id)[kind] == 0 {
			m.updateAccount(id, func(account *modelAccount) { account.counters[kind] = state.Counter{} })
			history.restarts[kind]++
		}
	}
	m.debitHistories[id] = history
}
