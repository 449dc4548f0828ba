package daemon

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/http2"

	"github.com/pollard-pay/pollard/internal/cluster"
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
	streamReceiveBufferBytes     = 2 << 20
	connectionReceiveBufferBytes = 4<<20 - 1
)

// serveHTTP serves HTTP/1.1 and HTTP/2: with tlsConfig, unless address is on loopback and requiresTLS is false.
func (d *daemon) serveHTTP(address string, requiresTLS bool, handler http.Handler, tlsConfig *tls.Config) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	server := &http.Server{
		Handler: countOpenCalls(limitBodyTime(handler, readBodyTimeout)), ConnContext: attachConnection, Protocols: new(http.Protocols),
		ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(d.Logger.Handler(), slog.LevelWarn),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxConcurrentStreams, SendPingTimeout: clientPingTimeout, WriteByteTimeout: clientPingTimeout,
			MaxReceiveBufferPerStream: streamReceiveBufferBytes, MaxReceiveBufferPerConnection: connectionReceiveBufferBytes,
		},
	}
	server.Protocols.SetHTTP1(true)
	serve := server.Serve
	if !requiresTLS && cluster.IsLoopback(listener.Addr().String()) {
		server.Protocols.SetUnencryptedHTTP2(true)
	} else {
		server.Protocols.SetHTTP2(true)
		server.TLSConfig = tlsConfig
		serve = func(listener net.Listener) error { return server.ServeTLS(listener, "", "") }
	}
	// The default write scheduler visits every open stream of a connection for each frame, and this one only
	// those with output. A call stays open until it is final: see journal/single-transfer-calls.md.
	//nolint:staticcheck // net/http has no setting that replaces the deprecated one.
	if err := http2.ConfigureServer(server, &http2.Server{NewWriteScheduler: http2.NewRandomWriteScheduler}); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	go func() {
		if err := serve(bufferedListener{listener}); !errors.Is(err, http.ErrServerClosed) {
			d.loop.Fail(fmt.Errorf("serve %s: %w", address, err))
		}
	}()
	return server, nil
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
