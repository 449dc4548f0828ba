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

// newGRPCTransport returns a transport for unary calls on grpc-go.
func newGRPCTransport(ctx context.Context, endpoint *url.URL, options *Options) grpcbridge.UnaryTransport {
	connections := newConnectionSet(ctx, endpoint, options, startGRPC)
	headers := metadata.Pairs("authorization", options.getAuthorization())
	return func(ctx context.Context, procedure string, request, response any) error {
		reserved, err := connections.reserveConnection(ctx)
		if err != nil {
			return connect.NewError(connect.CodeUnavailable, err.Error()).WithCause(err)
		}
		defer reserved.release()
		return reserved.session.CallUnary(metadata.NewOutgoingContext(ctx, headers), endpoint.Path+procedure, request, response)
	}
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
