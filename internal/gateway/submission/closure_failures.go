package submission

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/reads"
)

// withholdClosureFailures returns the updates that show no closure. It delivers the others once their closures are
// confirmed, or as unknown at the deadline.
func (b *routedBatch) withholdClosureFailures(updates []receipt.Update) []receipt.Update {
	showsClosure := func(update *receipt.Update) bool {
		return update.MayShowClosure() && update.GetClosedAccount(b.operations[update.Index].From) != 0
	}
	var withheld []receipt.Update
	for index := range updates {
		if showsClosure(&updates[index]) {
			withheld = append(withheld, updates[index])
		}
	}
	if withheld == nil {
		return updates
	}
	var failures reads.ClosureFailures
	for index := range withheld {
		failures.AddReceipt(b.operations[withheld[index].Index].From, &withheld[index].Receipt)
	}
	options := backend.NewReadOptions(b.ctx, min(time.Until(b.deadline), reads.MaxTimeoutWithClosures))
	b.service.ledger.Reader.HideClosureFailures(&failures, options, func() { b.deliverUpdates(withheld) })
	return slices.DeleteFunc(slices.Clone(updates), func(update receipt.Update) bool { return showsClosure(&update) })
}
