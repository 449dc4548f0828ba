// Package convert translates between the messages of the public API and the ledger's types. It has no state.
package convert

import (
	"unicode/utf8"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// MaxQuotedBytes limits a caller's text in an error message.
const MaxQuotedBytes = 64

// ParseAccountID checks the account ID in field.
func ParseAccountID(field string, id uint64) (block.AccountID, error) {
	if id == 0 {
		return 0, connect.Errorf(connect.CodeInvalidArgument, "%s 0 is not allowed: account IDs start at 1", field)
	}
	return block.AccountID(id), nil
}

// ParseRequestKey checks the id and from fields of a request about one operation.
func ParseRequestKey(idText string, from uint64) (block.OperationID, block.AccountID, error) {
	id, err := ParseID("id", idText)
	if err != nil {
		return id, 0, connect.Errorf(connect.CodeInvalidArgument, "%v", err)
	}
	payer, err := ParseAccountID("from", from)
	return id, payer, err
}

// ParseWait checks the wait field of a request.
func ParseWait(wait pollardv1.Wait) (receipt.Wait, error) {
	switch wait {
	case pollardv1.Wait_WAIT_FINAL:
		return receipt.WaitFinal, nil
	case pollardv1.Wait_WAIT_ACCEPTED:
		return receipt.WaitAccepted, nil
	}
	return 0, connect.Errorf(connect.CodeInvalidArgument, "wait %d is unknown, expected WAIT_FINAL or WAIT_ACCEPTED", wait)
}

// CheckReference checks the unique reference at index of the list field.
func CheckReference(field string, index int, reference string) error {
	if len(reference) == 0 || len(reference) > block.MaxShortReferenceBytes || !utf8.ValidString(reference) {
		return connect.Errorf(connect.CodeInvalidArgument, "%s[%d]: reference %.*q of %d bytes is not UTF-8 text of 1 to %d bytes",
			field, index, MaxQuotedBytes, reference, len(reference), block.MaxShortReferenceBytes)
	}
	return nil
}
