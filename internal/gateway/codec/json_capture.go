package codec

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

// resolveWholeCaptures sets WholeHold in each capture that does not say what it pays. It refuses one that writes 0, an
// empty list or null instead. message is the decoded form of data, in which such a field looks omitted.
func resolveWholeCaptures(data []byte, message any) error {
	request, hasTransfers := message.(interface{ GetTransfers() []*pollardv1.Transfer })
	if !hasTransfers || !slices.ContainsFunc(request.GetTransfers(), IsEmptyCapture) {
		return nil
	}
	var written struct{ Transfers []map[string]json.RawMessage }
	if err := json.Unmarshal(data, &written); err != nil {
		return err
	}
	for index, transfer := range request.GetTransfers() {
		if !IsEmptyCapture(transfer) {
			continue
		}
		for _, field := range []string{"amount", "credits", "wholeHold", "whole_hold"} {
			if value, isWritten := written.Transfers[index][field]; isWritten {
				return fmt.Errorf("transfers[%d] is a capture with %s %.20s: set wholeHold to true to capture the whole hold, or void the hold to capture nothing",
					index, field, bytes.Trim(value, `"`))
			}
		}
		transfer.WholeHold = new(true)
	}
	return nil
}

// IsEmptyCapture reports whether transfer is a capture with no amount, no credits and no WholeHold.
func IsEmptyCapture(transfer *pollardv1.Transfer) bool {
	return transfer.GetKind() == pollardv1.Kind_KIND_CAPTURE && transfer.GetAmount() == 0 && len(transfer.GetCredits()) == 0 && !transfer.GetWholeHold()
}
