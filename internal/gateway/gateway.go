package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/grpcreflect/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/codec"
	"github.com/pollard-pay/pollard/internal/gateway/history"
	"github.com/pollard-pay/pollard/internal/gateway/limits"
	"github.com/pollard-pay/pollard/internal/gateway/lookup"
	"github.com/pollard-pay/pollard/internal/gateway/relay"
	"github.com/pollard-pay/pollard/internal/gateway/status"
	"github.com/pollard-pay/pollard/internal/gateway/submission"
	"github.com/pollard-pay/pollard/internal/history/liveness"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/shard/peers"
)

var requestLimits = codec.Limits{
	MaxListSize: admission.MaxBatchSize, MaxNestedCount: admission.MaxBatchSize * block.MaxLegs, Admit: admission.ReserveElements,
}

// Options configure a Gateway.
type Options struct {
	Node  backend.Node
	Chain backend.Chain
	Peers backend.Peers
	// Imported is nil unless the node has the references of an imported genesis.
	Imported backend.ImportedReferences
	// GetProverWorkers returns the worker count of each reachable prover, by name.
	GetProverWorkers func() map[string]int
	// ChangeLimitRules commits a change of the profiles or the UTC offset.
	ChangeLimitRules limits.ChangeFunc
	// GetProverWait, if set, is that of admission.Meter.
	GetProverWait func() time.Duration
	// Services register further services. newPolicy gives their scopes.
	Services []func(*connect.Server)
	// MemoryBytes is the memory that open calls may hold, until SetMemoryLimit.
	MemoryBytes int64
	// GRPCPort is the node's second API port, or 0.
	GRPCPort int
	// GetCondition compares the node's speed with its peers'.
	GetCondition func() *peers.Condition
	// IsCatchingUp, if set, reports whether the node's replicas are replaying the blocks of an outage.
	IsCatchingUp func() bool
	// GetFenceState is that of backend.Ledger.
	GetFenceState func() (isUnchecked, hasCause bool)
	// GetSuspensionCause is that of backend.Ledger.
	GetSuspensionCause func() error
	// ReadColdBlock is that of backend.Ledger.
	ReadColdBlock func(context.Context, block.Height) (block.Entry, []byte, error)
	// NewPeerTLSConfig returns the configuration that verifies another node's public certificate.
	NewPeerTLSConfig func() *tls.Config
	Logger           *slog.Logger
	Metrics          prometheus.Registerer
}

// Gateway is the http.Handler of the public services, /healthz and /readyz. Streams need HTTP/2. NewHandler serves unary calls
// at a fraction of the cost.
type Gateway struct {
	ledger        *backend.Ledger
	authenticator *auth.Authenticator
	admission     *admission.Controller
	relay         *relay.Relay
	getCondition  func() *peers.Condition
	logger        *slog.Logger
	metrics       *metrics
	// ledgerMethods has the handlers of LedgerService without the interceptor.
	ledgerMethods *connect.Server
	pipelines     pipelineSet
	mux           *http.ServeMux
	sendTimeout   time.Duration
	// peerConfigVersion is the newest configuration version that another node has reported.
	peerConfigVersion atomic.Uint64
	// policies has an element for each procedure, and is not modified after New.
	policies map[string]*policy

	isLeaving atomic.Bool
	// draining ends when Drain is called.
	draining      context.Context
	startDraining context.CancelCauseFunc
}

// The aliases give the embedded fields of ledgerService distinct names.
type (
	submissionService = submission.Service
	lookupService     = lookup.Service
	historyService    = history.Service
	limitsService     = limits.Service
	statusService     = status.Service
)

// ledgerService combines the parts of pollard.v1.LedgerService.
type ledgerService struct {
	*submissionService
	*lookupService
	*historyService
	*limitsService
	*statusService
}

