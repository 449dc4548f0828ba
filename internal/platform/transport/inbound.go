package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/pollard-pay/pollard/internal/platform/connlimit"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func (t *Transport) acceptConnections(handler wire.Handler) {
	listener := connlimit.NewListener(t.options.Listener, connlimit.Options{GetLimit: t.options.GetMaxPendingHandshakes, ExemptAuthenticated: true})
	warnings := rate.Sometimes{First: 10, Interval: warningInterval}
	for t.ctx.Err() == nil {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			warnings.Do(func() { t.options.Logger.Warn("cannot accept a peer's connection", "error", err) })
			time.Sleep(redialDelay)
			continue
		}
		t.goroutines.Go(func() {
			ctx, cancel := context.WithCancel(t.ctx)
			defer cancel()
			context.AfterFunc(ctx, func() { _ = socket.Close() })
			inbound, err := t.authenticate(ctx, socket)
			if err == nil {
				err = t.deliverMessages(inbound, handler)
			}
			if err != nil && ctx.Err() == nil {
				warnings.Do(func() {
					t.options.Logger.Warn("refused a peer's connection", "address", socket.RemoteAddr(), "peer", inbound.sender.Name, "error", err)
				})
			}
		})
	}
}

// inboundConnection is a connection whose handshake is complete.
type inboundConnection struct {
	connection net.Conn
	acceptTime time.Time
	sender     identity
	hello      *wire.Hello
	frames     *frameReader
}

// authenticate completes the TLS handshake and exchanges Hello messages.
func (t *Transport) authenticate(ctx context.Context, socket net.Conn) (inbound inboundConnection, err error) {
	connection := tls.Server(socket, t.newTLSConfig())
	inbound.connection, inbound.acceptTime = connection, time.Now()
	if inbound.sender, err = performHandshake(ctx, connection, t.scheduling.widenTimeout(inboundTimeout)); err != nil {
		return inbound, fmt.Errorf("TLS handshake: %w", err)
	}
	connlimit.MarkAuthenticated(socket)
	if err := t.writeHello(connection); err != nil {
		return inbound, fmt.Errorf("send the first message: %w", err)
	}
	trust := trustCheck{transport: t, certificate: inbound.sender.certificate}
	inbound.frames = &frameReader{source: &acknowledgingReader{connection: connection, transport: t, trust: trust}}
	inbound.hello, err = t.readHello(inbound.frames)
	return inbound, err
}

// deliverMessages returns an error only for a malformed frame or an outdated certificate. The sender reports a broken connection.
// The connection of a sender that is not admitted stays open, since the sender would dial again at once.
func (t *Transport) deliverMessages(inbound inboundConnection, handler wire.Handler) error {
	sender, address := inbound.sender, inbound.hello.GetAdvertiseAddress()
	source := t.getPeer(sender.Name)
	inbound.frames.bulkReads = &source.bulkReads
	addresses := &source.addresses
	if t.checkRevocation(sender) == nil {
		addresses.setAdvertised(address)
	}
	warnings, probes := rate.Sometimes{Interval: warningInterval}, rate.Sometimes{Interval: duplicateProbeInterval}
	for {
		message, err := inbound.frames.readMessage()
		if errors.Is(err, errMalformedFrame) || errors.Is(err, errOutdatedCertificate) {
			return err
		} else if message == nil {
			return nil
		}
		if err := cmp.Or(t.checkRevocation(sender), t.checkVersions(inbound.hello), addresses.checkReplaced(address, sender.certificate.NotBefore)); err != nil {
			warnings.Do(func() { t.options.Logger.Warn("ignoring a peer", "peer", sender.Name, "cause", err) })
			continue
		}
		switch reached, id := source.control.reached.Load(), inbound.hello.GetInstanceId(); {
		case reached == nil && source.isProvenDuplicate(id):
			source.control.wake() // The new connection decides which instance is heard.
		case reached == nil || reached.id == id || t.checkRevocation(reached.identity) != nil:
			handler(sender.Peer, message)
		case reached.helloTime.Before(inbound.acceptTime):
			warnings.Do(func() {
				t.options.Logger.Warn("ignoring a second instance of a peer", "peer", sender.Name, "address", inbound.connection.RemoteAddr())
			})
			probes.Do(func() { t.resolveInstances(source, inbound, reached) })
		default:
			return nil // The message may be a late one from before a restart. A sender that still runs dials again.
		}
	}
}

// acknowledgingReader tells the sender that its bytes are being read. It passes none on once the sender is no longer trusted.
type acknowledgingReader struct {
	connection net.Conn
	transport  *Transport
	trust      trustCheck
	// byteCount bytes were read since the acknowledgement at lastTime.
	byteCount int
	lastTime  time.Time
}

func (r *acknowledgingReader) Read(buffer []byte) (int, error) {
	if time.Since(r.lastTime) >= acknowledgementInterval {
		r.transport.receivedBytes.Add(float64(r.byteCount))
		r.byteCount, r.lastTime = 0, time.Now()
		if err := r.connection.SetDeadline(r.lastTime.Add(r.transport.scheduling.widenTimeout(inboundTimeout))); err != nil {
			return 0, err
		}
		if _, err := r.connection.Write([]byte{r.transport.scheduling.encodeAcknowledgement()}); err != nil {
			return 0, err
		}
	}
	count, err := r.connection.Read(buffer)
	if err := r.trust.verifyPeer(); err != nil {
		return 0, err
	}
	r.byteCount += count
	return count, err
}
