// Package grpcbridge makes small unary Connect calls on the transport of grpc-go, which needs half the CPU time of
// net/http for them: see journal/one-rpc-stack.md.
package grpcbridge

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

// ClientConnection makes unary calls on one socket. Like http.ClientConn, it does not reconnect.
type ClientConnection struct {
	channel *grpc.ClientConn
	codec   connect.Codec
}

// NewClientConnection completes the handshakes on socket, which is connected to address.
func NewClientConnection(ctx context.Context, socket net.Conn, address string, binary connect.Codec, options ...grpc.DialOption) (*ClientConnection, error) {
	c := &ClientConnection{codec: binary}
	var isUsed atomic.Bool
	takeSocket := func(context.Context, string) (net.Conn, error) {
		if isUsed.Swap(true) {
			return nil, net.ErrClosed
		}
		return ownedSocket{socket, c}, nil
	}
	channel, err := grpc.NewClient("passthrough:///"+address, append(options, grpc.WithContextDialer(takeSocket),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{})))...)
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

// Invoke makes a call with the gRPC metadata of ctx.
func (c *ClientConnection) Invoke(ctx context.Context, procedure string, request, response any) error {
	var buffer bytes.Buffer
	if err := c.codec.MarshalWrite(ctx, &buffer, request); err != nil {
		return err
	}
	var data mem.BufferSlice
	if err := c.channel.Invoke(ctx, procedure, &mem.BufferSlice{mem.SliceBuffer(buffer.Bytes())}, &data); err != nil {
		return convertFromStatus(ctx, err)
	}
	return decodeMessage(ctx, c.codec, data, response)
}

// rawCodec passes a *mem.BufferSlice through, so that the Connect codec runs with the call's context.
type rawCodec struct{}

func (rawCodec) Name() string { return connect.CodecNameProto }

func (rawCodec) Marshal(source any) (mem.BufferSlice, error) { return *source.(*mem.BufferSlice), nil }

func (rawCodec) Unmarshal(data mem.BufferSlice, destination any) error {
	*destination.(*mem.BufferSlice) = mem.BufferSlice{mem.SliceBuffer(data.Materialize())}
	return nil
}

func decodeMessage(ctx context.Context, codec connect.Codec, data mem.BufferSlice, message any) error {
	if err := codec.UnmarshalRead(ctx, bytes.NewBuffer(data[0].ReadOnlyData()), message); err != nil {
		return connect.Errorf(connect.CodeInvalidArgument, "unmarshal message: %v", err).WithCause(err)
	}
	return nil
}

// convertFromStatus returns any other error unchanged.
func convertFromStatus(ctx context.Context, err error) error {
	if outcome, isStatus := status.FromError(err); err != nil && isStatus {
		return connect.NewError(connect.Code(outcome.Code()), outcome.Message()).WithCause(ctx.Err()).WithRemote()
	}
	return err
}
