package relay

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

var errUntrusted = errors.New("the certificate of the open connection is no longer valid")

// peer is one node that calls are relayed to.
type peer struct {
	proxy   httputil.ReverseProxy
	isReady atomic.Bool
	// isUntrusted is set once the certificate of an open connection fails verification.
	isUntrusted atomic.Bool
	// calls ends once the peer is impaired. streams also ends with the relay, since nothing watches the peer after that.
	calls, streams       context.Context
	endCalls, endStreams context.CancelFunc
}

// requestBodyKey is the context key of the caller's body, which httputil.ReverseProxy hides from the transport's Close.
type requestBodyKey struct{}

// responseBody lets the peer end a stream whose caller sends nothing: the transport's Close waits for its read of the request.
type responseBody struct {
	io.ReadCloser
	requestBody io.Closer
}

func (b responseBody) Close() error {
	_ = b.requestBody.Close() // The response is complete, or has failed.
	return b.ReadCloser.Close()
}

// startPeer probes endpoint until the peer's streams end.
func startPeer(endpoint string, transport http.RoundTripper, newTLSConfig func() *tls.Config, logger *slog.Logger) *peer {
	p := new(peer)
	p.calls, p.endCalls = context.WithCancel(context.Background())
	p.streams, p.endStreams = context.WithCancel(p.calls)
	target, err := rpc.ParseEndpoint(endpoint)
	if err != nil {
		logger.Warn("cannot relay to a peer", "error", err)
		return p
	}
	p.proxy = httputil.ReverseProxy{
		Transport: transport, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(target)
			request.Out.Header.Set(relayedHeader, "1")
			// A node ignores the offer of an upgrade, which HTTP/2 cannot carry.
			request.Out.Header.Del("Connection")
			request.Out.Header.Del("Upgrade")
		},
		ModifyResponse: func(response *http.Response) error {
			response.Body = responseBody{response.Body, response.Request.Context().Value(requestBodyKey{}).(io.Closer)}
			return nil
		},
		ErrorHandler: func(writer http.ResponseWriter, request *http.Request, err error) {
			failure := connect.Errorf(connect.CodeUnavailable, "this node is slow, and relaying the call to %s failed: %v", endpoint, err)
			rpc.WriteError(writer, request, failure)
		},
	}
	go func() {
		for ticks := time.Tick(probeInterval); p.streams.Err() == nil; <-ticks {
			err := checkReadiness(p.streams, transport, target, newTLSConfig)
			if errors.Is(err, errUntrusted) {
				p.isUntrusted.Store(true)
				p.endCalls()
			}
			p.isReady.Store(err == nil)
			if err != nil {
				logger.Debug("cannot relay to a peer", "endpoint", endpoint, "error", err)
			}
		}
	}()
	return p
}

func checkReadiness(ctx context.Context, transport http.RoundTripper, endpoint *url.URL, newTLSConfig func() *tls.Config) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint.JoinPath("readyz").String(), nil)
	if err != nil {
		return err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	_ = response.Body.Close()
	if response.TLS != nil {
		if err := verifyConnection(response.TLS, newTLSConfig()); err != nil {
			return fmt.Errorf("%w: %w", errUntrusted, err)
		}
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("/readyz has status %d", response.StatusCode)
	}
	return nil
}

// verifyConnection repeats the checks of a handshake whose result can change: expiry, authority and revocation.
func verifyConnection(state *tls.ConnectionState, config *tls.Config) error {
	options := x509.VerifyOptions{Roots: config.RootCAs, Intermediates: x509.NewCertPool()}
	for _, intermediate := range state.PeerCertificates[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := state.PeerCertificates[0].Verify(options); err != nil || config.VerifyConnection == nil {
		return err
	}
	return config.VerifyConnection(*state)
}

func (p *peer) newHandler(isStream bool) http.Handler {
	lifetime := p.calls
	if isStream {
		lifetime = p.streams
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		// Cancellation alone does not end a request whose body the transport is waiting for.
		defer context.AfterFunc(lifetime, func() {
			cancel()
			_ = request.Body.Close()
		})()
		p.proxy.ServeHTTP(writer, request.WithContext(context.WithValue(ctx, requestBodyKey{}, request.Body)))
	})
}
