package state

import "github.com/pollard-pay/pollard/internal/ledger/block"

// A daily limit counts a debit on the day of its execution, and a statement shows it on the day of its ordering. From
// Format4 on, an account's sum for a day therefore starts from its late debits. No state has the times of ordering, so
// the leader supplies those sums in the body. See journal/daily-limit-across-midnight.md.

// OrderedDay describes the blocks that a shard has had ordered on one day.
type OrderedDay struct {
	Day block.Period
	// LateDebits also has payers without a daily limit.
	LateDebits block.LateDebits
}

// AddBlock records the shard's next ordered block. The first one of a later day replaces all of d.
func (d *OrderedDay) AddBlock(orderingTime block.Timestamp, body *block.Body) {
	if orderingTime >= d.Day.GetEnd() {
		*d = OrderedDay{Day: d.Day.Offset.GetDay(orderingTime)}
	}
	if !d.Day.StartsAfter(body.Timestamp) {
		return
	}
	for index := range body.Operations {
		if operation := &body.Operations[index]; operation.Result == block.ResultOK && isSubjectToLimits(operation) {
			d.AddLateDebit(operation.From, operation.Amount)
		}
	}
}

// AddLateDebit adds amount to the sum of payer, up to block.MaxAmount.
func (d *OrderedDay) AddLateDebit(payer block.AccountID, amount uint64) {
	if d.LateDebits == nil {
		d.LateDebits = make(block.LateDebits)
	}
	d.LateDebits[payer] = min(d.LateDebits[payer]+amount, block.MaxAmount)
}

// NeedsLateDebits reports whether a member of group must not run before the open block has had SetLateDebits.
func (b *Builder) NeedsLateDebits(group []block.Operation) bool {
	for index := range group {
		if b.needsLateDebits(&group[index]) {
			return true
		}
	}
	return false
}

// needsLateDebits reports whether operation would start a day's sum, for a payer that has the sum of an earlier day.
func (b *Builder) needsLateDebits(operation *block.Operation) bool {
	if b.state.settings.Format < block.Format4 || b.state.hasOnlyShortAccounts() || !isSubjectToLimits(operation) {
		return false
	}
	payer := b.getPayer(operation)
	counter := &payer.Counters[block.DailyDebitLimit]
	return counter.Sum > 0 && counter.hasEnded(b.state.timestamp) && b.getLimits(operation.From, &payer)[block.DailyDebitLimit] != 0
}

// SetLateDebits supplies all late debits of the open block's day. They must not change until that block ends.
func (b *Builder) SetLateDebits(debits block.LateDebits) { b.lateDebits = debits }

// copyLateDebits adds to the open block the sum that operation needs, if any.
func (b *Builder) copyLateDebits(operation *block.Operation) {
	if sum := b.lateDebits[operation.From]; sum > 0 && b.needsLateDebits(operation) {
		if b.state.lateDebits == nil {
			b.state.lateDebits = make(block.LateDebits)
		}
		b.state.lateDebits[operation.From] = sum
	}
}
