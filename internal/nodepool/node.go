package nodepool

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"

	"github.com/pollard-pay/pollard/internal/apicodec"
)

const (
	// connectionTimeout bounds a dial, a TLS handshake and the answer to an HTTP/2 ping.
	connectionTimeout = 5 * time.Second
	// maxResponseBytes limits one response message.
	maxResponseBytes = 64 << 20
)

// Node is the connection to one endpoint.
type Node struct {
	Endpoint string
	// Calls and Streams use separate TCP connections, so that the flow control of a saturated stream
	// delays no read and no probe.
	Calls, Streams *connect.Client

	transports []*http.Transport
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

func newNode(endpoint string, options *Options) *Node {
	node := &Node{Endpoint: endpoint}
	node.Calls = node.newClient(options)
	node.Streams = node.newClient(options)
	return node
}

func (n *Node) newClient(options *Options) *connect.Client {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	transport := &http.Transport{
		Protocols:           &protocols,
		DialContext:         (&net.Dialer{Timeout: connectionTimeout}).DialContext,
		TLSClientConfig:     &tls.Config{RootCAs: options.RootCAs, MinVersion: tls.VersionTLS12},
		TLSHandshakeTimeout: connectionTimeout,
		DisableCompression:  true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: connectionTimeout, PingTimeout: connectionTimeout},
	}
	n.transports = append(n.transports, transport)
	httpClient := &authorizingClient{transport: transport, authorization: "Bearer " + options.Token}
	return connect.NewClient(connecthttp.NewTransport(httpClient, n.Endpoint, append([]connecthttp.Option{
		connecthttp.WithCodecs(apicodec.Binary, connectproto.NewJSONCodec()),
		connecthttp.WithCompressors(), connecthttp.WithReadMaxBytes(maxResponseBytes),
	}, options.Transport...)...))
}

// authorizingClient adds the token to each request. It follows no redirect.
type authorizingClient struct {
	transport     http.RoundTripper
	authorization string
}

func (c *authorizingClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", c.authorization)
	return c.transport.RoundTrip(request)
}
