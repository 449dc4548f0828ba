package block

import "cmp"

// GetResolvedPayment returns To and Amount, with the values that the operation takes from its hold, or from its payer's funds.
func (o *Operation) GetResolvedPayment() (to AccountID, amount uint64) {
	details := o.GetDetails()
	if !o.Kind.NamesHold() || len(details.Legs) > 0 {
		return o.To, o.GetPaidAmount()
	}
	return details.Resolved.Account, cmp.Or(o.Amount, details.Resolved.HoldAmount)
}

// GetPaidAmount returns Amount, less what the payer of a successful transfer with UpTo has lacked.
func (o *Operation) GetPaidAmount() uint64 {
	if o.Details == nil || o.Result != ResultOK {
		return o.Amount
	}
	return o.Amount - o.Details.Resolved.Shortfall
}

// GetSpentAmount returns by how much the successful operation, which SpendsFunds, has lowered what its payer has available.
func (o *Operation) GetSpentAmount() uint64 {
	if o.Kind == KindAdjustHold {
		return o.Amount - min(o.Details.Resolved.HoldAmount, o.Amount)
	}
	return o.GetPaidAmount()
}

// HasEndedHold reports whether the executed operation has left nothing of the hold Details.Target.
func (o *Operation) HasEndedHold() bool {
	details := o.GetDetails()
	return o.Result == ResultOK && o.Kind.NamesHold() && o.Kind != KindAdjustHold && (!details.KeepOpen || o.Amount == details.Resolved.HoldAmount)
}

// SkipsIncomingLimits reports whether the operation's payees keep its payments whatever their limits.
func (o *Operation) SkipsIncomingLimits() bool {
	return o.Details != nil && o.Details.Force && o.Kind != KindCapture
}
