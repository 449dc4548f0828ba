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
	checkGRPCPort(t, f.server.Listener.Addr(), admission.MaxRequestBytes)
	checkGRPCPort(t, listener.Addr(), grpcbridge.MaxRequestBytes)
	waitUntil(t, "the calls hold no memory", func() bool { return f.getUsedRatio(t, "submissions") == 0 })
}

func checkGRPCPort(t *testing.T, address net.Addr, maxRequestBytes int) {
	channel, err := grpc.NewClient("passthrough:///"+address.String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireNoError(t, err)
	defer channel.Close()
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer transfer")
	for expected, transfers := range map[codes.Code][]*pollardv1.Transfer{
		codes.OK:                newTransfers(slices.Repeat([]uint64{1}, 1000)...),
		codes.InvalidArgument:   slices.Repeat([]*pollardv1.Transfer{{}}, admission.MaxBatchSize+1),
		codes.ResourceExhausted: {{Reference: strings.Repeat("x", maxRequestBytes)}},
	} {
		var response pollardv1.CreateTransfersResponse
		err := channel.Invoke(ctx, pollardv1connect.LedgerServiceCreateTransfersProcedure, &pollardv1.CreateTransfersRequest{Transfers: transfers}, &response)
		if status.Code(err) != expected {
			t.Errorf("error is %v, expected code %s", err, expected)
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
