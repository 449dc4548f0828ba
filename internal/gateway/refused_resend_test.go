package gateway

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

func TestResendAboveTheRateLimitGetsItsOutcomeOrATemporaryRefusal(t *testing.T) {
	client, request := newFixture(t).newClient("limited"), &pollardv1.CreateTransfersRequest{Transfers: newTransfers(1, 1)}
	first, err := client.CreateTransfers(t.Context(), request)
	requireNoError(t, err)
	requireOutcomes(t, first.GetReceipts(), "FINAL FINAL")
	// The resends continue until they exceed the rate.
	for isRefused := false; !isRefused; {
		response, err := client.CreateTransfers(t.Context(), request)
		requireNoError(t, err)
		for index, resent := range response.GetReceipts() {
			isRefused = resent.GetStatus() == pollardv1.Status_STATUS_REFUSED && resent.GetRetryAfterMs() > 0
			if !isRefused && !proto.Equal(resent, first.GetReceipts()[index]) {
				t.Fatalf("the resend has the receipt {%v}, expected {%v} or a temporary refusal", resent, first.GetReceipts()[index])
			}
		}
	}
}
