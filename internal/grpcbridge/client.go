package grpcbridge

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
)

// ClientConnection makes calls on one socket. Like http.ClientConn, it does not reconnect.
type ClientConnection struct{ channel *grpc.ClientConn }

// NewClientConnection completes the handshakes on socket, which is connected to address.
func NewClientConnection(ctx context.Context, socket net.Conn, address string, binary connect.Codec, options ...grpc.DialOption) (*ClientConnection, error) {
	c := new(ClientConnection)
	var isUsed atomic.Bool
	takeSocket := func(context.Context, string) (net.Conn, error) {
		if isUsed.Swap(true) {
			return nil, net.ErrClosed
		}
		return ownedSocket{socket, c}, nil
	}
	channel, err := grpc.NewClient("passthrough:///"+address, append(options, grpc.WithContextDialer(takeSocket),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{binary})))...)
	if err != nil {
		return nil, err
	}
	c.channel = channel
	channel.Connect()
	channel.WaitForStateChange(ctx, connectivity.Idle)
	channel.WaitForStateChange(ctx, connectivity.Connecting)
	if err := c.Err(); err != nil {
		_ = c.Close()
		return nil, err
	}
	return c, nil
}

// ownedSocket closes its owner once grpc-go is done with the socket, which ends the channel's goroutines.
type ownedSocket struct {
	net.Conn
	owner *ClientConnection
}

func (s ownedSocket) Close() error {
	go s.owner.Close() // It waits for the goroutine that calls this method.
	return s.Conn.Close()
}

// Err returns an error once the connection takes no new calls.
func (c *ClientConnection) Err() error {
	if state := c.channel.GetState(); state != connectivity.Ready {
		return fmt.Errorf("the gRPC connection is in state %s", state)
	}
	return nil
}

// Reserve is Err, since grpc-go queues the calls above the server's limit.
func (c *ClientConnection) Reserve() error { return c.Err() }

// Close ends the connection and its calls.
func (c *ClientConnection) Close() error { return c.channel.Close() }

// NewClientStream implements connect.Transport. The gRPC metadata of ctx overrides the call's request headers.
func (c *ClientConnection) NewClientStream(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
	info, _ := connect.CallInfoForClientContext(ctx) // connect.Client attaches one.
	*info.ResponseHeader(), *info.ResponseTrailer() = connect.Header{}, connect.Header{}
	ctx, err := attachRequestHeaders(ctx, info.RequestHeader())
	if err != nil {
		return nil, err
	}
	// grpc-go ends a unary call by itself.
	s := &clientStream{ctx: ctx, cancel: func() {}, info: info, hasResponseStream: spec.StreamType&connect.StreamTypeServer != 0}
	if spec.StreamType != connect.StreamTypeUnary {
		s.ctx, s.cancel = context.WithCancel(ctx)
	}
	s.stream, err = c.channel.NewStream(s.ctx, &grpc.StreamDesc{
		ClientStreams: spec.StreamType&connect.StreamTypeClient != 0, ServerStreams: s.hasResponseStream,
	}, spec.Procedure)
	if err != nil {
		s.cancel()
		return nil, convertFromStatus(ctx, err)
	}
	return s, nil
}

type clientStream struct {
	ctx    context.Context
	cancel context.CancelFunc
	stream grpc.ClientStream
	info   *connect.CallInfo

	hasResponseStream, hasHeaders bool
}

func (s *clientStream) SendHeaders() error { return nil }

func (s *clientStream) Send(message any) error {
	return convertFromStatus(s.ctx, s.stream.SendMsg(&outgoingMessage{message: message}))
}

func (s *clientStream) CloseSend() error { return s.stream.CloseSend() }

func (s *clientStream) Receive(message any) error {
	incoming := incomingMessage{message: message}
	err := s.stream.RecvMsg(&incoming)
	if !s.hasHeaders {
		s.hasHeaders = true
		headers, _ := s.stream.Header() // Only RecvMsg returns the call's error.
		copyMetadata(s.info.ResponseHeader(), headers)
	}
	if err != nil || !s.hasResponseStream {
		copyMetadata(s.info.ResponseTrailer(), s.stream.Trailer())
	}
	return cmp.Or(convertFromStatus(s.ctx, err), incoming.err)
}

func (s *clientStream) Close() error {
	s.cancel()
	return nil
}
