package client_test

import (
	"crypto/tls"
	"encoding/binary"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/net/http2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/fakeledger"
)

// refusingConnection gives each RST_STREAM frame that it writes the code REFUSED_STREAM, as HAProxy does. Each write
// must consist of whole frames.
type refusingConnection struct{ *tls.Conn }

func (c refusingConnection) Write(data []byte) (int, error) {
	const headerBytes = 9
	for rest := data; len(rest) > 0; rest = rest[headerBytes+binary.BigEndian.Uint32(rest)>>8:] {
		if http2.FrameType(rest[3]) == http2.FrameRSTStream {
			binary.BigEndian.PutUint32(rest[headerBytes:], uint32(http2.ErrCodeRefusedStream))
		}
	}
	return c.Conn.Write(data)
}

func TestRefusedStreamOfAnExecutedCallLeavesItInDoubt(t *testing.T) {
	attemptCount := 0
	cluster := fakeledger.Start(t, fakeledger.Hooks{Submit: func(c *fakeledger.Cluster, _ int, transfer *pollardv1.Transfer) answers {
		attemptCount++
		if attemptCount == 2 {
			return answers{overloaded}
		}
		return answers{c.Execute(transfer)}
	}})
	var hasAborted atomic.Bool
	node := cluster.Nodes[0].NewHandler()
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/CreateTransfers") && !hasAborted.Swap(true) {
			node.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		}
		node.ServeHTTP(writer, request)
	}))
	proxy.EnableHTTP2 = true
	proxy.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){"h2": func(_ *http.Server, connection *tls.Conn, handler http.Handler) {
		new(http2.Server).ServeConn(refusingConnection{connection}, &http2.ServeConnOpts{Handler: handler}) //nolint:staticcheck // http.Server cannot wrap a connection above TLS.
	}}
	proxy.StartTLS()
	t.Cleanup(proxy.Close)
	t.Cleanup(proxy.CloseClientConnections)
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw})
	config := client.Config{Endpoints: []string{proxy.URL}, Token: cluster.Config.Token, CACertificate: string(certificate), ViaProxy: true}
	receipts, err := openClient(t, config, client.Options{}).CreateTransfers(t.Context(), []client.Transfer{payment}, client.SubmitOptions{ReturnRefusals: true})
	if err != nil || receipts[0].Status != client.StatusFinal {
		t.Errorf("got %s, %v, expected a final receipt", receipts[0], err)
	}
}
