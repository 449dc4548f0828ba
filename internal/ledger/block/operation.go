package block

import (
	"cmp"
	"slices"
)

// Kind selects what an Operation does. Every condition is decided on the shard of From.
type Kind uint8

// The values are part of the block format.
const (
	// KindTransfer moves Amount from From to To.
	KindTransfer Kind = iota
	// KindSplit moves Amount, the sum of Details.Legs, from From to the legs' accounts.
	KindSplit
	// KindHold reserves Amount of From's balance for To, until Details.ExpiresAt if that is set.
	KindHold
	// KindCapture pays Amount (0 for all) of the hold Details.Target to the hold's payee, or to Details.Legs. It releases
	// the rest, unless RequestFields.KeepOpen is set.
	KindCapture
	// KindVoid ends the hold Details.Target and releases all of it.
	KindVoid
	// KindExpireHold is the leader's own KindVoid of a hold past its expiry. Its ID is zero and it has
	// no identity of its own.
	KindExpireHold
	// KindRefund returns Amount of the payment Details.Target from From to To, the original payer.
	KindRefund
	// KindCancel uses up its Key, so that no other operation with that Key can run.
	KindCancel
	// KindFreeze blocks the debits of From: transfers, splits, refunds, new holds and captures. Its
	// open holds stay open, and can be voided or expire.
	KindFreeze
	// KindUnfreeze ends the freeze with RequestFields.FreezeCause. From stays frozen while it has another.
	KindUnfreeze
	// KindCreateAccount appends an empty account to Details.Shard. From is 0.
	KindCreateAccount
	// KindSetLimits applies Details.GetLimitChanges and the overdraft in Details.Limits to From.
	KindSetLimits
	// KindCloseAccount closes From, which must be empty. Only a forced debit can then take money out of it.
	KindCloseAccount
	// KindReserveReference makes Reference name one account in the whole ledger: To, or else the one that is
	// created on Details.ReservedShard. It changes no state. It runs on Details.Shard with From 0; that shard
	// and the ID derive from Reference, so a second reservation is a duplicate of the first.
	KindReserveReference
	// KindSetCode gives From the code RequestFields.AccountCode. It needs Format5.
	KindSetCode
	// KindOverflow records that Amount of a credit to From has exceeded an incoming limit, and moved to the overflow account To.
	// Like KindExpireHold it has no identity. diversions.go has the other fields of these three kinds, which need Format5.
	KindOverflow
	// KindReleaseOverflow pays Amount of what remains diverted to the payment's payee, within that one's incoming limits.
	KindReleaseOverflow
	// KindReturnOverflow pays it to the payment's payer.
	KindReturnOverflow
	// KindEscrow is that of the credit of a member in StageEscrow. No operation has it. escrow.go describes these two kinds, which need Format5.
	KindEscrow
	// KindReturnEscrow records that the escrow of the rejected member Details.Target goes back from the escrow account From to its
	// payer To. It has no identity.
	KindReturnEscrow
	// KindAdjustHold makes the hold Details.Target reserve Amount. It needs Format5.
	KindAdjustHold
	// KindCount is the number of values.
	KindCount
)

var kindNames = [KindCount]string{
	"transfer", "split", "hold", "capture", "void", "expire_hold", "refund", "cancel", "freeze",
	"unfreeze", "create_account", "set_limits", "close_account", "reserve_reference", "set_code",
	"overflow", "release_overflow", "return_overflow", "escrow", "return_escrow", "adjust_hold",
}

func (k Kind) String() string { return kindNames[k] }

// HasPayer reports whether an operation of this kind has a From.
func (k Kind) HasPayer() bool { return k != KindCreateAccount && k != KindReserveReference }

// HasID reports whether an operation of this kind is a request, and not the ledger's own.
func (k Kind) HasID() bool { return k != KindExpireHold && k != KindOverflow && k != KindReturnEscrow }

// NamesHold reports whether the Target of an operation of this kind is a hold.
func (k Kind) NamesHold() bool { return k.UsesHold() || k == KindExpireHold }

