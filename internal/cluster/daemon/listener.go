package daemon

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// openListener listens on address: with tlsConfig, unless address is on loopback and requiresTLS is false.
func openListener(address string, requiresTLS bool, tlsConfig *tls.Config) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	listener = bufferedListener{listener}
	if !requiresTLS && config.IsLoopback(listener.Addr().String()) {
		return listener, nil
	}
	tlsConfig.NextProtos = []string{"h2", "http/1.1"}
	return tls.NewListener(listener, tlsConfig), nil
}

// bufferedListener returns each TCP connection as an *rpc.Connection.
type bufferedListener struct{ net.Listener }

func (l bufferedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return rpc.NewConnection(connection.(*net.TCPConn)), nil
}

// connectionKey is the context key of a request's *rpc.Connection.
type connectionKey struct{}

// attachConnection is the ConnContext of a server on a bufferedListener.
func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	if wrapper, isWrapper := connection.(interface{ NetConn() net.Conn }); isWrapper {
		return attachConnection(ctx, wrapper.NetConn())
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// countOpenCalls maintains OpenCalls of the connections of attachConnection.
func countOpenCalls(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		connection := request.Context().Value(connectionKey{}).(*rpc.Connection)
		connection.OpenCalls.Add(1)
		defer connection.OpenCalls.Add(-1)
		handler.ServeHTTP(writer, request)
	})
}
