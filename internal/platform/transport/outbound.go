package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/freelist"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// pingTicks of a connection without a write make pingInterval.
const pingTicks = 2

// writeBuffers serve all connections, so a large message needs no new buffer and an idle connection holds none.
var writeBuffers freelist.List[[]byte]

// outboundQueue is the queue and the connection for one class of messages to one peer.
type outboundQueue struct {
	transport      *Transport
	peerName       string
	wakeup         chan struct{}
	start          sync.Once
	warnings       rate.Sometimes
	backoff        timeoutBackoff
	peerScheduling schedulingDelay
	dialer         dialer
	// acknowledgements show that the peer reads the connection.
	acknowledgements progressTracker
	// reached is nil unless the connection is open and has received a Hello.
	reached atomic.Pointer[reachedInstance]
	// These belong to run. A handshake sets them all, and peerRole stays until the peer's exit is reported.
	connectedAt      time.Time
	connectedAddress string
	peerRole         wire.Role

	mutex       sync.Mutex
	queue       []proto.Message
	queuedBytes int
}

func newOutboundQueue(transport *Transport, peerName string) *outboundQueue {
	return &outboundQueue{
		transport: transport, peerName: peerName, wakeup: make(chan struct{}, 1), warnings: rate.Sometimes{Interval: warningInterval},
		dialer: dialer{dialContext: (&net.Dialer{Control: replaceBBR}).DialContext, widenTimeout: transport.scheduling.widenTimeout},
	}
}

func (q *outboundQueue) enqueue(message proto.Message) {
	// The constant stands for the memory of a message beyond its encoding.
	size := proto.Size(message) + 128
	q.mutex.Lock()
	if q.queuedBytes+size > maxQueuedBytes {
		q.mutex.Unlock()
		q.transport.droppedMessages.Inc()
		return
	}
	q.queue, q.queuedBytes = append(q.queue, message), q.queuedBytes+size
	isFirst := len(q.queue) == 1
	q.mutex.Unlock()
	if isFirst {
		q.wake()
	}
}

func (q *outboundQueue) wake() {
	q.start.Do(func() { q.transport.startGoroutine(q.run) })
	select {
	case q.wakeup <- struct{}{}:
	default:
	}
}

// takeQueue returns the queued messages, and reuses spare for the next ones.
func (q *outboundQueue) takeQueue(spare []proto.Message) []proto.Message {
	clear(spare)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := q.queue
	q.queue, q.queuedBytes = spare[:0], 0
	return taken
}

func (q *outboundQueue) dropQueue() { q.transport.droppedMessages.Add(float64(len(q.takeQueue(nil)))) }

