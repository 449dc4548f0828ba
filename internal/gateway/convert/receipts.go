package convert

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

const uuidTextBytes = 36

// ReceiptBuilder converts a known number of receipts with two allocations in all.
type ReceiptBuilder struct {
	// unused is the end of allocated.
	allocated, unused []pollardv1.Receipt
	ids               strings.Builder
}

// Reserve allocates receiptCount receipts, of which keyCount have an ID. It overwrites the receipts of earlier calls.
func (b *ReceiptBuilder) Reserve(receiptCount, keyCount int) {
	if receiptCount > len(b.allocated) {
		b.allocated = make([]pollardv1.Receipt, receiptCount)
	} else {
		clear(b.allocated[:receiptCount])
	}
	b.unused = b.allocated[:receiptCount]
	b.ids.Reset()
	b.ids.Grow(keyCount * uuidTextBytes)
}

// BuildReceipt returns the public form of the answer about key. suspendedShards affects only a refusal's message.
func (b *ReceiptBuilder) BuildReceipt(key *block.Key, answer *receipt.Receipt, omitKey bool, suspendedShards []uint32) *pollardv1.Receipt {
	public := &b.unused[0]
	b.unused = b.unused[1:]
	if !omitKey {
		public.Id, public.From = b.FormatID(&key.ID), uint64(key.From)
	}
	public.Status, public.Shard = pollardv1.Status(answer.Status), uint32(answer.Shard)
	public.Epoch, public.Height, public.Number = uint64(answer.Epoch), uint64(answer.Height), uint64(answer.Number)
	if answer.Status == receipt.StatusRefused {
		public.Reason, public.Message = answer.Refusal.String(), describeRefusal(key, answer, suspendedShards)
		public.RetryAfterMs = uint32(answer.RetryAfter.Milliseconds())
	} else if answer.IsEscrow {
		public.Reason, public.Message = "in_escrow", "the amount is in escrow, and the outcome of its linked group is not known yet"
	} else if answer.Result != block.ResultOK && (answer.Status.IsPending() || answer.Status.IsOrdered()) {
		public.Reason, public.Message = answer.Result.String(), describeRejection(answer)
	}
	if height, exists := answer.AsOfHeight.Get(); exists && answer.Status.IsOrdered() {
		public.AsOfHeight = new(uint64(height))
	}
	if answer.HasAmount && (answer.Status == receipt.StatusAccepted || answer.Status == receipt.StatusFinal) {
		public.Amount = new(answer.Amount)
	}
	if answer.Account != 0 {
		public.Account = new(uint64(answer.Account))
	}
	if answer.HoldEnding != 0 {
		public.HoldEnding = new(pollardv1.Kind(answer.HoldEnding))
	}
	return public
}

// FormatID equals id.String, without an allocation for each ID.
func (b *ReceiptBuilder) FormatID(id *block.OperationID) string {
	text := [uuidTextBytes]byte{8: '-', 13: '-', 18: '-', 23: '-'}
	hex.Encode(text[:], id[:4])
	hex.Encode(text[9:], id[4:6])
	hex.Encode(text[14:], id[6:8])
	hex.Encode(text[19:], id[8:10])
	hex.Encode(text[24:], id[10:])
	b.ids.Write(text[:])
	return b.ids.String()[b.ids.Len()-uuidTextBytes:]
}

// describeRefusal returns constant text for a temporary refusal, so that shedding load is cheap.
func describeRefusal(key *block.Key, answer *receipt.Receipt, suspendedShards []uint32) string {
	switch answer.Refusal {
	case receipt.RefusalConflict:
		if answer.Account != 0 {
			return fmt.Sprintf("account %d has this reference, with another value of asset, treasury, code or unique", answer.Account)
		}
		return fmt.Sprintf("id %s was already used by a request with other fields", key.ID)
	case receipt.RefusalUnknownAccount:
		if answer.Account == key.From {
			return DescribeUnknownAccount("from", answer.Account)
		}
		return DescribeUnknownAccount("to", answer.Account)
	case receipt.RefusalTreasury:
		return fmt.Sprintf("from %d is a treasury account, which needs a token with the treasury scope", key.From)
	case receipt.RefusalPermissionDenied:
		return fmt.Sprintf("from %d is not a treasury account, so it needs a token with the transfer scope", key.From)
	case receipt.RefusalAccountClosed:
		return describeClosedPayee(answer.Account)
	case receipt.RefusalLinked:
		if answer.Account != 0 {
			return fmt.Sprintf("account %d does not exist, and is the payer of a transfer that is linked to this one or to an earlier one "+
				"that this one must follow", answer.Account)
		}
		return linkedRefusalMessage
	case receipt.RefusalPartlyLost:
		return fmt.Sprintf("id %s, its linked group or the payment that it refunds has run in a block that is lost, so this request never runs: "+
			"the report of the lost blocks lists the credits that were paid", key.ID)
	case receipt.RefusalNUL:
		return nulRefusalMessage
	case receipt.RefusalOverloaded:
		return "the shard's backlog is at its limit"
	case receipt.RefusalInboxFull:
		return "the inbox of the payee's shard is at its limit"
	case receipt.RefusalDiskFull:
		return "the shard's disks are nearly full"
	case receipt.RefusalUnavailable:
		if slices.Contains(suspendedShards, uint32(answer.Shard)) {
			return "the shard has lost blocks, and is suspended until an operator runs 'pollard cluster reopen-shard'"
		}
		return "the shard has no leader, is suspended or cannot read its disk or the history location, the orderers have no majority, " +
			"the payer's earlier debits or a linked transfer were not ordered in time, or the outcome depends on an expiry while their clocks are behind ledger time"
	default:
		return fmt.Sprintf("shard %d refused the operation as %s", answer.Shard, answer.Refusal)
	}
}

// describeRejection returns "" unless the rejection is about a payee.
func describeRejection(answer *receipt.Receipt) string {
	switch answer.Result {
	case block.ResultUnknownPayee:
		return DescribeUnknownAccount("to", answer.Account)
	case block.ResultAssetMismatch:
		return fmt.Sprintf("to %d has another asset than from", answer.Account)
	case block.ResultExcessRepayment, block.ResultLinkedOperationFailed:
		if answer.Account != 0 {
			return describeClosedPayee(answer.Account)
		}
	default:
	}
	return ""
}

func describeClosedPayee(payee block.AccountID) string {
	return fmt.Sprintf("payee %d is closed; only a forced payment from its own shard may repay a debt, up to its amount", payee)
}

// DescribeUnknownAccount words the refusal of the account in field.
func DescribeUnknownAccount(field string, account block.AccountID) string {
	return fmt.Sprintf("%s %d is not an existing account", field, account)
}
