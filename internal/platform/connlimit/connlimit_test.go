package connlimit

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// pipeListener accepts next once.
type pipeListener struct {
	net.Listener
	next net.Conn
}

func (l *pipeListener) Accept() (socket net.Conn, _ error) {
	socket, l.next = l.next, nil
	if socket == nil {
		return nil, net.ErrClosed
	}
	return socket, nil
}

func TestLimitClosesTheOldestUnauthenticatedConnection(t *testing.T) {
	// Each letter is a connection: i stays idle, a authenticates, and c authenticates and is closed. A dash is a closed one.
	for _, test := range []struct {
		exemptAuthenticated bool
		arrivals, expected  string
	}{
		{false, "iiii", "--ii"},
		{false, "aiii", "a--i"},
		{false, "iiaa", "--aa"},
		{false, "aaai", "aa--"},
		{false, "accaa", "a--a-"},
		{true, "aacaiii", "aa-a-ii"},
	} {
		inner, limitCount := &pipeListener{}, 0
		listener := NewListener(inner, Options{GetLimit: func() int { return 2 }, ExemptAuthenticated: test.exemptAuthenticated, OnLimit: func() { limitCount++ }})
		sockets := make([]net.Conn, len(test.arrivals))
		for index, kind := range test.arrivals {
			sockets[index], _ = net.Pipe()
			inner.next = sockets[index]
			if accepted, err := listener.Accept(); err == nil && kind != 'i' {
				MarkAuthenticated(accepted)
				if kind == 'c' {
					accepted.Close()
				}
			}
		}
		actual := []byte(test.arrivals)
		for index, socket := range sockets {
			if socket.SetDeadline(time.Time{}) != nil {
				actual[index] = '-'
			}
		}
		if expectedCount := strings.Count(test.expected, "-") - strings.Count(test.arrivals, "c"); string(actual) != test.expected || limitCount != expectedCount {
			t.Errorf("%s leaves %s with %d calls of OnLimit, expected %s and %d", test.arrivals, actual, limitCount, test.expected, expectedCount)
		}
	}
}

func TestLoweredLimitAppliesAtTheNextConnection(t *testing.T) {
	inner, limit := &pipeListener{}, 5
	listener := NewListener(inner, Options{GetLimit: func() int { return limit }})
	sockets := make([]net.Conn, 5)
	for index := range sockets {
		if index == 4 {
			limit = 2
		}
		sockets[index], _ = net.Pipe()
		inner.next = sockets[index]
		if _, err := listener.Accept(); err != nil {
			t.Fatal(err)
		}
	}
	for index, socket := range sockets {
		if isOpen := socket.SetDeadline(time.Time{}) == nil; isOpen != (index >= 3) {
			t.Errorf("connection %d has isOpen %t, expected only the last two to be open", index, isOpen)
		}
	}
}

type addressedSocket struct {
	net.Conn
	remote net.Addr
}

func (s addressedSocket) RemoteAddr() net.Addr { return s.remote }

func TestFloodClosesOnlyTheConnectionsOfItsOwnSource(t *testing.T) {
	for _, floodFormat := range []string{"192.0.2.1:%d", "[2001:db8::%d]:1"} {
		inner := &pipeListener{}
		listener := NewListener(inner, Options{GetLimit: func() int { return 4 }})
		acceptFrom := func(address string) net.Conn {
			socket, _ := net.Pipe()
			inner.next = addressedSocket{socket, net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address))}
			_, _ = listener.Accept()
			return socket
		}
		var caller net.Conn
		for index := range 100 {
			acceptFrom(fmt.Sprintf(floodFormat, index))
			if index == 10 {
				caller = acceptFrom("192.0.2.2:1")
			}
		}
		if caller.SetDeadline(time.Time{}) != nil {
			t.Errorf("a flood from %s closed the connection of another source", floodFormat)
		}
	}
}

func TestSpareConnectionsAreAwaitedOnlyBriefly(t *testing.T) {
	const connectionCount = 3000
	for lifetime, isAnyClosed := range map[time.Duration]bool{5 * time.Millisecond: false, 900 * time.Millisecond: true, time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			var closedCount atomic.Int64
			limiter := NewLimiter(Options{GetLimit: func() int { return 10 }, GetAuthenticatedLimit: func() int { return 0 }})
			startTime := time.Now()
			for range connectionCount {
				time.AfterFunc(lifetime, limiter.Add(nil, func() { closedCount.Add(1) }).Remove)
				limiter.CloseExcess()
			}
			if elapsed := time.Since(startTime); (closedCount.Load() > 0) != isAnyClosed || elapsed > gracePeriod+connectionCount*waitPerConnection {
				t.Errorf("with a lifetime of %s, accepting took %s and closed %d connections, expected any to be closed: %t", lifetime, elapsed, closedCount.Load(), isAnyClosed)
			}
		})
	}
}
