package convert

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"unicode/utf8"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
)

// This file converts the elements of requests to operations. Each parse function sets the operation's key
// first, so that a refusal can name it. block.Operation.Validate checks the result.

// ParseID parses the UUID in field.
func ParseID(field, text string) (block.OperationID, error) {
	id, ok := syntax.ParseUUID(text)
	if !ok {
		return block.OperationID{}, fmt.Errorf("%s %.*q is not a UUID", field, MaxQuotedBytes, text)
	}
	return block.OperationID(id), nil
}

func parseKey(id string, from uint64, operation *block.Operation) (err error) {
	operation.From = block.AccountID(from)
	operation.ID, err = ParseID("id", id)
	return err
}

// ParseTransfer sets operation to the transfer.
func ParseTransfer(transfer *pollardv1.Transfer, operation *block.Operation) error {
	if err := parseKey(transfer.GetId(), transfer.GetFrom(), operation); err != nil {
		return err
	}
	operation.To, operation.Amount, operation.Reference = block.AccountID(transfer.GetTo()), transfer.GetAmount(), transfer.GetReference()
	if transfer.GetWholeHold() && (transfer.GetKind() != pollardv1.Kind_KIND_CAPTURE || operation.Amount != 0 || len(transfer.GetCredits()) > 0) {
		return fmt.Errorf("wholeHold needs kind KIND_CAPTURE without amount and credits, not %s with amount %d and %d credits",
			transfer.GetKind(), operation.Amount, len(transfer.GetCredits()))
	}
	switch kind := transfer.GetKind(); kind {
	case pollardv1.Kind_KIND_TRANSFER:
		if len(transfer.GetCredits()) > 0 {
			operation.Kind = block.KindSplit
		} else if transfer.GetExpiresAt() == nil && transfer.GetHoldId() == "" && transfer.GetPaymentId() == "" &&
			!transfer.GetForce() && transfer.GetRefunder() == 0 && transfer.GetCode() == 0 && transfer.GetExternalId() == "" && transfer.Counterparty == nil &&
			!transfer.GetUpTo() && !transfer.GetKeepOpen() {
			return nil
		}
	case pollardv1.Kind_KIND_SPLIT, pollardv1.Kind_KIND_HOLD, pollardv1.Kind_KIND_CAPTURE, pollardv1.Kind_KIND_VOID, pollardv1.Kind_KIND_REFUND,
		pollardv1.Kind_KIND_RELEASE_OVERFLOW, pollardv1.Kind_KIND_RETURN_OVERFLOW, pollardv1.Kind_KIND_ADJUST_HOLD:
		operation.Kind = block.Kind(kind)
	default:
		return fmt.Errorf("kind %s cannot be submitted as a transfer", kind)
	}
	operation.Details = &block.Details{Extension: block.Extension{Force: transfer.GetForce(), Refunder: block.AccountID(transfer.GetRefunder())}}
	operation.Details.Counterparty = block.AccountID(transfer.GetCounterparty())
	if expiry := transfer.GetExpiresAt(); expiry != nil {
		if !expiry.IsValid() {
			return fmt.Errorf("expiresAt of %d s and %d ns is not a time in the years 1 to 9999", expiry.GetSeconds(), expiry.GetNanos())
		}
		// Timestamp 0 means no expiry, but a time up to 1970 has expired.
		operation.Details.ExpiresAt = max(block.NewTimestamp(expiry.AsTime()), 1)
	}
	if err := cmp.Or(parseLabels(transfer, operation.Details), parseAmountFlags(transfer, operation), parseTarget(transfer, operation)); err != nil {
		return err
	}
	parseCredits(transfer, operation)
	if len(operation.Details.Legs) == len(transfer.GetCredits()) {
		return nil
	}
	if len(operation.Details.Legs) == 0 {
		return errors.New("each of credits has amount 0, expected at least one that is positive")
	}
	if err := operation.Validate(); err != nil {
		return fmt.Errorf("without the credits of amount 0: %w", err)
	}
	return nil
}

