package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/pollard-pay/pollard/internal/wire"
)

func (t *Transport) acceptConnections(handler wire.Handler) {
	handshakes := make(chan struct{}, maxPendingHandshakes)
	warnings := rate.Sometimes{First: 10, Interval: warningInterval}
	for t.ctx.Err() == nil {
		socket, err := t.options.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			warnings.Do(func() { t.options.Logger.Warn("cannot accept a peer's connection", "error", err) })
			time.Sleep(redialDelay)
			continue
		}
		handshakes <- struct{}{}
		t.goroutines.Go(func() {
			ctx, cancel := context.WithCancel(t.ctx)
			defer cancel()
			context.AfterFunc(ctx, func() { _ = socket.Close() })
			sender, frames, err := t.authenticate(ctx, socket)
			<-handshakes
			if err == nil {
				err = t.deliverMessages(sender, frames, handler)
			}
			if err != nil && ctx.Err() == nil {
				warnings.Do(func() {
					t.options.Logger.Warn("refused a peer's connection", "address", socket.RemoteAddr(), "peer", sender.Name, "error", err)
				})
			}
		})
	}
}

// authenticate completes the handshake and checks the sender's first message.
func (t *Transport) authenticate(ctx context.Context, socket net.Conn) (identity, *frameReader, error) {
	connection := tls.Server(socket, t.newTLSConfig())
	sender, err := performHandshake(ctx, connection)
	if err != nil {
		return sender, nil, fmt.Errorf("TLS handshake: %w", err)
	}
	frames := &frameReader{source: &acknowledgingReader{connection: connection, transport: t}}
	message, err := frames.readMessage()
	if err != nil {
		return sender, nil, fmt.Errorf("read the first message: %w", err)
	}
	hello, _ := message.(*wire.Hello)
	if !bytes.Equal(hello.GetChainId(), t.options.ChainID[:]) {
		return sender, nil, fmt.Errorf("it belongs to chain %x, but this process to chain %s", hello.GetChainId(), t.options.ChainID)
	}
	known := t.getPeer(sender.Name)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.checkRevocation(sender) == nil {
		known.advertisedAddress = hello.GetAdvertiseAddress()
	}
	return sender, frames, nil
}

// deliverMessages returns an error only for a malformed frame. The sender reports a broken connection.
// The connection of a revoked certificate stays open, since its sender would dial again at once.
func (t *Transport) deliverMessages(sender identity, frames *frameReader, handler wire.Handler) error {
	warnings := rate.Sometimes{Interval: warningInterval}
	for {
		message, err := frames.readMessage()
		if errors.Is(err, errMalformedFrame) {
			return err
		} else if message == nil {
			return nil
		}
		if t.checkRevocation(sender) != nil {
			warnings.Do(func() { t.options.Logger.Warn("ignoring a peer whose certificate is revoked", "peer", sender.Name) })
			continue
		}
		handler(sender.Peer, message)
	}
}

// acknowledgingReader tells the sender that its bytes are being read.
type acknowledgingReader struct {
	connection net.Conn
	transport  *Transport
	// byteCount bytes were read since the acknowledgement at lastTime.
	byteCount int
	lastTime  time.Time
}

func (r *acknowledgingReader) Read(buffer []byte) (int, error) {
	if time.Since(r.lastTime) >= acknowledgementInterval {
		r.transport.receivedBytes.Add(float64(r.byteCount))
		r.byteCount, r.lastTime = 0, time.Now()
		if err := r.connection.SetDeadline(r.lastTime.Add(idleTimeout)); err != nil {
			return 0, err
		}
		if _, err := r.connection.Write([]byte{0}); err != nil {
			return 0, err
		}
	}
	count, err := r.connection.Read(buffer)
	r.byteCount += count
	return count, err
}
