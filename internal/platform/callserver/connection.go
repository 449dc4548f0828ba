package callserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"github.com/pollard-pay/pollard/internal/platform/connlimit"
)

const (
	// maxHeaderBytes limits the headers of a request.
	maxHeaderBytes = 64 << 10
	// maxBacklogBytes is the unsent output above which responses wait in their calls. At twice that, input waits too.
	maxBacklogBytes = 64 << 10
	// maxWritesPerBatch keeps one large response from delaying the other connections.
	maxWritesPerBatch = 8
	// lingerTimeout is how long a closing connection discards input. With unread input, closing would reset the
	// connection, and the peer could lose the last response.
	lingerTimeout = time.Second
	// maxLingerBytes is the discarded input after which more of it no longer restarts lingerTimeout.
	maxLingerBytes = 64 << 20
)

// protocol is HTTP/1.1 or HTTP/2 on one connection. It appends to the connection's output.
type protocol interface {
	// consumeInput returns how many bytes of input it has used. It gets the rest again.
	consumeInput(input []byte) int
	// endInput follows the peer's last byte.
	endInput()
	// requestBody notes that the owner of call has begun to read.
	requestBody(call *Call)
	// returnWindow notes that byteCount bytes of the body of call no longer take memory.
	returnWindow(call *Call, byteCount int)
	// discardData is returnWindow for bytes that nobody reads.
	discardData(call *Call, byteCount int)
	// sendOutput sends as much of call.output as flow control and the backlog allow.
	sendOutput(call *Call)
	// resumeOutput continues the responses that waited for the backlog.
	resumeOutput()
	// holdAnswered notes that call stays attached after its owner is done. It may end the call instead.
	holdAnswered(call *Call)
	// getHeaderMemory estimates the bytes of headers that no other limit counts.
	getHeaderMemory() int
	// uncountCall follows the end of both the call's attachment and its owner's use.
	uncountCall(call *Call)
	// abortCall ends call so that the peer sees a failure.
	abortCall(call *Call, cause error)
	// drain closes the connection after its open calls.
	drain()
	checkTimeouts()
	// detachCalls detaches every call, because the connection ends.
	detachCalls(cause error)
}

type connectionState uint8

const (
	stateJoining   connectionState = iota // The loop does not have the socket yet.
	stateOpen                             // The only state with calls.
	stateFlushing                         // The last output waits for the kernel.
	stateLingering                        // The write side is shut down.
	stateClosed
)

// connection belongs to its loop from join on.
type connection struct {
	loop   *Loop
	socket socket
	// secured is nil without TLS.
	secured *tls.Conn
	slot    *connlimit.Slot
	// protocol is nil until the first bytes identify it.
	protocol protocol
	state    connectionState
	watched  interest
	// isDirty and isDeferred say whether the connection is in the loop's lists of those names.
	isDirty, isDeferred bool
	hasInputEnded       bool
	// isKernelOutputLimited and heldBytes belong to connection_memory.go.
	isKernelOutputLimited bool
	heldBytes             int
	// input is what the protocol has not consumed, and output what is not yet encrypted.
	input, output pooledBuffer
	// stateTime is the time of the last change of state. stallTime is that of the last progress while output is unsent, or zero.
	stateTime, stallTime time.Time
	// backlogStart belongs to queueMeter.observeRead.
	backlogStart time.Time
	// discardTime is when lingerTimeout last started, and discardedBytes the input since the last call.
	discardTime    time.Time
	discardedBytes int
	// isHealthCheck marks a cleartext connection to a TLS port, which ends after its first request.
	isHealthCheck bool
	// tunnelEnd is zero unless the connection has TunnelProtocol.
	tunnelEnd time.Time
	// pacingWindowNumber belongs to the loop's pacer.
	pacingWindowNumber uint32
	// requestContext is the parent of the contexts of ServeHTTP, and tlsState their requests' TLS field. The first use sets them.
	requestContext context.Context
	tlsState       *tls.ConnectionState
}

func newConnection(loop *Loop, accepted *net.TCPConn) *connection {
	return &connection{loop: loop, socket: socket{Conn: accepted, descriptor: -1}, watched: interest{read: true}}
}

func (c *connection) setState(state connectionState) { c.state, c.stateTime = state, c.loop.now }

