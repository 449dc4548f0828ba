package state

import "github.com/pollard-pay/pollard/internal/ledger/block"

// A rejection ends an ID for ever, so it must not follow from state that is out of date. The methods in this file tell a
// leader what to bring up to date before it executes group, which is one operation or a linked group. Each may also
// report a dependency that would not change the outcome.

// DependsOnNewCredits reports whether a credit on its way to the shard could change the outcome of group.
func (b *Builder) DependsOnNewCredits(group []block.Operation) bool {
	return b.dependsOnNewMoney(group) || b.dependsOnReturns(group)
}

// AffectsNewCredits reports whether group could change how much an account keeps of a credit that is on its way to the shard.
// A credit that was final before the request must then be consumed first.
func (b *Builder) AffectsNewCredits(group []block.Operation) bool {
	mayDivert := b.state.mayDivert()
	for index := range group {
		operation := &group[index]
		if operation.ChangesIncomingLimits() || mayDivert && (b.countLimitedPayees(operation) > 0 || b.lowersCappedBalance(operation)) {
			return true
		}
	}
	return false
}

// lowersCappedBalance reports whether operation may debit a payer with a maximum balance.
func (b *Builder) lowersCappedBalance(operation *block.Operation) bool {
	if !operation.Kind.HasPayer() || b.getDebitAmount(operation) == 0 {
		return false
	}
	payer := b.getPayer(operation)
	return b.getLimits(operation.From, &payer)[block.MaxBalanceLimit] != 0
}

// dependsOnReturns reports whether a payer of group may exceed a debit limit that the return of an escrow could release.
func (b *Builder) dependsOnReturns(group []block.Operation) bool {
	for index := 0; index < len(group) && b.state.lastCounterSerial != 0; index++ {
		if b.getPayer(&group[index]).Serials != (CounterSerials{}) && b.dependsOnCounters(group, index) {
			return true
		}
	}
	return false
}

func (b *Builder) dependsOnNewMoney(group []block.Operation) bool {
	for index := range group {
		if operation := &group[index]; operation.Kind == block.KindRefund && operation.Details.Resolved.PaidAmount == 0 || b.dependsOnFunds(group, index) ||
			operation.Kind.ResolvesDiversion() && b.state.findDiversionSlot(operation) == 0 {
			return true
		}
	}
	return b.mayExceedDebtLimit(group)
}

// FindBlockingHold returns an open hold that expires at or before cutoff, and whose end could change the outcome of group.
func (b *Builder) FindBlockingHold(group []block.Operation, cutoff block.Timestamp) (key block.Key, exists bool) {
	expiries := b.state.expiries
	for index := 0; index < len(group) && expiries.all.hasExpiryBy(cutoff); index++ {
		if queue := expiries.byPayer[group[index].From]; queue.hasExpiryBy(cutoff) && (b.dependsOnFunds(group, index) || b.dependsOnCounters(group, index)) {
			return queue.entries[0].key, true
		}
	}
	return block.Key{}, false
}

// DependsOnDay reports whether a payer of group has a debit limit whose period ends after the open block's timestamp, and by now.
func (b *Builder) DependsOnDay(group []block.Operation, now block.Timestamp) bool {
	opened := b.state.timestamp
	if now <= opened || b.state.hasNoLimits() {
		return false
	}
	for index := range group {
		payer := b.getPayer(&group[index])
		limits := b.getLimits(group[index].From, &payer)
		for kind, counter := range payer.Counters[:block.DebitLimitKindCount] {
			// After a change of the offset, a counter may end in the middle of a day.
			if limits[kind] != 0 && (now >= b.state.getCalendar().day.GetEnd() || !counter.hasEnded(opened) && counter.hasEnded(now)) {
				return true
			}
		}
	}
	return false
}

