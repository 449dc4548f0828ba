package gateway

import (
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

// newFixture recognizes this test's name, and connects its clients to NewGRPCServer.
func TestGRPCOnlyConnection(t *testing.T) {
	f := newFixture(t)
	response, err := f.h2c.Get(f.server.URL + "/healthz")
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	if response.StatusCode != http.StatusUnsupportedMediaType {
		t.Fatalf("/healthz has status %d, expected the refusal of grpc-go", response.StatusCode)
	}
	for expected, transfers := range map[connect.Code][]*pollardv1.Transfer{
		connect.CodeInvalidArgument:   newTransfers(make([]uint64, MaxBatchSize+1)...),
		connect.CodeResourceExhausted: {{Reference: strings.Repeat("x", MaxRequestBytes)}},
	} {
		_, err := f.newClient("transfer").CreateTransfers(t.Context(), &pollardv1.CreateTransfersRequest{Transfers: transfers})
		requireCode(t, err, expected)
	}
	t.Run("scopes", TestEachScopeAdmitsOnlyItsOwnMethods)
	t.Run("treasury", TestOnlyAdminSubmitsWithTreasuryPermission)
	t.Run("rate limits", TestPollingDoesNotStarvePayments)
	t.Run("reflection", TestReflectionListsTheService)
	t.Run("deadline", TestBlockedShardDoesNotWithholdOtherReceipts)
	t.Run("stream", TestStreamReportsAcceptanceThenOutcome)
	t.Run("drain", TestDrainAnswersOpenBatchesAndRefusesNewCalls)
	t.Run("revocation", TestRevocationEndsAnOpenStream)
}