// join adds the connection to its loop.
func (c *connection) join() {
	l := c.loop
	if c.socket.detach() != nil {
		c.slot.Remove()
		return
	}
	if missingCount := c.socket.descriptor + 1 - len(l.connections); missingCount > 0 {
		l.connections = append(l.connections, make([]*connection, missingCount)...)
	}
	l.connections[c.socket.descriptor] = c
	l.connectionCount++
	c.setState(stateOpen)
	if l.poller.add(c.socket.descriptor) != nil || l.isDraining {
		c.close()
		return
	}
	c.limitKernelOutput(true)
	if c.secured != nil {
		switch c.secured.ConnectionState().NegotiatedProtocol {
		case http2.NextProtoTLS:
			c.protocol = newHTTP2Protocol(c)
		case TunnelProtocol:
			c.startTunnel()
		}
	}
	// The handshake may have read past its own end.
	c.readInput()
}

func (c *connection) handleEvent(ready event) {
	if ready.write {
		c.markDirty()
	}
	switch {
	case ready.read && c.watched.read && !c.isDeferred:
		c.readInput()
	case ready.isBroken:
		c.close()
	}
}

func (c *connection) readInput() {
	data, err := c.socket.receive(c.loop.rawBuffer)
	c.loop.batchBytes += len(data)
	c.loop.queueMeter.observeRead(time.Now(), &c.backlogStart, len(data) == readBytes)
	c.loop.hasUnreadInput = c.loop.hasUnreadInput || len(data) == readBytes
	if c.state == stateOpen {
		if c.secured != nil && err == nil {
			data, err = c.decrypt(data)
		}
		c.processInput(data)
	} else {
		c.discardInput(data)
	}
	switch {
	case err == nil:
	case !errors.Is(err, io.EOF) || c.state == stateLingering || c.protocol == nil:
		c.close()
	default:
		c.hasInputEnded = true
		c.markDirty()
		if c.state == stateOpen {
			c.protocol.endInput()
		}
	}
}

// discardInput extends the lingering for a peer that still sends its request, since many read no response before that ends.
func (c *connection) discardInput(data []byte) {
	c.discardedBytes += len(data)
	if c.discardedBytes <= maxLingerBytes && !c.loop.isDraining && !c.hasExpired(c.stateTime, c.loop.options.BodyTimeout) {
		c.discardTime = c.loop.now
	}
}

// decrypt returns the content of all complete records, also with an error.
func (c *connection) decrypt(data []byte) ([]byte, error) {
	c.socket.received = data
	// plainBuffer has room for data and for the partial record before it, so Grow allocates only after a large handshake.
	for plain := c.loop.plainBuffer; ; {
		plain = slices.Grow(plain, 1)
		count, err := c.secured.Read(plain[len(plain):cap(plain)])
		plain = plain[:len(plain)+count]
		if err == errWouldBlock { //nolint:errorlint // crypto/tls passes it on unwrapped.
			if c.socket.unsent.getSize() > 0 { // It has answered a key update.
				c.markDirty()
			}
			return plain, nil
		} else if err != nil {
			return plain, err
		}
	}
}

// processInput passes the unconsumed input and data to the protocol.
func (c *connection) processInput(data []byte) {
	if c.input.getSize() == 0 {
		if rest := data[c.consumeInput(data):]; len(rest) > 0 {
			c.input.acquire().Write(rest)
		}
	} else {
		c.input.acquire().Write(data)
		c.input.discard(c.consumeInput(c.input.getBytes()))
	}
	if c.computeInterest() != c.watched {
		c.markDirty()
	}
	c.limitMemory()
}

func (c *connection) consumeInput(input []byte) int {
	if c.protocol == nil {
		switch count := min(len(input), len(http2.ClientPreface)); {
		case !bytes.HasPrefix([]byte(http2.ClientPreface), input[:count]):
			c.protocol = newHTTP1Protocol(c)
		case count == len(http2.ClientPreface):
			c.protocol = newHTTP2Protocol(c)
		default:
			return 0
		}
	}
	if count := c.protocol.consumeInput(input); c.state == stateOpen {
		return count
	}
	return len(input)
}

// deferInput processes the unconsumed input in the next batch.
func (c *connection) deferInput() {
	if !c.isDeferred {
		c.isDeferred = true
		c.loop.deferred = append(c.loop.deferred, c)
	}
}

func (c *connection) resumeInput() {
	c.isDeferred = false
	if c.state == stateOpen {
		c.processInput(nil)
	}
}

func (c *connection) markDirty() {
	if !c.isDirty {
		c.isDirty = true
		c.loop.dirty = append(c.loop.dirty, c)
	}
}

// acquireOutput returns the buffer whose content the end of the batch sends.
func (c *connection) acquireOutput() *bytes.Buffer {
	c.markDirty()
	return c.output.acquire()
}

// Write appends to the output.
func (c *connection) Write(data []byte) (int, error) { return c.acquireOutput().Write(data) }