// run connects whenever there is something to send. A failure drops the queue, so that a peer that
// returns is not sent stale messages.
func (q *outboundQueue) run() {
	t := q.transport
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-q.wakeup:
		}
		if q.peerName == t.options.Name {
			for _, message := range q.takeQueue(nil) {
				t.deliverLocally(wire.Peer{Name: t.options.Name, Role: t.options.Role}, proto.Clone(message))
			}
			continue
		}
		q.connectedAt = time.Time{}
		target := t.getPeer(q.peerName)
		address := target.addresses.getNext()
		err := q.connectAndSend(target, address)
		if t.ctx.Err() != nil {
			return
		}
		if errors.Is(err, errOutdatedCertificate) {
			q.wake() // The queue is kept, since the next handshake succeeds if both sides have current certificates.
			continue
		}
		target.lastError.Store(&err)
		if q.connectedAt.IsZero() && !isVersionMismatch(err) {
			target.addresses.noteFailure(address)
		}
		t.connectionFailures.Inc()
		q.dropQueue()
		q.warnings.Do(func() { t.options.Logger.Warn("cannot send to a peer", "peer", q.peerName, "error", err) })
		switch {
		case q.peerRole != "" && address == q.connectedAddress && errors.Is(err, syscall.ECONNREFUSED):
			t.deliverLocally(wire.Peer{Name: q.peerName, Role: q.peerRole}, &wire.PeerExited{})
			q.peerRole = ""
		case !q.connectedAt.IsZero() && time.Since(q.connectedAt) > redialDelay:
			time.Sleep(exitDelay)
			q.wake()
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
func (q *outboundQueue) connectAndSend(target *peer, address string) error {
	t := q.transport
	if address == "" {
		return errors.New("its address is unknown")
	}
	addresses := target.addresses.listAll()
	ctx, cancel := context.WithCancelCause(t.ctx)
	defer cancel(nil)
	socket, err := q.dialer.dialAddress(t.ctx, address)
	if err != nil {
		q.backoff.noteFailedDial()
		return err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	config := t.newTLSConfig()
	config.ServerName = q.peerName
	timed := &timedConn{Conn: socket, timeout: handshakeTimeout, scaleTimeout: q.scaleTimeout}
	coalescing := &coalescingConn{Conn: timed}
	connection := tls.Client(coalescing, config)
	startTime := time.Now()
	recipient, err := q.performHandshake(ctx, connection, &target.addresses, addresses)
	// The peer's Hello takes a round trip, as the handshake did.
	timed.timeout = silenceTimeout + time.Since(startTime)
	if isProtocolRefusal(err) {
		return &versionMismatchError{Local: t.getVersions()}
	} else if err != nil {
		return fmt.Errorf("TLS handshake with %s: %w", address, err)
	}
	if err := t.checkRevocation(recipient); err != nil {
		return err
	}
	if err := target.addresses.noteSuccess(address, recipient.certificate.NotBefore); err != nil {
		return err
	}
	q.connectedAt, q.connectedAddress, q.peerRole = time.Now(), address, recipient.Role
	// A failover must not wait for the handshakes of a bulk connection, which take two round trips.
	if q == target.control {
		target.bulk.wake()
	}
	// Sending does not wait for the recipient's Hello, since the recipient checks the versions too.
	t.startGoroutine(func() {
		err := q.readAcknowledgements(target, connection, &reachedInstance{identity: recipient, address: address, socket: socket, disconnect: cancel}, timed)
		q.backoff.noteError(err)
		cancel(err)
	})

	ticker := time.NewTicker(eventloop.ComputeTickDelay(time.Now(), pingInterval/2))
	defer ticker.Stop()
	batch := append([]proto.Message{t.BuildHello()}, q.takeQueue(nil)...)
	trust, renewalTicks := trustCheck{transport: t, certificate: recipient.certificate}, 1+rand.IntN(maxRenewalTicks)
	var padding warmUp
	if q == target.bulk && keepsIdleWindows() {
		padding = newWarmUp(t.options.Role, recipient.Role, time.Now())
	}
	for idleTicks, revokedTicks, paddingBytes := 0, 0, 0; ; {
		for unsent := batch; (len(unsent) > 0 || idleTicks == pingTicks || paddingBytes > 0) && ctx.Err() == nil; idleTicks = 0 {
			buffer := writeBuffers.Get()
			*buffer = (*buffer)[:0]
			if len(unsent) == 0 {
				*buffer, paddingBytes = appendPadding(*buffer, paddingBytes)
			}
			*buffer, unsent = q.appendFrames(*buffer, unsent)
			if err := coalescing.writeThrough(connection, *buffer); err != nil {
				cancel(err)
			}
			t.sentBytes.Add(float64(len(*buffer)))
			writeBuffers.Put(buffer)
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-q.wakeup:
			// Loops that are runnable may add messages to the same packet.
			runtime.Gosched()
		case <-ticker.C:
			ticker.Reset(eventloop.ComputeTickDelay(time.Now(), pingInterval/2))
			if err := target.addresses.checkReplaced(address, recipient.certificate.NotBefore); err != nil {
				return err
			}
			if err := t.checkRevocation(recipient); err != nil {
				revokedTicks++
				if revokedTicks == revocationGraceTicks {
					return err
				}
			}
			if err := trust.verifyPeer(); err != nil {
				return err
			}
			// The peer judges this connection by the certificate of its handshake, which may be revoked or retired next.
			if own, _ := t.options.GetCredentials(); !own.Leaf.Equal(config.Certificates[0].Leaf) {
				renewalTicks--
				if renewalTicks == 0 {
					return errOutdatedCertificate
				}
			}
			idleTicks++
			if padding.targetBytes > 0 {
				paddingBytes = padding.computePaddingBytes(readSocketState(socket), time.Now())
			}
		}
		batch = q.takeQueue(batch)
	}
}

func (q *outboundQueue) scaleTimeout(initial time.Duration) time.Duration {
	return q.transport.scheduling.widenTimeout(q.peerScheduling.widenTimeout(q.backoff.scaleTimeout(initial)))
}

// performHandshake waits longer than handshakeTimeout only while the peer's addresses equal initialAddresses, since a hung
// process may have been replaced. Messages that have waited that long are dropped, as after a failure.
func (q *outboundQueue) performHandshake(ctx context.Context, connection *tls.Conn, addresses *addressList, initialAddresses []string) (identity, error) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	watcher.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(handshakeTimeout):
			}
			q.dropQueue()
			if !slices.Equal(addresses.listAll(), initialAddresses) {
				cancel()
			}
		}
	})
	recipient, err := performHandshake(ctx, connection, q.transport.scheduling.widenTimeout(inboundTimeout))
	q.backoff.noteError(err)
	return recipient, err
}

// appendFrames encodes messages until buffer fills one write, and returns the rest.
func (q *outboundQueue) appendFrames(buffer []byte, messages []proto.Message) ([]byte, []proto.Message) {
	for ; len(messages) > 0 && len(buffer) < maxCoalescedBytes; messages[0], messages = nil, messages[1:] {
		var err error
		if buffer, err = appendFrame(buffer, messages[0]); err != nil {
			q.transport.options.Logger.Error("dropped a message", "peer", q.peerName, "error", err)
		}
	}
	return buffer, messages
}

// readAcknowledgements returns when the peer has closed the connection, has stopped reading it, or has no cluster
// version in common with this process.
func (q *outboundQueue) readAcknowledgements(target *peer, connection net.Conn, recipient *reachedInstance, timed *timedConn) error {
	t := q.transport
	hello, err := t.readHello(&frameReader{source: connection})
	if err != nil {
		return err
	}
	recipient.id, recipient.helloTime = hello.GetInstanceId(), time.Now()
	q.reached.Store(recipient)
	defer q.reached.CompareAndSwap(recipient, nil)
	timed.timeout = silenceTimeout
	var buffer [16]byte
	for {
		if err := t.checkVersions(hello); err != nil {
			return err
		}
		target.lastError.Store(nil)
		start := time.Now()
		count, err := connection.Read(buffer[:])
		if err != nil {
			return fmt.Errorf("wait for an acknowledgement: %w", err)
		} else if slices.Contains(buffer[:count], duplicateNotice) {
			t.handleDuplicateNotice(recipient.identity)
		}
		for _, value := range buffer[:count] {
			q.peerScheduling.decodeAcknowledgement(value)
		}
		q.acknowledgements.recordProgress()
		q.backoff.noteAcknowledgement(time.Since(start))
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
