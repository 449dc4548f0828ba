package grpcbridge

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const testProcedure = "/test.Service/Method"

// connectToHandler serves handler over an in-memory connection. Nothing closes the client, so under synctest a
// test fails unless the end of the connection ends the client's goroutines.
func connectToHandler(t *testing.T, handler func(connect.ServerStream) error) *ClientConnection {
	services, listener := connect.NewServer(), bufconn.Listen(1<<16)
	services.Register(connect.Method{
		Spec:    connect.Spec{Procedure: testProcedure},
		Handler: func(_ context.Context, _ connect.Spec, stream connect.ServerStream) error { return handler(stream) },
	})
	server := NewServer(services, connectproto.NewBinaryCodec(), slog.New(slog.DiscardHandler))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.GracefulStop)
	socket, err := listener.Dial()
	requireNoError(t, err)
	client, err := NewClientConnection(t.Context(), socket, "test", connectproto.NewBinaryCodec(),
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
			err := connect.NewClient(client).CallUnary(t.Context(), connect.Spec{Procedure: testProcedure}, wrapperspb.String(""), wrapperspb.String(""))
			if err == nil || err.Error() != expected {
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
		var actual wrapperspb.StringValue
		if err := receiveMessage(t.Context(), stream, &actual); err != nil || actual.GetValue() != expected {
			t.Errorf("received %d bytes and error %v, expected %d bytes", len(actual.GetValue()), err, len(expected))
		}
	})
}

func TestListenerRoutesByOptInAndKeepsEveryByte(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	grpcOnly, others := SplitListener(listener, time.Hour)
	silent, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	defer silent.Close()
	encodeOpening := func(settings ...http2.Setting) string {
		opening := bytes.NewBufferString(http2.ClientPreface)
		requireNoError(t, http2.NewFramer(opening, nil).WriteSettings(settings...))
		return opening.String() + "next frame"
	}
	for opening, expected := range map[string]net.Listener{
		"GET / HTTP/1.0\r\n\r\n": others,
		encodeOpening():          others,
		encodeOpening(http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: 8192}):                others,
		encodeOpening(http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: OptInHeaderListSize}): grpcOnly,
		encodeOpening(http2.Setting{ID: settingTrueBinaryMetadata, Val: 1}):                        grpcOnly,
	} {
		client, err := net.Dial("tcp", listener.Addr().String())
		requireNoError(t, err)
		_, err = io.WriteString(client, opening)
		requireNoError(t, errors.Join(err, client.Close()))
		accepted, err := expected.Accept()
		requireNoError(t, err)
		if actual, err := io.ReadAll(accepted); err != nil || string(actual) != opening {
			t.Errorf("read %q with error %v, expected %q", actual, err, opening)
		}
		requireNoError(t, accepted.Close())
	}
	requireNoError(t, grpcOnly.Close())
	if _, err := others.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Accept after Close returned %v, expected net.ErrClosed", err)
	}
	requireNoError(t, others.Close())
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
