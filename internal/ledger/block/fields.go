package block

import "math"

// From Format5 on, a new field of an operation or a credit is a member of RequestFields or ResolvedFields, and a row of
// fieldTable. Its encoding, validation, request identity, credits and evidence follow from those two lines: see
// CONTRIBUTING.md. A field with the zero value is absent and takes no space.

// RequestFields holds the tagged fields that a caller sets. A resend must repeat them.
type RequestFields struct{}

// ResolvedFields holds the tagged fields that the shard determines. They are zero in a request.
type ResolvedFields struct {
	// AsOfHeight is a height at which a read shows the cause of a rejection. It is an input from the leader.
	AsOfHeight OptionalHeight
	// UnknownPayee is the leader's verdict that this payee does not exist. It causes ResultUnknownPayee.
	UnknownPayee AccountID
}

// Fields holds all tagged fields.
type Fields struct {
	RequestFields
	ResolvedFields
}

// fieldTable is part of the block format: a tag is never reused, and never changes its type or audience.
var fieldTable = fieldSpecs[Fields]{
	{
		tag: 1, name: "as_of_height", limit: math.MaxUint64, kinds: allKinds, audience: audiencePayer,
		getPointer: func(f *Fields) any { return &f.AsOfHeight },
	},
	{
		tag: 2, name: "unknown_payee", limit: math.MaxUint64, kinds: paymentKinds, audience: audiencePayer,
		getPointer: func(f *Fields) any { return &f.UnknownPayee },
	},
}

// kindSet has the bit 1<<kind for each member.
type kindSet uint32

const (
	allKinds     kindSet = 1<<KindCount - 1
	paymentKinds kindSet = 1<<KindTransfer | 1<<KindSplit | 1<<KindHold | 1<<KindCapture | 1<<KindRefund
)

// HasFields reports whether a tagged field is set.
func (d *Details) HasFields() bool { return d.getFields() != Fields{} }

// VisitFields calls visit with the name and the value of each tagged field that is set.
func (d *Details) VisitFields(visit func(name string, value any)) {
	fieldTable.visitValues(d.getFields(), visit)
}

func (d *Details) getFields() Fields { return Fields{d.RequestFields, d.Resolved.ResolvedFields} }

func (d *Details) setFields(fields Fields) {
	d.RequestFields, d.Resolved.ResolvedFields = fields.RequestFields, fields.ResolvedFields
}

// selectFields returns the tagged fields that reader may see.
func (d *Details) selectFields(reader audience) Fields {
	if !d.HasFields() {
		return Fields{}
	}
	return fieldTable.selectVisible(d.getFields(), reader)
}
