// Package wallet is an executable model of the wallet rules: assets, limit profiles, holds, overflow accounts and linked
// groups across shards. It shares no code with the ledger. Tests of internal/ledger/state compare the two.
//
// A Shard has the rules. A World runs several shards under a chain, with unordered blocks, a clock and a restore. An observer
// checks each ordered block from its statement entries alone. Explore visits every interleaving of a Scenario, and Simulate one.
//
// The model leaves out weights, proofs, freezes, overdrafts, closures, late debits and integer overflow. A block has one input,
// which allows the most interleavings. journal/wallet-model.md has the results.
package wallet

import "fmt"

// AccountID shows an account's shard and asset, as a real ID does. Ordinary accounts have an Index from 1.
type AccountID struct{ Shard, Asset, Index int }

// Each shard has two system accounts for each asset. They exist from the start.
const (
	OverflowIndex = -1
	EscrowIndex   = -2
)

func (id AccountID) isSystem() bool { return id.Index < 0 }

func (id AccountID) getOverflowAccount() AccountID {
	return AccountID{id.Shard, id.Asset, OverflowIndex}
}

// Account is the state of one account. A negative Balance is a debt.
type Account struct {
	Balance, Held int
	Code          int
	// IsTreasury exempts the account from profiles, and lets it go into debt.
	IsTreasury bool
	// Limits override those of the profile, one by one.
	Limits Limits
	// Counters has an element for each LimitKind but MaxBalance.
	Counters [MaxBalance]Counter
}

// Key is an operation's identity for ever.
type Key struct {
	From AccountID
	ID   int
}

// Kind selects what an Operation does.
type Kind uint8

// The comments name the fields that a kind uses besides Key.
const (
	Transfer        Kind = iota // Legs, Refunder, Force
	Refund                      // Target; Legs[0] pays Target.From
	OpenHold                    // Legs[0], ExpiresAt
	AdjustHold                  // Target, Amount as the new total
	Capture                     // Target, Amount, KeepOpen
	Void                        // Target
	ReleaseOverflow             // Target; Legs[0] has the payment's payee; From is that payee's overflow account
	ReturnOverflow              // as ReleaseOverflow
	Cancel
	SetCode   // Code
	SetLimits // Limits, which replace all of the account's own
)

var kindNames = [...]string{"transfer", "refund", "hold", "adjust", "capture", "void", "release", "return", "cancel", "set code", "set limits"}

// Leg is one payment of an operation. An unused one is zero.
type Leg struct {
	To     AccountID
	Amount int
}

// Operation is one member of a Request.
type Operation struct {
	Key
	Kind            Kind
	Legs            [2]Leg
	Target          Key
	Refunder        AccountID
	Amount          int
	ExpiresAt       int
	Code            int
	Limits          Limits
	Force, KeepOpen bool
}

func (o Operation) String() string {
	return fmt.Sprintf("%s %d of %v", kindNames[o.Kind], o.ID, o.From)
}

func (o *Operation) sumLegs() int { return o.Legs[0].Amount + o.Legs[1].Amount }

// Request is one operation, or a linked group. A member on another shard than the first is remote, and must be a Transfer.
type Request []Operation

// getCoordinator returns the shard that decides the request.
func (r Request) getCoordinator() int { return r[0].From.Shard }

func (r Request) isRemote(member *Operation) bool { return member.From.Shard != r.getCoordinator() }

// Result is the recorded outcome of an operation.
type Result uint8

// Every value but OK and Escrowed is a rejection.
const (
	OK Result = iota
	// Escrowed is the record of a remote member on its own shard. Its status is that of its escrow: see GetStatus.
	Escrowed
	Cancelled
	InsufficientFunds
	ExceedsDebitLimit
	ExceedsCreditLimit
	AssetMismatch
	SystemAccount
	HoldNotOpen
	ExceedsHold
	ExceedsPayment
	LinkedOperationFailed
	// ResultCount is the number of values.
	ResultCount
)

// Record is what the ID index has for a Key.
type Record struct {
	Result Result
	// RequestHash covers every member of the request.
	RequestHash uint64
}

// CreditKind selects the limits that a credit faces.
type CreditKind uint8

const (
	// OrdinaryCredit faces all incoming limits.
	OrdinaryCredit CreditKind = iota
	// ForcedCredit faces none, and counts against none.
	ForcedCredit
	// EscrowCredit goes to an escrow account.
	EscrowCredit
	// EscrowReturn faces only MaxBalance, and releases what the member had counted.
	EscrowReturn
)

// Credit is money on its way to an account. It cannot fail.
type Credit struct {
	// Key is that of the operation that paid. A payout from escrow has the remote member's.
	Key    Key
	Kind   CreditKind
	To     AccountID
	Amount int
	// Refundable is what the payee may refund if nothing is diverted.
	Refundable int
	// IsReturnable says whether a diverted part may go back to the payer.
	IsReturnable bool

	// Counted is set in an EscrowCredit and an EscrowReturn, and the others in an EscrowCredit.
	Counted     CountedDebit
	GroupKey    Key
	RequestHash uint64
	Deadline    int
}

// EntryKind selects the meaning of an Entry.
type EntryKind uint8

// The first four change Account's balance.
const (
	EntryDebit          EntryKind = iota // counts against the debit limits
	EntryUncountedDebit                  // a forced debit or a capture
	EntryCredit
	EntryDiversion      // follows the EntryCredit that caused it
	EntryReservation    // a new hold, or its increase
	EntryRelease        // the unused part of the hold or the returned escrow Key
	EntryPayment        // Key has paid its payees for good
	EntryRepayment      // part of the payment Key goes back to its payer
	EntryLimitRemoved   // Amount is the LimitKind
	EntryLimitRejection // a single operation was rejected with ExceedsDebitLimit
	// EntryKindCount is the number of values.
	EntryKindCount
)

// Entry is one effect of a block, as a statement would show it.
type Entry struct {
	Kind       EntryKind
	Key        Key
	Account    AccountID
	Amount     int
	CreditKind CreditKind
}
