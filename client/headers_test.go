package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/fakeledger"
)

func TestCallCarriesHeadersThroughAProxyWithAPathPrefix(t *testing.T) {
	cluster := fakeledger.Start(t, fakeledger.Hooks{})
	headers := map[string]string{"X-Trace": "1", "X-Trace-Bin": connect.EncodeBinaryHeader([]byte{0, 255})}
	handler := http.StripPrefix("/ledger?1", cluster.Nodes[0].NewHandler())
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for name, expected := range headers {
			if request.Header.Get(name) == expected {
				writer.Header().Set(name, expected)
				defer writer.Header().Set(http.TrailerPrefix+name, expected)
			}
		}
		handler.ServeHTTP(writer, request)
	}))
	proxy.Config.Protocols = new(http.Protocols)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Start()
	t.Cleanup(proxy.Close)
	ledger := openClient(t, client.Config{Endpoints: []string{proxy.URL + "/ledger%3F1"}, Token: cluster.Config.Token}, client.Options{DisableDiscovery: true})

	ctx, info := connect.NewClientContext(t.Context())
	info.RequestHeader().Set("Authorization", "replaced by the client's token")
	for name, value := range headers {
		info.RequestHeader().Set(name, value)
	}
	for range 2 {
		err := ledger.Call(ctx, func(ctx context.Context, connection *connect.Client) error {
			_, err := pollardv1connect.NewLedgerServiceClient(connection).GetRouting(ctx, &pollardv1.GetRoutingRequest{})
			return err
		})
		for name, expected := range headers {
			if actual := slices.Concat(info.ResponseHeader().Values(name), info.ResponseTrailer().Values(name)); err != nil || !slices.Equal(actual, []string{expected, expected}) {
				t.Errorf("header and trailer %s are %q with error %v, expected %q in each", name, actual, err, expected)
			}
		}
	}
}
