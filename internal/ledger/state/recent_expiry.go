package state

import "github.com/pollard-pay/pollard/internal/ledger/block"

// DependsOnExpiryAfter reports whether the operation or the linked group could be rejected, or pay less, in the open block only because
// of an expiry after cutoff: its own, its hold's, or that of a hold which still reserves the payer's money or limit. For the
// last kind it may also report a hold of another payer.
func (b *Builder) DependsOnExpiryAfter(group []block.Operation, cutoff block.Timestamp) bool {
	if cutoff >= b.state.timestamp {
		return false
	}
	isRecent := func(expiresAt block.Timestamp) bool { return expiresAt > cutoff && b.state.hasExpired(expiresAt) }
	needsHeldMoney := false
	for index := range group {
		operation, details := &group[index], group[index].GetDetails()
		if isRecent(details.ExpiresAt) || operation.Kind.UsesHold() && isRecent(b.findHold(details.Target).expiresAt) {
			return true
		}
		if operation.Kind.HasPayer() && (operation.SpendsFunds() || !operation.Kind.UsesHold()) && !b.state.hasExpired(details.ExpiresAt) {
			payer := b.getPayer(operation)
			needsHeldMoney = needsHeldMoney || payer.Held > 0 && (details.UpTo || b.computeNeededAmount(group, index) <= payer.getSpendable()+payer.Held)
			if b.dependsOnCounters(group, index) && b.hasExpiredCountedHold(operation.From, &payer) {
				return true
			}
		}
	}
	nextExpiry, _ := b.NextHoldExpiry()
	return needsHeldMoney && b.state.hasExpired(nextExpiry) && b.dependsOnNewMoney(group)
}

// hasExpiredCountedHold reports whether a counter of payer has an open hold that is past its expiry.
func (b *Builder) hasExpiredCountedHold(id block.AccountID, payer *Account) bool {
	queue := b.state.expiries.byPayer[id]
	for index := 0; queue.hasExpiryBy(b.state.timestamp) && index < len(queue.entries); index++ {
		if entry := &queue.entries[index]; b.state.hasExpired(entry.at) {
			released, open := *payer, b.findHold(entry.key)
			open.releaseAmount(&released, open.amount)
			if released != *payer {
				return true
			}
		}
	}
	return false
}
