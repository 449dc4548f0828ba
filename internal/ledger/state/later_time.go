package state

import "github.com/pollard-pay/pollard/internal/ledger/block"

// DependsOnTimeUntil reports whether the operation or the linked group could have another outcome if the open block's
// timestamp were as late as latest.
func (b *Builder) DependsOnTimeUntil(group []block.Operation, latest block.Timestamp) bool {
	isUncertain := func(expiresAt block.Timestamp) bool { return b.state.timestamp < expiresAt && expiresAt <= latest }
	dependsOnDay := b.DependsOnDay(group, latest)
	for index := range group {
		operation, details := &group[index], group[index].GetDetails()
		if isUncertain(details.ExpiresAt) || operation.Kind.UsesHold() && isUncertain(b.findHold(details.Target).expiresAt) ||
			dependsOnDay && b.dependsOnCounters(group, index) {
			return true
		}
	}
	_, isBlocked := b.FindBlockingHold(group, latest)
	return isBlocked
}
