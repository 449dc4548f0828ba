package nodepool

import (
	"context"
	"crypto/tls"
	"net"
	"net/url"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	"github.com/pollard-pay/pollard/internal/apicodec"
	"github.com/pollard-pay/pollard/internal/grpcbridge"
)

// receiveWindowBytes is fixed, since grpc-go otherwise estimates it with a ping after nearly every response.
const receiveWindowBytes = 4 << 20

// grpcTransport makes calls with grpc-go.
type grpcTransport struct {
	connections *connectionSet[*grpcbridge.ClientConnection]
	headers     metadata.MD
}

func newGRPCTransport(ctx context.Context, endpoint *url.URL, options *Options) connect.Transport {
	return &grpcTransport{newConnectionSet(ctx, endpoint, options, startGRPC), metadata.Pairs("authorization", options.getAuthorization())}
}

func (t *grpcTransport) NewClientStream(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
	reserved, err := t.connections.reserveConnection(ctx)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err.Error()).WithCause(err).WithRemote()
	}
	spec.Procedure = t.connections.endpoint.EscapedPath() + spec.Procedure
	stream, err := reserved.session.NewClientStream(metadata.NewOutgoingContext(ctx, t.headers), spec)
	if err != nil || spec.StreamType != connect.StreamTypeUnary {
		reserved.release()
		return stream, err
	}
	return unaryCall{stream, reserved}, nil
}

// unaryCall holds its reservation until Close, which connect.Client calls once.
type unaryCall struct {
	connect.ClientStream
	reserved *connection[*grpcbridge.ClientConnection]
}

func (c unaryCall) Close() error {
	c.reserved.release()
	return c.ClientStream.Close()
}

func startGRPC(ctx context.Context, socket net.Conn, endpoint *url.URL, tlsConfig *tls.Config) (*grpcbridge.ClientConnection, error) {
	security := credentials.NewTLS(tlsConfig)
	if endpoint.Scheme == "http" {
		security = insecure.NewCredentials()
	}
	return grpcbridge.NewClientConnection(ctx, socket, endpoint.Host, apicodec.Binary, grpc.WithTransportCredentials(security),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseBytes)),
		grpc.WithStaticStreamWindowSize(receiveWindowBytes), grpc.WithStaticConnWindowSize(receiveWindowBytes),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 2 * connectionTimeout, Timeout: connectionTimeout, PermitWithoutStream: true}))
}
