package block

import "cmp"

// A transfer's code and external ID are its labels: the caller's type of it, and its key for the order or the invoice. A capture
// without one has its hold's, and a refund without an external ID has its payment's. See journal/transfer-labels.md.

const (
	// MaxExternalIDBytes limits RequestFields.ExternalID.
	MaxExternalIDBytes = 128
	// MaxShortReferenceBytes limits the reference of an account, and that of any operation before Format5.
	MaxShortReferenceBytes = 128
)

// Labels are those of an operation or a credit, whether its own or inherited.
type Labels struct {
	Code       uint16
	ExternalID string
}

func getLabels(request *RequestFields, resolved *ResolvedFields) Labels {
	return Labels{Code: cmp.Or(request.Code, resolved.InheritedCode), ExternalID: cmp.Or(request.ExternalID, resolved.InheritedExternalID)}
}

// GetLabels returns what statements and the feed show.
func (o *Operation) GetLabels() Labels {
	if o.Details == nil {
		return Labels{}
	}
	return getLabels(&o.Details.RequestFields, &o.Details.Resolved.ResolvedFields)
}

// GetLabels returns the labels of the operation that sent the credit.
func (c *Credit) GetLabels() Labels {
	if !c.hasFields() {
		return Labels{}
	}
	fields := c.fields.decode()
	return getLabels(&fields.RequestFields, &fields.ResolvedFields)
}

// getMaxReferenceBytes returns the limit for the reference of an operation of this kind.
func (k Kind) getMaxReferenceBytes() int {
	if k.HasPayer() {
		return MaxReferenceBytes
	}
	return MaxShortReferenceBytes
}

// MayInheritFromHold reports whether the request is a capture that lacks a text which its hold may have.
func (o *Operation) MayInheritFromHold() bool {
	return o.Kind == KindCapture && (o.Reference == "" || o.GetDetails().ExternalID == "")
}

// InheritFromHold sets the inputs of a capture that come from the ID index. It modifies Details.
func (o *Operation) InheritFromHold(hold *Operation) {
	if o.Reference == "" {
		o.Details.Resolved.HoldReference = hold.Reference
	}
	if o.Details.ExternalID == "" {
		o.Details.Resolved.InheritedExternalID = hold.GetDetails().ExternalID
	}
}

// InheritLabels gives the ledger's own record of a diversion or a returned escrow the labels of its payment. It modifies Details.
func (o *Operation) InheritLabels(labels Labels) {
	o.Details.Resolved.InheritedCode, o.Details.Resolved.InheritedExternalID = labels.Code, labels.ExternalID
}

// InheritFromPayment sets the inputs of a refund that come from the ID index. It modifies Details.
func (o *Operation) InheritFromPayment(totals PaymentTotals) {
	resolved := &o.Details.Resolved
	resolved.SetRefundTotals(totals)
	if o.Details.ExternalID == "" {
		resolved.InheritedExternalID = totals.ExternalID
	}
}
