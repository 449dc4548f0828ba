package daemon

import (
	"context"
	"crypto/tls"
	"net/http"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/pollard-pay/pollard/internal/gateway"
	"github.com/pollard-pay/pollard/internal/grpcbridge"
)

// minClientPingInterval is the interval of pings below which grpc-go closes a connection.
const minClientPingInterval = time.Second

// serveAPI serves the public port, with TLS unless it is only for loopback. grpc-go serves api on the connections
// of gRPC libraries, and net/http serves handler on the rest. shutDown waits for the open calls.
func (d *daemon) serveAPI(api *gateway.Gateway, handler http.Handler) (shutDown func(context.Context) error, err error) {
	httpServer := d.newHTTPServer(countOpenCalls(handler))
	httpServer.ConnContext, httpServer.Protocols = attachConnection, new(http.Protocols)
	httpServer.Protocols.SetHTTP1(true)
	httpServer.Protocols.SetUnencryptedHTTP2(true) // The listener has already decrypted.
	// The default write scheduler visits every open stream of a connection for each frame, and this one only
	// those with output. A call stays open until it is final: see journal/single-transfer-calls.md.
	//nolint:staticcheck // net/http has no setting that replaces the deprecated one.
	if err := http2.ConfigureServer(httpServer, &http2.Server{NewWriteScheduler: http2.NewRandomWriteScheduler}); err != nil {
		return nil, err
	}
	grpcServer := api.NewGRPCServer(
		grpc.MaxConcurrentStreams(maxConcurrentStreams), grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.StaticStreamWindowSize(streamReceiveBufferBytes), grpc.StaticConnWindowSize(connectionReceiveBufferBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: idleTimeout, Time: clientPingTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minClientPingInterval, PermitWithoutStream: true}))

	listener, err := openListener(d.Process.APIListen, d.Process.HasTLSEndpoint(), &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return d.credentials.GetPublicCertificate(), nil },
	})
	if err != nil {
		return nil, err
	}
	grpcListener, httpListener := grpcbridge.SplitListener(listener, readHeaderTimeout)
	go d.runServer(grpcListener, grpcServer.Serve)
	go d.runServer(httpListener, httpServer.Serve)
	return func(ctx context.Context) error {
		stopped := make(chan struct{})
		go func() {
			grpcServer.GracefulStop()
			close(stopped)
		}()
		err := httpServer.Shutdown(ctx)
		select {
		case <-stopped:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}, nil
}
