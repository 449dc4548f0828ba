package block

import "cmp"

// Payment is what one operation paid to one account. It is the unit of refunds.
type Payment struct {
	Key   Key
	Payee AccountID
}

// PaymentTotals holds what a Payment's payee may refund in all, what it has refunded, and what it cannot refund because that was
// diverted and not released. A release adds a negative Diverted, which wraps around.
type PaymentTotals struct {
	Paid, Refunded, Diverted uint64
	// ExternalID is the payment's. It accompanies each amount of Paid.
	ExternalID string
}

// Add returns the sum of the totals.
func (t PaymentTotals) Add(other PaymentTotals) PaymentTotals {
	return PaymentTotals{
		Paid: t.Paid + other.Paid, Refunded: t.Refunded + other.Refunded, Diverted: t.Diverted + other.Diverted, ExternalID: cmp.Or(t.ExternalID, other.ExternalID),
	}
}

// Subtract is the inverse of Add, but keeps ExternalID.
func (t PaymentTotals) Subtract(other PaymentTotals) PaymentTotals {
	return t.Add(PaymentTotals{Paid: -other.Paid, Refunded: -other.Refunded, Diverted: -other.Diverted})
}

// OmitUnrefundable leaves out what the ID index does not sum: the diverted amount of a credit that is not refundable, and the
// refunds of a payment that is lost.
func (t PaymentTotals) OmitUnrefundable() PaymentTotals {
	if t.Paid == 0 {
		t.Diverted, t.Refunded = 0, 0
	}
	return t
}

// GetRefundTotals returns the totals on which a refund relies.
func (r *Resolved) GetRefundTotals() PaymentTotals {
	return PaymentTotals{Paid: r.PaidAmount, Refunded: r.RefundedAmount, Diverted: r.DivertedAmount}
}

// SetRefundTotals is the inverse of GetRefundTotals. It applies OmitUnrefundable.
func (r *Resolved) SetRefundTotals(totals PaymentTotals) {
	totals = totals.OmitUnrefundable()
	r.PaidAmount, r.RefundedAmount, r.DivertedAmount = totals.Paid, totals.Refunded, totals.Diverted
}

// GetRefundedPayment returns the payment that a refund names.
func (o *Operation) GetRefundedPayment() Payment {
	return Payment{Key: o.Details.Target, Payee: o.From}
}

// VisitPaymentTotals calls visit with each amount that the executed operation adds to a payment's totals.
func (o *Operation) VisitPaymentTotals(visit func(Payment, PaymentTotals)) {
	o.VisitPayments(func(to AccountID, amount uint64) {
		credit := o.NewCredit(to, amount)
		credit.VisitPaymentTotals(visit)
		switch o.Kind {
		case KindRefund:
			visit(o.GetRefundedPayment(), PaymentTotals{Refunded: amount})
		case KindOverflow:
			visit(o.GetDivertedPayment(), PaymentTotals{Diverted: amount})
		case KindReleaseOverflow:
			visit(o.GetDivertedPayment(), PaymentTotals{Diverted: -amount})
		default:
		}
	})
}

// VisitPaymentTotals calls visit with each amount that the credit adds to a payment's totals.
func (c *Credit) VisitPaymentTotals(visit func(Payment, PaymentTotals)) {
	if paid := c.GetRefundableAmount(); paid != 0 {
		visit(Payment{Key: c.Key(), Payee: c.To}, PaymentTotals{Paid: paid, ExternalID: c.GetLabels().ExternalID})
	}
}

// GetRefundableAmount returns what the credit's payee may refund because of it.
func (c *Credit) GetRefundableAmount() uint64 {
	switch details := c.GetDetails(); {
	case c.Kind.NamesPayment() || c.Kind == KindEscrow:
		return 0
	case details.HasRefunder:
		return details.RefundableAmount
	}
	return c.Amount
}

// VisitPaymentTotals visits the amounts of the body's operations and credits.
func (b *Body) VisitPaymentTotals(visit func(Payment, PaymentTotals)) {
	for index := range b.Operations {
		b.Operations[index].VisitPaymentTotals(visit)
	}
	for _, segment := range b.Segments {
		for index := range segment.Credits {
			segment.Credits[index].VisitPaymentTotals(visit)
		}
	}
}
