package block

import "cmp"

// Payment is what one operation paid to one account. It is the unit of refunds.
type Payment struct {
	Key   Key
	Payee AccountID
}

// PaymentTotals holds what a Payment's payee may refund in all, and what it has refunded.
type PaymentTotals struct {
	Paid, Refunded uint64
	// ExternalID is the payment's. It accompanies each amount of Paid.
	ExternalID string
}

// Add returns the sum of the totals.
func (t PaymentTotals) Add(other PaymentTotals) PaymentTotals {
	return PaymentTotals{Paid: t.Paid + other.Paid, Refunded: t.Refunded + other.Refunded, ExternalID: cmp.Or(t.ExternalID, other.ExternalID)}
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
		if o.Kind == KindRefund {
			visit(o.GetRefundedPayment(), PaymentTotals{Refunded: amount})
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
	case c.Kind == KindRefund:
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
