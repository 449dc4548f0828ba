package leader

import "github.com/pollard-pay/pollard/internal/ledger/block"

// refundIdleBlocks is the number of committed blocks without a refund after which the index is dropped.
const refundIdleBlocks = 8

// refundIndex supplies the part of a payment's totals that a read of the store cannot have seen: what the backlog
// holds, and what the store has committed since the read started. It exists only while refunds arrive, so plain
// traffic does not pay for its upkeep.
type refundIndex struct {
	shard      block.ShardID
	shardCount int
	// totals covers the backlog up to indexedNumber or, once isComplete is set, all of it with the open block.
	totals        map[block.Payment]block.PaymentTotals
	indexedNumber block.Number
	isComplete    bool
	idleBlocks    int
	// watches has the payments for which a refund holds the result of a read.
	watches map[block.Payment]*paymentWatch
}

// paymentWatch sums what the blocks that were committed during its life added to a payment.
type paymentWatch struct {
	committed  block.PaymentTotals
	usageCount int
}

// isRefundable reports whether the payment's refunds run on this shard. The index has no other payment.
func (x *refundIndex) isRefundable(payment block.Payment) bool {
	return payment.Payee.Shard(x.shardCount) == x.shard
}

func (x *refundIndex) add(payment block.Payment, amounts block.PaymentTotals) {
	if x.isRefundable(payment) {
		x.totals[payment] = x.totals[payment].Add(amounts)
	}
}

func (x *refundIndex) subtract(payment block.Payment, amounts block.PaymentTotals) {
	if rest := x.totals[payment].Subtract(amounts); rest.Paid|rest.Refunded|rest.Diverted == 0 {
		delete(x.totals, payment)
	} else {
		x.totals[payment] = rest
	}
}

func (x *refundIndex) recordOperation(executed *block.Operation) {
	if x.isComplete {
		executed.VisitPaymentTotals(x.add)
	}
}

func (x *refundIndex) recordCredits(credits []block.Credit) {
	for index := 0; index < len(credits) && x.isComplete; index++ {
		credits[index].VisitPaymentTotals(x.add)
	}
}

func (x *refundIndex) releaseBlock(body *block.Body) {
	x.idleBlocks++
	if x.idleBlocks > refundIdleBlocks {
		x.totals, x.indexedNumber, x.isComplete = nil, 0, false
	}
	isIndexed := x.isComplete || body.Number <= x.indexedNumber
	if !isIndexed && len(x.watches) == 0 {
		return
	}
	body.VisitPaymentTotals(func(payment block.Payment, amounts block.PaymentTotals) {
		if !x.isRefundable(payment) {
			return
		}
		if isIndexed {
			x.subtract(payment, amounts)
		}
		if watch := x.watches[payment]; watch != nil {
			watch.committed = watch.committed.Add(amounts)
		}
	})
}

// startWatch returns the baseline for sumSince.
func (x *refundIndex) startWatch(payment block.Payment) block.PaymentTotals {
	if x.watches == nil {
		x.watches = make(map[block.Payment]*paymentWatch)
	}
	if x.watches[payment] == nil {
		x.watches[payment] = new(paymentWatch)
	}
	x.watches[payment].usageCount++
	return x.watches[payment].committed
}

func (x *refundIndex) endWatch(payment block.Payment) {
	x.watches[payment].usageCount--
	if x.watches[payment].usageCount == 0 {
		delete(x.watches, payment)
	}
}

// sumSince returns what all blocks above the store's tip at startWatch have added to payment. The index must be complete.
func (x *refundIndex) sumSince(payment block.Payment, baseline block.PaymentTotals) block.PaymentTotals {
	return x.watches[payment].committed.Subtract(baseline).Add(x.totals[payment])
}

// completeRefundIndex indexes one block after another, and returns false if the budget ends first.
func (b *backlog) completeRefundIndex() bool {
	x := &b.refunds
	x.idleBlocks = 0
	if x.totals == nil {
		x.totals = make(map[block.Payment]block.PaymentTotals)
	}
	for !x.isComplete && b.env.hasBudget() {
		x.indexedNumber = max(x.indexedNumber, b.getCommittedNumber()) + 1
		body := &block.Body{Operations: b.builder.Operations(), Segments: b.builder.Segments()}
		if sealed := b.findBlock(x.indexedNumber); sealed != nil {
			body = sealed.body
		} else {
			x.isComplete = true
		}
		body.VisitPaymentTotals(x.add)
		b.env.chargeWork(body.Weight())
	}
	return x.isComplete
}
