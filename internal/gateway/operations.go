package gateway

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/google/uuid"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/block"
)

// This file converts the elements of requests to operations. Each parse function sets the operation's key
// first, so that a refusal can name it. block.Operation.Validate checks the result.

// accountNamespace is the namespace of the UUIDs that are derived from account references. Changing it
// would create a second account for a resent reference.
var accountNamespace = uuid.MustParse("6f1d0b52-93c4-4e0a-8a57-d2b7c41e5f38")

func parseID(field, text string) (block.OperationID, error) {
	id, err := uuid.Parse(text)
	// Parse ignores the characters that enclose a UUID.
	if err != nil || (len(text) != uuidTextBytes && uuid.Validate(text) != nil) {
		return block.OperationID{}, fmt.Errorf("%s %.*q is not a UUID", field, maxQuotedBytes, text)
	}
	return block.OperationID(id), nil
}

func parseKey(id string, from uint64, operation *block.Operation) (err error) {
	operation.From = block.AccountID(from)
	operation.ID, err = parseID("id", id)
	return err
}

func parseTransfer(transfer *pollardv1.Transfer, operation *block.Operation) error {
	if err := parseKey(transfer.GetId(), transfer.GetFrom(), operation); err != nil {
		return err
	}
	operation.To, operation.Amount, operation.Reference = block.AccountID(transfer.GetTo()), transfer.GetAmount(), transfer.GetReference()
	switch kind := transfer.GetKind(); kind {
	case pollardv1.Kind_KIND_TRANSFER:
		if len(transfer.GetCredits()) > 0 {
			operation.Kind = block.KindSplit
		} else if transfer.GetExpiresAt() == nil && transfer.GetHoldId() == "" && transfer.GetPaymentId() == "" {
			return nil
		}
	case pollardv1.Kind_KIND_SPLIT, pollardv1.Kind_KIND_HOLD, pollardv1.Kind_KIND_CAPTURE, pollardv1.Kind_KIND_VOID, pollardv1.Kind_KIND_REFUND:
		operation.Kind = block.Kind(kind)
	default:
		return fmt.Errorf("kind %s cannot be submitted as a transfer", kind)
	}
	operation.Details = new(block.Details)
	if expiry := transfer.GetExpiresAt(); expiry != nil {
		if !expiry.IsValid() {
			return fmt.Errorf("expiresAt of %d s and %d ns is not a time in the years 1 to 9999", expiry.GetSeconds(), expiry.GetNanos())
		}
		// Timestamp 0 means no expiry, but a time up to 1970 has expired.
		operation.Details.ExpiresAt = max(block.NewTimestamp(expiry.AsTime()), 1)
	}
	parseCredits(transfer, operation)
	return parseTarget(transfer, operation)
}

func parseCredits(transfer *pollardv1.Transfer, operation *block.Operation) {
	if len(transfer.GetCredits()) == 0 {
		return
	}
	var sum uint64
	operation.Details.Legs = make([]block.Leg, len(transfer.GetCredits()))
	for index, credit := range transfer.GetCredits() {
		operation.Details.Legs[index] = block.Leg{To: block.AccountID(credit.GetTo()), Amount: credit.GetAmount()}
		// The sum saturates, and Validate names the credit that overflows it.
		sum += min(credit.GetAmount(), block.MaxAmount-sum)
	}
	if operation.Amount == 0 && operation.Kind == block.KindSplit {
		operation.Amount = sum
	}
}

func parseTarget(transfer *pollardv1.Transfer, operation *block.Operation) (err error) {
	target := &operation.Details.Target
	endsHold := operation.Kind == block.KindCapture || operation.Kind == block.KindVoid
	switch {
	case transfer.GetHoldId() != "" && !endsHold:
		err = fmt.Errorf("holdId %.*q needs kind KIND_CAPTURE or KIND_VOID, not %s", maxQuotedBytes, transfer.GetHoldId(), transfer.GetKind())
	case transfer.GetPaymentId() != "" && operation.Kind != block.KindRefund:
		err = fmt.Errorf("paymentId %.*q needs kind KIND_REFUND, not %s", maxQuotedBytes, transfer.GetPaymentId(), transfer.GetKind())
	case endsHold:
		target.From = operation.From
		target.ID, err = parseID("holdId", transfer.GetHoldId())
	case operation.Kind == block.KindRefund:
		target.From = operation.To
		target.ID, err = parseID("paymentId", transfer.GetPaymentId())
	}
	return err
}

func parseCancellation(key *pollardv1.TransferKey, operation *block.Operation) error {
	operation.Kind = block.KindCancel
	return parseKey(key.GetId(), key.GetFrom(), operation)
}

func newFreezeParser(kind block.Kind) func(*pollardv1.FreezeChange, *block.Operation) error {
	return func(change *pollardv1.FreezeChange, operation *block.Operation) error {
		operation.Kind, operation.Reference = kind, change.GetReference()
		err := parseKey(change.GetId(), change.GetAccount(), operation)
		if err == nil && operation.From == 0 {
			return errors.New("account 0 is not allowed: account IDs start at 1")
		}
		return err
	}
}

func parseNewAccount(account *pollardv1.NewAccount, shardCount int, operation *block.Operation) error {
	switch {
	case account.GetId() != "":
		if err := parseKey(account.GetId(), 0, operation); err != nil {
			return err
		}
	case account.GetReference() != "":
		const customVersion = 8
		operation.ID = block.OperationID(uuid.NewHash(sha256.New(), accountNamespace, []byte(account.GetReference()), customVersion))
	default:
		return errors.New("id and reference are both empty, expected at least one")
	}
	details := &block.Details{Treasury: account.GetTreasury()}
	switch placement := account.GetPlacement().(type) {
	case *pollardv1.NewAccount_Shard:
		if uint64(placement.Shard) >= uint64(shardCount) {
			return fmt.Errorf("shard %d does not exist: the chain has shards 0 to %d", placement.Shard, shardCount-1)
		}
		details.Shard = block.ShardID(placement.Shard)
	case *pollardv1.NewAccount_Neighbor:
		details.Shard = block.AccountID(placement.Neighbor).Shard(shardCount)
	default:
		hash := sha256.Sum256(operation.ID[:])
		details.Shard = block.ShardID(binary.BigEndian.Uint64(hash[:]) % uint64(shardCount))
	}
	operation.Kind, operation.Reference, operation.Details = block.KindCreateAccount, account.GetReference(), details
	return nil
}
