package nodepool

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/rpc"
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

func getAddress(endpoint *url.URL) string {
	return net.JoinHostPort(endpoint.Hostname(), cmp.Or(endpoint.Port(), defaultPorts[endpoint.Scheme]))
}

// session is a library's HTTP/2 client on one socket. Its methods are those of http.ClientConn.
type session interface {
	Reserve() error
	Err() error
	Close() error
}

type sessionStarter[S session] func(ctx context.Context, socket net.Conn, endpoint *url.URL, tlsConfig *tls.Config) (S, error)

type connection[S session] struct {
	session S
	socket  *rpc.Connection
	// certificate is the peer's, or nil without TLS.
	certificate *x509.Certificate
}

func (c *connection[S]) reserve() error {
	err := c.session.Reserve()
	if err == nil {
		c.socket.OpenCalls.Add(1)
	}
	return err
}

func (c *connection[S]) release() { c.socket.OpenCalls.Add(-1) }

// connectionSet holds connections to one endpoint. It opens one at a time. http.Transport opens one for every
// request that finds the others full, which under load saturates both sides with handshakes: see journal/sdk.md.
type connectionSet[S session] struct {
	// ctx ends when the pool is closed.
	ctx          context.Context
	endpoint     *url.URL
	startSession sessionStarter[S]
	options      *Options

	// dialPermit is a mutex whose waiters can be cancelled. Only its holder replaces connections.
	dialPermit  chan struct{}
	connections atomic.Pointer[[]*connection[S]]
}

func newConnectionSet[S session](ctx context.Context, endpoint *url.URL, options *Options, startSession sessionStarter[S]) *connectionSet[S] {
	s := &connectionSet[S]{ctx: ctx, endpoint: endpoint, startSession: startSession, options: options, dialPermit: make(chan struct{}, 1)}
	s.connections.Store(new([]*connection[S]))
	context.AfterFunc(ctx, s.closeConnections)
	return s
}

// reserveConnection returns a connection for one call, after which the caller releases it.
func (s *connectionSet[S]) reserveConnection(ctx context.Context) (*connection[S], error) {
	if reserved := s.reserveOpenConnection(); reserved != nil {
		return reserved, nil
	}
	select {
	case s.dialPermit <- struct{}{}:
		defer func() { <-s.dialPermit }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if reserved := s.reserveOpenConnection(); reserved != nil {
		return reserved, nil
	}
	return s.openConnection(ctx)
}

// reserveOpenConnection returns nil if all connections are full.
func (s *connectionSet[S]) reserveOpenConnection() *connection[S] {
	connections, start := *s.connections.Load(), rand.IntN(maxConnections)
	for offset := range connections {
		candidate := connections[(start+offset)%len(connections)]
		if candidate.certificate != nil && s.options.revocations.checkCertificate(candidate.certificate) != nil {
			_ = candidate.socket.Close() // The session's Close can wait for the peer.
		} else if candidate.socket.OpenCalls.Load() < maxConnectionRequests && candidate.reserve() == nil {
			return candidate
		}
	}
	return nil
}

// openConnection returns a new connection with one reservation. The caller holds dialPermit.
func (s *connectionSet[S]) openConnection(ctx context.Context) (*connection[S], error) {
	ctx, cancel := context.WithTimeout(ctx, connectionTimeout)
	defer cancel()
	connections := slices.DeleteFunc(slices.Clone(*s.connections.Load()), func(c *connection[S]) bool { return c.session.Err() != nil })
	if len(connections) >= maxConnections {
		return nil, fmt.Errorf("all %d connections to %s are full", maxConnections, s.endpoint.Host)
	}
	dialed, err := new(net.Dialer).DialContext(ctx, "tcp", getAddress(s.endpoint))
	if err != nil {
		return nil, err
	}
	opened := &connection[S]{socket: rpc.NewConnection(dialed)}
	tlsConfig := &tls.Config{RootCAs: s.options.RootCAs, MinVersion: tls.VersionTLS12, VerifyConnection: func(state tls.ConnectionState) error {
		opened.certificate = state.PeerCertificates[0]
		return s.options.revocations.checkCertificate(opened.certificate)
	}}
	if opened.session, err = s.startSession(ctx, opened.socket, s.endpoint, tlsConfig); err != nil {
		_ = dialed.Close()
		return nil, err
	}
	s.connections.Store(new(append(connections, opened)))
	if s.ctx.Err() != nil {
		s.closeConnections()
	}
	return opened, opened.reserve()
}

func (s *connectionSet[S]) closeConnections() {
	for _, open := range *s.connections.Load() {
		_ = open.session.Close()
	}
}
