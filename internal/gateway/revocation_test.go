package gateway

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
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
	request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer transfer"}, "Pollard-Replay": {"never"}}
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

func TestOpenStreamDoesNotPassToANewTokenWithTheSameSecret(t *testing.T) {
	f := newFixture(t)
	stream, err := f.newClient("transfer").SubmitTransfers(t.Context())
	requireNoError(t, err)
	request := &pollardv1.SubmitTransfersRequest{Transfers: newTransfers(1), Wait: pollardv1.Wait_WAIT_FINAL.Enum()}
	requireNoError(t, stream.Send(request))
	_, err = stream.Receive()
	requireNoError(t, err)
	f.chain.commit(func(view *chain.View) {
		view.Config.Tokens[1].Name, view.Config.Tokens[1].Scopes = "narrowed", []string{"read"}
	})
	f.chain.catchUp()
	_ = stream.Send(request) // The stream may have ended already.
	_, err = stream.Receive()
	requireCode(t, err, connect.CodeUnauthenticated)
}

func TestWaitingSubmissionEndsWithItsToken(t *testing.T) {
	for name, endToken := range map[string]func(*fakeChain){
		"revocation": (*fakeChain).revokeTokens,
		"expiry":     func(c *fakeChain) { c.ledgerTime.Store(2) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.chain.ledgerTime.Store(1)
			f.chain.commit(func(view *chain.View) { view.Config.Tokens[1].ExpiresAt = 2 })
			f.chain.catchUp()
			stream, err := f.newClient("transfer").SubmitTransfers(t.Context())
			requireNoError(t, err)
			requireNoError(t, stream.Send(&pollardv1.SubmitTransfersRequest{Transfers: newTransfers(stalledAccount)}))
			_, err = stream.Receive()
			requireNoError(t, err)
			_, options := f.node.takeOperations()

			f.chain.commit(func(view *chain.View) { view.Config.Tokens = view.Config.GetTokens()[:2] })
			f.chain.catchUp()
			requireNoError(t, stream.Send(&pollardv1.SubmitTransfersRequest{Transfers: newTransfers(stalledAccount)}))
			_, err = stream.Receive()
			requireNoError(t, err)

			endToken(f.chain)
			f.chain.catchUp()
			for deadline := time.Now().Add(time.Minute); options.Context.Err() == nil; time.Sleep(time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("the submission is still open after its token has ended")
				}
			}
			_, err = stream.Receive()
			requireCode(t, err, connect.CodeUnauthenticated)
		})
	}
}

// revokingService sees the revocation of every token while it serves Rebalance.
type revokingService struct {
	pollardv1connect.UnimplementedAdminServiceHandler
	chains chan *fakeChain
}

func (s revokingService) Rebalance(ctx context.Context, _ *pollardv1.RebalanceRequest) (*pollardv1.StepResponse, error) {
	ordering := <-s.chains
	ordering.revokeTokens()
	ordering.catchUp()
	<-ctx.Done()
	return nil, context.Cause(ctx)
}

func TestInterruptedChangeDoesNotClaimToHaveHadNoEffect(t *testing.T) {
	service := revokingService{chains: make(chan *fakeChain, 1)}
	f := newFixture(t, func(server *connect.Server) { pollardv1connect.RegisterAdminServiceHandler(server, service) })
	service.chains <- f.chain
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := pollardv1connect.NewAdminServiceClient(f.dialGRPC("admin")).Rebalance(ctx, &pollardv1.RebalanceRequest{})
	requireCode(t, err, connect.CodeUnavailable)
}

// arrivalService reports the arrival time of each Rebalance call.
type arrivalService struct {
	pollardv1connect.UnimplementedAdminServiceHandler
	arrivalTimes chan time.Time
}

func (s arrivalService) Rebalance(ctx context.Context, _ *pollardv1.RebalanceRequest) (*pollardv1.StepResponse, error) {
	s.arrivalTimes <- rpc.GetArrivalTime(ctx)
	return &pollardv1.StepResponse{}, nil
}

func TestArrivalTimeOfAnAdminCallPrecedesTheConfirmationOfItsToken(t *testing.T) {
	service := arrivalService{arrivalTimes: make(chan time.Time, 1)}
	f := newFixture(t, func(server *connect.Server) { pollardv1connect.RegisterAdminServiceHandler(server, service) })
	_, err := pollardv1connect.NewAdminServiceClient(f.dialGRPC("admin")).Rebalance(t.Context(), &pollardv1.RebalanceRequest{})
	requireNoError(t, err)
	if delay := (<-service.arrivalTimes).Sub(*f.chain.lastReadTime.Load()); delay > 0 {
		t.Errorf("the arrival time is %v after the start of ReadIndex, expected an earlier one", delay)
	}
}

func TestStaleNodeConfirmsTheTokenAlthoughItSeemsHealthy(t *testing.T) {
	f := newFixture(t)
	f.chain.staleness.Store(int64(auth.MaxTokenStaleness + 1))
	f.requirePayment(t, "transfer")
	f.chain.revokeTokens()
	response, err := f.newClient("transfer").CreateTransfers(t.Context(), &pollardv1.CreateTransfersRequest{Transfers: newTransfers(1)})
	requireNoError(t, err)
	requireOutcomes(t, response.GetReceipts(), "REFUSED:unavailable")
}
