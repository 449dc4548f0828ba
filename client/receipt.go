package client

import (
	"fmt"
	"strings"
	"time"

	"github.com/google/uuid"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
)

// Status is the state of an operation. Only StatusFinal and StatusRejected end an ID. After any other
// status, paying again under a new ID can pay twice.
type Status = pollardv1.Status

// See pollardv1.Status for the meaning of each.
const (
	StatusUnknown          = pollardv1.Status_STATUS_UNKNOWN
	StatusAccepted         = pollardv1.Status_STATUS_ACCEPTED
	StatusRejectionPending = pollardv1.Status_STATUS_REJECTION_PENDING
	StatusFinal            = pollardv1.Status_STATUS_FINAL
	StatusRejected         = pollardv1.Status_STATUS_REJECTED
	StatusDropped          = pollardv1.Status_STATUS_DROPPED
	StatusRefused          = pollardv1.Status_STATUS_REFUSED
	StatusNotFound         = pollardv1.Status_STATUS_NOT_FOUND
)

// NewID returns a time-ordered UUID (version 7), the cheapest kind for the ledger to index.
func NewID() uuid.UUID { return uuid.Must(uuid.NewV7()) }

// Key identifies an operation.
type Key struct {
	ID   uuid.UUID
	From uint64
	// Epoch is that of a pending receipt, or 0. With it, a lookup reports an operation that a failover
	// discarded as StatusDropped instead of StatusNotFound.
	Epoch uint64
}

func (k Key) encode() *pollardv1.TransferKey {
	return &pollardv1.TransferKey{Id: k.ID.String(), From: k.From, Epoch: k.Epoch}
}

// Receipt is the answer about one operation.
type Receipt struct {
	ID     uuid.UUID
	From   uint64
	Status Status
	Shard  uint32
	// Reason is the machine-readable cause of a rejection or refusal, such as "insufficient_funds".
	Reason string
	// Message explains a refusal, a rejection that is about a payee, or why the outcome is still open.
	Message string
	// Epoch and Number identify the operation's block in its shard.
	Epoch, Number uint64
	// Height is the block's global height, once it is ordered.
	Height uint64
	// AsOfHeight is a height at which a read shows the cause of a rejection; 0 is the genesis. HasAsOfHeight is set for
	// StatusRejected, except for some rejections from before cluster version 5, and for a final transfer with UpTo that paid less than its amount.
	AsOfHeight uint64
	// Amount is what a transfer with UpTo has paid. HasAmount is set if such a transfer has StatusAccepted or StatusFinal.
	Amount                   uint64
	HasAsOfHeight, HasAmount bool
	// RetryAfter is positive exactly for a temporary refusal.
	RetryAfter time.Duration
	// Account is the new account of a final creation, or the account that a refusal or a rejection is about.
	Account uint64
	// HoldEnding is KindCapture, KindVoid or KindExpireHold in a lookup of a hold that has ended, and
	// otherwise 0.
	HoldEnding Kind
	// HoldEndingUnknown, which only GetOutcomes sets, means that the hold was placed and may have ended since.
	HoldEndingUnknown bool
}

// Key returns the key with which to look the operation up. It has the epoch of a pending receipt.
func (r Receipt) Key() Key {
	key := Key{ID: r.ID, From: r.From}
	if r.IsPending() || r.Status == StatusDropped {
		key.Epoch = r.Epoch
	}
	return key
}

// IsPending reports whether the operation was executed and is not yet ordered.
func (r Receipt) IsPending() bool {
	return r.Status == StatusAccepted || r.Status == StatusRejectionPending
}

// IsOrdered reports whether the outcome is permanent: StatusFinal or StatusRejected.
func (r Receipt) IsOrdered() bool { return r.Status == StatusFinal || r.Status == StatusRejected }

