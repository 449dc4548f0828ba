package block

// Result is the recorded outcome of an operation. Every value but ResultOK is a rejection, which
// changes no state and still uses up the operation's Key.
type Result uint8

// The values are part of the block format.
const (
	ResultOK Result = iota
	// ResultInsufficientFunds means that the amount exceeds the payer's balance less its holds, plus
	// its overdraft limit.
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
	// ResultPaymentNotFound means that Details.Target paid nothing refundable to the refund's payer.
	ResultPaymentNotFound
	// ResultExceedsPayment means that the refunds would total more than the payee has kept, or that a release or a return
	// exceeds what remains diverted and may go that way.
	ResultExceedsPayment
	// ResultExceedsDebitLimit means that the payer's debits of this day or month would exceed its limit.
	ResultExceedsDebitLimit
	// ResultExceedsDebtLimit means that the shard's accounts would owe more than Body.DebtLimit.
	ResultExceedsDebtLimit
	// ResultLinkedOperationFailed means that another operation of the same Link did not succeed.
	ResultLinkedOperationFailed
	// ResultAccountClosed means that From is closed.
	ResultAccountClosed
	// ResultAccountNotEmpty means that the account to close has a balance, a debt or an open hold.
	ResultAccountNotEmpty
	// ResultUnknownPayee means that the leader found no account with the ID ResolvedFields.UnknownPayee. It needs Format5.
	ResultUnknownPayee
	// ResultExcessRepayment means that a forced payment exceeds the debt of its payee, a closed account of the same shard. It
	// needs Format5.
	ResultExcessRepayment
	// ResultAssetMismatch means that a payee has another asset than the payer. It needs Format5.
	ResultAssetMismatch
	// ResultAccountRangeFull means that the shard has AssetID.GetMaxAccountCount accounts of the new account's asset. It needs Format5.
	ResultAccountRangeFull
	// ResultExceedsCreditLimit means that a release exceeds an incoming limit of its payee. It needs Format5.
	ResultExceedsCreditLimit
	// ResultCount is the number of values.
	ResultCount
)

var resultNames = [ResultCount]string{
	"ok", "insufficient_funds", "account_frozen", "expired", "cancelled", "hold_not_open",
	"exceeds_hold", "payment_not_found", "exceeds_payment", "exceeds_debit_limit", "exceeds_debt_limit",
	"linked_operation_failed", "account_closed", "account_not_empty", "unknown_account", "account_closed",
	"asset_mismatch", "account_range_full",
	"exceeds_credit_limit",
}

func (r Result) String() string { return resultNames[r] }

// DependsOnOtherShards reports whether a block of another shard, by a credit or a new account, can remove the cause of r.
func (r Result) DependsOnOtherShards() bool {
	return r == ResultInsufficientFunds || r == ResultExceedsDebtLimit || r == ResultAccountNotEmpty ||
		r == ResultPaymentNotFound || r == ResultUnknownPayee
}
