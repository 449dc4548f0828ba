package history

import (
	"math"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// checkRequestOrder requires that no request takes effect before an earlier one. Release 5 breaks these rules.
func (c *checker) checkRequestOrder() {
	if c.record.OpeningVersion >= version.V6 {
		c.checkFinalCredits()
		c.checkStreamOrder()
	}
}

// checkFinalCredits requires that a payment from another shard reaches the capped account before every request that changes that account
// and began after the payment was known to be final. The feed shows when that happens only if some of the payment is diverted.
func (c *checker) checkFinalCredits() {
	capped := c.record.CappedAccount
	// overtaking has had the greatest knownHeight of the requests so far.
	var overtaking *api.TransferEvent
	var knownHeight uint64
	for _, event := range c.events {
		transfer := event.Transfer
		switch {
		case event.Status != api.Status_STATUS_FINAL || getDebitedAccount(event)%c.record.ShardCount != capped%c.record.ShardCount:
		case transfer.Kind == api.Kind_KIND_OVERFLOW:
			payment := c.outcomes[getDivertedPayment(transfer).payment]
			if payment != nil && payment.Height <= knownHeight {
				c.reportViolation(RuleRealTime, "{%v} was requested at known height %d, but ran before {%v} was consumed with the diversion {%v}",
					overtaking, knownHeight, payment, event)
			}
		case transfer.Amount > 0 && (transfer.From == capped || transfer.To == capped):
			if height := c.getFirstKnownHeight(getKey(transfer)); height > knownHeight {
				overtaking, knownHeight = event, height
			}
		}
	}
}

// getFirstKnownHeight returns the height that was known before any submission of key, or 0 if it has none.
func (c *checker) getFirstKnownHeight(key operationKey) uint64 {
	if len(c.submissions[key]) == 0 {
		return 0
	}
	height := uint64(math.MaxUint64)
	for _, s := range c.submissions[key] {
		height = min(height, c.getKnownHeight(s.call.Start))
	}
	return height
}

// checkStreamOrder requires that a payer's transfer does not run while its group in the stream's previous batch awaits an escrow.
// A lost forward can still reorder the two afterwards.
func (c *checker) checkStreamOrder() {
	streamBatches := map[uint64][]*submission{}
	for _, batch := range c.batches {
		if len(batch) == 0 {
			continue
		}
		if request, isStreamed := batch[0].call.Request.Message.(*api.SubmitTransfersRequest); isStreamed {
			streamBatches[request.BatchId] = batch
		}
	}
	for _, batch := range streamBatches {
		for _, remote := range streamBatches[batch[0].call.PreviousBatchID] {
			funded := c.model.escrows[getKey(remote.request)]
			if funded == nil || !c.wasSubmittedOnce(remote.group...) || c.outcomes[getKey(remote.group[0].request)] == nil {
				continue
			}
			for _, later := range batch {
				event := c.getFirstEvent(getKey(later.request))
				if later.request.From == remote.group[0].request.From && event != nil && c.wasSubmittedOnce(later) && event.Height < funded.event.Height {
					c.reportViolation(RuleBatchOrder, "%v: {%v} ran before {%v}, which its payer's group in the previous batch awaited", later.call, event, funded.event)
				}
			}
			c.incrementCount("chain", "groups_before_a_batch")
		}
	}
}

// wasSubmittedOnce reports whether no other call can have run one of submissions.
func (c *checker) wasSubmittedOnce(submissions ...*submission) bool {
	for _, s := range submissions {
		if len(c.submissions[getKey(s.request)]) != 1 {
			return false
		}
	}
	return true
}
