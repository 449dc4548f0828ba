package gateway

import (
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func dialWithLibrary(t *testing.T, address string) *grpc.ClientConn {
	channel, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireNoError(t, err)
	t.Cleanup(func() { _ = channel.Close() })
	return channel
}

func TestGRPCLibrary(t *testing.T) {
	f := newFixture(t)
	channel := dialWithLibrary(t, f.server.getAddress())
	invokeMethod := func(token, method string, request, response any) codes.Code {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+token)
		return status.Code(channel.Invoke(ctx, "/pollard.v1.LedgerService/"+method, request, response))
	}
	getTransfer := func(token string) codes.Code {
		return invokeMethod(token, "GetTransfers", testLookup, new(pollardv1.GetTransfersResponse))
	}
	requirePaymentCode := func(token string, expected codes.Code) {
		t.Helper()
		code := invokeMethod(token, "CreateTransfers", &pollardv1.CreateTransfersRequest{Transfers: newTransfers(1)}, new(pollardv1.CreateTransfersResponse))
		operations, options := f.node.takeOperations()
		if isPaid := len(operations) == 1; code != expected || isPaid != (code == codes.OK) || isPaid && options.Admin != (token == "admin") {
			t.Fatalf("token %q got code %s and submitted %v with %+v, expected code %s", token, code, operations, options, expected)
		}
	}
	for token, expected := range map[string]codes.Code{
		"": codes.Unauthenticated, "wrong": codes.Unauthenticated, "transfer": codes.OK, "admin": codes.OK,
		"read": codes.PermissionDenied, "backup": codes.PermissionDenied, "cluster": codes.PermissionDenied, "token": codes.PermissionDenied,
	} {
		requirePaymentCode(token, expected)
	}
	if code := invokeMethod("admin", "Missing", testLookup, new(pollardv1.GetTransfersResponse)); code != codes.Unimplemented {
		t.Errorf("an unknown method got code %s, expected Unimplemented", code)
	}

	code := codes.OK
	for attempt := 0; attempt < 1000 && code == codes.OK; attempt++ {
		code = getTransfer("limited")
	}
	if otherCode := getTransfer("read"); code != codes.ResourceExhausted || otherCode != codes.OK {
		t.Errorf("the codes are %s with a rate limit and %s without, expected ResourceExhausted and OK", code, otherCode)
	}
	requirePaymentCode("limited", codes.OK)

	f.chain.commit(func(view *chain.View) { view.Config.Tokens = []*wire.TokenConfig{newTestToken("admin", 0, "admin")} })
	f.node.onLookup.Store(new(f.chain.catchUp))
	if code := getTransfer("read"); code != codes.Unauthenticated {
		t.Errorf("a lookup during the revocation got code %s, expected Unauthenticated", code)
	}
	requirePaymentCode("transfer", codes.Unauthenticated)
	requirePaymentCode("admin", codes.OK)

	f.gateway.Drain()
	requirePaymentCode("admin", codes.Unavailable)
}

func TestGRPCLibrarySendsLargeRequests(t *testing.T) {
	f := newFixture(t)
	checkLargeGRPCRequests(t, f.server.getAddress())
	waitUntil(t, "the calls hold no memory", func() bool { return f.getUsedRatio(t, "submissions") == 0 })
}

func checkLargeGRPCRequests(t *testing.T, address string) {
	channel := dialWithLibrary(t, address)
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer transfer")
	for _, test := range []struct {
		expected  codes.Code
		transfers []*pollardv1.Transfer
	}{
		{codes.OK, newTransfers(slices.Repeat([]uint64{1}, 1000)...)},
		{codes.InvalidArgument, slices.Repeat([]*pollardv1.Transfer{{}}, admission.MaxBatchSize+1)},
		{codes.InvalidArgument, []*pollardv1.Transfer{{Reference: strings.Repeat("x", admission.MaxRequestBytes)}}},
	} {
		var response pollardv1.CreateTransfersResponse
		err := channel.Invoke(ctx, pollardv1connect.LedgerServiceCreateTransfersProcedure, &pollardv1.CreateTransfersRequest{Transfers: test.transfers}, &response)
		if status.Code(err) != test.expected {
			t.Errorf("error is %v, expected code %s", err, test.expected)
		} else if err == nil {
			requireOutcomes(t, response.GetReceipts()[999:], "FINAL")
		}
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
