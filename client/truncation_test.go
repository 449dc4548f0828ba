package client_test

import (
	"encoding/pem"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/fakeledger"
)

// openTruncatedClient returns a client of an HTTP/2 proxy that ends the first three responses of GetAccounts early without
// an error: after no byte, after half of the bytes, and before the last byte.
func openTruncatedClient(t *testing.T, protocol client.Protocol, hasContentLength bool) *client.Client {
	cluster := fakeledger.Start(t, fakeledger.Hooks{})
	node := cluster.Nodes[0].NewHandler()
	var callCount atomic.Int64
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/GetAccounts") {
			node.ServeHTTP(writer, request)
			return
		}
		recorder := httptest.NewRecorder()
		node.ServeHTTP(recorder, request)
		body := recorder.Body.Bytes()
		maps.Copy(writer.Header(), recorder.Header())
		if hasContentLength {
			writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		}
		if lengths, index := []int{0, len(body) / 2, len(body) - 1}, callCount.Add(1)-1; index < int64(len(lengths)) {
			body = body[:lengths[index]]
		}
		_ = http.NewResponseController(writer).Flush() // It keeps net/http from adding Content-Length.
		_, _ = writer.Write(body)
	}))
	proxy.EnableHTTP2 = true
	proxy.StartTLS()
	t.Cleanup(proxy.Close)
	t.Cleanup(proxy.CloseClientConnections)
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw})
	config := client.Config{Endpoints: []string{proxy.URL}, Token: cluster.Config.Token, CACertificate: string(certificate), ViaProxy: true}
	return openClient(t, config, client.Options{Protocol: protocol})
}

func TestTruncatedResponseIsRequestedAgain(t *testing.T) {
	for _, protocol := range []client.Protocol{client.ProtocolStream, client.ProtocolJSON} {
		for _, hasContentLength := range []bool{true, false} {
			t.Run(fmt.Sprintf("protocol=%v,hasContentLength=%t", protocol, hasContentLength), func(t *testing.T) {
				account, err := openTruncatedClient(t, protocol, hasContentLength).GetAccount(t.Context(), 1)
				if err != nil || account.Balance != fakeledger.InitialBalance {
					t.Errorf("got %v, %v, expected the balance %d", account, err, fakeledger.InitialBalance)
				}
			})
		}
	}
}