// dependsOnCounters reports whether group[index] may exceed a debit limit of its payer only by earlier operations than group.
func (b *Builder) dependsOnCounters(group []block.Operation, index int) bool {
	id, payer := group[index].From, b.getPayer(&group[index])
	limits := b.getLimits(id, &payer)
	if !limits.HasDebitLimit() {
		return false
	}
	var minSum, maxSum uint64
	for earlier := range index + 1 {
		member := &group[earlier]
		if member.From != id || !isSubjectToLimits(member) {
			continue
		}
		amount := b.computeNeededAmount(group, earlier)
		maxSum = min(maxSum+amount, block.MaxAmount)
		if !member.GetDetails().UpTo {
			minSum += amount
		}
		if minSum > min(limits[block.DailyDebitLimit].GetAmount(), limits[block.MonthlyDebitLimit].GetAmount()) {
			return false
		}
	}
	return maxSum > payer.getRoom(block.DailyDebitLimit, &limits, b.state.timestamp, getLateSums(&b.lateDebits, id))
}

func (b *Builder) getLimits(id block.AccountID, account *Account) block.Limits {
	return account.GetLimits(id.Asset(b.state.shardCount), b.state.rules)
}

func isSubjectToLimits(operation *block.Operation) bool {
	return operation.SpendsFunds() && !operation.GetDetails().Force
}

// getPayer returns the zero Account if the payer does not exist, as for a member of a group that was never admitted.
func (b *Builder) getPayer(operation *block.Operation) Account {
	if !b.state.HasAccount(operation.From) {
		return Account{}
	}
	return b.state.GetAccount(operation.From.Index(b.state.shardCount))
}

// dependsOnFunds reports whether group[index] is a closure, or a debit for which its payer may lack the money.
func (b *Builder) dependsOnFunds(group []block.Operation, index int) bool {
	operation := &group[index]
	if !operation.SpendsFunds() {
		return operation.Kind == block.KindCloseAccount
	}
	payer := b.getPayer(operation)
	spendable := payer.getSpendable()
	if operation.Details != nil && operation.Details.UpTo {
		spendable = payer.GetAvailable()
	}
	for earlier := range index + 1 {
		if member := &group[earlier]; member.From == operation.From {
			amount := member.Amount
			if member.Kind == block.KindAdjustHold {
				amount = b.computeNeededAmount(group, earlier)
			}
			if amount > spendable {
				return true
			}
			spendable -= amount
		}
	}
	return false
}

// mayExceedDebtLimit reports whether the debits of group could take the shard's debt above its limit.
func (b *Builder) mayExceedDebtLimit(group []block.Operation) bool {
	var addedDebts [block.MaxAssetCount]uint64
	for index := range group {
		operation := &group[index]
		amount := b.getDebitAmount(operation)
		if amount == 0 {
			continue
		}
		balance := b.getPayer(operation).Balance
		for earlier := range index {
			if member := &group[earlier]; member.From == operation.From {
				balance -= min(b.getDebitAmount(member), balance)
			}
		}
		if amount > balance {
			asset := operation.From.Asset(b.state.shardCount)
			addedDebts[asset] += amount - balance
			if b.state.GetAssetTotals(asset).Debt+addedDebts[asset] > b.state.getDebtLimit(asset) {
				return true
			}
		}
	}
	return false
}

// getDebitAmount returns what the operation takes from its payer's balance if it succeeds.
func (b *Builder) getDebitAmount(operation *block.Operation) uint64 {
	switch {
	case operation.Kind == block.KindHold || operation.Kind == block.KindAdjustHold || operation.GetStage() == block.StagePayout:
		return 0
	case operation.Kind == block.KindCapture && operation.Amount == 0:
		return b.findHold(operation.Details.Target).amount
	}
	return operation.Amount
}

// ComputeDebtAfter returns what the account id, which must exist on this shard, owes if all of operations succeed.
func (b *Builder) ComputeDebtAfter(operations []block.Operation, id block.AccountID) uint64 {
	account := b.state.GetAccount(id.Index(b.state.shardCount))
	for _, operation := range operations {
		operation.Result = block.ResultOK
		if operation.Kind == block.KindCapture {
			details := *operation.Details
			open := b.findHold(details.Target)
			details.Resolved.Account, details.Resolved.HoldAmount, operation.Details = open.to, open.amount, &details
		}
		operation.VisitPayments(func(to block.AccountID, amount uint64) {
			if operation.From == id {
				account.subtractDebit(amount)
			}
			if to == id {
				account.AddCredit(amount)
			}
		})
	}
	return account.Overdrawn
}
