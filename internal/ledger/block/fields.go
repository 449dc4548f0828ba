package block

import "math"

// From Format5 on, a new field of an operation or a credit is a member of RequestFields or ResolvedFields, and a row of
// fieldTable. Its encoding, validation, request identity, credits and evidence follow from those two lines: see
// CONTRIBUTING.md. A field with the zero value is absent and takes no space.

// RequestFields holds the tagged fields that a caller sets. A resend must repeat them.
type RequestFields struct {
	// These change the limits that LimitChange lacks: see Details.GetLimitChanges.
	MonthlyDebit, DailyCredit, MonthlyCredit, MaxBalance Limit
	// Counterparty, if not 0, is the other party of the payment that a release or a return names.
	Counterparty AccountID
	// AccountCode is the caller's type of a new account, or the new one of From.
	AccountCode uint16
	// FreezeCause selects the freeze to start or to end.
	FreezeCause uint8
	// Asset is that of a new account.
	Asset AssetID
	// KeepOpen makes a capture leave the rest of its hold reserved.
	KeepOpen bool
	// UpTo makes a transfer pay what its payer has available, if that is less than Amount.
	UpTo bool
	// Code and ExternalID are a transfer's own Labels.
	Code       uint16
	ExternalID string
	RemoteMember
}

// ResolvedFields holds the tagged fields that the shard determines. They are zero in a request.
type ResolvedFields struct {
	// AsOfHeight is a height at which a read shows the cause of a rejection or a Shortfall. It is an input from the leader.
	AsOfHeight OptionalHeight
	// UnknownPayee is the leader's verdict that this payee does not exist. It causes ResultUnknownPayee.
	UnknownPayee AccountID
	// ForeignPayee is the payee that causes ResultAssetMismatch.
	ForeignPayee AccountID
	// ClosedPayee is the leader's verdict that this payee of a remote member has been closed since its escrow. It explains a
	// ResultLinkedOperationFailed.
	ClosedPayee AccountID
	// These are the Labels that a capture or a refund lacks, and takes from its target. The external ID is an input from the leader.
	// From Format6 on, a diversion and the return of an escrow have those of their payment.
	InheritedCode       uint16
	InheritedExternalID string
	// DivertedAmount is what was diverted of a refund's PaidAmount, and not released. It comes from the ID index too.
	DivertedAmount uint64
	// Shortfall is the part of Amount that a transfer with UpTo has not paid.
	Shortfall uint64
	// IsForced marks the credit of a forced payment, to which no incoming limit applies.
	IsForced bool
	// UncountedLimits has the bit 1<<kind for each debit counter of the payer that has a sum, but no limit, and so has not counted
	// this debit. It needs Format6.
	UncountedLimits uint8
	// IsRecovered marks an operation of a substitute.
	IsRecovered bool
	// IsHoldCounted marks a recovered capture whose hold an earlier one has ended. The debit counters have kept that hold.
	IsHoldCounted bool
	// HasLostPayer marks a recovered operation whose payer was created in a lost block: see NewLostPayerKey.
	HasLostPayer bool
	EscrowTerms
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
		tag: 2, name: "unknown_payee", limit: math.MaxUint64, kinds: paymentKinds | resolutionKinds, audience: audiencePayer,
		getPointer: func(f *Fields) any { return &f.UnknownPayee },
	},
	{
		tag: 3, name: "account_code", limit: math.MaxUint16, kinds: 1<<KindCreateAccount | 1<<KindSetCode, audience: audiencePayer,
		getPointer: func(f *Fields) any { return &f.AccountCode },
	},
	{
		tag: 4, name: "cause", limit: MaxFreezeCause, kinds: 1<<KindFreeze | 1<<KindUnfreeze, audience: audiencePayer,
		getPointer: func(f *Fields) any { return &f.FreezeCause },
	},
	{
		tag: 5, name: "monthly_debit_limit", limit: math.MaxUint64, kinds: 1 << KindSetLimits, audience: audiencePayer,
		getPointer: func(f *Fields) any { return &f.MonthlyDebit },
	},
	{
		tag: 6, name: "daily_credit_limit", limit: math.MaxUint64, kinds: 1 << KindSetLimits, audience: audiencePayer,
		getPointer: func(f *Fields) any { return &f.DailyCredit },
	},
	{
		tag: 7, name: "monthly_credit_limit", limit: math.MaxUint64, kinds: 1 << KindSetLimits, audience: audiencePayer,
		getPointer: func(f *Fields) any { return &f.MonthlyCredit },
	},
	{
		tag: 8, name: "max_balance", limit: math.MaxUint64, kinds: 1 << KindSetLimits, audience: audiencePayer,
		getPointer: func(f *Fields) any { return &f.MaxBalance },
	},
	{
		tag: 9, name: "counterparty", limit: math.MaxUint64, kinds: resolutionKinds, audience: audiencePayer,
		getPointer: func(f *Fields) any { return &f.Counterparty },
	},
	{
		tag: 10, name: "diverted_amount", limit: MaxAmount, kinds: 1 << KindRefund, audience: audienceAudit,
		getPointer: func(f *Fields) any { return &f.DivertedAmount },
	},
	{
		tag: 11, name: "exempt_from_limits", kinds: 1<<KindTransfer | 1<<KindRefund, audience: audiencePayee,
		getPointer: func(f *Fields) any { return &f.IsForced },
	},
	{
		tag: 20, name: "asset", limit: MaxAssetCount - 1, kinds: 1 << KindCreateAccount, audience: audiencePayer,
		getPointer: func(f *Fields) any { return &f.Asset },
	},
	{
		tag: 21, name: "foreign_payee", limit: math.MaxUint64, kinds: paymentKinds | resolutionKinds, audience: audiencePayer,
		getPointer: func(f *Fields) any { return &f.ForeignPayee },
	},
	{
		tag: 22, name: "code", limit: math.MaxUint16, kinds: labelledKinds, audience: audiencePayee,
		getPointer: func(f *Fields) any { return &f.Code },
	},
	{
		tag: 23, name: "external_id", limit: MaxExternalIDBytes, kinds: labelledKinds, audience: audiencePayee,
		getPointer: func(f *Fields) any { return &f.ExternalID },
	},
	{
		tag: 24, name: "code", limit: math.MaxUint16, kinds: 1<<KindCapture | consequenceKinds, audience: audiencePayee,
		getPointer: func(f *Fields) any { return &f.InheritedCode },
	},
	{
		tag: 25, name: "external_id", limit: MaxExternalIDBytes, kinds: 1<<KindCapture | 1<<KindRefund | consequenceKinds, audience: audiencePayee,
		getPointer: func(f *Fields) any { return &f.InheritedExternalID },
	},
	{
		tag: 26, name: "keep_open", kinds: 1 << KindCapture, audience: audiencePayer,
		getPointer: func(f *Fields) any { return &f.KeepOpen },
	},
	{
		tag: 27, name: "up_to", kinds: 1 << KindTransfer, audience: audiencePayer,
		getPointer: func(f *Fields) any { return &f.UpTo },
	},
	{
		tag: 28, name: "shortfall", limit: MaxAmount, kinds: 1 << KindTransfer, audience: audiencePayer,
		getPointer: func(f *Fields) any { return &f.Shortfall },
	},
	{
		tag: 29, name: "closed_payee", limit: math.MaxUint64, kinds: remoteKinds, audience: audiencePayer,
		getPointer: func(f *Fields) any { return &f.ClosedPayee },
	},
	{
		tag: 60, name: "uncounted_limits", limit: 1<<DebitLimitKindCount - 1, kinds: paymentKinds&^(1<<KindCapture) | 1<<KindAdjustHold, audience: audienceAudit,
		getPointer: func(f *Fields) any { return &f.UncountedLimits },
	},
	{
		tag: 110, name: "recovered", kinds: allKinds, audience: audienceAudit,
		getPointer: func(f *Fields) any { return &f.IsRecovered },
	},
	{
		tag: 111, name: "hold_counted", kinds: 1 << KindCapture, audience: audienceAudit,
		getPointer: func(f *Fields) any { return &f.IsHoldCounted },
	},
	{
		tag: 112, name: "lost_payer", kinds: paymentKinds, audience: audienceAudit,
		getPointer: func(f *Fields) any { return &f.HasLostPayer },
	},
	// The remaining rows are those of RemoteMember and EscrowTerms.
	{
		tag: 120, name: "escrow_account", limit: math.MaxUint64, kinds: remoteKinds | 1<<KindCancel, audience: audiencePayee,
		getPointer: func(f *Fields) any { return &f.EscrowAccount },
	},
	{
		tag: 121, name: "stage", limit: uint64(StageFailed), kinds: remoteKinds | 1<<KindCancel, audience: audiencePayee,
		getPointer: func(f *Fields) any { return &f.Stage },
	},
	{
		tag: 122, name: "links_next", kinds: remoteKinds, audience: audiencePayer,
		getPointer: func(f *Fields) any { return &f.LinksNext },
	},
	{
		tag: 123, name: "group_hash", kinds: remoteKinds, audience: audienceAudit,
		getPointer: func(f *Fields) any { return &f.GroupHash },
	},
	{
		tag: 124, name: "deadline", limit: math.MaxUint64, kinds: remoteKinds, audience: audienceAudit,
		getPointer: func(f *Fields) any { return &f.Deadline },
	},
	{
		tag: 125, name: "daily_serial", limit: math.MaxUint64, kinds: remoteKinds | 1<<KindReturnEscrow, audience: audienceAudit,
		getPointer: func(f *Fields) any { return &f.DailySerial },
	},
	{
		tag: 126, name: "monthly_serial", limit: math.MaxUint64, kinds: remoteKinds | 1<<KindReturnEscrow, audience: audienceAudit,
		getPointer: func(f *Fields) any { return &f.MonthlySerial },
	},
}.bindLayouts()

// kindSet has the bit 1<<kind for each member.
type kindSet uint32

const (
	allKinds         kindSet = 1<<KindCount - 1
	paymentKinds     kindSet = 1<<KindTransfer | 1<<KindSplit | 1<<KindHold | 1<<KindCapture | 1<<KindRefund
	remoteKinds      kindSet = 1<<KindTransfer | 1<<KindSplit
	resolutionKinds  kindSet = 1<<KindReleaseOverflow | 1<<KindReturnOverflow
	consequenceKinds kindSet = 1<<KindOverflow | 1<<KindReturnEscrow
	labelledKinds    kindSet = paymentKinds | resolutionKinds | 1<<KindVoid | 1<<KindAdjustHold
)

func (f Fields) appendEncoding(buffer []byte) []byte { return fieldTable.appendEncoding(buffer, &f) }

func (f Fields) validate(kind Kind) error { return fieldTable.validate(&f, kind) }

// HasFields reports whether a tagged field is set.
func (d *Details) HasFields() bool {
	return d.RequestFields != RequestFields{} || d.Resolved.ResolvedFields != ResolvedFields{}
}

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
