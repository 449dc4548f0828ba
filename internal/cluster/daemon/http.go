package daemon

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"google.golang.org/grpc"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
)

const (
	readHeaderTimeout = 10 * time.Second
	// readBodyTimeout lets the largest request arrive at 70 KB/s.
	readBodyTimeout = time.Minute
	idleTimeout     = 5 * time.Minute
	maxHeaderBytes  = 64 << 10
	// clientPingTimeout bounds the time for which a dead client holds its streams.
	clientPingTimeout = 30 * time.Second
	// maxConcurrentStreams lets one connection carry single-transfer calls at a high rate, since each
	// stays open until its transfer is final.
	maxConcurrentStreams         = 16384
	connectionReceiveBufferBytes = 4<<20 - 1
	// maxFrameBytes is part of connectionBytes: a connection keeps a buffer for its largest frame, by default up to 1 MiB.
	maxFrameBytes = 16 << 10
)

func (d *daemon) newHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler:           limitBodyTime(handler, readBodyTimeout),
		ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(d.Logger.Handler(), slog.LevelWarn),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxConcurrentStreams, SendPingTimeout: clientPingTimeout, WriteByteTimeout: clientPingTimeout,
			MaxReceiveBufferPerStream: admission.ReceiveWindowBytes, MaxReceiveBufferPerConnection: connectionReceiveBufferBytes,
			MaxReadFrameSize: maxFrameBytes,
		},
	}
}

// runServer fails the process if serve ends other than by a shutdown.
func (d *daemon) runServer(listener net.Listener, serve func(net.Listener) error) {
	err := serve(listener)
	if err != nil && !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, grpc.ErrServerStopped) && !errors.Is(err, net.ErrClosed) {
		d.loop.Fail(fmt.Errorf("serve %s: %w", listener.Addr(), err))
	}
}

// limitBodyTime bounds the arrival of an HTTP/1.1 body. net/http drains the body of a refused request, so a
// caller without a token could otherwise hold a connection for ever. Server.ReadTimeout would also end
// HTTP/2 streams. net/http clears the deadline at the end of the body.
func limitBodyTime(handler http.Handler, timeout time.Duration) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor == 1 && request.ContentLength != 0 {
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(timeout)) // It fails only on a closed connection.
		}
		handler.ServeHTTP(writer, request)
	})
}