func parseAmountFlags(transfer *pollardv1.Transfer, operation *block.Operation) error {
	switch {
	case transfer.GetKeepOpen() && operation.Kind != block.KindCapture:
		return fmt.Errorf("keepOpen needs kind KIND_CAPTURE, not %s", transfer.GetKind())
	case transfer.GetUpTo() && operation.Kind != block.KindTransfer:
		return fmt.Errorf("upTo needs kind KIND_TRANSFER without credits, not %s with %d credits", transfer.GetKind(), len(transfer.GetCredits()))
	}
	operation.Details.KeepOpen, operation.Details.UpTo = transfer.GetKeepOpen(), transfer.GetUpTo()
	return nil
}

func parseLabels(transfer *pollardv1.Transfer, details *block.Details) error {
	switch externalID := transfer.GetExternalId(); {
	case transfer.GetCode() > math.MaxUint16:
		return fmt.Errorf("code %d is above the limit of %d", transfer.GetCode(), math.MaxUint16)
	case len(externalID) > block.MaxExternalIDBytes || !utf8.ValidString(externalID) || strings.IndexByte(externalID, 0) >= 0:
		return fmt.Errorf("externalId %.*q of %d bytes is not UTF-8 text of at most %d bytes without NUL", MaxQuotedBytes, externalID, len(externalID), block.MaxExternalIDBytes)
	}
	details.Code, details.ExternalID = uint16(transfer.GetCode()), transfer.GetExternalId()
	return nil
}

// parseCredits leaves out those of amount 0, such as a waived fee.
func parseCredits(transfer *pollardv1.Transfer, operation *block.Operation) {
	if len(transfer.GetCredits()) == 0 {
		return
	}
	var sum uint64
	operation.Details.Legs = make([]block.Leg, 0, len(transfer.GetCredits()))
	for _, credit := range transfer.GetCredits() {
		if credit.GetAmount() == 0 {
			continue
		}
		operation.Details.Legs = append(operation.Details.Legs, block.Leg{To: block.AccountID(credit.GetTo()), Amount: credit.GetAmount()})
		// The sum saturates, and Validate names the credit that overflows it.
		sum += min(credit.GetAmount(), block.MaxAmount-sum)
	}
	if operation.Amount == 0 && (operation.Kind == block.KindSplit || operation.Kind == block.KindCapture) {
		operation.Amount = sum
	}
}

func parseTarget(transfer *pollardv1.Transfer, operation *block.Operation) (err error) {
	target := &operation.Details.Target
	switch {
	case transfer.GetHoldId() != "" && !operation.Kind.UsesHold():
		err = fmt.Errorf("holdId %.*q needs kind KIND_CAPTURE, KIND_VOID or KIND_ADJUST_HOLD, not %s", MaxQuotedBytes, transfer.GetHoldId(), transfer.GetKind())
	case transfer.GetPaymentId() != "" && operation.Kind != block.KindRefund && !operation.Kind.ResolvesDiversion():
		err = fmt.Errorf("paymentId %.*q needs kind KIND_REFUND, KIND_RELEASE_OVERFLOW or KIND_RETURN_OVERFLOW, not %s", MaxQuotedBytes, transfer.GetPaymentId(), transfer.GetKind())
	case operation.Kind.UsesHold():
		target.From = operation.From
		target.ID, err = ParseID("holdId", transfer.GetHoldId())
	case operation.Kind == block.KindRefund:
		target.From = operation.To
		target.ID, err = ParseID("paymentId", transfer.GetPaymentId())
	case operation.Kind.ResolvesDiversion():
		target.From = operation.From
		target.ID, err = ParseID("paymentId", transfer.GetPaymentId())
	}
	return err
}

// ParseCancellation sets operation to the cancellation of key.
func ParseCancellation(key *pollardv1.TransferKey, operation *block.Operation) error {
	operation.Kind = block.KindCancel
	return parseKey(key.GetId(), key.GetFrom(), operation)
}

