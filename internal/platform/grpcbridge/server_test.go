package grpcbridge

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const testProcedure = "/test.Service/Method"

// dialHandler serves handler over an in-memory connection.
func dialHandler(t *testing.T, handler func(connect.ServerStream) error) net.Conn {
	services, listener := connect.NewServer(), bufconn.Listen(1<<16)
	services.Register(connect.Method{
		Spec:    connect.Spec{Procedure: testProcedure},
		Handler: func(_ context.Context, _ connect.Spec, stream connect.ServerStream) error { return handler(stream) },
	})
	server := Server{
		Services: services, Codec: connectproto.NewBinaryCodec(), Logger: slog.New(slog.DiscardHandler),
		StartCall: func(ctx context.Context) (context.Context, error) { return ctx, nil },
	}.Build()
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	socket, err := listener.Dial()
	requireNoError(t, err)
	return socket
}

// connectToHandler returns a client that nothing closes, so under synctest a test fails unless the end of the connection
// ends the client's goroutines.
func connectToHandler(t *testing.T, handler func(connect.ServerStream) error) *ClientConnection {
	client, err := NewClientConnection(t.Context(), dialHandler(t, handler), "test", connectproto.NewBinaryCodec(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(1<<16))
	requireNoError(t, err)
	return client
}

func TestCallerSeesOnlyPublicErrorText(t *testing.T) {
	for expected, fail := range map[string]func() error{
		"not_found: account 7": func() error { return connect.NewError(connect.CodeNotFound, "account 7") },
		"unknown":              func() error { return errors.New("private") },
		"deadline_exceeded":    func() error { return context.DeadlineExceeded },
		"internal":             func() error { panic("private") },
	} {
		synctest.Test(t, func(t *testing.T) {
			client := connectToHandler(t, func(connect.ServerStream) error { return fail() })
			if err := client.Invoke(t.Context(), testProcedure, wrapperspb.String(""), wrapperspb.String("")); err == nil || err.Error() != expected {
				t.Errorf("error is %v, expected %s", err, expected)
			}
		})
	}
}

func TestHandlerRunsUntilItsLargeResponseIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected, returned := strings.Repeat("x", 1<<20), make(chan struct{}, 1)
		client := connectToHandler(t, func(stream connect.ServerStream) error {
			defer func() { returned <- struct{}{} }()
			return stream.Send(wrapperspb.String(expected))
		})
		stream, err := client.channel.NewStream(t.Context(), &grpc.StreamDesc{}, testProcedure)
		requireNoError(t, err)
		if synctest.Wait(); len(returned) > 0 {
			t.Error("the handler returned while its response was unread")
		}
		var data mem.BufferSlice
		var actual wrapperspb.StringValue
		requireNoError(t, stream.RecvMsg(&data))
		if err := decodeMessage(t.Context(), client.codec, data, &actual); err != nil || actual.GetValue() != expected {
			t.Errorf("received %d bytes and error %v, expected %d bytes", len(actual.GetValue()), err, len(expected))
		}
	})
}

func TestHandlerRunsWhileTheCallerWithholdsItsWindow(t *testing.T) {
	for _, size := range []int{0, 100, 16000} {
		synctest.Test(t, func(t *testing.T) {
			var hasReturned atomic.Bool
			socket := dialHandler(t, func(stream connect.ServerStream) error {
				defer hasReturned.Store(true)
				return stream.Send(wrapperspb.String(strings.Repeat("x", size)))
			})
			var fields bytes.Buffer
			encoder, framer := hpack.NewEncoder(&fields), http2.NewFramer(socket, nil)
			for _, field := range [][2]string{{":method", "POST"}, {":authority", "test"}, {":path", testProcedure}, {"content-type", "application/grpc"}} {
				requireNoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
			}
			_, err := socket.Write([]byte(http2.ClientPreface))
			requireNoError(t, errors.Join(err, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}),
				framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: fields.Bytes(), EndHeaders: true})))
			if synctest.Wait(); hasReturned.Load() {
				t.Errorf("the handler returned while its response of %d bytes was queued", size)
			}
			requireNoError(t, framer.WriteWindowUpdate(1, 1<<16))
			if synctest.Wait(); !hasReturned.Load() {
				t.Errorf("the handler still runs after its response of %d bytes was written", size)
			}
		})
	}
}

func TestCallNeedsExactlyOneRequestWithinTheSizeLimit(t *testing.T) {
	for _, test := range []struct {
		requestCount, size int
		expected           codes.Code
	}{{0, 0, codes.Unimplemented}, {2, 0, codes.Unimplemented}, {1, 0, codes.OK}, {1, MaxRequestBytes, codes.OK}, {1, MaxRequestBytes + 2, codes.InvalidArgument}} {
		synctest.Test(t, func(t *testing.T) {
			client := connectToHandler(t, func(stream connect.ServerStream) error {
				if err := stream.Receive(new(wrapperspb.BoolValue)); err != nil {
					return err
				}
				return stream.Send(wrapperspb.Bool(true))
			})
			stream, err := client.channel.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, testProcedure)
			requireNoError(t, err)
			for range test.requestCount {
				_ = stream.SendMsg(&mem.BufferSlice{mem.SliceBuffer(strings.Repeat("\x08\x01", test.size/2))}) // RecvMsg returns the call's error.
			}
			requireNoError(t, stream.CloseSend())
			if err := stream.RecvMsg(new(mem.BufferSlice)); status.Code(err) != test.expected {
				t.Errorf("case %+v has the error %v", test, err)
			}
		})
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
