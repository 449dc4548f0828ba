package callserver

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

// forEachTunnel runs test with a client whose connections are tunnels, and their count.
func forEachTunnel(t *testing.T, options Options, test func(*testing.T, testClient, *atomic.Int64)) {
	options.NewHandler = ServeWith(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server := startServer(t, options)
	_, config := getTLSConfigs()
	config = config.Clone()
	config.NextProtos = []string{TunnelProtocol}
	for _, v := range []variant{{name: "HTTP1"}, {name: "HTTP2", isHTTP2: true}} {
		t.Run(v.name, func(t *testing.T) {
			var tunnelCount atomic.Int64
			client := server.newClient(t, v)
			client.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
				tunnelCount.Add(1)
				tunnel, err := (&tls.Dialer{Config: config}).DialContext(ctx, network, server.tlsAddress)
				return struct{ net.Conn }{tunnel}, err // The client must not see the TLS state.
			}
			test(t, client, &tunnelCount)
		})
	}
}

func TestOldTunnelEndsWithoutAFailedCall(t *testing.T) {
	forEachTunnel(t, Options{TunnelAge: time.Millisecond}, func(t *testing.T, client testClient, tunnelCount *atomic.Int64) {
		waitUntil(t, "the client has opened 20 tunnels", func() bool {
			// net/http cannot replay such a body.
			_, err := client.post("/", io.LimitReader(nil, 0))
			requireNoError(t, err)
			return tunnelCount.Load() >= 20
		})
	})
}
