package daemon

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/gateway"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/dashboard"
	"github.com/pollard-pay/pollard/internal/platform/connlimit"
)

const (
	// minClientPingInterval is the interval of pings below which grpc-go closes a connection.
	minClientPingInterval = time.Second
	// leaveDelay is how long a stopping node serves after its handover, so that load balancers and the SDK move first.
	leaveDelay = time.Second
	// openCallTimeout bounds the wait for open API calls after that.
	openCallTimeout = 10 * time.Second
)

// apiServer serves a node's public ports.
type apiServer struct {
	gateway *gateway.Gateway
	http    *http.Server
	// grpc has a listener only if Options.GRPCListen is set.
	grpc *grpc.Server
}

func (d *daemon) startAPI(options gateway.Options) (*apiServer, error) {
	listener, err := net.Listen("tcp", d.Process.APIListen)
	if err != nil {
		return nil, err
	}
	var grpcListener net.Listener
	if d.GRPCListen != "" {
		if grpcListener, err = net.Listen("tcp", d.GRPCListen); err != nil {
			return nil, err
		}
		options.GRPCPort = grpcListener.Addr().(*net.TCPAddr).Port
	}
	budget := applyMemoryBudget(d.Logger)
	options.MemoryBytes, options.NewPeerTLSConfig = budget.computeCallBytes(0), d.newPeerTLSConfig
	options.OnAuthenticated = markAuthenticated
	api := gateway.New(options)
	budget.followLiveHeap(d.loop, api.Admission().SetMemoryLimit)

	s := &apiServer{gateway: api, grpc: newGRPCServer(api)}
	if s.http, err = d.newAPIServer(api); err != nil {
		return nil, err
	}
	getMaxConnections := func() int { return min(budget.computeMaxConnections(), computeConnectionLimits().api) }
	d.Logger.Info("limit of API connections", "count", getMaxConnections())
	go d.runServer(d.wrapAPIListener(listener, api, getMaxConnections), s.http.Serve)
	if grpcListener != nil {
		go d.runServer(d.wrapAPIListener(grpcListener, api, func() int { return getMaxConnections() / grpcConnectionDivisor }), s.grpc.Serve)
	}
	return s, nil
}

// shutDown waits for callers to move to other nodes, and then for the open calls.
func (s *apiServer) shutDown(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, leaveDelay+openCallTimeout)
	defer cancel()
	time.Sleep(leaveDelay)
	s.gateway.Drain()
	stopped := make(chan struct{})
	go func() {
		s.grpc.GracefulStop()
		close(stopped)
	}()
	err := s.http.Shutdown(ctx)
	select {
	case <-stopped:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// newPeerTLSConfig expects another node's public certificate to have the same kind of authority as this node's.
func (d *daemon) newPeerTLSConfig() *tls.Config {
	config := &tls.Config{VerifyConnection: func(state tls.ConnectionState) error {
		return d.transport.CheckRevocation(state.PeerCertificates[0])
	}}
	if d.credentials.GetPublicCertificate().Leaf.Equal(d.credentials.GetCertificate().Leaf) {
		config.RootCAs = d.credentials.GetRoots()
	}
	return config
}

// wrapAPIListener adds TLS, unless the API is only for loopback.
func (d *daemon) wrapAPIListener(listener net.Listener, api *gateway.Gateway, getMaxConnections func() int) net.Listener {
	limit := connlimit.Options{GetLimit: getMaxConnections, OnLimit: func() { api.Admission().CountLimit(admission.CauseConnections) }}
	return wrapListener(listener, limit, d.Process.HasTLSEndpoint(), &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return d.credentials.GetPublicCertificate(), nil },
	})
}

// newAPIServer returns the server of every protocol on the API port.
func (d *daemon) newAPIServer(api *gateway.Gateway) (*http.Server, error) {
	mux := http.NewServeMux()
	mux.Handle("/", api)
	dashboard.Mount(mux)
	if !d.Process.HasTLSEndpoint() && config.IsLoopback(d.Process.Advertise) {
		mux.Handle("GET /metrics", api.RequireReadScope(d.newMetricsHandler()))
	}
	server := d.newHTTPServer(countOpenCalls(mux))
	server.ConnContext, server.Protocols = attachConnection, new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	// The default write scheduler visits every open stream of a connection for each frame, and this one only
	// those with output. A call stays open until it is final: see journal/single-transfer-calls.md.
	//nolint:staticcheck // net/http has no setting that replaces the deprecated one.
	return server, http2.ConfigureServer(server, &http2.Server{NewWriteScheduler: http2.NewRandomWriteScheduler})
}

func newGRPCServer(api *gateway.Gateway) *grpc.Server {
	return api.NewGRPCServer(
		grpc.MaxConcurrentStreams(maxConcurrentStreams), grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.ConnectionTimeout(readHeaderTimeout), grpc.StaticConnWindowSize(connectionReceiveBufferBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: idleTimeout, Time: clientPingTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minClientPingInterval, PermitWithoutStream: true}))
}
