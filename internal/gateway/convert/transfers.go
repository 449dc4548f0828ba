package convert

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// BuildRequest is the inverse of ParseTransfer, for an operation of any kind.
func (b *ReceiptBuilder) BuildRequest(operation *block.Operation) *pollardv1.Transfer {
	transfer := new(pollardv1.Transfer)
	b.FillTransfer(transfer, operation)
	if operation.Kind == block.KindCapture && operation.Amount == 0 {
		transfer.WholeHold = new(true)
	}
	return transfer
}

// FillTransfer sets the fields that the operation's request and its event in the feed share. transfer must be empty.
func (b *ReceiptBuilder) FillTransfer(transfer *pollardv1.Transfer, operation *block.Operation) {
	if operation.Kind.HasID() {
		transfer.Id = b.FormatID(&operation.ID)
	}
	transfer.From, transfer.To, transfer.Amount = uint64(operation.From), uint64(operation.To), operation.Amount
	transfer.Reference, transfer.Kind = operation.Reference, pollardv1.Kind(operation.Kind)
	details := operation.Details
	if details == nil {
		return
	}
	transfer.ExpiresAt, transfer.Refunder = BuildExpiry(details.ExpiresAt), uint64(details.Refunder)
	transfer.Code, transfer.ExternalId = uint32(details.Code), details.ExternalID
	transfer.Linked, transfer.Force = details.Link.HasNext() || details.LinksNext, details.Force
	for _, leg := range details.Legs {
		transfer.Credits = append(transfer.Credits, &pollardv1.Credit{To: uint64(leg.To), Amount: leg.Amount})
	}
	if details.KeepOpen {
		transfer.KeepOpen = new(true)
	}
	if details.UpTo {
		transfer.UpTo = new(true)
	}
	if details.Counterparty != 0 {
		transfer.Counterparty = new(uint64(details.Counterparty))
	}
	if operation.Kind.NamesPayment() {
		transfer.PaymentId = details.Target.ID.String()
	} else if details.Target.From != 0 {
		transfer.HoldId = details.Target.ID.String()
	}
}

// BuildExpiry returns nil for an operation that does not expire.
func BuildExpiry(expiresAt block.Timestamp) *timestamppb.Timestamp {
	if expiresAt == 0 {
		return nil
	}
	return timestamppb.New(expiresAt.Time())
}

// CallerNames is a result of chain.ListCallerNames, for a configuration at least as new as the operations.
type CallerNames []string

// GetName returns "" for an operation without a caller.
func (n CallerNames) GetName(id block.CallerID) string {
	if id == 0 || int(id) > len(n) {
		return ""
	}
	return n[id-1]
}