// accountChange is a request about one account.
type accountChange interface {
	Element
	GetAccount() uint64
	GetReference() string
}

func parseAccountChange(kind block.Kind, change accountChange, operation *block.Operation) error {
	operation.Kind, operation.Reference = kind, change.GetReference()
	err := parseKey(change.GetId(), change.GetAccount(), operation)
	if err == nil && operation.From == 0 {
		return errors.New("account 0 is not allowed: account IDs start at 1")
	}
	return err
}

// NewChangeParser returns the parser of freezes, unfreezes or closures, as kind says.
func NewChangeParser(kind block.Kind) func(*pollardv1.FreezeChange, *block.Operation) error {
	return func(change *pollardv1.FreezeChange, operation *block.Operation) error {
		if err := parseAccountChange(kind, change, operation); err != nil || change.GetCause() == 0 {
			return err
		}
		if change.GetCause() > block.MaxFreezeCause {
			return fmt.Errorf("cause %d is above the limit of %d", change.GetCause(), block.MaxFreezeCause)
		}
		operation.Details = &block.Details{RequestFields: block.RequestFields{FreezeCause: uint8(change.GetCause())}}
		return nil
	}
}

// ParseCodeChange sets operation to the change.
func ParseCodeChange(change *pollardv1.CodeChange, operation *block.Operation) (err error) {
	if err := parseAccountChange(block.KindSetCode, change, operation); err != nil {
		return err
	}
	operation.Details = new(block.Details)
	operation.Details.AccountCode, err = ParseAccountCode(change.GetCode())
	return err
}

// ParseAccountCode checks the field code of a request about accounts.
func ParseAccountCode(code uint32) (uint16, error) {
	if code > math.MaxUint16 {
		return 0, fmt.Errorf("code %d is above the limit of %d", code, math.MaxUint16)
	}
	return uint16(code), nil
}

// BuildControlFields returns the account code and the freeze cause of operation. Each is nil if it is 0, except for a change of code.
func BuildControlFields(operation *block.Operation) (accountCode, cause *uint32) {
	details := operation.GetDetails()
	if details.AccountCode != 0 || operation.Kind == block.KindSetCode {
		accountCode = new(uint32(details.AccountCode))
	}
	if details.FreezeCause != 0 {
		cause = new(uint32(details.FreezeCause))
	}
	return accountCode, cause
}

// ParseNewAccount sets operation to the creation of account.
func ParseNewAccount(account *pollardv1.NewAccount, shardCount int, operation *block.Operation) error {
	switch {
	case account.GetUnique() && account.GetReference() == "":
		return errors.New("unique true needs a reference")
	case account.GetUnique():
		operation.ID = reference.DeriveUniqueID(account.GetReference())
	case account.GetId() != "":
		if err := parseKey(account.GetId(), 0, operation); err != nil {
			return err
		}
	case account.GetReference() != "":
		operation.ID = reference.DeriveCreationID(account.GetReference())
	default:
		return errors.New("id and reference are both empty, expected at least one")
	}
	code, err := ParseAccountCode(account.GetCode())
	if err != nil {
		return err
	}
	details := &block.Details{Treasury: account.GetTreasury(), RequestFields: block.RequestFields{AccountCode: code}}
	switch placement := account.GetPlacement().(type) {
	case *pollardv1.NewAccount_Shard:
		if uint64(placement.Shard) >= uint64(shardCount) {
			return fmt.Errorf("shard %d does not exist: the chain has shards 0 to %d", placement.Shard, shardCount-1)
		}
		details.Shard = block.ShardID(placement.Shard)
	case *pollardv1.NewAccount_Neighbor:
		details.Shard = block.AccountID(placement.Neighbor).Shard(shardCount)
	default:
		details.Shard = reference.DeriveShard(operation.ID, shardCount)
	}
	operation.Kind, operation.Reference, operation.Details = block.KindCreateAccount, account.GetReference(), details
	return nil
}
