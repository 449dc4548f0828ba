// Package callclient makes small unary calls to one endpoint, in gRPC or in the Connect protocol with JSON. An open call
// is a record with a callback, and has no goroutine: see journal/load-generator.md.
package callclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/url"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/tools/loadgen/timerbatch"
)

const (
	dialTimeout = 5 * time.Second
	// redialDelay follows a connection that could not be opened.
	redialDelay      = 100 * time.Millisecond
	maxResponseBytes = 64 << 20
)

// Protocol selects the HTTP version and the encoding.
type Protocol int

// The values of Protocol.
const (
	ProtocolGRPC Protocol = iota
	ProtocolJSON
	ProtocolJSONOverHTTP1
)

// Options configure a Client.
type Options struct {
	Protocol Protocol
	Token    string
	// RootCAs is nil for the system's roots.
	RootCAs *x509.CertPool
	// ConnectionCount HTTP/2 connections are kept open, and calls use them in turn. HTTP/1.1 connections are opened
	// when all others are busy, up to that number.
	ConnectionCount int
}

// Call is one request. It is sent at most once.
type Call struct {
	Procedure string
	// Request is the encoded message. It must fit one HTTP/2 frame and the server's initial window.
	Request []byte
	// Timeout includes the wait for a connection. The server learns of it only by the cancellation.
	Timeout time.Duration
	// Done runs exactly once, and never within Send. It must not block or keep response. Each error is a *connect.Error.
	Done func(response []byte, err error)

	// Client.mutex guards the next four fields.
	timer   timerbatch.Timer
	isEnded bool
	// carrier is nil while the call is queued.
	carrier  carrier
	streamID uint32
	// response belongs to the goroutine that handles the connection's input.
	response response
}

// carrier is a connection with open calls. Its method runs under Client.mutex.
type carrier interface{ cancelCall(*Call) }

// connectionSet holds a client's connections. Its method runs under Client.mutex.
type connectionSet interface {
	// startCall returns false if no connection can take the call now.
	startCall(*Call) bool
}

// Client is safe for concurrent use.
type Client struct {
	ctx      context.Context
	endpoint *url.URL
	options  Options
	timeouts *timerbatch.Group
	// firstDials counts the HTTP/2 connections whose first attempt to open has not ended.
	firstDials sync.WaitGroup

	// mutex also guards the connections' state. It is never held during I/O or Call.Done.
	mutex       sync.Mutex
	connections connectionSet
	// queue has the calls that wait for a connection, a stream or the flow-control window, and some that have ended.
	queue []*Call
}

// New starts to connect in the background. The end of ctx closes the connections and fails every call.
func New(ctx context.Context, endpoint *url.URL, options Options) *Client {
	c := &Client{ctx: ctx, endpoint: endpoint, options: options, timeouts: timerbatch.NewGroup()}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if options.Protocol == ProtocolJSONOverHTTP1 {
		c.connections = newHTTP1Set(c)
	} else {
		c.connections = newHTTP2Set(c)
	}
	context.AfterFunc(ctx, func() { c.failQueuedCalls(context.Cause(ctx)) })
	return c
}

// WaitForConnections returns once each HTTP/2 connection is open or has failed to open.
func (c *Client) WaitForConnections() { c.firstDials.Wait() }

// Send does not block.
func (c *Client) Send(call *Call) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		go call.Done(nil, newUnavailableError(context.Cause(c.ctx)))
		return
	}
	call.timer = c.timeouts.StartTimer(call.Timeout, func() { c.expireCall(call) })
	if len(c.queue) > 0 || !c.connections.startCall(call) {
		c.queue = append(c.queue, call)
	}
}

var errTimeout = connect.NewError(connect.CodeDeadlineExceeded, "the call has timed out")

func (c *Client) expireCall(call *Call) {
	c.mutex.Lock()
	wasOpen := c.markEnded(call)
	if wasOpen && call.carrier != nil {
		call.carrier.cancelCall(call)
	}
	c.startQueuedCalls()
	c.mutex.Unlock()
	if wasOpen {
		call.Done(nil, errTimeout)
	}
}

// markEnded runs under mutex. If it returns true, the caller must run Done after unlocking.
func (c *Client) markEnded(call *Call) bool {
	wasOpen := !call.isEnded
	call.isEnded = true
	c.timeouts.StopTimer(call.timer)
	return wasOpen
}

// startQueuedCalls runs under mutex.
func (c *Client) startQueuedCalls() {
	for len(c.queue) > 0 && (c.queue[0].isEnded || c.connections.startCall(c.queue[0])) {
		c.queue[0], c.queue = nil, c.queue[1:]
	}
}

func (c *Client) failQueuedCalls(cause error) {
	c.mutex.Lock()
	queued := c.queue
	c.queue = nil
	c.mutex.Unlock()
	c.failCalls(queued, cause)
}

func (c *Client) failCalls(calls []*Call, cause error) {
	err := newUnavailableError(cause)
	for _, call := range calls {
		c.endCall(call, nil, err)
	}
}

// endCall returns false, and does nothing, if the call has already ended.
func (c *Client) endCall(call *Call, response []byte, err error) bool {
	c.mutex.Lock()
	wasOpen := c.markEnded(call)
	c.mutex.Unlock()
	if wasOpen {
		call.Done(response, err)
	}
	return wasOpen
}

func newUnavailableError(cause error) error {
	return connect.NewError(connect.CodeUnavailable, cause.Error())
}

// dial returns a connection and a function that closes it without waiting for the peer. The end of the client's context also closes it.
func (c *Client) dial(applicationProtocol string) (_ net.Conn, closeSocket func(), _ error) {
	ctx, cancel := context.WithTimeout(c.ctx, dialTimeout)
	defer cancel()
	port := cmp.Or(c.endpoint.Port(), c.endpoint.Scheme)
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(c.endpoint.Hostname(), port))
	if err != nil {
		return nil, nil, err
	}
	stopWatching := context.AfterFunc(c.ctx, func() { _ = socket.Close() })
	closeSocket = func() {
		stopWatching()
		_ = socket.Close()
	}
	if c.endpoint.Scheme == "http" {
		return socket, closeSocket, nil
	}
	encrypted := tls.Client(socket, &tls.Config{
		RootCAs: c.options.RootCAs, ServerName: c.endpoint.Hostname(), MinVersion: tls.VersionTLS12, NextProtos: []string{applicationProtocol},
	})
	if err := encrypted.HandshakeContext(ctx); err != nil {
		closeSocket()
		return nil, nil, err
	}
	return encrypted, closeSocket, nil
}

// waitToRedial returns early if the client is closed.
func (c *Client) waitToRedial() {
	select {
	case <-time.After(redialDelay):
	case <-c.ctx.Done():
	}
}
