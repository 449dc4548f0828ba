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
