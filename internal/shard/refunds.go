package shard

import (
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/store"
)

// refundIdleBlocks is the number of ordered blocks without a refund after which the index is dropped.
const refundIdleBlocks = 8

// payment is what one operation paid to one account.
type payment struct {
	key   block.Key
	payee block.AccountID
}

type refundTotals struct{ paid, refunded uint64 }

// refundIndex holds the payments and refunds of the blocks that are not yet in the store. It exists
// only while refunds arrive, so plain traffic does not pay for its upkeep.
type refundIndex struct {
	totals     map[payment]refundTotals
	idleBlocks int
}

// visitOperationTotals calls visit with each contribution of an executed operation.
func visitOperationTotals(operation *block.Operation, visit func(payment, refundTotals)) {
	operation.VisitPayments(func(to block.AccountID, amount uint64) {
		visit(payment{operation.Key(), to}, refundTotals{paid: amount})
		if operation.Kind == block.KindRefund {
			visit(payment{operation.Details.Target, operation.From}, refundTotals{refunded: amount})
		}
	})
}

func visitCreditTotals(credits []block.Credit, visit func(payment, refundTotals)) {
	for index := range credits {
		credit := &credits[index]
		visit(payment{credit.Key(), credit.To}, refundTotals{paid: credit.Amount})
	}
}

func visitBodyTotals(body *block.Body, visit func(payment, refundTotals)) {
	for index := range body.Operations {
		visitOperationTotals(&body.Operations[index], visit)
	}
	for _, segment := range body.Segments {
		visitCreditTotals(segment.Credits, visit)
	}
}

func (x *refundIndex) add(key payment, amounts refundTotals) {
	sum := x.totals[key]
	x.totals[key] = refundTotals{sum.paid + amounts.paid, sum.refunded + amounts.refunded}
}

func (x *refundIndex) subtract(key payment, amounts refundTotals) {
	if sum := x.totals[key]; sum == amounts {
		delete(x.totals, key)
	} else {
		x.totals[key] = refundTotals{sum.paid - amounts.paid, sum.refunded - amounts.refunded}
	}
}

func (x *refundIndex) recordOperation(executed *block.Operation) {
	if x.totals != nil {
		visitOperationTotals(executed, x.add)
	}
}

func (x *refundIndex) recordCredits(credits []block.Credit) {
	if x.totals != nil {
		visitCreditTotals(credits, x.add)
	}
}

func (x *refundIndex) releaseBlock(body *block.Body) {
	if x.idleBlocks++; x.idleBlocks > refundIdleBlocks {
		x.totals = nil
	}
	if x.totals != nil {
		visitBodyTotals(body, x.subtract)
	}
}

// resolveRefund returns a copy of refund with the amounts that its payment has paid and had refunded so
// far. It returns nil if the store cannot tell. A block must be open.
func (l *leader) resolveRefund(refund *block.Operation) *block.Operation {
	if l.refunds.totals == nil {
		l.refunds.totals = make(map[payment]refundTotals)
		for _, sealed := range l.blocks {
			visitBodyTotals(sealed.closed.Body, l.refunds.add)
		}
		visitBodyTotals(&block.Body{Operations: l.builder.Operations(), Segments: l.builder.Segments()}, l.refunds.add)
	}
	l.refunds.idleBlocks = 0
	target := payment{refund.Details.Target, refund.From}
	sum := l.refunds.totals[target]
	addIfTarget := func(key payment, amounts refundTotals) {
		if key == target {
			sum = refundTotals{sum.paid + amounts.paid, sum.refunded + amounts.refunded}
		}
	}
	isArchived := false
	if !l.findRecords([]block.Key{target.key}, func(_ int, record store.Record) {
		if record.Credit != nil {
			visitCreditTotals([]block.Credit{*record.Credit}, addIfTarget)
		} else {
			visitOperationTotals(record.Operation, addIfTarget)
		}
	}, func(int) { isArchived = true }) || isArchived {
		return nil
	}
	resolved, details := *refund, *refund.Details
	details.Resolved = block.Resolved{PaidAmount: sum.paid, RefundedAmount: sum.refunded}
	resolved.Details = &details
	return &resolved
}
