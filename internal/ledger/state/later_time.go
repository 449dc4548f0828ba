package state

import "github.com/pollard-pay/pollard/internal/ledger/block"

// DependsOnTimeUntil reports whether the operation or the linked group could have another outcome if the open block's
// timestamp were as late as latest.
func (b *Builder) DependsOnTimeUntil(group []block.Operation, latest block.Timestamp) bool {
	isUncertain := func(expiresAt block.Timestamp) bool { return b.state.timestamp < expiresAt && expiresAt <= latest }
	dependsOnDay := b.DependsOnDay(group, latest)
	for index := range group {
		operation, details := &group[index], group[index].GetDetails()
		endsHold := operation.Kind == block.KindCapture || operation.Kind == block.KindVoid
		if isUncertain(details.ExpiresAt) || endsHold && isUncertain(b.findHold(details.Target).expiresAt) ||
			dependsOnDay && b.dependsOnDailyDebits(group, index) {
			return true
		}
	}
	_, isBlocked := b.FindBlockingHold(group, latest)
	return isBlocked
}

// dependsOnDailyDebits reports whether group[index] may exceed its payer's daily limit only by the day's earlier debits.
func (b *Builder) dependsOnDailyDebits(group []block.Operation, index int) bool {
	payer := b.getPayer(&group[index])
	remaining := payer.DailyDebitLimit
	for earlier := range index + 1 {
		if member := &group[earlier]; member.From == group[index].From && member.Kind != block.KindCapture && !member.GetDetails().Force {
			if member.Amount > remaining {
				return false
			}
			remaining -= member.Amount
		}
	}
	return remaining < payer.DailyDebitLimit && payer.getDailyDebits(b.state.timestamp, b.lateDebits[group[index].From]) > remaining
}
