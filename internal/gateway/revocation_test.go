package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// revokeTokens revokes every token on the chain. The node learns of it at its next ReadIndex.
func (c *fakeChain) revokeTokens() { c.commit(func(view *chain.View) { view.Config.Tokens = nil }) }

func (c *fakeChain) catchUp() { c.view.Store(c.committed.Load()) }

var testLookup = &pollardv1.GetTransfersRequest{Keys: []*pollardv1.TransferKey{{Id: testID, From: 1}}}

// revokingReader is a request body that arrives after the node has seen a revocation.
type revokingReader struct {
	io.Reader
	chain *fakeChain
}

func (r revokingReader) Read(buffer []byte) (int, error) {
	r.chain.revokeTokens()
	r.chain.catchUp()
	return r.Reader.Read(buffer)
}

func TestRequestThatArrivesAfterTheRevocationIsRefused(t *testing.T) {
	f := newFixture(t)
	body := strings.NewReader(`{"transfers": [{"id": "` + testID + `", "from": 1, "to": 2, "amount": 250}]}`)
	request := httptest.NewRequest(http.MethodPost, pollardv1connect.LedgerServiceCreateTransfersProcedure, revokingReader{body, f.chain})
	request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer transfer"}}
	response := httptest.NewRecorder()
	f.gateway.ServeHTTP(response, request)
	if operations, _ := f.node.takeOperations(); response.Code != http.StatusUnauthorized || len(operations) != 0 {
		t.Errorf("answer is %d %s with %d operations submitted, expected 401 and none", response.Code, response.Body, len(operations))
	}
}

func TestReadThatLearnsOfTheRevocationIsRefused(t *testing.T) {
	f := newFixture(t)
	f.chain.revokeTokens()
	f.node.onLookup.Store(new(f.chain.catchUp))
	_, err := f.newClient("read").GetTransfers(t.Context(), testLookup)
	requireCode(t, err, connect.CodeUnauthenticated)
}

func TestRevokedAdminIsRefusedByALaggingNode(t *testing.T) {
	f := newFixture(t, func(server *connect.Server) {
		pollardv1connect.RegisterAdminServiceHandler(server, pollardv1connect.UnimplementedAdminServiceHandler{})
	})
	f.chain.revokeTokens()
	_, err := pollardv1connect.NewAdminServiceClient(f.dialGRPC("admin")).CreateToken(t.Context(), &pollardv1.CreateTokenRequest{})
	requireCode(t, err, connect.CodeUnauthenticated)
}

func TestCutOffNodeServesUntilAPeerHasANewerConfig(t *testing.T) {
	f := newFixture(t)
	f.chain.lacksMajority.Store(true)
	client := f.newClient("read")
	_, err := client.GetTransfers(t.Context(), testLookup)
	requireNoError(t, err)

	f.node.peerConfigVersion.Store(1)
	for deadline := time.Now().Add(time.Minute); err == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		_, err = client.GetTransfers(t.Context(), testLookup)
	}
	requireCode(t, err, connect.CodeUnavailable)

	f.chain.commit(func(*chain.View) {})
	f.chain.catchUp()
	_, err = client.GetTransfers(t.Context(), testLookup)
	requireNoError(t, err)
}
