package nodepool

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/rpc"
)

const (
	// connectionTimeout bounds the opening of a connection and the answer to an HTTP/2 ping.
	connectionTimeout = 5 * time.Second
	// maxConnectionRequests is the load from which another connection is opened, since one goroutine on each
	// side handles all frames of a connection.
	maxConnectionRequests = 2000
	maxConnections        = 256
)

var defaultPorts = map[string]string{"http": "80", "https": "443"}

type connection struct {
	*http.ClientConn
	socket *rpc.Connection
}

// connectionSet sends requests to one endpoint over HTTP/2, with the token. It opens one connection at a
// time. http.Transport opens one for every request that finds the others full, which under load
// saturates both sides with handshakes: see journal/sdk.md.
type connectionSet struct {
	// ctx ends when the pool is closed.
	ctx           context.Context
	transport     *http.Transport
	authorization string
	certificates  certificateChecker

	// dialPermit is a mutex whose waiters can be cancelled. Only its holder replaces connections.
	dialPermit  chan struct{}
	connections atomic.Pointer[[]*connection]
}

func newConnectionSet(ctx context.Context, options *Options) *connectionSet {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	s := &connectionSet{ctx: ctx, authorization: "Bearer " + options.Token, transport: &http.Transport{
		Protocols:          &protocols,
		TLSClientConfig:    &tls.Config{RootCAs: options.RootCAs, MinVersion: tls.VersionTLS12},
		DisableCompression: true,
		HTTP2:              &http.HTTP2Config{SendPingTimeout: connectionTimeout, PingTimeout: connectionTimeout},
	}}
	s.certificates.revocations, s.transport.TLSClientConfig.VerifyConnection = options.revocations, s.certificates.verifyConnection
	s.dialPermit = make(chan struct{}, 1)
	s.connections.Store(new([]*connection))
	context.AfterFunc(ctx, s.closeConnections)
	return s
}

// Do implements connecthttp.HTTPClient. It follows no redirect.
func (s *connectionSet) Do(request *http.Request) (*http.Response, error) {
	if s.certificates.isRevoked() {
		s.closeConnections()
	}
	connection, err := s.reserveConnection(request)
	if err != nil {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, err
	}
	request.Header.Set("Authorization", s.authorization)
	connection.socket.OpenCalls.Add(1)
	defer connection.socket.OpenCalls.Add(-1)
	return connection.RoundTrip(request)
}

func (s *connectionSet) reserveConnection(request *http.Request) (*connection, error) {
	if reserved := s.reserveOpenConnection(); reserved != nil {
		return reserved, nil
	}
	select {
	case s.dialPermit <- struct{}{}:
		defer func() { <-s.dialPermit }()
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
	if reserved := s.reserveOpenConnection(); reserved != nil {
		return reserved, nil
	}
	return s.openConnection(request.Context(), request.URL)
}

// reserveOpenConnection returns nil if all connections are full.
func (s *connectionSet) reserveOpenConnection() *connection {
	connections, start := *s.connections.Load(), rand.IntN(maxConnections)
	for offset := range connections {
		candidate := connections[(start+offset)%len(connections)]
		if candidate.socket.OpenCalls.Load() < maxConnectionRequests && candidate.Reserve() == nil {
			return candidate
		}
	}
	return nil
}

// openConnection returns a new connection with one reservation. The caller holds dialPermit.
func (s *connectionSet) openConnection(ctx context.Context, target *url.URL) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, connectionTimeout)
	defer cancel()
	connections := slices.DeleteFunc(slices.Clone(*s.connections.Load()), func(c *connection) bool { return c.Err() != nil })
	address := net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), defaultPorts[target.Scheme]))
	if len(connections) >= maxConnections {
		return nil, fmt.Errorf("all %d connections to %s are full", maxConnections, address)
	}
	connection, err := s.dialConnection(ctx, target.Scheme, address)
	if err != nil {
		return nil, err
	}
	s.connections.Store(new(append(connections, connection)))
	if s.ctx.Err() != nil {
		s.closeConnections()
	}
	return connection, connection.Reserve()
}

func (s *connectionSet) dialConnection(ctx context.Context, scheme, address string) (*connection, error) {
	dialed, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	socket, transport := rpc.NewConnection(dialed.(*net.TCPConn)), s.transport.Clone()
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return socket, nil }
	client, err := transport.NewClientConn(ctx, scheme, address)
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return &connection{client, socket}, nil
}

func (s *connectionSet) closeConnections() {
	for _, connection := range *s.connections.Load() {
		_ = connection.Close()
	}
}
