package daemon

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"
)

// The limits of the monitoring port. It has a server of its own, so that it answers while the API's loops are busy.
const (
	readHeaderTimeout = 10 * time.Second
	readBodyTimeout   = time.Minute
	idleTimeout       = 5 * time.Minute
	maxHeaderBytes    = 64 << 10
	// clientPingTimeout bounds the time for which a dead client holds its streams.
	clientPingTimeout = 30 * time.Second
	// maxFrameBytes is the buffer that a connection keeps for its largest frame, by default up to 1 MiB.
	maxFrameBytes = 16 << 10
)

func (d *daemon) newHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler:           limitBodyTime(handler, readBodyTimeout),
		ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(d.Logger.Handler(), slog.LevelWarn),
		HTTP2:    &http.HTTP2Config{SendPingTimeout: clientPingTimeout, WriteByteTimeout: clientPingTimeout, MaxReadFrameSize: maxFrameBytes},
	}
}

// runServer fails the process if serve ends other than by a shutdown.
func (d *daemon) runServer(listener net.Listener, serve func(net.Listener) error) {
	err := serve(listener)
	if err != nil && !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, net.ErrClosed) {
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
