package gateway

import (
	"fmt"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestResendOfAFinalTransferIsNeverRefused(t *testing.T) {
	client, request := newFixture(t).newClient("limited"), &pollardv1.CreateTransfersRequest{Transfers: newTransfers(1, 1)}
	response, err := client.CreateTransfers(t.Context(), request)
	requireNoError(t, err)
	requireOutcomes(t, response.GetReceipts(), "FINAL FINAL")
	for attempt := 0; attempt < 100 && err == nil; attempt++ {
		if response, err = client.CreateTransfers(t.Context(), request); err == nil && response.Receipts[1].Status != pollardv1.Status_STATUS_FINAL {
			err = fmt.Errorf("the resend is %s: %s", response.Receipts[1].Status, response.Receipts[1].GetReason())
		}
	}
	knownbug.ExpectFailure(t, "STATUS_REFUSED: rate_limited", err)
}
