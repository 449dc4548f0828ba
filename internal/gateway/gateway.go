// Package gateway serves the public API of a node. It authenticates callers, bounds their work,
// translates between the public messages and the ledger's types, and holds no ledger state.
package gateway

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/grpcreflect/v2"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/apicodec"
	"github.com/pollard-pay/pollard/internal/grpcbridge"
	"github.com/pollard-pay/pollard/internal/rpc"
)

var binaryCodec = apicodec.LimitElements(apicodec.Binary, MaxBatchSize)

// Options configure a Gateway.
type Options struct {
	Node  Node
	Chain Chain
	// GetProverWorkers returns the worker count of each reachable prover, by name.
	GetProverWorkers func() map[string]int
	// Services register further services. All their methods need the admin scope.
	Services []func(*connect.Server)
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
}

// Gateway is the http.Handler of the public services, /healthz and /readyz. Streams need HTTP/2.
type Gateway struct {
	node             Node
	chain            Chain
	getProverWorkers func() map[string]int
	shardCount       int
	logger           *slog.Logger
	metrics          *metrics
	services         *connect.Server
	mux              *http.ServeMux
	tokens           tokenCache
	// peerConfigVersion is the newest configuration version that another node has reported.
	peerConfigVersion atomic.Uint64
	// policies has an element for each procedure, and is not modified after New.
	policies map[string]*policy

	// Each class of work has its own capacity, so that none can starve another.
	submissions, reads, queries, submitStreams, readStreams, exports, adminCalls, tokenRefreshes *capacity
	shedder                                                                                      *loadShedder

	// draining ends when Drain is called.
	draining      context.Context
	startDraining context.CancelFunc
}

// New returns a gateway. It refuses calls until the node has learned the chain's configuration.
func New(options Options) *Gateway {
	m := newMetrics(options.Metrics)
	g := &Gateway{
		node: options.Node, chain: options.Chain, shardCount: int(options.Node.Genesis().GetShardCount()),
		logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)), metrics: m,
		mux: http.NewServeMux(), policies: make(map[string]*policy), getProverWorkers: options.GetProverWorkers,

		shedder: newLoadShedder(m.factory.NewGauge(prometheus.GaugeOpts{
			Name: "pollard_api_scheduler_wait_seconds", Help: "Mean wait of a goroutine for a core. From 6 ms, the node sheds load.",
		})),
		submissions:    m.newCapacity("submissions", maxSubmitWeight),
		reads:          m.newCapacity("reads", maxReadWeight),
		queries:        m.newCapacity("queries", maxOpenQueries*callWeight),
		submitStreams:  m.newCapacity("submit_streams", maxOpenStreams*callWeight),
		readStreams:    m.newCapacity("read_streams", maxOpenStreams*callWeight),
		exports:        m.newCapacity("exports", maxOpenExports),
		adminCalls:     m.newCapacity("admin_calls", maxOpenAdminCalls*callWeight),
		tokenRefreshes: m.newCapacity("token_refreshes", maxTokenRefreshes),
	}
	g.draining, g.startDraining = context.WithCancel(context.Background())

	server := connect.NewServer(g.interceptCall)
	g.services = server
	pollardv1connect.RegisterLedgerServiceHandler(server, g)
	for _, register := range options.Services {
		register(server)
	}
	grpcreflect.Register(server)
	for spec := range server.Specs() {
		g.policies[spec.Procedure] = g.newPolicy(spec)
	}
	connecthttp.Mount(g.mux, server,
		connecthttp.WithCodecs(binaryCodec, apicodec.LimitElements(apicodec.JSON, MaxBatchSize)),
		connecthttp.WithCompressors(),
		connecthttp.WithReadMaxBytes(MaxRequestBytes))
	g.mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	g.mux.HandleFunc("GET /readyz", g.serveReadiness)
	go g.pollPeerConfigs()
	return g
}

func (g *Gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	rpc.GrowStack()
	if request.URL.Path == pollardv1connect.LedgerServiceSubmitTransfersProcedure {
		request = request.WithContext(context.WithValue(request.Context(), requestBodyKey{}, request.Body))
	}
	g.mux.ServeHTTP(writer, request)
}

// NewGRPCServer returns a server of the same services for connections that carry only gRPC.
func (g *Gateway) NewGRPCServer(options ...grpc.ServerOption) *grpc.Server {
	return grpcbridge.NewServer(g.services, binaryCodec, MaxRequestBytes, g.logger, options...)
}

// Drain refuses new calls, fails /readyz, ends read streams, and ends each submit stream once its open
// batches are answered. It returns at once; http.Server.Shutdown waits for the calls.
func (g *Gateway) Drain() { g.startDraining() }
