package state

import "github.com/pollard-pay/pollard/internal/ledger/block"

// A limit counts a debit in the day or month of its execution, and a statement shows it in that of its ordering. From
// Format4 on, an account's sum for a period therefore starts from its late debits. No state has the times of ordering, so
// the leader supplies those sums in the body. See journal/daily-limit-across-midnight.md and journal/monthly-limit-across-months.md.

// OrderedPeriod describes the blocks that a shard has had ordered in the period of Cycle that begins at Start.
type OrderedPeriod struct {
	Cycle block.Cycle
	Start block.Timestamp
	// LateDebits omits what block.ResolvedFields.UncountedLimits marks. It also has payers without a limit.
	LateDebits block.LateDebits
}

// NewOrderedPeriod returns the period that contains orderingTime, without any block.
func NewOrderedPeriod(cycle block.Cycle, orderingTime block.Timestamp) OrderedPeriod {
	return OrderedPeriod{Cycle: cycle, Start: cycle.GetPeriodStart(orderingTime)}
}

// AddBlock records the shard's next ordered block. The first one of a later period replaces all of p.
func (p *OrderedPeriod) AddBlock(orderingTime block.Timestamp, body *block.Body) {
	if next := NewOrderedPeriod(p.Cycle, orderingTime); next.Start > p.Start {
		*p = next
	}
	if body.Timestamp >= p.Start {
		return
	}
	kind := block.DailyDebitLimit
	if p.Cycle.IsMonthly {
		kind = block.MonthlyDebitLimit
	}
	for index := range body.Operations {
		operation := &body.Operations[index]
		isCounted := operation.Result == block.ResultOK && isSubjectToLimits(operation) && operation.GetDetails().Resolved.UncountedLimits&(1<<kind) == 0
		if isCounted && operation.GetSpentAmount() != 0 {
			p.AddLateDebit(operation.From, operation.GetSpentAmount())
		}
	}
}

// AddLateDebit adds amount to the sum of payer, up to block.MaxAmount.
func (p *OrderedPeriod) AddLateDebit(payer block.AccountID, amount uint64) {
	if p.LateDebits == nil {
		p.LateDebits = make(block.LateDebits)
	}
	p.LateDebits[payer] = min(p.LateDebits[payer]+amount, block.MaxAmount)
}

// findUncountedLimits returns block.ResolvedFields.UncountedLimits for a debit of payer. A counter without a sum needs no mark:
// whatever it counts afterwards is late if this debit is, and getSum returns no more than that.
func (s *State) findUncountedLimits(payer *accountUpdate) (mask uint8) {
	for kind := range block.DebitLimitKindCount {
		if payer.Counters[kind].Sum > 0 && s.settings.Format >= block.Format6 && payer.findLimits(payer.asset, s.rules, new(block.Limits))[kind] == 0 {
			mask |= 1 << kind
		}
	}
	return mask
}

// LateDebitSource supplies late debits to a Builder.
type LateDebitSource interface {
	// FindLateDebits returns those of the period of cycle that contains now. Once known, they do not change.
	FindLateDebits(cycle block.Cycle, now block.Timestamp) (debits block.LateDebits, isKnown bool)
}

// LoadLateDebits takes from source the sums that group needs in the open block. If it returns false, group must not run yet.
func (b *Builder) LoadLateDebits(group []block.Operation, source LateDebitSource) bool {
	isComplete := true
	for index := range group {
		operation := &group[index]
		b.visitEndedCounters(operation, func(kind block.LimitKind, ended block.Period) {
			// The offsets differ after a change. A debit may be late under either, and each sum covers the payer's last debits.
			var sum uint64
			for _, offset := range [...]block.UTCOffset{ended.Offset, b.state.GetUTCOffset()} {
				debits, isKnown := source.FindLateDebits(block.Cycle{IsMonthly: kind.IsMonthly(), Offset: offset}, b.state.timestamp)
				sum, isComplete = max(sum, debits[operation.From]), isComplete && isKnown
			}
			b.lateDebits.SetSum(kind, operation.From, sum)
		})
	}
	return isComplete
}

// visitEndedCounters calls visit for each debit counter that operation would restart, and that has the sum of an earlier period.
func (b *Builder) visitEndedCounters(operation *block.Operation, visit func(kind block.LimitKind, ended block.Period)) {
	if b.state.settings.Format < block.Format4 || b.state.hasOnlyShortAccounts() || !isSubjectToLimits(operation) {
		return
	}
	payer := b.getPayer(operation)
	for kind := range block.DebitLimitKindCount {
		if counter := &payer.Counters[kind]; counter.Sum > 0 && counter.hasEnded(b.state.timestamp) && b.getLimits(operation.From, &payer)[kind] != 0 {
			visit(kind, counter.Period)
		}
	}
}

// copyLateDebits adds to the open block the sums that operation needs, if any.
func (b *Builder) copyLateDebits(operation *block.Operation) {
	if b.lateDebits[block.DailyDebitLimit] == nil && b.lateDebits[block.MonthlyDebitLimit] == nil {
		return
	}
	b.visitEndedCounters(operation, func(kind block.LimitKind, _ block.Period) {
		b.state.lateDebits.SetSum(kind, operation.From, b.lateDebits[kind][operation.From])
	})
}

// lateSums has one account's sums in a block.LateDebitsByKind. Those of the credit limits are 0.
type lateSums [block.MaxBalanceLimit]uint64

func getLateSums(debits *block.LateDebitsByKind, payer block.AccountID) lateSums {
	return lateSums{debits[block.DailyDebitLimit][payer], debits[block.MonthlyDebitLimit][payer]}
}
