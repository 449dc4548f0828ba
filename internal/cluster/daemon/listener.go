package daemon

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"google.golang.org/grpc/peer"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/platform/connlimit"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// wrapListener adds limit and buffers to listener. It also adds TLS, unless listener is on loopback and requiresTLS is false.
func wrapListener(listener net.Listener, limit connlimit.Options, requiresTLS bool, tlsConfig *tls.Config) net.Listener {
	listener = bufferedListener{connlimit.NewListener(listener, limit)}
	if !requiresTLS && config.IsLoopback(listener.Addr().String()) {
		return listener
	}
	tlsConfig.NextProtos = []string{"h2", "http/1.1"}
	return tls.NewListener(listener, tlsConfig)
}

// markAuthenticated keeps the limit of wrapListener from closing the connection of an HTTP request or a gRPC call.
func markAuthenticated(ctx context.Context) {
	if address, isHTTP := ctx.Value(http.LocalAddrContextKey).(net.Addr); isHTTP {
		connlimit.MarkAuthenticated(address)
	} else if caller, isGRPC := peer.FromContext(ctx); isGRPC {
		connlimit.MarkAuthenticated(caller.LocalAddr)
	}
}

// bufferedListener returns each TCP connection as an *rpc.Connection.
type bufferedListener struct{ net.Listener }

func (l bufferedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return rpc.NewConnection(connection.(rpc.HalfCloser)), nil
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
