// Package receipt defines what a node answers about an operation.
package receipt

import (
	"cmp"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// Status is the state of an operation. docs/api.md gives the meaning of each.
type Status uint8

// The values are part of the peer protocol.
const (
	StatusUnknown Status = iota
	StatusAccepted
	StatusRejectionPending
	StatusFinal
	StatusRejected
	StatusDropped
	StatusRefused
	StatusNotFound
	statusCount
)

var statusNames = [statusCount]string{
	"unknown", "accepted", "rejection_pending", "final", "rejected", "dropped", "refused", "not_found",
}

func (s Status) String() string { return statusNames[s] }

// IsPending reports whether the operation was executed and is not yet ordered.
func (s Status) IsPending() bool { return s == StatusAccepted || s == StatusRejectionPending }

// IsOrdered reports whether the operation's outcome is permanent.
func (s Status) IsOrdered() bool { return s == StatusFinal || s == StatusRejected }

// Refusal is the reason for StatusRefused.
type Refusal uint8

// The values are part of the peer protocol.
const (
	RefusalNone Refusal = iota
	// RefusalInvalid means that the operation fails block.Operation.Validate.
	RefusalInvalid
	// RefusalConflict means that another request has used the operation's key.
	RefusalConflict
	// RefusalUnknownAccount means that Receipt.Account does not exist. From cluster version 5 on, that is never a payee.
	RefusalUnknownAccount
	// RefusalTreasury means that the payer is a treasury account and Options.Admin is not set.
	RefusalTreasury
	// RefusalPermissionDenied means that the caller's token does not cover the operation.
	RefusalPermissionDenied
	// RefusalAccountClosed means that the payee Receipt.Account is closed.
	RefusalAccountClosed
	// RefusalLinked means that another member of the operation's group was refused for good. If Receipt.Account is set, that
	// is an unknown payer, and the group may instead be an earlier one with the operation's payer.
	RefusalLinked
	// refusalArchived comes only from the previous release, which could not read a block. DecodeUpdates replaces it.
	refusalArchived
	// RefusalOverloaded means that the shard's backlog is at its limit.
	RefusalOverloaded
	// RefusalInboxFull means that the inbox of the shard of Receipt.Account is at its limit.
	RefusalInboxFull
	// RefusalDiskFull means that the shard's replicas are short of disk space.
	RefusalDiskFull
	// RefusalUnavailable means that the shard has no leader, the chain has no majority, or the outcome depends on the
	// lead of ledger time.
	RefusalUnavailable
	// RefusalNUL means that the reference of a new operation has a NUL. It needs cluster version 5.
	RefusalNUL
	// RefusalPartlyLost means that the operation, its linked group or the payment that it refunds has run in a lost block, and that
	// only some of those credits may have survived.
	RefusalPartlyLost
	// RefusalCount is the number of values.
	RefusalCount
)

var refusalNames = [RefusalCount]string{
	"", "invalid", "conflict", "unknown_account", "treasury_requires_admin", "permission_denied", "account_closed",
	"linked_operation_failed", "", "overloaded", "inbox_full", "disk_full", "unavailable", "invalid", "partly_lost",
}

func (r Refusal) String() string { return refusalNames[r] }

// IsTemporary reports whether the same request may succeed later. Such a receipt has a RetryAfter.
func (r Refusal) IsTemporary() bool { return r >= RefusalOverloaded && r <= RefusalUnavailable }

// IsDenial reports whether the refusal concerns the caller's token, so that another caller may run the same request.
func (r Refusal) IsDenial() bool { return r == RefusalTreasury || r == RefusalPermissionDenied }

// FindDenial returns why a caller with Options.Admin isAdmin and Options.TreasuryOnly isTreasuryOnly may not submit operation, if it
// may not. isTreasury describes the operation's account.
func FindDenial(operation *block.Operation, isTreasury, isAdmin, isTreasuryOnly bool) Refusal {
	switch {
	case isTreasury && !isAdmin:
		return RefusalTreasury
	case !isTreasury && isTreasuryOnly && (operation.Kind <= block.KindCancel || operation.Kind == block.KindAdjustHold) && !operation.GetDetails().Force:
		return RefusalPermissionDenied
	}
	return RefusalNone
}

// retryAfter is two block intervals: a backlog that drains at all has room again by then.
const retryAfter = 500 * time.Millisecond

// Receipt is the answer about one operation.
type Receipt struct {
	Status Status
	// Result is the outcome of execution, for a pending or ordered status.
	Result  block.Result
	Refusal Refusal
	// HoldEnding is set in a lookup of a hold that has ended for good: KindCapture, KindVoid or
	// KindExpireHold. It is 0 otherwise.
	HoldEnding block.Kind
	// IsEscrow means that the operation has only moved its amount to the escrow account Account, whose shard decides the outcome.
	// A node gives its callers such a receipt only with StatusUnknown, and only if that shard has found the escrow open.
	IsEscrow bool
	// HasAmount is set for a successful transfer with UpTo, which has paid Amount. A recovered transfer may be one.
	HasAmount bool
	Shard     block.ShardID
	// Epoch and Number identify the block, for a pending or ordered status.
	Epoch  block.Epoch
	Number block.Number
	// Height is set for an ordered status.
	Height block.Height
	// HoldEndingHeight is a height that includes HoldEnding, or 0 before cluster version 4. EncodeUpdates leaves it out.
	HoldEndingHeight block.Height
	// AsOfHeight is a height at which a read shows the cause of a rejection or a shortfall. A pending receipt has it only if its block does.
	AsOfHeight block.OptionalHeight
	// Account is the new account of a final creation, or the account that a refusal or a rejection is about.
	Account    block.AccountID
	RetryAfter time.Duration
	Amount     uint64
}

// NewPending returns the receipt of an operation that was executed in the given block. It includes a new
// account's ID, which the router withholds from the caller until the block is ordered.
func NewPending(executed *block.Operation, shard block.ShardID, epoch block.Epoch, number block.Number) Receipt {
	pending := Receipt{Status: StatusAccepted, Result: executed.Result, Shard: shard, Epoch: epoch, Number: number}
	if executed.Result != block.ResultOK {
		resolved := &executed.GetDetails().Resolved
		pending.Status, pending.AsOfHeight, pending.Account = StatusRejectionPending, resolved.AsOfHeight, cmp.Or(resolved.UnknownPayee, resolved.ForeignPayee, resolved.ClosedPayee)
		if executed.Result == block.ResultExcessRepayment {
			pending.Account = executed.To
		}
	} else if executed.Kind == block.KindCreateAccount {
		pending.Account = executed.GetDetails().Resolved.Account
	} else if executed.GetStage() == block.StageEscrow {
		pending.IsEscrow, pending.Account = true, executed.Details.EscrowAccount
	} else if details := executed.Details; details != nil && (details.UpTo || executed.IsRecovered() && executed.Kind == block.KindTransfer) {
		pending.HasAmount, pending.Amount, pending.AsOfHeight = true, executed.GetPaidAmount(), details.Resolved.AsOfHeight
	}
	return pending
}

// NewRefused returns a refusal, with a retry hint if it is temporary.
func NewRefused(shard block.ShardID, refusal Refusal) Receipt {
	refused := Receipt{Status: StatusRefused, Refusal: refusal, Shard: shard}
	if refusal.IsTemporary() {
		refused.RetryAfter = retryAfter
	}
	return refused
}

// ToUndecided returns what a caller is told about an operation with the receipt r, which IsEscrow, until its coordinator answers.
// The result names no escrow, since only the coordinator knows whether that is still open.
func (r *Receipt) ToUndecided() Receipt { return Receipt{Status: StatusUnknown, Shard: r.Shard} }

// IsHoldWithUnknownEnding reports whether r is a lookup's answer about a final hold that may have ended. Such a receipt is
// that of the hold with StatusUnknown, so that no reader takes the hold for open.
func (r *Receipt) IsHoldWithUnknownEnding() bool { return r.Status == StatusUnknown && r.Height != 0 }

// MarkOrdered turns a pending receipt into the outcome of its block, which was ordered at height.
func (r *Receipt) MarkOrdered(height block.Height) {
	r.Status, r.Height = StatusFinal, height
	if r.Result != block.ResultOK {
		r.Status = StatusRejected
		r.AsOfHeight = cmp.Or(r.AsOfHeight, r.deriveAsOfHeight())
	}
}

// deriveAsOfHeight returns the AsOfHeight of an operation whose block records none. If its cause depends on other shards, that
// block precedes block.Format5, and no height need show the cause.
func (r *Receipt) deriveAsOfHeight() block.OptionalHeight {
	if r.Status != StatusRejected || r.Result.DependsOnOtherShards() {
		return 0
	}
	return block.NewOptionalHeight(r.Height)
}

// BlocksPayer reports whether r refuses an operation of payer for a cause that can lapse, so that a resend may run it. The
// payer's later operations in the same call must then not run, or the resend would run after them.
func (r *Receipt) BlocksPayer(payer block.AccountID) bool {
	return r.Refusal.IsTemporary() || r.GetUnknownPayer(payer) != 0
}

// GetUnknownPayer returns the payer for whose absence r refuses an operation of payer, or 0. It may be a linked operation's.
func (r *Receipt) GetUnknownPayer(payer block.AccountID) block.AccountID {
	if r.Refusal == RefusalLinked || r.Refusal == RefusalUnknownAccount && r.Account == payer {
		return r.Account
	}
	return 0
}

// MayShowClosure is a cheap condition for a result of GetClosedAccount other than 0.
func (r *Receipt) MayShowClosure() bool {
	return r.Status == StatusRejected || r.Refusal == RefusalAccountClosed
}

// GetClosedAccount returns the account for whose closure r rejects or refuses an operation of payer, or 0.
func (r *Receipt) GetClosedAccount(payer block.AccountID) block.AccountID {
	switch {
	case !r.MayShowClosure():
		return 0
	case r.Result == block.ResultAccountClosed:
		return payer
	case r.Refusal == RefusalAccountClosed, r.Result == block.ResultExcessRepayment, r.Result == block.ResultLinkedOperationFailed:
		return r.Account
	}
	return 0
}

// Wait selects the receipt with which a submission ends.
type Wait uint8

const (
	// WaitFinal ends with the ordered outcome, and resends an operation that was dropped.
	WaitFinal Wait = iota
	// WaitAccepted ends with the first answer.
	WaitAccepted
	// WaitOutcome reports the pending receipt, and ends with the ordered outcome or StatusDropped.
	WaitOutcome
)

// Options control one submission.
type Options struct {
	Wait    Wait
	Timeout time.Duration
	// Caller is the name of the submitting token. Shards share their capacity between callers.
	Caller string
	// Context, once it has an error, ends the submission as its timeout would. It may be nil. It is polled and must not block.
	Context interface{ Err() error }
	// CheckFence, if not nil, is called before each forward, and must not block. Nothing is forwarded while isHeld, and
	// isFenced ends the submission as Context does.
	CheckFence func() (isHeld, isFenced bool)
	// Admin permits operations on treasury accounts.
	Admin bool
	// TreasuryOnly permits no payment from another account, unless it is forced.
	TreasuryOnly bool
	// Stream is nil, or the *linking.Stream whose earlier submissions precede this one in each payer's order.
	Stream any
}

// Update is a receipt for the operation at Index of a submission. Only WaitOutcome produces updates
// without Last.
type Update struct {
	Index int
	Last  bool
	Receipt
}

// Lookup asks about one key. Epoch, if not 0, is that of a pending receipt for the key.
type Lookup struct {
	Key   block.Key
	Epoch block.Epoch
}
