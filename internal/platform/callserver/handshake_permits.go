package callserver

import "runtime"

// processorsPerHandshake leaves most processors to open connections. Delay makes HTTP/1.1 clients open more, and thousands of
// runnable handshakes would delay the node's heartbeats: see journal/overload.md.
const processorsPerHandshake = 2

// handshakePermits has an element for each TLS handshake that computes. One that waits for its peer has none.
type handshakePermits chan struct{}

func newHandshakePermits() handshakePermits {
	return make(handshakePermits, max(runtime.GOMAXPROCS(0)/processorsPerHandshake, 1))
}

func (p handshakePermits) acquire() {
	p <- struct{}{}
	// A goroutine that a channel wakes runs next, so without the yield a series of handshakes would keep its processor.
	runtime.Gosched()
}

func (p handshakePermits) release() { <-p }
