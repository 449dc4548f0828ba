package nodepool

import (
	"context"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
)

// maxResponseBytes limits one response message.
const maxResponseBytes = 64 << 20

// Node is the connection to one endpoint.
type Node struct {
	Endpoint string
	// These use separate TCP connections, so that neither a saturated stream nor the merged writes of unary
	// submissions delay a read, and no backlog delays a probe.
	Calls, Streams, Submissions, probes *connect.Client
	// smallSubmissions is the client of the node's gRPC port, or nil.
	smallSubmissions atomic.Pointer[optionalClient]
	// grpcPort and closeGRPCPort belong to smallSubmissions. Pool.mutex guards them.
	grpcPort      uint32
	closeGRPCPort context.CancelFunc

	// requestCount counts the requests that await an answer.
	requestCount atomic.Int64
	// answered is set by each answer and cleared by each tick of the monitor.
	answered atomic.Bool
	health   // Guarded by Pool.mutex.
}

// AddRequests changes the number of requests that await an answer. Only a node with such requests
// is monitored for silence.
func (n *Node) AddRequests(delta int) { n.requestCount.Add(int64(delta)) }

// RecordAnswer notes that the node is running.
func (n *Node) RecordAnswer() { n.answered.Store(true) }

func normalizeEndpoint(endpoint string) (string, error) {
	parsed, err := rpc.ParseEndpoint(endpoint)
	if err != nil {
		return "", err
	}
	return strings.TrimRight(parsed.String(), "/"), nil
}

func newNode(ctx context.Context, endpoint string, options *Options) *Node {
	parsed, _ := syntax.ParseURL(endpoint) // It is a result of normalizeEndpoint.
	if options.ViaProxy {
		client := connect.NewClient(newProxyTransport(ctx, parsed, options))
		return &Node{Endpoint: endpoint, Calls: client, Streams: client, Submissions: client, probes: client}
	}
	newClient := func() *connect.Client { return connect.NewClient(newHTTPTransport(ctx, parsed, options)) }
	return &Node{Endpoint: endpoint, Calls: newClient(), Streams: newClient(), Submissions: newClient(), probes: newClient()}
}