// UsesHold reports whether an operation of this kind is a request that needs an open hold.
func (k Kind) UsesHold() bool { return k == KindCapture || k == KindVoid || k == KindAdjustHold }

// NamesPayment reports whether the Target of an operation of this kind has the ID of a payment.
func (k Kind) NamesPayment() bool {
	return k == KindRefund || k.ConcernsDiversion() || k == KindReturnEscrow
}

// SpendsFunds reports whether an operation of this kind may lower what its payer has available.
func (k Kind) SpendsFunds() bool {
	return k == KindTransfer || k == KindSplit || k == KindHold || k == KindRefund || k == KindAdjustHold
}

// Leg is one credit of a split or a capture.
type Leg struct {
	To     AccountID
	Amount uint64
}

// Operation is a request and, once executed, its outcome. Fields that its Kind does not use are zero.
type Operation struct {
	ID        OperationID
	From      AccountID
	To        AccountID
	Amount    uint64
	Reference string
	// Details is nil for a plain transfer. Nil and a zero value mean the same.
	Details *Details
	Kind    Kind
	Result  Result
	// Caller is not part of the request: a resend by another token has the first one's outcome.
	Caller CallerID
}

// Details holds the fields that a plain transfer does not need.
type Details struct {
	// ExpiresAt, if not 0, is the ledger time from which the operation is rejected instead of
	// executed. A hold also ends at that time.
	ExpiresAt Timestamp
	Legs      []Leg
	// Target is the hold that the operation changes or ends, the payment that it refunds, or a diversion.
	Target Key
	// Shard and Treasury describe a new account.
	Shard    ShardID
	Treasury bool
	Extension
	RequestFields

	Resolved Resolved
}

// Extension holds the request fields that Format3 added.
type Extension struct {
	// Refunder, if not 0, is the one leg's payee that may refund the whole payment. The others may refund nothing.
	Refunder AccountID
	Limits   LimitChange
	// ReservedShard is the shard of the account that a reserved reference names.
	ReservedShard ShardID
	Link          Link
	// Force debits past a freeze, a closure, the limits and a zero balance. A capture, which then needs Format5, only passes a freeze.
	Force bool
	// UsesUniqueID tells which ID the creation of a reserved reference has: see package reference. A reservation sets it, and so
	// does a creation without unique that has the other ID. It is no part of the request, and needs Format4.
	UsesUniqueID bool
}

// Resolved holds the values that the shard determines. They are zero in a request.
type Resolved struct {
	// Account is a new account's ID, or the payee of the hold that was found.
	Account AccountID
	// HoldSlot is the slot of the hold that was opened or found, counted from 1.
	HoldSlot uint64
	// HoldAmount is the amount that this hold had reserved before the operation.
	HoldAmount uint64
	// PaidAmount is what Target paid to a refund's payer, and RefundedAmount what that account had
	// refunded of it before. Both come from the ID index, which no state root covers.
	PaidAmount     uint64
	RefundedAmount uint64
	// HoldReference is the reference of the hold that a capture without one of its own has ended. It comes
	// from the ID index too, and the hold's record has a digest of it.
	HoldReference string
	// SendsTarget makes the credits name Target. It is false before Format3.
	SendsTarget bool

	ResolvedFields
}

var zeroDetails Details

// GetDetails returns Details, or a shared zero value that must not be modified.
func (o *Operation) GetDetails() *Details {
	if o.Details == nil {
		return &zeroDetails
	}
	return o.Details
}

// HasPayee reports whether the request names id as To or as the account of a leg.
func (o *Operation) HasPayee(id AccountID) bool {
	return o.To == id || o.Details != nil && o.findLeg(id) >= 0
}

// NeedsFormat5 reports whether no block of an earlier format can have the request.
func (o *Operation) NeedsFormat5() bool {
	return o.Kind >= KindSetCode || len(o.Reference) > MaxShortReferenceBytes ||
		o.Details != nil && (o.Details.RequestFields != RequestFields{} || o.Kind == KindCapture && o.Details.Force)
}

