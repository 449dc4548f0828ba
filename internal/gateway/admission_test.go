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
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

func TestEachScopeAdmitsOnlyItsOwnMethods(t *testing.T) {
	const (
		token   = "/pollard.v1.AdminService/CreateToken /pollard.v1.AdminService/ListTokens /pollard.v1.AdminService/RevokeToken "
		cluster = "/pollard.v1.AdminService/SetDraining /pollard.v1.AdminService/RevokeProver /pollard.v1.AdminService/CreateAsset "
		backup  = "/pollard.v1.BackupService/SetArchive "
		other   = "/other.Service/GetAccounts "
	)
	f := newFixture(t, func(server *connect.Server) {
		for procedure := range strings.FieldsSeq(token + cluster + backup + other) {
			server.Register(connect.Method{Spec: connect.Spec{Procedure: procedure}})
		}
	})
	shared := "GetRouting ListAssets /grpc.reflection.v1.ServerReflection/ServerReflectionInfo /grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo "
	read := "GetLimitProfiles GetTransfers FindAccounts GetAccounts GetStatus ListBlocks ListEntries ListHolds WatchTransfers FindHeight ExportAccounts GetChain " +
		"ListRawBlocks GetTransferEvidence GetBalanceEvidence TraceTransfer GetTotals "
	submit := "GetTransfers CreateTransfers SubmitTransfers CancelTransfers "
	control := "FreezeAccounts UnfreezeAccounts SetAccountLimits SetAccountCodes SetLimitProfile GetLimitProfiles CloseAccounts "
	expectedByToken := map[string]string{
		"": "", "wrong": "", "read": shared + read, "transfer": shared + submit + "CreateAccounts FindAccounts", "treasury": shared + submit + "CreateAccounts",
		"account_control": shared + submit + control, "backup": shared + read + backup, "cluster": shared + cluster + "GetStatus SetUtcOffset GetLimitProfiles", "token": shared + token,
		"admin": shared + read + submit + control + token + cluster + backup + other + "SetUtcOffset CreateAccounts LoadReferences CheckReferences UpgradeReferences",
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
			ctx, _ := f.gateway.startExchange(t.Context())
			if err := server.Call(ctx, procedure, info, nil); (err == nil) != isExpected {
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
		"read":  {http.StatusForbidden, `needs the scope transfer, treasury or account_control, which token \"read\" does not have`},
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
	f.chain.commit(func(view *chain.View) {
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
	f.chain.commit(func(view *chain.View) { view.Height++ })
	f.chain.lacksMajority.Store(true)
	_, err := f.gateway.ledger.ResolveHeight(t.Context(), nil)
	requireCode(t, err, connect.CodeUnavailable)
	_, err = f.gateway.ledger.ResolveHeight(t.Context(), new(uint64(testHeight)))
	requireNoError(t, err)

	f.chain.lacksMajority.Store(false)
	_, err = f.gateway.ledger.ResolveHeight(t.Context(), new(uint64(testHeight+1)))
	requireNoError(t, err)
	_, err = f.gateway.ledger.ResolveHeight(t.Context(), new(uint64(testHeight+2)))
	requireCode(t, err, connect.CodeOutOfRange)
}
