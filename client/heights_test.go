package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/fakeledger"
)

const shownHeight uint64 = 42

// historyNode answers each further read at shownHeight.
type historyNode struct{ *fakeledger.Node }

func (historyNode) ListEntries(context.Context, *pollardv1.ListEntriesRequest) (*pollardv1.ListEntriesResponse, error) {
	return &pollardv1.ListEntriesResponse{Height: shownHeight}, nil
}

func (historyNode) GetBalanceEvidence(context.Context, *pollardv1.GetBalanceEvidenceRequest) (*pollardv1.GetBalanceEvidenceResponse, error) {
	return &pollardv1.GetBalanceEvidenceResponse{Evidence: &pollardv1.Evidence{AnchorHeight: shownHeight}}, nil
}

func (historyNode) CreateAccounts(context.Context, *pollardv1.CreateAccountsRequest) (*pollardv1.CreateAccountsResponse, error) {
	return &pollardv1.CreateAccountsResponse{Receipts: answers{{Status: client.StatusFinal}}, Height: new(shownHeight)}, nil
}

func (historyNode) WatchTransfers(_ context.Context, _ *pollardv1.WatchTransfersRequest, stream pollardv1connect.LedgerServiceWatchTransfersServerStream) error {
	return stream.Send(&pollardv1.WatchTransfersResponse{Events: []*pollardv1.TransferEvent{{Height: 1}, {Height: shownHeight}}})
}

func openHistoryClient(t *testing.T) *client.Client {
	server, mux := connect.NewServer(), http.NewServeMux()
	pollardv1connect.RegisterLedgerServiceHandler(server, historyNode{fakeledger.Start(t, fakeledger.Hooks{}).Nodes[0]})
	connecthttp.Mount(mux, server)
	endpoint := httptest.NewServer(mux)
	t.Cleanup(endpoint.Close)
	return openClient(t, client.Config{Endpoints: []string{endpoint.URL}, Token: "any", ViaProxy: true}, client.Options{})
}

func TestRecentReadIncludesEveryEarlierRead(t *testing.T) {
	ctx := t.Context()
	for name, read := range map[string]func(*client.Client) (any, error){
		"statement": func(c *client.Client) (any, error) { return c.ListEntries(ctx, new(pollardv1.ListEntriesRequest)) },
		"evidence":  func(c *client.Client) (any, error) { return c.GetBalanceEvidence(ctx, 1) },
		"creation":  func(c *client.Client) (any, error) { return c.CreateAccount(ctx, client.NewAccount{}) },
		"feed": func(c *client.Client) (any, error) {
			return nil, c.WatchTransfers(ctx, new(pollardv1.WatchTransfersRequest), func(*pollardv1.WatchTransfersResponse) error { return nil })
		},
	} {
		ledger := openHistoryClient(t)
		if _, err := read(ledger); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if accounts, err := ledger.GetRecentAccounts(ctx, 1); err != nil || accounts[0].Height != shownHeight {
			t.Errorf("after the %s, got %+v, %v, expected a read at height %d", name, accounts, err, shownHeight)
		}
	}
}