// getRoom returns how many more bytes of responses the backlog takes.
func (c *connection) getRoom() int {
	return maxBacklogBytes - c.output.getSize() - c.socket.unsent.getSize()
}

// isCongested reports whether the connection stops reading.
func (c *connection) isCongested() bool {
	return c.state == stateOpen && (c.input.getSize() > maxHeaderBytes || c.getRoom() < -maxBacklogBytes)
}

func (c *connection) computeInterest() interest {
	return interest{read: !c.hasInputEnded && !c.isCongested(), write: c.socket.unsent.getSize() > 0}
}

func (c *connection) flush() {
	for range maxWritesPerBatch {
		if c.state != stateClosed && c.writeOutput() != nil {
			c.close()
		}
		if c.state != stateOpen || c.protocol == nil || c.getRoom() <= 0 {
			break
		}
		c.protocol.resumeOutput()
		if c.output.getSize() == 0 {
			break
		}
	}
	c.limitMemory()
	c.isDirty = false
	switch {
	case c.state == stateClosed:
		return
	case c.output.getSize() > 0:
		c.markDirty()
	case c.state == stateFlushing && c.socket.unsent.getSize() == 0:
		c.startLingering()
	}
	if watched := c.computeInterest(); watched != c.watched && c.state != stateClosed {
		c.watched = watched
		if c.loop.poller.modify(c.socket.descriptor, watched) != nil {
			c.close()
		}
	}
}

func (c *connection) encryptOutput() (err error) {
	switch {
	case c.output.getSize() == 0:
	case c.secured != nil:
		_, err = c.secured.Write(c.output.getBytes())
	case c.socket.unsent.getSize() == 0:
		c.socket.unsent, c.output = c.output, c.socket.unsent
	default:
		_, err = c.socket.Write(c.output.getBytes())
	}
	c.output.reset()
	return err
}

func (c *connection) writeOutput() error {
	if err := c.encryptOutput(); err != nil {
		return err
	}
	if c.isKernelOutputLimited && c.socket.unsent.getSize() > anonymousKernelBytes && c.slot.IsAuthenticated() {
		c.limitKernelOutput(false)
	}
	byteCount, err := c.socket.send()
	if c.socket.unsent.getSize() == 0 {
		c.stallTime = time.Time{}
	} else if byteCount > 0 || c.stallTime.IsZero() {
		c.stallTime = c.loop.now
	}
	return err
}

// closeAfterOutput ends the calls, and closes the connection once the peer has had the output.
func (c *connection) closeAfterOutput() {
	if c.state != stateOpen {
		return
	}
	c.setState(stateFlushing)
	c.protocol.detachCalls(ErrCanceled)
	c.markDirty()
	if c.encryptOutput() != nil || c.secured != nil && c.secured.CloseWrite() != nil {
		c.close()
	}
}

func (c *connection) startLingering() {
	c.setState(stateLingering)
	c.discardTime = c.loop.now
	if c.hasInputEnded || unix.Shutdown(c.socket.descriptor, unix.SHUT_WR) != nil {
		c.close()
	}
}

func (c *connection) close() { c.closeWithCause(ErrCanceled) }

func (c *connection) closeWithCause(cause error) {
	if c.state == stateJoining || c.state == stateClosed {
		return
	}
	c.setState(stateClosed)
	if c.protocol != nil {
		c.protocol.detachCalls(cause)
	}
	c.loop.poller.remove(c.socket.descriptor)
	_ = unix.Close(c.socket.descriptor)
	c.loop.connections[c.socket.descriptor] = nil
	c.loop.connectionCount--
	c.slot.Remove()
	c.setHeldBytes(0)
	// The protocol may be reading input, so that buffer is left to the garbage collector.
	c.output.reset()
	c.socket.unsent.reset()
}

func (c *connection) drain() {
	if c.protocol == nil {
		c.close()
	} else if c.state == stateOpen {
		c.protocol.drain()
	}
}

// hasExpired reports whether start is set and more than timeout ago.
func (c *connection) hasExpired(start time.Time, timeout time.Duration) bool {
	return !start.IsZero() && c.loop.now.Sub(start) > timeout
}

func (c *connection) checkTimeouts() {
	switch options := c.loop.options; {
	case c.hasExpired(c.stallTime, options.SendTimeout):
		c.closeWithCause(ErrSendTimeout)
	case c.state == stateLingering && c.hasExpired(c.discardTime, lingerTimeout),
		c.state == stateFlushing && c.hasExpired(c.stateTime, options.SendTimeout),
		c.protocol == nil && c.hasExpired(c.stateTime, options.HeaderTimeout):
		c.close()
	case c.state == stateOpen && c.protocol != nil:
		c.protocol.checkTimeouts()
	}
}
