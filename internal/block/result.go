package block

// Result is the recorded outcome of an operation. Every value but ResultOK is a rejection, which
// changes no state and still uses up the operation's Key.
type Result uint8

// The values are part of the block format.
const (
	ResultOK Result = iota
	// ResultInsufficientFunds means that the amount exceeds the payer's balance less its holds.
	ResultInsufficientFunds
	// ResultFrozen means that the payer is frozen.
	ResultFrozen
	// ResultExpired means that the block's timestamp is at or after Details.ExpiresAt.
	ResultExpired
	// ResultCancelled is the result of every KindCancel.
	ResultCancelled
	// ResultHoldNotOpen means that Details.Target never was a hold, has ended, or is past its expiry.
	ResultHoldNotOpen
	// ResultExceedsHold means that a capture's amount exceeds the hold's. The hold stays open.
	ResultExceedsHold
	// ResultPaymentNotFound means that Details.Target paid nothing to the refund's payer.
	ResultPaymentNotFound
	// ResultExceedsPayment means that the refunds would total more than was paid.
	ResultExceedsPayment
	resultCount
)

var resultNames = [resultCount]string{
	"ok", "insufficient_funds", "account_frozen", "expired", "cancelled", "hold_not_open",
	"exceeds_hold", "payment_not_found", "exceeds_payment",
}

func (r Result) String() string { return resultNames[r] }
