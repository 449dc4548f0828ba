// Package nodepool holds a client's connections to the nodes of a cluster. It tracks which nodes
// answer and which node leads each shard.
package nodepool

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

// maxDiscoveredNodes limits the nodes that a pool adds over its lifetime.
const maxDiscoveredNodes = 4096

// ErrClosed is the error of every request after Close.
var ErrClosed = errors.New("the client is closed")

// Options configure a Pool.
type Options struct {
	Endpoints []string
	Token     string
	// RootCAs is nil for the system's roots.
	RootCAs *x509.CertPool
	// Discover permits connections to the endpoints that the cluster advertises.
	Discover bool
	// UseJSON replaces gRPC with the Connect protocol and JSON.
	UseJSON bool
	// ViaProxy makes only the calls that any HTTP proxy passes, and only to Endpoints.
	ViaProxy bool

	revocations *revocationList
}

func (o *Options) getAuthorization() string { return "Bearer " + o.Token }

// Pool is safe for concurrent use.
type Pool struct {
	options Options
	ctx     context.Context
	cancel  context.CancelCauseFunc
	// routes is nil while no node is available.
	routes atomic.Pointer[Routes]
	// used is set by each request and cleared by each tick. An unused pool sends no probes.
	used atomic.Bool

	mutex      sync.Mutex
	nodes      []*Node
	byEndpoint map[string]*Node
	// chainID is that of the first answer. A node of another chain never becomes available.
	chainID string
	// height and shards are the newest that any node has reported.
	height uint64
	shards []*pollardv1.ShardRoute
	monitor
}

// Target is an available node.
type Target struct {
	*Node
	// Available is cancelled, with the cause, when the node stops being available.
	Available context.Context
}

// New starts to connect in the background.
func New(options Options) (*Pool, error) {
	if len(options.Endpoints) == 0 {
		return nil, errors.New("endpoints is empty")
	}
	options.revocations, options.Discover = new(revocationList), options.Discover && !options.ViaProxy
	p := &Pool{options: options, byEndpoint: map[string]*Node{}}
	p.ctx, p.cancel = context.WithCancelCause(context.Background())
	// The random order spreads many clients' first requests over the nodes.
	for _, index := range rand.Perm(len(options.Endpoints)) {
		if err := p.addNode(options.Endpoints[index]); err != nil {
			p.Close()
			return nil, err
		}
	}
	p.used.Store(true)
	go p.runMonitor()
	return p, nil
}

func (p *Pool) addNode(endpoint string) error {
	normalized, err := normalizeEndpoint(endpoint)
	if err != nil {
		return err
	}
	if p.byEndpoint[normalized] == nil {
		p.byEndpoint[normalized] = newNode(p.ctx, normalized, &p.options)
		p.nodes = append(p.nodes, p.byEndpoint[normalized])
	}
	p.byEndpoint[endpoint] = p.byEndpoint[normalized]
	return nil
}

// Close ends all requests and connections.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.routes.Store(nil)
	p.cancel(ErrClosed)
}

// isNodeAnswer recognizes the errors with which a node says that it does not serve. A proxy's have the same code.
func isNodeAnswer(err error) bool {
	answer, isRPCError := errors.AsType[*connect.Error](err)
	return isRPCError && strings.HasPrefix(answer.Message(), "this node ")
}

// GetRoutes returns the routing table. While no node is available, the error wraps ErrNoNode. Any other error means that a
// request that started at startedAt should fail instead of waiting for a node: since then every node has refused the token,
// or the connection in a pool that never reached one. A timeout is no refusal, since the node may only be slow.
func (p *Pool) GetRoutes(startedAt time.Time) (*Routes, error) {
	if !p.used.Load() {
		p.used.Store(true)
	}
	if routes := p.routes.Load(); routes != nil {
		return routes, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx.Err() != nil {
		return nil, ErrClosed
	}
	var err error
	for _, node := range p.nodes {
		switch {
		case node.failure == nil:
			return nil, ErrNoNode
		case node.failedAt.Before(startedAt) || connect.CodeOf(node.failure) == connect.CodeDeadlineExceeded:
			return nil, fmt.Errorf("%w: %s", ErrNoNode, node.failure.Error())
		case IsPermanent(node.failure):
			err = node.failure
		case p.chainID == "" && err == nil:
			err = fmt.Errorf("no node is reachable: %w", node.failure)
			// A proxy without HTTP/2 accepts the connection and then fails in one of many ways.
			if !p.options.ViaProxy && !errors.Is(err, syscall.ECONNREFUSED) && !isNodeAnswer(err) {
				err = fmt.Errorf("%w; if the endpoint is a proxy, set via_proxy in the client configuration or pass --via-proxy", err)
			}
		}
	}
	return nil, cmp.Or(err, ErrNoNode)
}

// mergeRouting keeps, for each shard, the route with the highest epoch.
func (p *Pool) mergeRouting(routing *pollardv1.GetRoutingResponse) error {
	if len(routing.Shards) == 0 {
		return errors.New("the node reports no shards")
	}
	if p.shards == nil {
		p.chainID, p.shards = routing.ChainId, routing.Shards
	}
	if routing.ChainId != p.chainID || len(routing.Shards) != len(p.shards) {
		return fmt.Errorf("the node belongs to chain %s, expected %s", routing.ChainId, p.chainID)
	}
	for shard, route := range routing.Shards {
		if route.Epoch >= p.shards[shard].Epoch {
			p.shards[shard] = route
		}
	}
	p.options.revocations.mergeRouting(routing)
	p.height = max(p.height, routing.Height)
	for _, endpoint := range routing.Endpoints {
		if p.options.Discover && p.byEndpoint[endpoint] == nil && len(p.nodes) < maxDiscoveredNodes {
			_ = p.addNode(endpoint) // The shards of an unusable endpoint are reached through other nodes.
		}
	}
	for _, node := range p.nodes {
		node.isUnlisted = !slices.Contains(routing.Endpoints, node.Endpoint)
	}
	return nil
}
