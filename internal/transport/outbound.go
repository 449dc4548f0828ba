package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/wire"
)

// lane is the queue and the connection for one class of messages to one peer.
type lane struct {
	transport *Transport
	peerName  string
	wakeup    chan struct{}
	warnings  rate.Sometimes
	// These belong to run. A handshake sets both, and peerRole stays until the peer's exit is reported.
	connectedAt time.Time
	peerRole    wire.Role

	mutex       sync.Mutex
	queue       []proto.Message
	queuedBytes int
	isStarted   bool
}

func newLane(transport *Transport, peerName string) *lane {
	return &lane{transport: transport, peerName: peerName, wakeup: make(chan struct{}, 1), warnings: rate.Sometimes{Interval: warningInterval}}
}

func (l *lane) enqueue(message proto.Message) {
	// The constant stands for the memory of a message beyond its encoding.
	size := proto.Size(message) + 128
	l.mutex.Lock()
	if l.queuedBytes+size > maxQueuedBytes {
		l.mutex.Unlock()
		l.transport.droppedMessages.Inc()
		return
	}
	l.queue, l.queuedBytes = append(l.queue, message), l.queuedBytes+size
	isFirst, wasStarted := len(l.queue) == 1, l.isStarted
	l.isStarted = true
	l.mutex.Unlock()
	if !wasStarted {
		l.transport.startGoroutine(l.run)
	}
	if isFirst {
		l.wake()
	}
}

func (l *lane) wake() {
	select {
	case l.wakeup <- struct{}{}:
	default:
	}
}

// takeQueue returns the queued messages, and reuses spare for the next ones.
func (l *lane) takeQueue(spare []proto.Message) []proto.Message {
	clear(spare)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	taken := l.queue
	l.queue, l.queuedBytes = spare[:0], 0
	return taken
}

// run connects whenever there is something to send. A failure drops the queue, so that a peer that
// returns is not sent stale messages.
func (l *lane) run() {
	t := l.transport
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-l.wakeup:
		}
		if l.peerName == t.options.Name {
			for _, message := range l.takeQueue(nil) {
				t.deliverLocally(wire.Peer{Name: t.options.Name, Role: t.options.Role}, proto.Clone(message))
			}
			continue
		}
		l.connectedAt = time.Time{}
		err := l.connectAndSend()
		if t.ctx.Err() != nil {
			return
		}
		t.connectionFailures.Inc()
		t.droppedMessages.Add(float64(len(l.takeQueue(nil))))
		l.warnings.Do(func() { t.options.Logger.Warn("cannot send to a peer", "peer", l.peerName, "error", err) })
		switch {
		case l.peerRole != "" && errors.Is(err, syscall.ECONNREFUSED):
			t.deliverLocally(wire.Peer{Name: l.peerName, Role: l.peerRole}, &wire.PeerExited{})
			l.peerRole = ""
		case !l.connectedAt.IsZero() && time.Since(l.connectedAt) > redialDelay:
			time.Sleep(exitDelay)
			l.wake()
		default:
			time.Sleep(redialDelay)
		}
	}
}

func (t *Transport) deliverLocally(from wire.Peer, message proto.Message) {
	t.mutex.RLock()
	handler := t.handler
	t.mutex.RUnlock()
	if handler != nil {
		handler(from, message)
	}
}

// connectAndSend returns the error that ended the connection.
func (l *lane) connectAndSend() error {
	t := l.transport
	address := t.getAddress(l.peerName)
	if address == "" {
		return errors.New("its address is unknown")
	}
	ctx, cancel := context.WithCancelCause(t.ctx)
	defer cancel(nil)
	socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	config := t.newTLSConfig()
	config.ServerName = l.peerName
	coalescing := &coalescingConn{Conn: socket}
	connection := tls.Client(coalescing, config)
	recipient, err := performHandshake(ctx, connection)
	if err != nil {
		return fmt.Errorf("TLS handshake with %s: %w", address, err)
	}
	if err := t.checkRevocation(recipient); err != nil {
		return err
	}
	l.connectedAt, l.peerRole = time.Now(), recipient.Role
	t.startGoroutine(func() { cancel(readAcknowledgements(connection)) })

	ticker := time.NewTicker(pingInterval / 2)
	defer ticker.Stop()
	batch := append([]proto.Message{&wire.Hello{ChainId: t.options.ChainID[:], AdvertiseAddress: t.options.AdvertiseAddress}}, l.takeQueue(nil)...)
	var buffer []byte
	for idleTicks, revokedTicks := 0, 0; ; {
		for unsent := batch; (len(unsent) > 0 || len(buffer) > 0) && ctx.Err() == nil; {
			buffer, unsent = l.appendFrames(buffer, unsent)
			if err := coalescing.writeThrough(connection, buffer); err != nil {
				cancel(err)
			}
			t.sentBytes.Add(float64(len(buffer)))
			if idleTicks, buffer = 0, buffer[:0]; cap(buffer) > maxRetainedBufferBytes {
				buffer = nil
			}
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-l.wakeup:
			// Loops that are runnable may add messages to the same packet.
			runtime.Gosched()
		case <-ticker.C:
			if err := t.checkRevocation(recipient); err != nil {
				if revokedTicks++; revokedTicks == revocationGraceTicks {
					return err
				}
			}
			if idleTicks++; idleTicks == 2 {
				buffer = make([]byte, frameHeaderBytes)
			}
		}
		batch = l.takeQueue(batch)
	}
}

// appendFrames encodes messages until buffer fills one write, and returns the rest.
func (l *lane) appendFrames(buffer []byte, messages []proto.Message) ([]byte, []proto.Message) {
	for ; len(messages) > 0 && len(buffer) < maxCoalescedBytes; messages[0], messages = nil, messages[1:] {
		var err error
		if buffer, err = appendFrame(buffer, messages[0]); err != nil {
			l.transport.options.Logger.Error("dropped a message", "peer", l.peerName, "error", err)
		}
	}
	return buffer, messages
}

// readAcknowledgements returns when the peer has closed the connection or stopped reading it.
func readAcknowledgements(connection net.Conn) error {
	var buffer [16]byte
	for {
		if err := connection.SetReadDeadline(time.Now().Add(silenceTimeout)); err != nil {
			return err
		}
		if _, err := connection.Read(buffer[:]); err != nil {
			return fmt.Errorf("wait for an acknowledgement: %w", err)
		}
	}
}

// coalescingConn joins TLS records, which hold at most 16 KB each, into one system call.
type coalescingConn struct {
	net.Conn
	// mutex is needed because the reading side of a TLS connection may write an alert.
	mutex        sync.Mutex
	isCollecting bool
	records      []byte
}

const maxCoalescedBytes = 128 << 10

func (c *coalescingConn) Write(record []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.records = append(c.records, record...)
	if c.isCollecting && len(c.records) < maxCoalescedBytes {
		return len(record), nil
	}
	_, err := c.Conn.Write(c.records)
	c.records = c.records[:0]
	return len(record), err
}

func (c *coalescingConn) setCollecting(value bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isCollecting = value
}

// writeThrough writes data to connection, which must wrap c.
func (c *coalescingConn) writeThrough(connection *tls.Conn, data []byte) error {
	c.setCollecting(true)
	if _, err := connection.Write(data); err != nil {
		return err
	}
	c.setCollecting(false)
	_, err := c.Write(nil)
	return err
}
