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
	"golang.org/x/net/http2/hpack"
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
	server := NewServer(services, connectproto.NewBinaryCodec(), 1<<20, slog.New(slog.DiscardHandler))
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

func TestListenerRoutesByPeerAndKeepsEveryByte(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	grpcOnly, others := SplitListener(listener, time.Hour)
	silent, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	defer silent.Close()
	noPush, call := http2.Setting{ID: http2.SettingEnablePush}, "content-type=application/grpc user-agent=grpc-go/1"
	noStreams, javaCall := http2.Setting{ID: http2.SettingMaxConcurrentStreams}, "content-type=application/grpc user-agent=grpc-java-netty/1"
	// The http2 module of Node.js 20 sent this when given the fields of call, as a proxy would.
	const nodeOpening = http2.ClientPreface + "\x00\x00\x00\x04\x00\x00\x00\x00\x00\x00\x00\x20\x01\x04\x00\x00\x00\x01" +
		"\x83\x86\x04\x83\x60\x6c\x47\x41\x01\x61\x5f\x8b\x1d\x75\xd0\x62\x0d\x26\x3d\x4c\x4d\x65\x64\x7a\x87\x9a\xca\xc8\xb4\xc7\x60\x3f"
	const acknowledgement, ping = "\x00\x00\x00\x04\x01\x00\x00\x00\x00", "\x00\x00\x08\x06\x00\x00\x00\x00\x0012345678"
	for opening, expected := range map[string]net.Listener{
		encodeOpening(call) + acknowledgement: grpcOnly,
		encodeOpening(call, noPush, http2.Setting{ID: settingTrueBinaryMetadata, Val: 1}) + acknowledgement: grpcOnly,
		encodeOpening(javaCall, noPush, noStreams) + acknowledgement:                                        grpcOnly,

		"GET / HTTP/1.0\r\n\r\n":                                                                   others,
		nodeOpening + acknowledgement:                                                              others,
		encodeOpening(javaCall) + acknowledgement:                                                  others,
		encodeOpening(call, noPush, noStreams) + acknowledgement:                                   others,
		encodeOpening(call, noPush):                                                                others,
		encodeOpening(call+" via=proxy") + acknowledgement:                                         others,
		encodeOpening(call+" x-forwarded-proto=https") + acknowledgement:                           others,
		encodeOpening("content-type=application/grpc user-agent=node") + acknowledgement:           others,
		encodeOpening("content-type=application/grpc+json user-agent=grpc-go/1") + acknowledgement: others,
		encodeOpening("content-type=application/json") + ping + acknowledgement:                    others,
	} {
		client, err := net.Dial("tcp", listener.Addr().String())
		requireNoError(t, err)
		_, err = io.WriteString(client, opening)
		requireNoError(t, errors.Join(err, client.(*net.TCPConn).CloseWrite()))
		accepted, err := expected.Accept()
		requireNoError(t, err)
		if actual, err := io.ReadAll(accepted); err != nil || string(actual) != strings.NewReplacer(acknowledgement, "", ping, "").Replace(opening) {
			t.Errorf("read %q with error %v, expected %q without its acknowledgement and ping", actual, err, opening)
		}
		requireNoError(t, errors.Join(accepted.Close(), client.Close()))
	}
	requireNoError(t, grpcOnly.Close())
	if _, err := others.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Accept after Close returned %v, expected net.ErrClosed", err)
	}
	requireNoError(t, others.Close())
}

func TestIdleLibraryConnectionGoesToTheGeneralServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := bufconn.Listen(1 << 16)
		go func() {
			socket, _ := listener.Dial()
			_, _ = NewClientConnection(t.Context(), socket, "test", connectproto.NewBinaryCodec(), grpc.WithTransportCredentials(insecure.NewCredentials()))
		}()
		accepted, err := listener.Accept()
		requireNoError(t, err)
		defer accepted.Close()
		requireNoError(t, accepted.SetDeadline(time.Now().Add(time.Second)))
		if isLibrary, err := detectGRPCLibrary(accepted, new(bytes.Buffer)); isLibrary || err != nil {
			t.Errorf("detectGRPCLibrary returned %t and %v, expected false and no error", isLibrary, err)
		}
	})
}

// encodeOpening returns an HTTP/2 preface and a request with those "name=value" fields.
func encodeOpening(headers string, settings ...http2.Setting) string {
	var fields bytes.Buffer
	encoder := hpack.NewEncoder(&fields)
	for field := range strings.FieldsSeq(headers) {
		name, value, _ := strings.Cut(field, "=")
		_ = encoder.WriteField(hpack.HeaderField{Name: name, Value: value})
	}
	opening := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(opening, nil)
	_ = framer.WriteSettings(settings...)
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: fields.Bytes(), EndHeaders: true})
	return opening.String()
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
