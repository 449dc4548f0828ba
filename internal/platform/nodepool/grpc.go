package nodepool

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/url"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	"github.com/pollard-pay/pollard/internal/gateway/codec"
	"github.com/pollard-pay/pollard/internal/platform/grpcbridge"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
)

// receiveWindowBytes is fixed, since grpc-go otherwise estimates it with a ping after nearly every response.
const receiveWindowBytes = 4 << 20

// grpcTransport makes unary calls to a node's gRPC port.
type grpcTransport struct {
	connections *connectionSet[*grpcbridge.ClientConnection]
	headers     metadata.MD
}

func newGRPCTransport(ctx context.Context, endpoint *url.URL, options *Options) connect.Transport {
	// grpc-go repeats only a call that the node itself has declared unprocessed.
	headers := metadata.Pairs("authorization", options.getAuthorization(), rpc.ReplayHeader, rpc.ReplayNever)
	return &grpcTransport{newConnectionSet(ctx, endpoint, options, startGRPC), headers}
}

func (t *grpcTransport) NewClientStream(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
	return &unaryCall{ctx: ctx, transport: t, procedure: spec.Procedure}, nil
}

// unaryCall is a connect.ClientStream that makes the whole call in Receive.
type unaryCall struct {
	ctx       context.Context
	transport *grpcTransport
	procedure string
	request   any
}

func (*unaryCall) SendHeaders() error { return nil }
func (*unaryCall) CloseSend() error   { return nil }
func (*unaryCall) Close() error       { return nil }

func (c *unaryCall) Send(request any) error {
	c.request = request
	return nil
}

func (c *unaryCall) Receive(response any) error {
	if c.request == nil {
		return io.EOF
	}
	request := c.request
	c.request = nil
	reserved, err := c.transport.connections.reserveConnection(c.ctx)
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err.Error()).WithCause(err).WithRemote()
	}
	defer reserved.release()
	return reserved.session.Invoke(metadata.NewOutgoingContext(c.ctx, c.transport.headers), c.procedure, request, response)
}

func startGRPC(ctx context.Context, socket net.Conn, endpoint *url.URL, tlsConfig *tls.Config) (*grpcbridge.ClientConnection, error) {
	security := credentials.NewTLS(tlsConfig)
	if endpoint.Scheme == "http" {
		security = insecure.NewCredentials()
	}
	return grpcbridge.NewClientConnection(ctx, socket, endpoint.Host, codec.Binary, grpc.WithTransportCredentials(security),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseBytes)),
		grpc.WithStaticStreamWindowSize(receiveWindowBytes), grpc.WithStaticConnWindowSize(receiveWindowBytes),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 2 * connectionTimeout, Timeout: connectionTimeout, PermitWithoutStream: true}))
}

// setGRPCPort follows the port that the node advertises, which is 0 if it has none.
func (p *Pool) setGRPCPort(node *Node, port uint32) {
	if port == node.grpcPort || !p.options.Discover || p.options.UseJSON {
		return
	}
	if node.smallSubmissions.Swap(nil) != nil {
		node.closeGRPCPort()
	}
	node.grpcPort = port
	if port != 0 {
		endpoint, _ := syntax.ParseURL(node.Endpoint) // It is a result of normalizeEndpoint.
		endpoint.Host = net.JoinHostPort(endpoint.Hostname(), fmt.Sprint(port))
		var ctx context.Context
		ctx, node.closeGRPCPort = context.WithCancel(p.ctx)
		node.smallSubmissions.Store(&optionalClient{ctx: ctx, client: connect.NewClient(newGRPCTransport(ctx, endpoint, &p.options))})
	}
}
