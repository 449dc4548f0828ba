package client_test

import (
	"cmp"
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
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

func newHistoryNode(t *testing.T) historyNode {
	return historyNode{fakeledger.Start(t, fakeledger.Hooks{}).Nodes[0]}
}

func openHistoryClient(t *testing.T) *client.Client { return openNodeClient(t, newHistoryNode(t)) }

func openNodeClient(t *testing.T, node pollardv1connect.LedgerServiceHandler) *client.Client {
	server, mux := connect.NewServer(), http.NewServeMux()
	pollardv1connect.RegisterLedgerServiceHandler(server, node)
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

// ExportAccounts fails after one account of generation 7. A resumed export meets generation 8, which has lost its height.
func (historyNode) ExportAccounts(_ context.Context, request *pollardv1.ExportAccountsRequest, stream pollardv1connect.LedgerServiceExportAccountsServerStream) error {
	response := &pollardv1.ExportAccountsResponse{Height: shownHeight, Generation: 7, Ids: []uint64{1}, Balances: []uint64{5}}
	switch {
	case request.FromId == 0:
		return cmp.Or[error](stream.Send(response), connect.NewError(connect.CodeUnavailable, "the node stops"))
	case request.GetGeneration() == 7:
		return connect.NewError(connect.CodeFailedPrecondition, "the height was lost in a restore")
	}
	response.Generation, response.Ids[0] = 8, request.FromId
	return stream.Send(response)
}

func TestExportDoesNotResumeInAnotherHistory(t *testing.T) {
	var generations []uint32
	_, err := openHistoryClient(t).ExportAccounts(t.Context(), nil, func(accounts []client.Account) error {
		generations = append(generations, accounts[0].Generation)
		return nil
	})
	if connect.CodeOf(err) != connect.CodeFailedPrecondition || !slices.Equal(generations, []uint32{7}) {
		t.Errorf("got the generations %v and error %v, expected only 7 and failed_precondition", generations, err)
	}
}

func TestAccountHasTheGenerationOfItsHeight(t *testing.T) {
	cluster := fakeledger.Start(t, fakeledger.Hooks{Read: func(response *pollardv1.GetAccountsResponse) { response.Generation = 7 }})
	if account, err := openClient(t, cluster.Config, client.Options{}).GetAccount(t.Context(), 1); err != nil || account.Generation != 7 {
		t.Errorf("got %+v, %v, expected generation 7", account, err)
	}
}
