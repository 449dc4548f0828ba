package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/client_golang/prometheus/testutil"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/nodepool"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/shard/peers"
)

func (f *fixture) getStatusCode(t *testing.T, path string) int {
	response, err := f.server.Client().Get(f.server.URL + path)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	return response.StatusCode
}

// slowDown makes the node slower than the one at endpoint.
func (f *fixture) slowDown(endpoint string) {
	f.chain.commit(func(view *chain.View) { view.Config.Nodes[1].Endpoint = endpoint })
	f.chain.catchUp()
	f.condition.Store(&peers.Condition{IsSlow: true, FasterPeers: []string{"node-2"}})
}

func (f *fixture) requireAvoided(t *testing.T, expected bool) {
	t.Helper()
	routing, err := f.newClient("read").GetRouting(t.Context(), &pollardv1.GetRoutingRequest{})
	requireNoError(t, err)
	if code := f.getStatusCode(t, "/readyz"); routing.GetAvoid() != expected || (code != http.StatusOK) != expected {
		t.Errorf("avoid is %t and /readyz has status %d, expected avoid to be %t", routing.GetAvoid(), code, expected)
	}
}

func TestSlowNodeRelaysEveryProtocolUntilItRecovers(t *testing.T) {
	slow, healthy := newFixture(t), newFixture(t)
	open := openStalledStream(t, slow)
	slow.node.takeOperations()
	slow.slowDown(healthy.server.URL)
	_, err := readStream(open)
	requireCode(t, err, connect.CodeUnavailable)
	slow.requireAvoided(t, true)

	if code, answer := slow.postJSON(t, "transfer", "CreateTransfers", wrapTransfer(keyJSON+`"to": 2, "amount": 1`)); !strings.Contains(answer, "STATUS_FINAL") {
		t.Errorf("answer is %d %s, expected a final receipt", code, answer)
	}
	checkLargeGRPCRequests(t, slow.server.getAddress())
	stream := openStalledStream(t, slow)
	healthy.node.resume()
	requireNoError(t, stream.CloseSend())
	if receipts, err := readStream(stream); !errors.Is(err, io.EOF) || receipts["0/0"] != "(3 STATUS_FINAL true)" {
		t.Errorf("the stream ended with %v after %v, expected a final receipt", err, receipts)
	}
	if operations, _ := slow.node.takeOperations(); len(operations) > 0 {
		t.Errorf("the slow node submitted %d operations itself", len(operations))
	}

	slow.condition.Store(new(peers.Condition))
	waitUntil(t, "the node stops relaying", func() bool { return !slow.gateway.relay.IsRelaying() })
	slow.requireAvoided(t, false)
	slow.requirePayment(t, "transfer")
	if operations, _ := slow.node.takeOperations(); len(operations) != 1 {
		t.Errorf("the recovered node submitted %d operations, expected 1", len(operations))
	}
}

func TestStarvedNodeIsAvoidedAndRelaysNothing(t *testing.T) {
	starved, healthy := newFixture(t), newFixture(t)
	starved.slowDown(healthy.server.URL)
	waitUntil(t, "the node relays", starved.gateway.relay.IsRelaying)
	starved.condition.Store(&peers.Condition{IsSlow: true, IsStarved: true, FasterPeers: []string{"node-2"}})
	waitUntil(t, "the node stops relaying", func() bool { return !starved.gateway.relay.IsRelaying() })
	starved.requireAvoided(t, true)
	starved.requirePayment(t, "transfer")
	if operations, _ := starved.node.takeOperations(); len(operations) != 1 {
		t.Errorf("the starved node submitted %d operations, expected 1", len(operations))
	}
}

func TestSlowNodeServesTheCallsAboveItsRelayRate(t *testing.T) {
	slow, healthy := newFixture(t), newFixture(t)
	slow.slowDown(healthy.server.URL)
	waitUntil(t, "the node relays", slow.gateway.relay.IsRelaying)
	slow.requirePayment(t, "transfer")
	if operations, _ := healthy.node.takeOperations(); len(operations) != 1 {
		t.Fatalf("the peer submitted %d operations, expected 1", len(operations))
	}
	// This stands for other callers, which use up the rate.
	go func() {
		for t.Context().Err() == nil {
			slow.gateway.relay.AdmitCall()
		}
	}()
	waitUntil(t, "the slow node submits a payment itself", func() bool {
		slow.requirePayment(t, "transfer")
		operations, _ := slow.node.takeOperations()
		return len(operations) > 0
	})
}

func TestRelayedStreamEndsWithTheRelayOrItsPeer(t *testing.T) {
	for _, next := range []*peers.Condition{{}, {IsSlow: true, ImpairedNodes: []string{"node-2"}}} {
		slow, peer := newFixture(t), newFixture(t)
		slow.slowDown(peer.server.URL)
		waitUntil(t, "the node relays", slow.gateway.relay.IsRelaying)
		stream := openStalledStream(t, slow)
		slow.condition.Store(next)
		if _, err := readStream(stream); nodepool.IsPermanent(err) {
			t.Errorf("the stream ended with %v, expected an error after which the SDK resends", err)
		}
	}
}