// New returns a gateway. It refuses calls until the node has learned the chain's configuration.
func New(options Options) *Gateway {
	ledger, factory := backend.NewLedger(options.Node, options.Chain), promauto.With(options.Metrics)
	ledger.GetFenceState, ledger.GetSuspensionCause = options.GetFenceState, options.GetSuspensionCause
	ledger.Peers, ledger.Imported, ledger.ReadColdBlock = options.Peers, options.Imported, options.ReadColdBlock
	g := &Gateway{
		ledger: ledger, ledgerMethods: connect.NewServer(), sendTimeout: sendTimeout,
		logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)), metrics: newMetrics(factory),
		mux: http.NewServeMux(), policies: make(map[string]*policy), getCondition: options.GetCondition,
	}
	g.draining, g.startDraining = context.WithCancelCause(context.Background())
	context.AfterFunc(g.draining, g.pipelines.reviewOpenCalls)
	g.authenticator = auth.NewAuthenticator(ledger, g.pipelines.reviewOpenCalls)
	g.admission = admission.NewController(g.draining, options.MemoryBytes, factory)
	g.admission.SetCongestionMeters(options.Node.GetForwardMeter(), ledger.Reader.GetMeter(), factory)
	if options.GetProverWait != nil {
		g.admission.SetProverMeter(options.GetProverWait)
	}
	g.relay = relay.Start(g.draining, relay.Options{GetCondition: g.getRelayCondition, NewTLSConfig: options.NewPeerTLSConfig, Logger: g.logger})
	describeNode := func(routing *pollardv1.GetRoutingResponse) {
		routing.GrpcPort = uint32(options.GRPCPort)
		// /readyz ignores the replicas: unlike an SDK, a load balancer has no fallback if all nodes catch up at once.
		routing.Avoid = g.checkPreferred() != nil || options.IsCatchingUp != nil && options.IsCatchingUp()
	}

	server := connect.NewServer(g.interceptCall)
	service := ledgerService{
		submission.NewService(g.draining, ledger, factory), lookup.NewService(ledger),
		history.NewService(ledger), limits.NewService(ledger, options.ChangeLimitRules), status.NewService(ledger, options.GetProverWorkers, describeNode),
	}
	pollardv1connect.RegisterLedgerServiceHandler(server, service)
	pollardv1connect.RegisterLedgerServiceHandler(g.ledgerMethods, service)
	for _, register := range options.Services {
		register(server)
	}
	grpcreflect.Register(server)
	for spec := range server.Specs() {
		g.policies[spec.Procedure] = g.newPolicy(spec)
	}
	for procedure, handler := range listInlineHandlers(service) {
		g.policies[procedure].startInline = handler
	}
	connecthttp.Mount(g.mux, server,
		connecthttp.WithCodecs(codec.LimitElements(codec.Binary, requestLimits), codec.LimitElements(codec.JSON, requestLimits)),
		connecthttp.WithCompressors(),
		connecthttp.WithReadMaxBytes(admission.MaxRequestBytes))
	chainID := chain.ComputeChainID(g.ledger.Node.Genesis()).String()
	g.mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, request *http.Request) {
		liveness.WriteState(writer, request, chainID, g.readLivenessState)
		fmt.Fprintln(writer, "ok")
	})
	g.mux.HandleFunc("GET /readyz", g.serveReadiness)
	go g.pollPeerConfigs()
	ledger.Reader.TrackLeases(g.draining)
	go g.authenticator.WatchTokens(g.draining)
	return g
}

func (g *Gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	rpc.GrowStack()
	p := g.policies[request.URL.Path]
	if p == nil || request.Method != http.MethodPost {
		g.mux.ServeHTTP(writer, request)
		return
	}
	if err := p.normalizeContentType(request.Header); err != nil {
		writeUnsupportedType(writer, err)
		return
	}
	ctx, e := g.startExchange(request.Context())
	e.query = request.URL.RawQuery
	if peer := g.relay.SelectPeer(request, p.isStream); peer != nil && g.relayCall(ctx, p, e, peer, writer, request) {
		return
	}
	e.body, e.writer = request.Body, writer
	if p.isStream {
		writer.Header().Set("X-Accel-Buffering", "no") // nginx would otherwise hold back the messages of a stream.
		ctx = submission.AttachBody(ctx, e)
	} else {
		e.announcedBytes = request.ContentLength
	}
	request = request.WithContext(ctx)
	request.Body = e
	serveWithContentLength(g.mux, writer, request)
}

// Admission returns the node's admission control.
func (g *Gateway) Admission() *admission.Controller { return g.admission }

// Leave asks callers and load balancers to use other nodes, and keeps serving.
func (g *Gateway) Leave() { g.isLeaving.Store(true) }

// Drain refuses new calls, fails /readyz, ends read streams, and ends each submit stream once its open
// batches are answered. It returns at once; http.Server.Shutdown waits for the calls.
func (g *Gateway) Drain() { g.startDraining(errDraining) }
