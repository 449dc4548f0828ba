package nodepool

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect/v2"
)

// maxResponseBytes limits one response message.
const maxResponseBytes = 64 << 20

// Node is the connection to one endpoint.
type Node struct {
	Endpoint string
	// These use separate TCP connections, so that neither a saturated stream nor the merged writes of unary
	// submissions delay a read, and no backlog delays a probe.
	Calls, Streams, Submissions, probes *connect.Client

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

// normalizeEndpoint validates a node's URL. Plain HTTP would expose the token, so it needs a loopback host.
func normalizeEndpoint(endpoint string) (string, error) {
	parsed, err := url.Parse(endpoint)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return "", fmt.Errorf("endpoint %q is not an http:// or https:// URL", endpoint)
	}
	if host := parsed.Hostname(); parsed.Scheme == "http" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return "", fmt.Errorf("endpoint %q needs https://, since its host is not a loopback address", endpoint)
	}
	return strings.TrimRight(parsed.String(), "/"), nil
}

func newNode(ctx context.Context, endpoint string, options *Options) *Node {
	parsed, _ := url.Parse(endpoint) // It is a result of normalizeEndpoint.
	newTransport := newGRPCTransport
	if options.UseJSON {
		newTransport = newHTTPTransport
	}
	newClient := func() *connect.Client { return connect.NewClient(newTransport(ctx, parsed, options)) }
	// Unlike grpc-go, net/http reports why a handshake failed.
	probes := connect.NewClient(newHTTPTransport(ctx, parsed, options))
	return &Node{Endpoint: endpoint, Calls: newClient(), Streams: newClient(), Submissions: newClient(), probes: probes}
}
