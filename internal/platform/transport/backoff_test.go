package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// slowConnection delays the write with index slowWriteIndex, as a process does that is short of CPU.
type slowConnection struct {
	net.Conn
	writeIndex, slowWriteIndex int
	delay                      time.Duration
}

func (c *slowConnection) Write(data []byte) (int, error) {
	if c.writeIndex == c.slowWriteIndex {
		time.Sleep(c.delay)
	}
	c.writeIndex++
	return c.Conn.Write(data)
}

func TestSlowPeerIsReached(t *testing.T) {
	t.Parallel()
	// A receiver writes its part of the handshake, then its Hello, and then acknowledgements.
	for name, slow := range map[string]slowConnection{
		"handshake":       {slowWriteIndex: 0, delay: handshakeTimeout * 5 / 4},
		"hello":           {slowWriteIndex: 1, delay: silenceTimeout * 5 / 4},
		"acknowledgement": {slowWriteIndex: 2, delay: silenceTimeout * 5 / 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			authority := newAuthority(t)
			sender := startEndpoint(t, endpointOptions{name: "node-1", issuer: authority, trusted: authority})
			receiver := startEndpoint(t, endpointOptions{name: "node-2", issuer: authority, trusted: authority, wrapConnection: func(accepted net.Conn) net.Conn {
				return &slowConnection{Conn: accepted, slowWriteIndex: slow.slowWriteIndex, delay: slow.delay}
			}})
			sender.SetAddress("node-2", receiver.options.AdvertiseAddress)
			// The message exceeds the socket buffers, so it arrives only on a connection that outlasts the delay.
			sendUntilDelivered(t, sender, receiver, &wire.Genesis{SaltKey: make([]byte, wire.MaxMessageBytes/2)})
		})
	}
}

func TestNewAddressEndsALongHandshake(t *testing.T) {
	t.Parallel()
	sender, receiver, hung := startPairWithHungListener(t)
	// This makes the handshake timeout far longer than testTimeout.
	timer := &sender.getPeer("node-2").bulk.backoff.timer
	timer.MaxDoublingCount = 10
	for range timer.MaxDoublingCount {
		timer.Expire()
	}
	sender.SendBulk("node-2", &wire.Genesis{})
	defer mustSucceed(hung.Accept()).Close()
	sender.SetAddress("node-2", receiver.options.AdvertiseAddress)
	sendUntilDelivered(t, sender, receiver, &wire.Genesis{Supply: 1})
}

func TestSilentDialersKeepNoPeerOut(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	receiver := startEndpoint(t, endpointOptions{name: "node-1", issuer: authority, trusted: authority})
	sockets := make([]net.Conn, 2*maxPendingHandshakes)
	for index := range sockets {
		sockets[index] = mustSucceed(new(net.Dialer).DialContext(t.Context(), "tcp", receiver.options.AdvertiseAddress))
		defer sockets[index].Close()
	}
	sender := startEndpoint(t, endpointOptions{name: "node-2", issuer: authority, trusted: authority})
	sender.SetAddress("node-1", receiver.options.AdvertiseAddress)
	sendUntilDelivered(t, sender, receiver, &wire.Genesis{Supply: 1})
	readWithin := func(socket net.Conn, timeout time.Duration) error {
		_ = socket.SetReadDeadline(time.Now().Add(timeout))
		_, err := socket.Read(make([]byte, 1))
		return err
	}
	if oldErr, newErr := readWithin(sockets[maxPendingHandshakes], testTimeout), readWithin(sockets[len(sockets)-1], redialDelay); !errors.Is(oldErr, io.EOF) || !errors.Is(newErr, os.ErrDeadlineExceeded) {
		t.Errorf("reading an old socket returns %v, and then the newest %v; expected EOF and a timeout", oldErr, newErr)
	}
}

func TestTimeoutsDoubleUpToALimitAndRecover(t *testing.T) {
	var backoff timeoutBackoff
	requireTimeout := func(event string, expected time.Duration) {
		t.Helper()
		if actual := backoff.scaleTimeout(time.Second); actual != expected {
			t.Fatalf("after %s the timeout is %s, expected %s", event, actual, expected)
		}
	}
	acknowledgeFor := func(duration time.Duration) {
		for range duration / pingInterval {
			backoff.noteAcknowledgement(pingInterval)
		}
	}
	backoff.noteError(nil)
	backoff.noteError(io.EOF)
	requireTimeout("a closed connection", time.Second)
	backoff.noteError(context.DeadlineExceeded)
	requireTimeout("one timeout", 2*time.Second)
	for range 10 {
		backoff.noteError(fmt.Errorf("read: %w", os.ErrDeadlineExceeded))
	}
	requireTimeout("many timeouts", 8*time.Second)
	backoff.noteFailedDial()
	requireTimeout("a failed dial", 4*time.Second)
	acknowledgeFor(detector.RecoveryTime - time.Second)
	backoff.noteAcknowledgement(silenceTimeout)
	acknowledgeFor(detector.RecoveryTime - time.Second)
	requireTimeout("a late acknowledgement", 4*time.Second)
	acknowledgeFor(2 * time.Second)
	requireTimeout("timely acknowledgements", time.Second)
}