func TestRelayedCallIsNotRelayedAgain(t *testing.T) {
	slow, healthy := newFixture(t), newFixture(t)
	slow.slowDown(healthy.server.URL)
	waitUntil(t, "the node relays", slow.gateway.relay.IsRelaying)
	request := slow.newRequest(t, "transfer", "CreateTransfers", "application/json", strings.NewReader(wrapTransfer(keyJSON+`"to": 2, "amount": 1`)))
	request.Header.Set("Pollard-Relayed", "1")
	response, err := slow.h2c.Do(request)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	if operations, _ := slow.node.takeOperations(); len(operations) != 1 {
		t.Errorf("the node submitted %d operations, expected 1", len(operations))
	}
}

func TestConfigChangeIsRelayedOnlyWithAVersionHeader(t *testing.T) {
	register := func(server *connect.Server) {
		pollardv1connect.RegisterAdminServiceHandler(server, pollardv1connect.UnimplementedAdminServiceHandler{})
		pollardv1connect.RegisterBackupServiceHandler(server, pollardv1connect.UnimplementedBackupServiceHandler{})
	}
	slow, healthy := newFixture(t, register), newFixture(t, register)
	slow.slowDown(healthy.server.URL)
	waitUntil(t, "the node relays", slow.gateway.relay.IsRelaying)
	for _, procedure := range []string{
		pollardv1connect.AdminServiceCreateTokenProcedure, pollardv1connect.BackupServiceSetHistoryProcedure, pollardv1connect.BackupServiceSetArchiveProcedure,
	} {
		for version, expectedCount := range map[string]float64{"": 0, "7": 1} {
			request, previousCount := slow.newRequest(t, "admin", "", "application/json", strings.NewReader("{}")), testutil.ToFloat64(slow.gateway.metrics.relayed)
			request.URL.Path = procedure
			request.Header.Set(rpc.ConfigVersionHeader, version)
			response, err := slow.h2c.Do(request)
			requireNoError(t, err)
			requireNoError(t, response.Body.Close())
			if count := testutil.ToFloat64(slow.gateway.metrics.relayed) - previousCount; count != expectedCount || response.StatusCode != http.StatusNotImplemented {
				t.Errorf("%s with version %q is relayed %v times and has status %d, expected %v and 501", procedure, version, count, response.StatusCode, expectedCount)
			}
		}
	}
}

func TestSlowNodeServesByItselfWithoutAReadyPeer(t *testing.T) {
	slow, peer := newFixture(t), newFixture(t)
	slow.slowDown(peer.server.URL)
	waitUntil(t, "the node relays", slow.gateway.relay.IsRelaying)
	peer.gateway.Leave()
	peer.requireAvoided(t, true)
	peer.requirePayment(t, "transfer")
	waitUntil(t, "the node stops relaying", func() bool { return !slow.gateway.relay.IsRelaying() })
	slow.requirePayment(t, "transfer")
	if operations, _ := slow.node.takeOperations(); len(operations) != 1 {
		t.Errorf("the node submitted %d operations, expected 1", len(operations))
	}
}

func TestHandlerBesideTheAPINeedsTheReadScope(t *testing.T) {
	handler := newFixture(t).gateway.RequireReadScope(http.NotFoundHandler())
	for token, expected := range map[string]int{"": http.StatusUnauthorized, "transfer": http.StatusForbidden, "read": http.StatusNotFound} {
		request, response := httptest.NewRequest(http.MethodGet, "/metrics", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		handler.ServeHTTP(response, request)
		if response.Code != expected {
			t.Errorf("token %q gets status %d, expected %d", token, response.Code, expected)
		}
	}
}

func TestSlowNodeRelaysACallThatOffersAnUpgrade(t *testing.T) {
	slow, healthy := newFixture(t), newFixture(t)
	slow.slowDown(healthy.server.URL)
	waitUntil(t, "the node relays", slow.gateway.relay.IsRelaying)
	request := slow.newRequest(t, "transfer", "CreateTransfers", "application/json", strings.NewReader(wrapTransfer(keyJSON+`"to": 2, "amount": 1`)))
	request.Header.Set("Connection", "Upgrade, HTTP2-Settings")
	request.Header.Set("Upgrade", "h2c")
	response, err := slow.server.Client().Do(request)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	if operations, _ := healthy.node.takeOperations(); response.StatusCode != http.StatusOK || len(operations) != 1 {
		t.Errorf("the status is %d, and the peer has %d operations, expected 200 and 1", response.StatusCode, len(operations))
	}
}

func TestRelayedStreamEndsWhenThePeerEndsIt(t *testing.T) {
	slow, healthy := newFixture(t), newFixture(t)
	slow.slowDown(healthy.server.URL)
	waitUntil(t, "the node relays", slow.gateway.relay.IsRelaying)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stream, err := slow.newClient("transfer").SubmitTransfers(ctx)
	requireNoError(t, err)
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	requireNoError(t, stream.Send(&pollardv1.SubmitTransfersRequest{Transfers: newTransfers(1)}))
	requireNoError(t, stream.Send(new(pollardv1.SubmitTransfersRequest)))
	_, err = readStream(stream)
	requireCode(t, err, connect.CodeInvalidArgument)
	requireNoError(t, ctx.Err())
	if operations, _ := healthy.node.takeOperations(); len(operations) != 1 {
		t.Errorf("the peer has %d operations, expected 1", len(operations))
	}
}