// Key returns the operation's identity.
func (o *Operation) Key() Key { return Key{From: o.From, ID: o.ID} }

// Shard returns the shard that executes the operation.
func (o *Operation) Shard(shardCount int) ShardID {
	if !o.Kind.HasPayer() {
		return o.GetDetails().Shard
	}
	if o.GetStage() >= StagePayout {
		return o.Details.EscrowAccount.Shard(shardCount)
	}
	return o.From.Shard(shardCount)
}

// Weight returns the proof capacity that the operation uses: 1, or the number of a split's legs.
func (o *Operation) Weight() int { return max(1, len(o.GetDetails().Legs)) }

// GetReference returns the text that statements show: the operation's own, or that of a captured hold.
func (o *Operation) GetReference() string {
	if o.Details == nil {
		return o.Reference
	}
	return cmp.Or(o.Reference, o.Details.Resolved.HoldReference)
}

// IsSameRequest reports whether the two operations agree in every field that a caller sets. Reservations of
// one reference, in any Unicode form, always do, since the first one decides.
func (o *Operation) IsSameRequest(other *Operation) bool {
	if o.Kind != other.Kind || o.Key() != other.Key() {
		return false
	}
	details, otherDetails := o.GetDetails(), other.GetDetails()
	return o.Kind == KindReserveReference || o.Reference == other.Reference && o.To == other.To && o.Amount == other.Amount &&
		details.hasSameBaseFields(otherDetails) && details.getRequestFields() == otherDetails.getRequestFields() &&
		details.RequestFields == otherDetails.RequestFields
}

func (d *Details) hasSameBaseFields(other *Details) bool {
	return d.ExpiresAt == other.ExpiresAt && d.Target == other.Target && d.Shard == other.Shard &&
		d.Treasury == other.Treasury && slices.Equal(d.Legs, other.Legs)
}

// getRequestFields reduces Link to the one bit of it that a caller sets, and clears UsesUniqueID, which a node sets.
func (e Extension) getRequestFields() Extension {
	hasNext := e.Link.HasNext()
	e.Link, e.UsesUniqueID = (Link{}), false
	if hasNext {
		e.Link.Count = 2
	}
	return e
}

// VisitPayments calls visit for each amount that the executed operation moved out of GetDebitedAccount.
func (o *Operation) VisitPayments(visit func(to AccountID, amount uint64)) {
	if o.Result != ResultOK {
		return
	}
	if o.GetStage() == StageEscrow {
		visit(o.Details.EscrowAccount, o.Amount)
		return
	}
	switch o.Kind {
	case KindTransfer, KindRefund, KindOverflow, KindReleaseOverflow, KindReturnOverflow, KindReturnEscrow:
		if amount := o.GetPaidAmount(); amount != 0 {
			visit(o.To, amount)
		}
	case KindSplit, KindCapture:
		details := o.GetDetails()
		for _, leg := range details.Legs {
			visit(leg.To, leg.Amount)
		}
		if len(details.Legs) == 0 {
			visit(details.Resolved.Account, cmp.Or(o.Amount, details.Resolved.HoldAmount))
		}
	default:
	}
}

// NewCredit returns the message that carries one of the operation's payments to another shard.
func (o *Operation) NewCredit(to AccountID, amount uint64) Credit {
	credit := Credit{ID: o.ID, From: o.From, To: to, Amount: amount, Reference: o.Reference, Kind: o.Kind}
	if details := o.Details; details != nil {
		if details.Stage == StageEscrow || o.Kind == KindReturnEscrow {
			return o.newEscrowCredit(to, amount)
		}
		credit.Reference = o.GetReference()
		added := CreditDetails{Fields: details.selectFields(audiencePayee)}
		if details.Resolved.SendsTarget {
			added.TargetID = details.Target.ID
		}
		added.HasRefunder = details.Refunder != 0
		if to == details.Refunder {
			added.RefundableAmount = cmp.Or(details.Resolved.PaidAmount, o.Amount) // See AppendRecovered.
		}
		credit.SetDetails(added)
	}
	return credit
}
