package block

import "cmp"

// GetResolvedPayment returns To and Amount, with the values that a capture, void or expiry takes from its hold.
func (o *Operation) GetResolvedPayment() (to AccountID, amount uint64) {
	details := o.GetDetails()
	if !o.Kind.EndsHold() || len(details.Legs) > 0 {
		return o.To, o.Amount
	}
	return details.Resolved.Account, cmp.Or(o.Amount, details.Resolved.HoldAmount)
}
