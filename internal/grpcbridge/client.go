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

// ClientConnection makes unary calls on one socket. Like http.ClientConn, it does not reconnect.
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
		grpc.WithMaxHeaderListSize(OptInHeaderListSize), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{binary})))...)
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

// CallUnary is a UnaryTransport.
func (c *ClientConnection) CallUnary(ctx context.Context, procedure string, request, response any) error {
	incoming := incomingMessage{message: response}
	err := c.channel.Invoke(ctx, procedure, &outgoingMessage{message: request}, &incoming)
	return cmp.Or(convertFromStatus(err), incoming.err)
}

// UnaryTransport is a connect.Transport for unary methods.
type UnaryTransport func(ctx context.Context, procedure string, request, response any) error

// NewClientStream implements connect.Transport.
func (t UnaryTransport) NewClientStream(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
	if spec.StreamType != connect.StreamTypeUnary {
		return nil, fmt.Errorf("%s is not a unary method", spec.Procedure)
	}
	return &unaryCall{ctx: ctx, transport: t, procedure: spec.Procedure}, nil
}

// unaryCall runs entirely within Receive.
type unaryCall struct {
	ctx       context.Context
	transport UnaryTransport
	procedure string
	request   any
}

func (c *unaryCall) Send(request any) error {
	c.request = request
	return nil
}

func (c *unaryCall) Receive(response any) error {
	return c.transport(c.ctx, c.procedure, c.request, response)
}

func (*unaryCall) SendHeaders() error { return nil }
func (*unaryCall) CloseSend() error   { return nil }
func (*unaryCall) Close() error       { return nil }
