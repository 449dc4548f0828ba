package block

import "fmt"

// A credit cannot fail, so the part of it that exceeds an incoming limit is diverted to the overflow account of the payee's shard
// and asset. The three kinds that concern a diversion have the Target (overflow account, the payment's ID). From is the account
// that they debit, and To the one that they credit. Resolved.Account is the payment's other party, and Resolved.HoldSlot the
// diversion's record in the state. See journal/diversions.md.

// ResolvesDiversion reports whether an operation of this kind pays diverted money out.
func (k Kind) ResolvesDiversion() bool { return k == KindReleaseOverflow || k == KindReturnOverflow }

// ConcernsDiversion reports whether an operation of this kind moves money to or from an overflow account.
func (k Kind) ConcernsDiversion() bool { return k == KindOverflow || k.ResolvesDiversion() }

// IsOverflow reports whether id names an overflow account.
func (id AccountID) IsOverflow(shardCount int) bool {
	return id.IsSystem(shardCount) && id.Index(shardCount) == id.Asset(shardCount).GetOverflowIndex()
}

// GetDivertedPayment returns the payment of a successful operation whose kind ConcernsDiversion.
func (o *Operation) GetDivertedPayment() Payment {
	id, other := o.Details.Target.ID, o.Details.Resolved.Account
	switch o.Kind {
	case KindOverflow:
		return Payment{Key: Key{From: other, ID: id}, Payee: o.From}
	case KindReleaseOverflow:
		return Payment{Key: Key{From: other, ID: id}, Payee: o.To}
	default:
		return Payment{Key: Key{From: o.To, ID: id}, Payee: other}
	}
}

// IsReturnable reports whether a diverted part of the credit may go back to its payer. A refunder may refund the other legs of its
// payment too, and its shard would not know of their return.
func (c *Credit) IsReturnable() bool {
	details := c.GetDetails()
	return c.Kind != KindReturnOverflow && c.Kind != KindReturnEscrow && (!details.HasRefunder || details.RefundableAmount > 0)
}

// validateDiversion completes Validate for a kind that ConcernsDiversion.
func (o *Operation) validateDiversion() error {
	details, overflowAccount := o.GetDetails(), o.From
	if o.Kind == KindOverflow {
		overflowAccount = o.To
	}
	switch {
	case details.Target.From != overflowAccount || details.Target.ID == (OperationID{}):
		return fmt.Errorf("paymentId %s must name a payment that was diverted to account %d", details.Target.ID, overflowAccount)
	case details.Link != Link{}:
		return fmt.Errorf("linked does not apply to an operation of kind %s", o.Kind)
	}
	return validatePayment(o.From, o.To, o.Amount)
}
