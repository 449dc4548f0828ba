package gateway

import (
	"net"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/apicodec"
	"github.com/pollard-pay/pollard/internal/grpcbridge"
)

func dialWithLibrary(t testing.TB, address string) connect.Transport {
	socket, err := net.Dial("tcp", address)
	requireNoError(t, err)
	connection, err := grpcbridge.NewClientConnection(t.Context(), socket, address, apicodec.Binary, grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestProxyMixesProtocolsOnOneConnection(t *testing.T) {
	f := newFixture(t)
	// The proxy forwards the library's User-Agent, and adds no header of its own.
	address := f.server.Listener.Addr().String()
	proxy := httptest.NewUnstartedServer(&httputil.ReverseProxy{Transport: f.h2c.Transport, Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = "http", address
	}})
	proxy.Config.Protocols = f.server.Config.Protocols
	proxy.Start()
	defer proxy.Close()
	proxied := &fixture{server: proxy, grpcTransport: dialWithLibrary(t, proxy.Listener.Addr().String())}
	_, err := proxied.newClient("read").GetRouting(t.Context(), &pollardv1.GetRoutingRequest{})
	requireNoError(t, err)
	if _, answer := proxied.postJSON(t, "read", "GetRouting", "{}"); !strings.Contains(answer, "http://node-1") {
		t.Errorf("the answer to JSON is %q, expected the routing table", answer)
	}
}

func TestUnaryCallNeedsExactlyOneRequest(t *testing.T) {
	f := newFixture(t)
	spec := connect.Spec{Procedure: pollardv1connect.LedgerServiceCreateTransfersProcedure, StreamType: connect.StreamTypeBidi}
	for _, requestCount := range []int{0, 2} {
		stream, err := f.dialGRPC("transfer").CallClientStream(t.Context(), spec)
		requireNoError(t, err)
		for range requestCount {
			_ = stream.Send(&pollardv1.CreateTransfersRequest{Transfers: newTransfers(1)}) // Receive returns the call's error.
		}
		requireNoError(t, stream.CloseSend())
		requireCode(t, stream.Receive(new(pollardv1.CreateTransfersResponse)), connect.CodeUnimplemented)
	}
	if operations, _ := f.node.takeOperations(); len(operations) != 0 {
		t.Errorf("the node received %d operations, expected none", len(operations))
	}
}

// newFixture recognizes this test's name, and gives it clients on grpc-go.
func TestGRPCLibrary(t *testing.T) {
	f := newFixture(t)
	var empty pollardv1.GetRoutingRequest
	err := f.dialGRPC("read").CallUnary(t.Context(), connect.Spec{Procedure: "/test.Service/Missing"}, &empty, &empty)
	if requireCode(t, err, connect.CodeUnimplemented); !strings.Contains(err.Error(), "not registered") {
		t.Fatalf("error is %v, expected that of NewGRPCServer", err)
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
	t.Run("oversized batch", TestOversizedBatchEndsTheStreamAfterOpenBatches)
	t.Run("request count", TestUnaryCallNeedsExactlyOneRequest)
	t.Run("drain", TestDrainAnswersOpenBatchesAndRefusesNewCalls)
	t.Run("revocation", TestRevocationEndsAnOpenStream)
}
