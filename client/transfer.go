package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"
	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
)

// Kind selects what a Transfer does.
type Kind = pollardv1.Kind

// See pollardv1.Kind for the meaning of each.
const (
	KindTransfer   = pollardv1.Kind_KIND_TRANSFER
	KindSplit      = pollardv1.Kind_KIND_SPLIT
	KindHold       = pollardv1.Kind_KIND_HOLD
	KindCapture    = pollardv1.Kind_KIND_CAPTURE
	KindVoid       = pollardv1.Kind_KIND_VOID
	KindExpireHold = pollardv1.Kind_KIND_EXPIRE_HOLD
	KindRefund     = pollardv1.Kind_KIND_REFUND
	KindAdjustHold = pollardv1.Kind_KIND_ADJUST_HOLD

	KindOverflow        = pollardv1.Kind_KIND_OVERFLOW
	KindReleaseOverflow = pollardv1.Kind_KIND_RELEASE_OVERFLOW
	KindReturnOverflow  = pollardv1.Kind_KIND_RETURN_OVERFLOW

	KindEscrow       = pollardv1.Kind_KIND_ESCROW
	KindReturnEscrow = pollardv1.Kind_KIND_RETURN_ESCROW
	// KindLostBlocks is the feed's notice that earlier events of a shard have changed: see pollardv1.LossEvent.
	KindLostBlocks = pollardv1.Kind_KIND_LOST_BLOCKS
)

// Transfer is a request to move or reserve money. With only From, To and Amount it is a plain payment;
// NewSplit, NewHold, NewPartialCapture, NewVoid and the like build the other kinds.
type Transfer struct {
	// ID and From are the transfer's permanent identity. A zero ID is replaced by NewID. A caller that
	// must survive its own crash stores the ID before it submits the transfer.
	ID        uuid.UUID
	From, To  uint64
	Amount    uint64
	Reference string
	// Code is the caller's type of the transfer, and ExternalID its key, such as an order's. A capture inherits both from its hold unless
	// it has its own, and a refund the ExternalID of its payment.
	Code       uint16
	ExternalID string
	Kind       Kind
	// ExpiresAt, if set, is the ledger time from which the transfer is rejected and a hold is released.
	ExpiresAt time.Time
	Credits   []Credit
	// HoldID names the hold of a capture, a void or an adjustment, and PaymentID the payment of a refund, a release or a return.
	HoldID, PaymentID uuid.UUID
	// Counterparty is the payer of a released payment, or the payee of a returned one. It is needed only if PaymentID and To
	// match several diversions.
	Counterparty uint64
	// Refunder is the one payee among Credits that may refund the whole payment. The others may then refund nothing.
	Refunder uint64
	// Linked makes this transfer and the next one of its batch succeed together or both be rejected. A group has up to 64
	// transfers. One whose payer is on another shard than the first payer must be a transfer or a split.
	Linked bool
	// Force debits past a freeze, a closure, the limits and a zero balance. A capture only passes a freeze. It needs
	// the account_control scope.
	Force bool
	// WholeHold makes a capture pay all of its hold. A capture without it, an Amount or Credits is refused.
	WholeHold bool
	// KeepOpen makes a capture with an Amount or Credits leave the rest of its hold reserved.
	KeepOpen bool
	// UpTo makes a plain payment pay what is available, at most Amount. Receipt.Amount has the result, which may be 0.
	UpTo bool
}

// Credit is one payee's part of a split or a capture.
type Credit struct{ To, Amount uint64 }

// NewSplit returns a payment to up to 64 payees, all of which are paid or none.
func NewSplit(from uint64, credits ...Credit) Transfer {
	return Transfer{ID: NewID(), Kind: KindSplit, From: from, Credits: credits}
}

// NewHold returns a reservation of amount for the payee. With a zero expiresAt it does not expire.
func NewHold(from, to, amount uint64, expiresAt time.Time) Transfer {
	return Transfer{ID: NewID(), Kind: KindHold, From: from, To: to, Amount: amount, ExpiresAt: expiresAt}
}

// NewPartialCapture returns a transfer that pays exactly amount of a hold, up to all of it, and releases the rest. For
// amount 0 that is a void.
func NewPartialCapture(hold Key, amount uint64) Transfer {
	if amount == 0 {
		return NewVoid(hold)
	}
	return NewCapture(hold, amount)
}

// NewFullCapture returns a transfer that pays the whole hold.
func NewFullCapture(hold Key) Transfer {
	return Transfer{ID: NewID(), Kind: KindCapture, From: hold.From, HoldID: hold.ID, WholeHold: true}
}

// NewCapture returns a transfer that pays amount of a hold and releases the rest. With amount 0 it is refused.
//
// Deprecated: Use NewPartialCapture or NewFullCapture.
func NewCapture(hold Key, amount uint64) Transfer {
	return Transfer{ID: NewID(), Kind: KindCapture, From: hold.From, HoldID: hold.ID, Amount: amount}
}

