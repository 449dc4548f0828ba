package router

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// forbidsResend reports whether the slot's last receipt would become false if its operation ran in a later forward. A
// refusal's cause, such as a conflict with a dropped request, may have gone.
func (s slot) forbidsResend() bool {
	return s.state == slotFinished && !s.pending.Status.IsOrdered() && s.pending.Status != receipt.StatusUnknown
}

// mayBeDropped reports whether the block of a pending receipt may be missing from the current epoch's history.
func (r *Router) mayBeDropped(pending *receipt.Receipt) bool {
	return pending.Epoch < r.status.Epoch && (pending.Number <= r.status.Number || r.status.IsExcluded(pending.Epoch, pending.Number))
}

// mayNeedResend reports whether an operation of payer with this last receipt may run only once its caller resends it.
func (r *Router) mayNeedResend(payer block.AccountID, last *receipt.Receipt) bool {
	return last.Status == receipt.StatusDropped || last.BlocksPayer(payer) ||
		last.Status == receipt.StatusUnknown || last.Status.IsPending() && r.mayBeDropped(last)
}

// finishUnforwardable ends as unknown each unanswered operation that must not be forwarded again: one that is linked to
// an operation that forbids it, and one that would run before the caller's resend of an earlier one of its payer.
func (r *Router) finishUnforwardable(current *submission) {
	blockedPayers := make(map[block.AccountID]bool)
	isBlocked := func(member block.Operation) bool { return blockedPayers[member.From] }
	for end := 0; end < len(current.slots); {
		first := end
		end += block.CountLinked(current.operations[first:])
		mustEnd := slices.ContainsFunc(current.slots[first:end], slot.forbidsResend) || slices.ContainsFunc(current.operations[first:end], isBlocked)
		for position := first; position < end; position++ {
			member, payer := &current.slots[position], current.operations[position].From
			if mustEnd && member.state == slotUnanswered {
				r.finishOperation(current, position, &receipt.Receipt{Status: receipt.StatusUnknown, Shard: r.Shard})
			}
			if payer != 0 && member.state == slotFinished && r.mayNeedResend(payer, &member.pending) {
				blockedPayers[payer] = true
			}
		}
	}
}
