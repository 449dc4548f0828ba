package daemon

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/gateway"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/dashboard"
	"github.com/pollard-pay/pollard/internal/platform/callserver"
	"github.com/pollard-pay/pollard/internal/platform/connlimit"
)

const (
	// leaveDelay is how long a stopping node serves after its handover, so that load balancers and the SDK move first.
	leaveDelay = time.Second
	// openCallTimeout bounds the wait for open API calls after that.
	openCallTimeout = 10 * time.Second
)

// apiServer serves a node's public ports.
type apiServer struct {
	gateway *gateway.Gateway
	calls   *callserver.Server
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
	api := gateway.New(options)
	budget.followLiveHeap(d.loop, api.Admission().SetMemoryLimit)

	calls, err := callserver.New(callserver.Options{
		NewHandler: api.NewHandler(d.newAPIMux(api)), Logger: d.Logger, StreamWindowBytes: admission.ReceiveWindowBytes,
		Connections: d.newAPIConnectionLimits(budget, api.Admission()),
	})
	if err != nil {
		return nil, err
	}
	d.serveAPI(calls, listener)
	if grpcListener != nil {
		d.serveAPI(calls, grpcListener)
	}
	return &apiServer{gateway: api, calls: calls}, nil
}

func (d *daemon) newAPIConnectionLimits(budget memoryBudget, controller *admission.Controller) connlimit.Options {
	getLimit := func() int { return min(budget.computeMaxConnections(), computeConnectionLimits().api) }
	d.Logger.Info("limit of API connections", "count", getLimit())
	return connlimit.Options{
		GetAuthenticatedLimit: getLimit,
		GetLimit:              func() int { return getLimit() * (spareConnectionDivisor + 1) / spareConnectionDivisor },
		OnLimit:               func() { controller.CountLimit(admission.CauseConnections) },
	}
}

// serveAPI serves listener with TLS, unless the API is only for loopback.
func (d *daemon) serveAPI(calls *callserver.Server, listener net.Listener) {
	var tlsConfig *tls.Config
	if d.Process.HasTLSEndpoint() || !config.IsLoopback(listener.Addr().String()) {
		tlsConfig = &tls.Config{
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return d.credentials.GetPublicCertificate(), nil },
		}
	}
	go d.runServer(listener, func(listener net.Listener) error { return calls.Serve(listener, tlsConfig) })
}

// shutDown waits for callers to move to other nodes, and then for the open calls.
func (s *apiServer) shutDown(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, leaveDelay+openCallTimeout)
	defer cancel()
	time.Sleep(leaveDelay)
	s.gateway.Drain()
	return s.calls.Shutdown(ctx)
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

// newAPIMux returns the handler of every path on the API port.
func (d *daemon) newAPIMux(api *gateway.Gateway) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", api)
	dashboard.Mount(mux)
	if !d.Process.HasTLSEndpoint() && config.IsLoopback(d.Process.Advertise) {
		mux.Handle("GET /metrics", api.RequireReadScope(d.newMetricsHandler()))
	}
	return mux
}
