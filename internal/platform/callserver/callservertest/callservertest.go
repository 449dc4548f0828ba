// Package callservertest starts servers for tests.
package callservertest

import (
	"net"
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/callserver"
)

// Start returns the URL of a cleartext server on loopback, which serves HTTP/1.1 and HTTP/2 until the test ends.
func Start(t testing.TB, newHandler func(*callserver.Loop) callserver.Handler) string {
	return StartWithOptions(t, callserver.Options{NewHandler: newHandler})
}

// StartWithOptions is Start with other limits or timeouts.
func StartWithOptions(t testing.TB, options callserver.Options) string {
	t.Helper()
	server, err := callserver.New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(listener, nil) }()
	return "http://" + listener.Addr().String()
}
