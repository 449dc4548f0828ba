package grpcbridge

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"golang.org/x/net/http2"
)

const (
	// OptInHeaderListSize is the value of SETTINGS_MAX_HEADER_LIST_SIZE by which a client states that its connection
	// carries only gRPC, as grpc-go requires. gRPC libraries let their users set it, and no HTTP proxy forwards it.
	OptInHeaderListSize = 50051
	// settingTrueBinaryMetadata is sent only by the gRPC library of C++, Python, Ruby and PHP, and so also opts in.
	settingTrueBinaryMetadata http2.SettingID = 0xfe03
	// maxSettingsBytes is HTTP/2's limit for a connection's first frame.
	maxSettingsBytes = 16 << 10
)

// SplitListener returns the connections of listener that have opted in through grpcOnly, and the rest through
// others. timeout bounds the wait for a connection's first bytes. Closing either result closes all three.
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
				var prefix bytes.Buffer
				hasOptedIn, err := readOptIn(io.TeeReader(connection, &prefix))
				_ = connection.SetDeadline(time.Time{})
				replayed := &replayedConnection{connection.(halfCloser), io.MultiReader(&prefix, connection)}
				switch _, isPlainText := errors.AsType[tls.RecordHeaderError](err); {
				case isPlainText:
					otherBranch.deliver(connection, nil) // net/http tells the client to use HTTPS.
				case err != nil:
					_ = connection.Close()
				case hasOptedIn:
					grpcBranch.deliver(replayed, nil)
				default:
					otherBranch.deliver(replayed, nil)
				}
			}()
		}
	}()
	return grpcBranch, otherBranch
}

func readOptIn(connection io.Reader) (bool, error) {
	// An HTTP/1 request can be shorter than the preface.
	var next [1]byte
	for _, expected := range []byte(http2.ClientPreface) {
		if _, err := io.ReadFull(connection, next[:]); err != nil || next[0] != expected {
			return false, err
		}
	}
	framer := http2.NewFramer(nil, connection)
	framer.SetMaxReadFrameSize(maxSettingsBytes)
	frame, err := framer.ReadFrame()
	if settings, isSettings := frame.(*http2.SettingsFrame); isSettings {
		size, _ := settings.Value(http2.SettingMaxHeaderListSize)
		_, isGRPCLibrary := settings.Value(settingTrueBinaryMetadata)
		return isGRPCLibrary || size == OptInHeaderListSize, nil
	}
	return false, err
}

type halfCloser interface {
	net.Conn
	CloseWrite() error
}

// replayedConnection returns the bytes that readOptIn consumed once more.
type replayedConnection struct {
	halfCloser
	reader io.Reader
}

func (c *replayedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// NetConn returns the wrapped connection, as that of tls.Conn does.
func (c *replayedConnection) NetConn() net.Conn { return c.halfCloser }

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
