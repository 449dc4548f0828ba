package client_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/fakeledger"
)

func TestRequestAboveTheLimitOfAProxyIsNotResent(t *testing.T) {
	cluster := fakeledger.Start(t, fakeledger.Hooks{})
	handler := cluster.Nodes[0].NewHandler()
	var requestCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/CreateTransfers") {
			handler.ServeHTTP(writer, request)
			return
		}
		requestCount.Add(1)
		writer.WriteHeader(http.StatusRequestEntityTooLarge)
	}))
	t.Cleanup(proxy.Close)
	ledger := openClient(t, client.Config{Endpoints: []string{proxy.URL}, Token: cluster.Config.Token, ViaProxy: true}, client.Options{})
	if _, err := ledger.Transfer(t.Context(), payment); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("error is %v after %d requests, expected invalid_argument", err, requestCount.Load())
	}
}
