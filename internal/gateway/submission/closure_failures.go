package submission

import (
	"context"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/reads"
)

// withholdClosureFailures returns the updates that show no closure. It passes the others to deliver once their closures are
// confirmed, or as unknown at deadline.
func (s *Service) withholdClosureFailures(ctx context.Context, deadline time.Time, operations []block.Operation, updates []receipt.Update,
	deliver func([]receipt.Update),
) []receipt.Update {
	showsClosure := func(update *receipt.Update) bool {
		return update.MayShowClosure() && update.GetClosedAccount(operations[update.Index].From) != 0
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
		failures.AddReceipt(operations[withheld[index].Index].From, &withheld[index].Receipt)
	}
	options := backend.NewReadOptions(ctx, min(time.Until(deadline), reads.MaxTimeoutWithClosures))
	s.ledger.Reader.HideClosureFailures(&failures, options, func() { deliver(withheld) })
	return slices.DeleteFunc(slices.Clone(updates), func(update receipt.Update) bool { return showsClosure(&update) })
}
