package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/fakeledger"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// openWithHandler returns a connected client of one node, on which handler serves procedure.
func openWithHandler(t *testing.T, timeout time.Duration, procedure string, handler http.HandlerFunc) *client.Client {
	cluster, mux := fakeledger.Start(t, fakeledger.Hooks{}), http.NewServeMux()
	mux.Handle("/", cluster.Nodes[0].NewHandler())
	mux.Handle(procedure, handler)
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(func() { _ = server.Config.Close() })
	config := client.Config{Endpoints: []string{server.URL}, Token: cluster.Config.Token}
	ledger := openClient(t, config, client.Options{DisableDiscovery: true, Timeout: timeout})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for {
		if _, err := ledger.GetRouting(ctx); err == nil {
			return ledger
		} else if ctx.Err() != nil {
			t.Fatal(err)
		}
	}
}

// A node whose history is unavailable sends nothing for two minutes.
func TestKnownBugExportEndsAtTheTimeout(t *testing.T) {
	const timeout = 100 * time.Millisecond
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ledger := openWithHandler(t, timeout, pollardv1connect.LedgerServiceExportAccountsProcedure, func(_ http.ResponseWriter, request *http.Request) {
		select {
		case <-request.Context().Done():
		case <-time.After(10 * timeout):
			cancel()
			<-request.Context().Done()
		}
	})
	_, exportError := ledger.ExportAccounts(ctx, nil, func([]client.Account) error { return nil })
	var err error
	if ctx.Err() != nil {
		err = fmt.Errorf("the export waited for ten times its timeout of %s, until the test cancelled it: %w", timeout, exportError)
	}
	knownbug.ExpectFailure(t, "until the test cancelled it", err)
}

func TestKnownBugCancelledReadIsNotResent(t *testing.T) {
	// The SDK gives a merged request 250 ms.
	const gracePeriod = 500 * time.Millisecond
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	requests := make(chan struct{})
	ledger := openWithHandler(t, time.Minute, pollardv1connect.LedgerServiceGetAccountsProcedure, func(writer http.ResponseWriter, _ *http.Request) {
		cancel()
		select {
		case requests <- struct{}{}:
		default:
		}
		writer.WriteHeader(http.StatusServiceUnavailable)
	})
	if _, err := ledger.GetAccount(ctx, 1); !errors.Is(err, context.Canceled) {
		t.Fatalf("the error is %v, expected that of the context", err)
	}
	time.Sleep(gracePeriod)
	var err error
	select {
	case <-requests:
		err = fmt.Errorf("the node got a request over %s after its read was cancelled", gracePeriod)
	case <-time.After(10 * time.Second):
	}
	knownbug.ExpectFailure(t, "after its read was cancelled", err)
}