// String describes the receipt in one line.
func (r Receipt) String() string {
	text := strings.ToLower(strings.TrimPrefix(r.Status.String(), "STATUS_"))
	if r.Reason != "" {
		text += " (" + r.Reason + ")"
	}
	if r.ID != uuid.Nil {
		text += " id=" + r.ID.String()
	}
	if r.From != 0 {
		text += fmt.Sprintf(" from=%d", r.From)
	}
	if r.HasAmount {
		text += fmt.Sprintf(" amount=%d", r.Amount)
	}
	if r.Account != 0 {
		text += fmt.Sprintf(" account=%d", r.Account)
	}
	if r.Epoch != 0 {
		text += fmt.Sprintf(" shard=%d epoch=%d", r.Shard, r.Epoch)
	}
	if r.Height != 0 {
		text += fmt.Sprintf(" height=%d", r.Height)
	}
	if r.HasAsOfHeight {
		text += fmt.Sprintf(" as_of_height=%d", r.AsOfHeight)
	}
	if r.HoldEnding != 0 {
		text += " hold_ending=" + strings.ToLower(strings.TrimPrefix(r.HoldEnding.String(), "KIND_"))
	}
	if r.HoldEndingUnknown {
		text += " hold_ending=unknown"
	}
	if r.Message != "" {
		text += ": " + r.Message
	}
	return text
}

// ToProto returns the receipt as the API's message.
func (r Receipt) ToProto() *pollardv1.Receipt {
	message := &pollardv1.Receipt{
		Id: formatOptionalID(r.ID), From: r.From, Status: r.Status, Shard: r.Shard, Reason: r.Reason, Message: r.Message,
		Epoch: r.Epoch, Number: r.Number, Height: r.Height, RetryAfterMs: uint32(r.RetryAfter.Milliseconds()),
	}
	if r.Account != 0 {
		message.Account = &r.Account
	}
	if r.HasAsOfHeight {
		message.AsOfHeight = &r.AsOfHeight
	}
	if r.HasAmount {
		message.Amount = &r.Amount
	}
	if r.HoldEnding != 0 {
		message.HoldEnding = &r.HoldEnding
	}
	if r.HoldEndingUnknown {
		message.HoldEndingUnknown = &r.HoldEndingUnknown
	}
	return message
}

// setOutcome replaces every field but the identity.
func (r *Receipt) setOutcome(message *pollardv1.Receipt) {
	if r.From == 0 && message.Id != "" { // The node derives an account creation's ID from its reference and its reservation.
		r.ID, _ = syntax.ParseUUID(message.Id)
	}
	r.Status, r.Shard, r.Reason, r.Message = message.Status, message.Shard, message.Reason, message.Message
	r.Epoch, r.Number, r.Height = message.Epoch, message.Number, message.Height
	r.AsOfHeight, r.HasAsOfHeight = message.GetAsOfHeight(), message.AsOfHeight != nil
	r.Amount, r.HasAmount = message.GetAmount(), message.Amount != nil
	r.RetryAfter = time.Duration(message.RetryAfterMs) * time.Millisecond
	r.Account, r.HoldEnding, r.HoldEndingUnknown = message.GetAccount(), message.GetHoldEnding(), message.GetHoldEndingUnknown()
}

// ReceiptError is the error of a single operation that did not succeed, or is not known to have.
type ReceiptError struct {
	Receipt Receipt
	// Cause is the error that ended the call, such as context.DeadlineExceeded, or nil.
	Cause error
}

func (e *ReceiptError) Error() string {
	switch {
	case e.Receipt.IsOrdered() || e.Receipt.Reason == reasonInvalid:
		return e.Receipt.String()
	case e.Receipt.Reason == reasonBatchTooLarge:
		return e.Receipt.String() + "; nothing was sent: split the batch"
	case e.Receipt.ID == uuid.Nil:
		// No node has reported the ID that it derives from a new account's reference.
		return e.Receipt.String() + "; this or an earlier request may create the account: repeat it unchanged, without an id"
	case e.Receipt.Status == StatusRefused && e.Receipt.RetryAfter == 0:
		return e.Receipt.String() + "; this call had no effect, but an earlier one with this id may have"
	case e.Receipt.Status == StatusRefused:
		// A node can refuse before the shard's leader has looked for the ID.
		return e.Receipt.String() + "; an earlier submission of this id may have taken effect: resend the same id, or look it up"
	}
	return e.Receipt.String() + "; the operation may still take effect: resend the same id, or look it up"
}

func (e *ReceiptError) Unwrap() error { return e.Cause }

// requireFinal returns the only receipt, with an error unless it is final.
func requireFinal(receipts []Receipt, err error) (Receipt, error) {
	receipt := receipts[0]
	if err != nil || receipt.Status != StatusFinal {
		return receipt, &ReceiptError{Receipt: receipt, Cause: err}
	}
	return receipt, nil
}
