package grpcbridge

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/pollard-pay/pollard/internal/rpc"
)

// SplitListener returns the connections of gRPC libraries through grpcOnly, and the rest through others. timeout
// bounds the wait for a connection's first request. Closing either result closes all three listeners.
func SplitListener(listener net.Listener, timeout time.Duration) (grpcOnly, others net.Listener) {
	ctx, cancel := context.WithCancel(context.Background())
	grpcBranch, otherBranch := &branch{listener, ctx, cancel, make(chan acceptance)}, &branch{listener, ctx, cancel, make(chan acceptance)}
	go func() {
		for ctx.Err() == nil {
			connection, err := listener.Accept()
			if err != nil {
				otherBranch.deliver(nil, err) // Its server backs off after a temporary error.
				continue
			}
			go func() {
				_ = connection.SetDeadline(time.Now().Add(timeout))
				var opening bytes.Buffer
				isLibrary, err := detectGRPCLibrary(connection, &opening)
				_ = connection.SetDeadline(time.Time{})
				replayed := &replayedConnection{connection.(rpc.HalfCloser), io.MultiReader(&opening, connection)}
				switch _, isPlainText := errors.AsType[tls.RecordHeaderError](err); {
				case isPlainText:
					otherBranch.deliver(connection, nil) // net/http tells the client to use HTTPS.
				case err != nil:
					_ = connection.Close()
				case isLibrary:
					grpcBranch.deliver(replayed, nil)
				default:
					otherBranch.deliver(replayed, nil)
				}
			}()
		}
	}()
	return grpcBranch, otherBranch
}

// replayedConnection returns the bytes that detectGRPCLibrary consumed once more.
type replayedConnection struct {
	rpc.HalfCloser
	reader io.Reader
}

func (c *replayedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// NetConn returns the wrapped connection, as that of tls.Conn does.
func (c *replayedConnection) NetConn() net.Conn { return c.HalfCloser }

type acceptance struct {
	connection net.Conn
	err        error
}

// branch is one result of SplitListener.
type branch struct {
	net.Listener
	ctx         context.Context
	cancel      context.CancelFunc
	acceptances chan acceptance
}

func (b *branch) deliver(connection net.Conn, err error) {
	select {
	case b.acceptances <- acceptance{connection, err}:
	case <-b.ctx.Done():
		if connection != nil {
			_ = connection.Close()
		}
	}
}

func (b *branch) Accept() (net.Conn, error) {
	select {
	case next := <-b.acceptances:
		return next.connection, next.err
	case <-b.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (b *branch) Close() error {
	b.cancel()
	if err := b.Listener.Close(); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}
