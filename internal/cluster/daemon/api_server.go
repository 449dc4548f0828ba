package daemon

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/netutil"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/gateway"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/dashboard"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// minClientPingInterval is the interval of pings below which grpc-go closes a connection.
	minClientPingInterval = time.Second
	// leaveDelay is how long a stopping node serves after its handover, so that load balancers and the SDK move first.
	leaveDelay = time.Second
	// openCallTimeout bounds the wait for open API calls after that.
	openCallTimeout = 10 * time.Second
	// grpcConnectionDivisor gives the gRPC port a part of the limit on connections, each of which carries many calls.
	grpcConnectionDivisor = 8
)

// apiServer serves a node's public ports.
type apiServer struct {
	gateway *gateway.Gateway
	http    *http.Server
	// grpc has a listener only if Options.GRPCListen is set.
	grpc *grpc.Server
}

func (d *daemon) startAPI(options gateway.Options) (*apiServer, error) {
	listener, err := d.openAPIListener(d.Process.APIListen)
	if err != nil {
		return nil, err
	}
	var grpcListener net.Listener
	if d.GRPCListen != "" {
		if grpcListener, err = d.openAPIListener(d.GRPCListen); err != nil {
			return nil, err
		}
		options.GRPCPort = grpcListener.Addr().(*net.TCPAddr).Port
	}
	budget := applyMemoryBudget(d.Logger)
	options.MemoryBytes, options.NewPeerTLSConfig = budget.computeCallBytes(0), d.newPeerTLSConfig
	api := gateway.New(options)
	budget.followLiveHeap(d.loop, api.Admission().SetMemoryLimit)

	s := &apiServer{gateway: api, grpc: newGRPCServer(api)}
	if s.http, err = d.newAPIServer(api, budget.computeMaxConnections()); err != nil {
		return nil, err
	}
	go d.runServer(listener, s.http.Serve)
	if grpcListener != nil {
		go d.runServer(netutil.LimitListener(grpcListener, budget.computeMaxConnections()/grpcConnectionDivisor), s.grpc.Serve)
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
		return pki.Revocations(wire.MapRevocations(d.GetKnownConfig().GetCertificateRevocations())).CheckCertificate(state.PeerCertificates[0])
	}}
	if d.credentials.GetPublicCertificate().Leaf.Equal(d.credentials.GetCertificate().Leaf) {
		config.RootCAs = d.credentials.GetRoots()
	}
	return config
}

// openAPIListener listens with TLS, unless the API is only for loopback.
func (d *daemon) openAPIListener(address string) (net.Listener, error) {
	return openListener(address, d.Process.HasTLSEndpoint(), &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return d.credentials.GetPublicCertificate(), nil },
	})
}

// newAPIServer returns the server of every protocol on the API port.
func (d *daemon) newAPIServer(api *gateway.Gateway, maxConnections int) (*http.Server, error) {
	mux := http.NewServeMux()
	mux.Handle("/", api)
	dashboard.Mount(mux)
	if !d.Process.HasTLSEndpoint() && config.IsLoopback(d.Process.Advertise) {
		mux.Handle("GET /metrics", api.RequireReadScope(d.newMetricsHandler()))
	}
	server := d.newHTTPServer(countOpenCalls(mux))
	server.ConnContext, server.Protocols = attachConnection, new(http.Protocols)
	server.ConnState = limitConnections(maxConnections, func() { api.Admission().CountLimit(admission.CauseConnections) })
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	// The default write scheduler visits every open stream of a connection for each frame, and this one only
	// those with output. A call stays open until it is final: see journal/single-transfer-calls.md.
	//nolint:staticcheck // net/http has no setting that replaces the deprecated one.
	return server, http2.ConfigureServer(server, &http2.Server{NewWriteScheduler: http2.NewRandomWriteScheduler})
}

// limitConnections returns a ConnState hook that closes each connection above limit at once.
func limitConnections(limit int, onRefusal func()) func(net.Conn, http.ConnState) {
	var openCount atomic.Int64
	return func(connection net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			openCount.Add(-1)
		} else if state == http.StateNew && openCount.Add(1) > int64(limit) {
			onRefusal()
			_ = connection.Close()
		}
	}
}

func newGRPCServer(api *gateway.Gateway) *grpc.Server {
	return api.NewGRPCServer(
		grpc.MaxConcurrentStreams(maxConcurrentStreams), grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.ConnectionTimeout(readHeaderTimeout), grpc.StaticConnWindowSize(connectionReceiveBufferBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: idleTimeout, Time: clientPingTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minClientPingInterval, PermitWithoutStream: true}))
}