// NewSplitCapture returns a transfer that pays a hold out to up to 64 payees, such as the merchant and a fee account, and
// releases the rest. Without credits it is refused, and the hold stays open.
func NewSplitCapture(hold Key, credits ...Credit) Transfer {
	return Transfer{ID: NewID(), Kind: KindCapture, From: hold.From, HoldID: hold.ID, Credits: credits}
}

// NewHoldAdjustment returns a transfer after which a hold reserves amount, beside what was captured. For amount 0 that is a void.
func NewHoldAdjustment(hold Key, amount uint64) Transfer {
	if amount == 0 {
		return NewVoid(hold)
	}
	return Transfer{ID: NewID(), Kind: KindAdjustHold, From: hold.From, HoldID: hold.ID, Amount: amount}
}

// NewSweep returns a transfer that pays all that is available in the account from. Receipt.Amount has the result, which may be 0.
func NewSweep(from, to uint64) Transfer {
	return Transfer{ID: NewID(), From: from, To: to, Amount: block.MaxAmount, UpTo: true}
}

// NewVoid returns a transfer that releases a hold.
func NewVoid(hold Key) Transfer {
	return Transfer{ID: NewID(), Kind: KindVoid, From: hold.From, HoldID: hold.ID}
}

// NewRefund returns a transfer by which payee returns amount of a payment, split or capture.
func NewRefund(payment Key, payee, amount uint64) Transfer {
	return Transfer{ID: NewID(), Kind: KindRefund, From: payee, To: payment.From, PaymentID: payment.ID, Amount: amount}
}

// NewOverflowRelease returns a transfer that pays payee amount of what was diverted of payment. Account.OverflowAccount of payee
// has overflowAccount.
func NewOverflowRelease(overflowAccount uint64, payment Key, payee, amount uint64) Transfer {
	return Transfer{ID: NewID(), Kind: KindReleaseOverflow, From: overflowAccount, To: payee, Counterparty: payment.From, PaymentID: payment.ID, Amount: amount}
}

// NewOverflowReturn is NewOverflowRelease, but pays the payer of payment.
func NewOverflowReturn(overflowAccount uint64, payment Key, payee, amount uint64) Transfer {
	return Transfer{ID: NewID(), Kind: KindReturnOverflow, From: overflowAccount, To: payment.From, Counterparty: payee, PaymentID: payment.ID, Amount: amount}
}

// Transfer submits one transfer of any kind and waits until it is final. The error is nil only for
// StatusFinal; otherwise it is a *ReceiptError. The receipt always has the transfer's ID.
func (c *Client) Transfer(ctx context.Context, transfer Transfer) (Receipt, error) {
	return requireFinal(c.CreateTransfers(ctx, []Transfer{transfer}, SubmitOptions{}))
}

// CreateTransfers submits a batch and waits for it: see Submit and Submission.Wait.
func (c *Client) CreateTransfers(ctx context.Context, transfers []Transfer, options SubmitOptions) ([]Receipt, error) {
	return c.Submit(ctx, transfers, options).Wait()
}

// Submit starts up to MaxBatchSize transfers and does not block. It writes a new ID into each element
// that has none, so submitting the same slice again is safe. The caller must not change the slice until
// the submission ends. The batch is not atomic, except for Linked transfers. One payer's transfers run in order, also when
// some are resent.
func (c *Client) Submit(ctx context.Context, transfers []Transfer, options SubmitOptions) *Submission {
	s, creditCount := c.newSubmission(len(transfers), options), 0
	for index := range transfers {
		transfer := &transfers[index]
		if transfer.ID == uuid.Nil {
			transfer.ID = NewID()
		}
		s.initializeOperation(index, Key{ID: transfer.ID, From: transfer.From}, transfer.checkEncodable())
		creditCount += transfer.countCreditEquivalents()
	}
	s.linkTransfers(transfers)
	s.hasManyCredits = creditCount > maxMergedCredits
	if s.err == nil && (s.hasManyCredits || c.options.Protocol == ProtocolJSON && len(transfers) > maxUncheckedJSONTransfers) {
		s.err = checkRequestSize(transfers, c.options.Protocol)
	}
	if c.options.Protocol == ProtocolStream {
		s.transfers = transfers
	} else {
		s.buildRequest = func(indexes []int32) unaryRequest {
			request := &pollardv1.CreateTransfersRequest{Wait: options.getWait()}
			for _, index := range indexes {
				request.Transfers = append(request.Transfers, transfers[index].encode(&pollardv1.Transfer{}))
			}
			return newUnaryRequest(service.CreateTransfers, request)
		}
	}
	return s.start(ctx)
}

// CancelTransfers ends each ID as StatusRejected with reason "cancelled", unless an operation has already
// run under it: StatusFinal means that the money has moved. See Submission.Wait for the results.
func (c *Client) CancelTransfers(ctx context.Context, keys ...Key) ([]Receipt, error) {
	s := c.newSubmission(len(keys), SubmitOptions{})
	for index, key := range keys {
		s.initializeOperation(index, key, nil)
	}
	s.buildRequest = func(indexes []int32) unaryRequest {
		request := &pollardv1.CancelTransfersRequest{}
		for _, index := range indexes {
			request.Keys = append(request.Keys, Key{ID: keys[index].ID, From: keys[index].From}.encode())
		}
		return newUnaryRequest(service.CancelTransfers, request)
	}
	return s.start(ctx).Wait()
}

