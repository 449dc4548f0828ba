package codec

import (
	"encoding/json"
	"fmt"
	"slices"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

// checkCaptureAmounts refuses a capture whose amount is written as 0. message is the decoded form of data, in
// which that amount looks omitted and would capture the whole hold.
func checkCaptureAmounts(data []byte, message any) error {
	request, hasTransfers := message.(interface{ GetTransfers() []*pollardv1.Transfer })
	if !hasTransfers || !slices.ContainsFunc(request.GetTransfers(), capturesWholeHold) {
		return nil
	}
	var written struct{ Transfers []struct{ Amount any } }
	if err := json.Unmarshal(data, &written); err != nil {
		return err
	}
	for index, transfer := range request.GetTransfers() {
		if capturesWholeHold(transfer) && written.Transfers[index].Amount != nil {
			return fmt.Errorf("transfers[%d] is a capture with amount 0: omit amount to capture the whole hold, or void the hold to capture nothing", index)
		}
	}
	return nil
}

func capturesWholeHold(transfer *pollardv1.Transfer) bool {
	return transfer.GetKind() == pollardv1.Kind_KIND_CAPTURE && transfer.GetAmount() == 0 && len(transfer.GetCredits()) == 0
}
