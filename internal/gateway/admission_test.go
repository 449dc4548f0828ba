package gateway

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/grpcreflect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/ordering"
)

func TestEachScopeAdmitsOnlyItsOwnMethods(t *testing.T) {
	f := newFixture(t, func(server *connect.Server) {
		server.Register(connect.Method{Spec: connect.Spec{Procedure: "/other.Service/GetAccounts"}})
	})
	shared := "GetRouting GetTransfers /grpc.reflection.v1.ServerReflection/ServerReflectionInfo /grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo "
	read := "GetAccounts GetStatus ListBlocks ListEntries WatchTransfers FindHeight ExportAccounts GetChain ListRawBlocks GetTransferEvidence GetBalanceEvidence TraceTransfer "
	transfer := "CreateTransfers SubmitTransfers CancelTransfers CreateAccounts "
	expectedByToken := map[string]string{
		"": "", "wrong": "", "read": shared + read, "transfer": shared + transfer,
		"admin": shared + read + transfer + "FreezeAccounts UnfreezeAccounts /other.Service/GetAccounts",
	}
	server := connect.NewServer(f.gateway.interceptCall)
	for procedure := range f.gateway.policies {
		server.Register(connect.Method{
			Spec:    connect.Spec{Procedure: procedure, StreamType: connect.StreamTypeBidi},
			Handler: func(context.Context, connect.Spec, connect.ServerStream) error { return nil },
		})
		for token, expected := range expectedByToken {
			info := new(connect.CallInfo)
			info.RequestHeader().Set("Authorization", "Bearer "+token)
			isExpected := slices.Contains(strings.Fields(expected), strings.TrimPrefix(procedure, "/pollard.v1.LedgerService/"))
			if err := server.Call(t.Context(), procedure, info, nil); (err == nil) != isExpected {
				t.Errorf("%s with token %q returned %v, expected admission to be %t", procedure, token, err, isExpected)
			}
		}
	}
}

func TestAuthorizationErrorsNameTheCause(t *testing.T) {
	f := newFixture(t)
	for token, expected := range map[string]struct {
		code int
		text string
	}{
		"":      {http.StatusUnauthorized, "Authorization header is missing"},
		"wrong": {http.StatusUnauthorized, "unknown or revoked"},
		"read":  {http.StatusForbidden, `needs the scope transfer, which token \"read\" does not have`},
	} {
		if code, answer := f.postJSON(t, token, "CreateTransfers", "{}"); code != expected.code || !strings.Contains(answer, expected.text) {
			t.Errorf("answer for token %q is %d %s, expected %v", token, code, answer, expected)
		}
	}
	if code, answer := f.postJSON(t, "admin", "CreateMoney", "{}"); code != http.StatusNotImplemented {
		t.Errorf("answer for an unknown method is %d %s, expected 501", code, answer)
	}
}

func TestOnlyAdminSubmitsWithTreasuryPermission(t *testing.T) {
	f := newFixture(t)
	for token, expected := range map[string]bool{"transfer": false, "admin": true} {
		_, err := f.newClient(token).CreateTransfers(t.Context(), &pollardv1.CreateTransfersRequest{Transfers: newTransfers(1)})
		requireNoError(t, err)
		if _, options := f.node.takeOperations(); options.Admin != expected {
			t.Errorf("token %q submitted with Admin %t, expected %t", token, options.Admin, expected)
		}
	}
}

func TestNewTokenWorksOnALaggingNode(t *testing.T) {
	f := newFixture(t)
	f.chain.commit(func(view *ordering.View) {
		view.Config.Tokens = append(view.Config.Tokens, newTestToken("new", 0, "read"))
	})
	routing, err := f.newClient("new").GetRouting(t.Context(), &pollardv1.GetRoutingRequest{})
	requireNoError(t, err)
	if !slices.Equal(routing.GetEndpoints(), []string{"http://node-1"}) || routing.GetShards()[3].GetEndpoint() != "http://node-1" {
		t.Errorf("routing is %v, expected node-1 as every leader and as the only endpoint", routing)
	}
}

func TestNodeThatCannotSeeRevocationsRefusesSubmissions(t *testing.T) {
	f := newFixture(t)
	f.chain.lacksMajority.Store(true)
	response, err := f.newClient("transfer").CreateTransfers(t.Context(), &pollardv1.CreateTransfersRequest{Transfers: newTransfers(1)})
	requireNoError(t, err)
	requireOutcomes(t, response.GetReceipts(), "REFUSED:unavailable")
}

func TestPollingDoesNotStarvePayments(t *testing.T) {
	f := newFixture(t)
	client := f.newClient("limited")
	lookup := &pollardv1.GetTransfersRequest{Keys: slices.Repeat([]*pollardv1.TransferKey{{Id: testID, From: 1}}, 1000)}
	_, err := client.GetTransfers(t.Context(), lookup)
	requireNoError(t, err)
	// An unrelated configuration change must not refill the bucket.
	f.chain.commit(func(*ordering.View) {})
	f.chain.view.Store(f.chain.committed.Load())
	_, err = client.GetTransfers(t.Context(), lookup)
	requireCode(t, err, connect.CodeResourceExhausted)
	_, err = f.newClient("read").GetTransfers(t.Context(), lookup)
	requireNoError(t, err)
	f.gateway.reads.used.Add(f.gateway.reads.limit)
	_, err = f.newClient("read").GetTransfers(t.Context(), lookup)
	requireCode(t, err, connect.CodeResourceExhausted)

	payments := &pollardv1.CreateTransfersRequest{Transfers: newTransfers(slices.Repeat([]uint64{1}, 1000)...)}
	for _, expected := range []string{"FINAL", "REFUSED:rate_limited"} {
		response, err := client.CreateTransfers(t.Context(), payments)
		requireNoError(t, err)
		requireOutcomes(t, response.GetReceipts()[999:], expected)
	}
}

func TestReflectionListsTheService(t *testing.T) {
	stream := grpcreflect.NewClient(newFixture(t).dialGRPC("read")).NewStream(t.Context())
	services, err := stream.ListServices()
	requireNoError(t, err)
	if !slices.Contains(services, pollardv1connect.LedgerServiceName) {
		t.Errorf("services are %v, expected them to include %s", services, pollardv1connect.LedgerServiceName)
	}
}

func TestResolveHeight(t *testing.T) {
	f := newFixture(t)
	f.chain.commit(func(view *ordering.View) { view.Height++ })
	f.chain.lacksMajority.Store(true)
	_, err := f.gateway.resolveHeight(t.Context(), nil)
	requireCode(t, err, connect.CodeUnavailable)
	_, err = f.gateway.resolveHeight(t.Context(), new(uint64(testHeight)))
	requireNoError(t, err)

	f.chain.lacksMajority.Store(false)
	_, err = f.gateway.resolveHeight(t.Context(), new(uint64(testHeight+1)))
	requireNoError(t, err)
	_, err = f.gateway.resolveHeight(t.Context(), new(uint64(testHeight+2)))
	requireCode(t, err, connect.CodeOutOfRange)
}