// checkEncodable finds the faults that would fail a whole request, and with it other callers'
// transfers, and the empty capture, for which a node of an earlier release may pay the whole hold. The node validates
// everything else.
func (t *Transfer) checkEncodable() error {
	if t.isCaptureWithoutAmount() && !t.WholeHold {
		return errors.New("the capture has amount 0 and no credits: use NewFullCapture to capture the whole hold, or NewVoid to capture nothing")
	}
	if t.WholeHold && !t.isCaptureWithoutAmount() {
		return fmt.Errorf("WholeHold needs a capture without Amount and Credits, not %s with amount %d and %d credits", t.Kind, t.Amount, len(t.Credits))
	}
	if len(t.Credits) > block.MaxLegs {
		return fmt.Errorf("a split has %d credits, expected 1 to %d", len(t.Credits), block.MaxLegs)
	}
	if !t.ExpiresAt.IsZero() && !timestamppb.New(t.ExpiresAt).IsValid() {
		return fmt.Errorf("the expiry %s is not a time in the years 1 to 9999", t.ExpiresAt)
	}
	if err := checkText("externalId", t.ExternalID, block.MaxExternalIDBytes); err != nil {
		return err
	}
	return checkReference(t.Reference)
}

func (t *Transfer) isCaptureWithoutAmount() bool {
	return t.Kind == KindCapture && t.Amount == 0 && len(t.Credits) == 0
}

func checkReference(reference string) error {
	return checkText("reference", reference, block.MaxReferenceBytes)
}

func checkText(field, text string, maxBytes int) error {
	if len(text) > maxBytes || !utf8.ValidString(text) {
		return fmt.Errorf("%s %.40q of %d bytes is not UTF-8 text of at most %d bytes", field, text, len(text), maxBytes)
	}
	return nil
}

// encode overwrites every field of message and returns it.
func (t *Transfer) encode(message *pollardv1.Transfer) *pollardv1.Transfer {
	message.Id, message.From, message.To, message.Amount = t.ID.String(), t.From, t.To, t.Amount
	message.Reference, message.Kind, message.Code, message.ExternalId = t.Reference, t.Kind, uint32(t.Code), t.ExternalID
	message.HoldId, message.PaymentId = formatOptionalID(t.HoldID), formatOptionalID(t.PaymentID)
	message.Refunder, message.Linked, message.Force = t.Refunder, t.Linked, t.Force
	message.WholeHold, message.KeepOpen, message.UpTo = encodeFlag(t.WholeHold), encodeFlag(t.KeepOpen), encodeFlag(t.UpTo)
	message.ExpiresAt, message.Credits, message.Counterparty = nil, nil, nil
	if t.Counterparty != 0 {
		message.Counterparty = new(t.Counterparty)
	}
	if !t.ExpiresAt.IsZero() {
		message.ExpiresAt = timestamppb.New(t.ExpiresAt)
	}
	for _, credit := range t.Credits {
		message.Credits = append(message.Credits, &pollardv1.Credit{To: credit.To, Amount: credit.Amount})
	}
	return message
}

// ParseTransfer converts the API's message, which must have an ID.
func ParseTransfer(message *pollardv1.Transfer) (t Transfer, err error) {
	parseID := func(field, text string, isOptional bool) uuid.UUID {
		id, ok := syntax.ParseUUID(text)
		if (!ok || id == uuid.Nil) && (text != "" || !isOptional) {
			err = fmt.Errorf("%s %.64q is not the UUID of an operation", field, text)
		}
		return id
	}
	t = Transfer{
		ID: parseID("id", message.Id, false), From: message.From, To: message.To, Amount: message.Amount, Reference: message.Reference, Kind: message.Kind,
		HoldID: parseID("holdId", message.HoldId, true), PaymentID: parseID("paymentId", message.PaymentId, true),
		Refunder: message.Refunder, Linked: message.Linked, Force: message.Force, WholeHold: message.GetWholeHold(),
		Code: uint16(message.Code), ExternalID: message.ExternalId, Counterparty: message.GetCounterparty(),
		KeepOpen: message.GetKeepOpen(), UpTo: message.GetUpTo(),
	}
	if message.Code > math.MaxUint16 {
		err = fmt.Errorf("code %d is above the limit of %d", message.Code, math.MaxUint16)
	}
	if message.ExpiresAt != nil {
		// The zero time would mean no expiry. A node reads all times up to 1970 alike.
		t.ExpiresAt = message.ExpiresAt.AsTime()
		if t.ExpiresAt.IsZero() {
			t.ExpiresAt = time.Unix(0, 0).UTC()
		}
	}
	for _, credit := range message.Credits {
		t.Credits = append(t.Credits, Credit{To: credit.To, Amount: credit.Amount})
	}
	return t, err
}

// encodeFlag leaves out an optional field that is false.
func encodeFlag(isSet bool) *bool {
	if isSet {
		return new(true)
	}
	return nil
}

func formatOptionalID(id uuid.UUID) string {
	if id == uuid.Nil {
		return ""
	}
	return id.String()
}
