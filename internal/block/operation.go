package block

import "slices"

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
	// KindCapture ends the hold Details.Target: it pays Amount (0 for all) and releases the rest.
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
	// KindUnfreeze ends a freeze.
	KindUnfreeze
	// KindCreateAccount appends an empty account to Details.Shard. From is 0.
	KindCreateAccount
	kindCount
)

var kindNames = [kindCount]string{
	"transfer", "split", "hold", "capture", "void", "expire_hold", "refund", "cancel", "freeze",
	"unfreeze", "create_account",
}

func (k Kind) String() string { return kindNames[k] }

// Leg is one credit of a split payment.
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
}

// Details holds the fields that a plain transfer does not need.
type Details struct {
	// ExpiresAt, if not 0, is the ledger time from which the operation is rejected instead of
	// executed. A hold also ends at that time.
	ExpiresAt Timestamp
	Legs      []Leg
	// Target is the hold that the operation ends, or the payment that it refunds.
	Target Key
	// Shard and Treasury describe a new account.
	Shard    ShardID
	Treasury bool

	Resolved Resolved
}

// Resolved holds the values that the shard determines. They are zero in a request.
type Resolved struct {
	// Account is a new account's ID, or the payee of the hold that was ended.
	Account AccountID
	// HoldSlot is the slot of the hold that was opened or found, counted from 1.
	HoldSlot uint64
	// HoldAmount is the amount that the ended hold had reserved.
	HoldAmount uint64
	// PaidAmount is what Target paid to a refund's payer, and RefundedAmount what that account had
	// refunded of it before. Both come from the ID index, which no state root covers.
	PaidAmount     uint64
	RefundedAmount uint64
}

var zeroDetails Details

// GetDetails returns Details, or a shared zero value that must not be modified.
func (o *Operation) GetDetails() *Details {
	if o.Details == nil {
		return &zeroDetails
	}
	return o.Details
}

// Key returns the operation's identity.
func (o *Operation) Key() Key { return Key{From: o.From, ID: o.ID} }

// Shard returns the shard that executes the operation.
func (o *Operation) Shard(shardCount int) ShardID {
	if o.Kind == KindCreateAccount {
		return o.GetDetails().Shard
	}
	return o.From.Shard(shardCount)
}

// Weight returns the proof capacity that the operation uses: 1, or the number of a split's legs.
func (o *Operation) Weight() int { return max(1, len(o.GetDetails().Legs)) }

// IsSameRequest reports whether the two operations agree in every field that a caller sets.
func (o *Operation) IsSameRequest(other *Operation) bool {
	return o.Kind == other.Kind && o.Key() == other.Key() && o.To == other.To && o.Amount == other.Amount &&
		o.Reference == other.Reference && o.GetDetails().isSameRequest(other.GetDetails())
}

func (d *Details) isSameRequest(other *Details) bool {
	return d.ExpiresAt == other.ExpiresAt && d.Target == other.Target && d.Shard == other.Shard &&
		d.Treasury == other.Treasury && slices.Equal(d.Legs, other.Legs)
}

// VisitPayments calls visit for each amount that the executed operation moved out of From.
func (o *Operation) VisitPayments(visit func(to AccountID, amount uint64)) {
	if o.Result != ResultOK {
		return
	}
	switch o.Kind {
	case KindTransfer, KindRefund:
		visit(o.To, o.Amount)
	case KindSplit:
		for _, leg := range o.GetDetails().Legs {
			visit(leg.To, leg.Amount)
		}
	case KindCapture:
		resolved := &o.GetDetails().Resolved
		if o.Amount == 0 {
			visit(resolved.Account, resolved.HoldAmount)
		} else {
			visit(resolved.Account, o.Amount)
		}
	default:
	}
}

// NewCredit returns the message that carries one of the operation's payments to another shard.
func (o *Operation) NewCredit(to AccountID, amount uint64) Credit {
	return Credit{ID: o.ID, From: o.From, To: to, Amount: amount, Reference: o.Reference, Kind: o.Kind}
}
