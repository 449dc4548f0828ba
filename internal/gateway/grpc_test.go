package gateway

import (
	"net"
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
	"github.com/pollard-pay/pollard/internal/platform/grpcbridge"
)

func TestGRPCLibraryCallsBothPorts(t *testing.T) {
	f := newFixture(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	server := f.gateway.NewGRPCServer()
	defer server.Stop()
	go func() { _ = server.Serve(listener) }()
	checkGRPCPort(t, f.server.Listener.Addr(), admission.MaxRequestBytes, codes.InvalidArgument)
	// grpc-go sends its own status for an oversized request before the handler can.
	checkGRPCPort(t, listener.Addr(), grpcbridge.MaxRequestBytes, codes.ResourceExhausted)
	waitUntil(t, "the calls hold no memory", func() bool { return f.getUsedRatio(t, "submissions") == 0 })
}

func checkGRPCPort(t *testing.T, address net.Addr, maxRequestBytes int, oversizedCode codes.Code) {
	channel, err := grpc.NewClient("passthrough:///"+address.String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireNoError(t, err)
	defer channel.Close()
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer transfer")
	for _, test := range []struct {
		expected  codes.Code
		transfers []*pollardv1.Transfer
	}{
		{codes.OK, newTransfers(slices.Repeat([]uint64{1}, 1000)...)},
		{codes.InvalidArgument, slices.Repeat([]*pollardv1.Transfer{{}}, admission.MaxBatchSize+1)},
		{oversizedCode, []*pollardv1.Transfer{{Reference: strings.Repeat("x", maxRequestBytes)}}},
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
