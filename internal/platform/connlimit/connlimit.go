// Package connlimit bounds the connections of a listener, without letting unauthenticated ones keep others out.
package connlimit

import (
	"container/list"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
)

// maxCandidates limits the unauthenticated connections that are compared to close one.
const maxCandidates = 1024

// Options configure NewListener.
type Options struct {
	// GetLimit returns the greatest number of open connections. It is called for each new one.
	GetLimit func() int
	// ExemptAuthenticated counts only unauthenticated connections.
	ExemptAuthenticated bool
	// OnLimit, if not nil, is called for each connection that the limit closes.
	OnLimit func()
}

type listener struct {
	net.Listener
	options Options

	mutex     sync.Mutex
	openCount int
	// unauthenticated has elements of type *connection, the oldest first.
	unauthenticated list.List
	// sources has the source of each unauthenticated connection.
	sources map[netip.Prefix]*source
}

// source is an IPv4 address or an IPv6 /64 network, all of which one host can use.
type source struct {
	prefix               netip.Prefix
	unauthenticatedCount int
}

func getSourcePrefix(remote net.Addr) netip.Prefix {
	tcpAddress, _ := remote.(*net.TCPAddr)
	address := tcpAddress.AddrPort().Addr().Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}

// NewListener returns a listener that, for each connection above the limit, closes one for which MarkAuthenticated was not
// called: the oldest of the source that has the most. That may be the new one.
func NewListener(inner net.Listener, options Options) net.Listener {
	return &listener{Listener: inner, options: options, sources: map[netip.Prefix]*source{}}
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		accepted := &connection{Conn: socket, listener: l}
		l.addConnection(accepted)
		limit, isOpen := l.options.GetLimit(), true
		for excess := l.findExcess(limit); excess != nil; excess = l.findExcess(limit) {
			if l.options.OnLimit != nil {
				l.options.OnLimit()
			}
			_ = excess.Close()
			isOpen = isOpen && excess != accepted
		}
		if isOpen {
			return accepted, nil
		}
	}
}

func (l *listener) addConnection(accepted *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	accepted.element = l.unauthenticated.PushBack(accepted)
	l.openCount++
	prefix := getSourcePrefix(accepted.RemoteAddr())
	if l.sources[prefix] == nil {
		l.sources[prefix] = &source{prefix: prefix}
	}
	accepted.source = l.sources[prefix]
	accepted.source.unauthenticatedCount++
}

// findExcess returns the next connection to close, or nil.
func (l *listener) findExcess(limit int) (excess *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.openCount <= limit {
		return nil
	}
	for element, index := l.unauthenticated.Front(), 0; element != nil && index < maxCandidates; element, index = element.Next(), index+1 {
		if candidate := element.Value.(*connection); excess == nil || candidate.source.unauthenticatedCount > excess.source.unauthenticatedCount {
			excess = candidate
		}
	}
	return excess
}

type connection struct {
	net.Conn
	listener        *listener
	element         *list.Element
	isAuthenticated atomic.Bool
	// The listener's mutex guards the remaining fields. source is nil after unlist.
	source      *source
	isUncounted bool
}

// unlist removes the connection from the unauthenticated ones, and from the count if stopsCounting is set.
func (c *connection) unlist(stopsCounting bool) {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	c.listener.unauthenticated.Remove(c.element)
	if c.source != nil {
		if c.source.unauthenticatedCount--; c.source.unauthenticatedCount == 0 {
			delete(c.listener.sources, c.source.prefix)
		}
		c.source = nil
	}
	if stopsCounting && !c.isUncounted {
		c.isUncounted = true
		c.listener.openCount--
	}
}

func (c *connection) Close() error {
	c.unlist(true)
	return c.Conn.Close()
}

// CloseWrite requires a TCP connection.
func (c *connection) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }

// localAddress identifies a connection to its handler. It is the one value that crypto/tls, net/http and grpc-go all pass on.
type localAddress struct {
	net.Addr
	connection *connection
}

func (c *connection) LocalAddr() net.Addr { return localAddress{c.Conn.LocalAddr(), c} }

// MarkAuthenticated keeps the limit from closing the connection whose LocalAddr returned local.
func MarkAuthenticated(local net.Addr) {
	if c := local.(localAddress).connection; !c.isAuthenticated.Load() {
		c.unlist(c.listener.options.ExemptAuthenticated)
		c.isAuthenticated.Store(true)
	}
}
