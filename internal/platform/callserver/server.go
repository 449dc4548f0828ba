// Package callserver serves HTTP/2 and HTTP/1.1 from a few event loops. A call is a pooled record, without a goroutine, a
// context or a timer of its own, and the responses of one batch leave in one write for each socket. A call that needs
// more passes to an http.Handler. See journal/call-server.md.
package callserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/connlimit"
)

// acceptRetryDelay follows a failure to accept, such as a lack of file descriptors.
const acceptRetryDelay = 20 * time.Millisecond

const maxLoopCount = 4

// Options configure a Server. A zero limit or timeout means the default.
type Options struct {
	// NewHandler is called once for each loop, so a handler's state needs no lock.
	NewHandler func(*Loop) Handler
	Logger     *slog.Logger
	// Connections limits the connections of all listeners together.
	Connections connlimit.Options
	// LoopCount is by default three quarters of the processors, from 1 to maxLoopCount. Fewer loops have larger batches, but
	// saturate beside idle cores. With more, the process's other goroutines could wait behind all of them.
	LoopCount int

	// MaxStreams limits the calls of one HTTP/2 connection. A call that was reset counts until it is answered.
	MaxStreams int
	// StreamWindowBytes is the most that a call can send before an http.Handler reads it, at least 64 KiB.
	StreamWindowBytes int

	// HeaderTimeout bounds the TLS handshake, the wait for the first request, and the arrival of each request's headers.
	HeaderTimeout time.Duration
	// BodyTimeout bounds the arrival of a body, except one that an http.Handler reads over HTTP/2.
	BodyTimeout time.Duration
	// SendTimeout bounds the wait for a peer that does not read.
	SendTimeout time.Duration
	// PingTimeout is the silence after which an HTTP/2 peer gets a ping. It has half of that time to answer.
	PingTimeout time.Duration
	// IdleTimeout closes a connection without calls.
	IdleTimeout time.Duration
	// TunnelAge is the least age at which a connection with TunnelProtocol is asked to reconnect.
	TunnelAge time.Duration
}

func (o *Options) setDefaults() {
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.Connections.GetLimit == nil {
		o.Connections.GetLimit = func() int { return math.MaxInt32 }
	}
	o.LoopCount = cmp.Or(o.LoopCount, min(max(runtime.GOMAXPROCS(0)*3/4, 1), maxLoopCount))
	// One connection can carry single payments at a high rate, although each stays open until it is final, and delayed refusals.
	o.MaxStreams = cmp.Or(o.MaxStreams, 65536)
	o.StreamWindowBytes = max(o.StreamWindowBytes, 64<<10)
	o.HeaderTimeout = cmp.Or(o.HeaderTimeout, 10*time.Second)
	o.BodyTimeout = cmp.Or(o.BodyTimeout, time.Minute)
	o.SendTimeout = cmp.Or(o.SendTimeout, 30*time.Second)
	o.PingTimeout = cmp.Or(o.PingTimeout, 30*time.Second)
	o.IdleTimeout = cmp.Or(o.IdleTimeout, 5*time.Minute)
	o.TunnelAge = cmp.Or(o.TunnelAge, time.Minute)
}

// Server serves the connections of any number of listeners.
type Server struct {
	options          Options
	limiter          *connlimit.Limiter
	loops            []*Loop
	handshakePermits handshakePermits
	// acceptedCount selects the loop of the next connection.
	acceptedCount atomic.Uint32
	// accepting ends with Shutdown or Close.
	accepting     context.Context
	stopAccepting context.CancelFunc
	runningLoops  sync.WaitGroup
}

// New starts the event loops, which run until Shutdown or Close.
func New(options Options) (*Server, error) {
	options.setDefaults()
	s := &Server{options: options, limiter: connlimit.NewLimiter(options.Connections), handshakePermits: newHandshakePermits()}
	s.accepting, s.stopAccepting = context.WithCancel(context.Background())
	for range options.LoopCount {
		loop, err := newLoop(&s.options)
		if err != nil {
			s.Close()
			return nil, err
		}
		s.loops = append(s.loops, loop)
		s.runningLoops.Go(loop.run)
	}
	return s, nil
}

// Serve accepts the TCP connections of listener, with TLS unless tlsConfig is nil. After Shutdown or Close it
// closes listener and returns http.ErrServerClosed.
func (s *Server) Serve(listener net.Listener, tlsConfig *tls.Config) error {
	defer context.AfterFunc(s.accepting, func() { _ = listener.Close() })()
	if tlsConfig != nil {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.NextProtos = []string{"h2", "http/1.1", "http/1.0", TunnelProtocol}
	}
	for {
		accepted, err := listener.Accept()
		switch {
		case err == nil:
			s.startConnection(accepted.(*net.TCPConn), tlsConfig)
		case s.accepting.Err() != nil:
			_ = listener.Close() // The function above may not have run yet.
			return http.ErrServerClosed
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.options.Logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) startConnection(accepted *net.TCPConn, tlsConfig *tls.Config) {
	c := newConnection(s.loops[int(s.acceptedCount.Add(1)%uint32(len(s.loops)))], accepted)
	c.slot = s.limiter.Add(accepted.RemoteAddr(), func() {
		_ = accepted.Close() // It ends a handshake.
		c.loop.Post(c.close)
	})
	defer s.limiter.CloseExcess()
	go func() {
		if tlsConfig != nil && !s.runHandshake(c, tlsConfig) || !c.loop.postTask(c.join) {
			_ = accepted.Close()
			c.slot.Remove()
		}
	}()
}

// runHandshake reports whether the TLS handshake of c has succeeded, or c needs none.
func (s *Server) runHandshake(c *connection, tlsConfig *tls.Config) bool {
	ctx, cancel := context.WithTimeout(s.accepting, s.options.HeaderTimeout)
	defer cancel()
	var err error
	c.isHealthCheck, err = isCleartextHealthCheck(ctx, c.socket.Conn.(*net.TCPConn))
	if err != nil || c.isHealthCheck {
		return err == nil
	}
	c.secured, c.socket.permits = tls.Server(&c.socket, tlsConfig), s.handshakePermits
	s.handshakePermits.acquire()
	defer s.handshakePermits.release()
	err = c.secured.HandshakeContext(ctx)
	if cleartext, isCleartext := errors.AsType[tls.RecordHeaderError](err); isCleartext && cleartext.Conn != nil {
		_, _ = io.WriteString(cleartext.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) {
		s.options.Logger.Warn("TLS handshake failed", "peer", c.socket.RemoteAddr(), "error", err)
	}
	return err == nil
}

// Shutdown stops accepting, asks every peer to leave, and waits for the open calls. If ctx ends first, it closes their
// connections and returns the error of ctx.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stopAccepting()
	for _, loop := range s.loops {
		loop.Post(loop.drain)
	}
	stopClosing := context.AfterFunc(ctx, s.Close)
	s.runningLoops.Wait()
	if !stopClosing() {
		return ctx.Err()
	}
	return nil
}

// Close ends every connection and waits for the loops. No callback runs afterwards.
func (s *Server) Close() {
	s.stopAccepting()
	for _, loop := range s.loops {
		loop.Post(loop.closeConnections)
	}
	s.runningLoops.Wait()
}
