package grpcbridge

import (
	"testing"
	"testing/synctest"

	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// Nothing closes the client, so under synctest the test fails unless the end of the connection ends the client's goroutines.
func TestStatusBecomesAConnectError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := bufconn.Listen(1 << 16)
		server := grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return status.Error(codes.NotFound, "account 7") }))
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		socket, err := listener.Dial()
		if err != nil {
			t.Fatal(err)
		}
		client, err := NewClientConnection(t.Context(), socket, "test", connectproto.NewBinaryCodec(), grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			t.Fatal(err)
		}
		const expected = "not_found: account 7"
		if err := client.Invoke(t.Context(), "/test.Service/Method", wrapperspb.String(""), wrapperspb.String("")); err == nil || err.Error() != expected {
			t.Errorf("error is %v, expected %s", err, expected)
		}
	})
}
