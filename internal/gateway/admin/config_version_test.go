package admin

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// recordingClient serves each request with handler, and keeps a function that serves it again.
type recordingClient struct {
	ctx     context.Context
	handler http.Handler
	replays []func() *http.Response
}

// Do implements connecthttp.HTTPClient.
func (c *recordingClient) Do(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	serve := func() *http.Response {
		recorder, copied := httptest.NewRecorder(), request.Clone(c.ctx)
		copied.Body = io.NopCloser(bytes.NewReader(body))
		c.handler.ServeHTTP(recorder, copied)
		return recorder.Result()
	}
	c.replays = append(c.replays, serve)
	return serve(), nil
}

func TestLateCallUndoesNoLaterChange(t *testing.T) {
	m, s := newModel(t, 1, 3, 0, 3)
	ctx, server, mux := newAdminContext(t), connect.NewServer(), http.NewServeMux()
	s.Register(server)
	connecthttp.Mount(mux, server)
	recorder := &recordingClient{ctx: ctx, handler: mux}
	remote := pollardv1connect.NewAdminServiceClient(connect.NewClient(connecthttp.NewTransport(recorder, "http://node.invalid")))
	hasToken := func() bool {
		return slices.ContainsFunc(m.view.Config.GetTokens(), func(token *wire.TokenConfig) bool { return token.GetName() == "shop" })
	}
	node := m.view.Config.GetNodes()[0].GetName()

	requireNoError(t, createReadToken(ctx, s, "shop", 0))
	requireNoError(t, CallAtConfigVersion(t.Context(), func(ctx context.Context) error {
		return getError(remote.RevokeToken(ctx, &pollardv1.RevokeTokenRequest{Name: "shop"}))
	}))
	requireNoError(t, CallAtConfigVersion(t.Context(), func(ctx context.Context) error {
		return getError(remote.SetDraining(ctx, &pollardv1.SetDrainingRequest{Node: node, Draining: true}))
	}))
	if hasToken() || !isDraining(m.view.Config, node) {
		t.Fatalf("the configuration is %v, expected no token shop and a draining %s", m.view.Config, node)
	}

	requireNoError(t, createReadToken(ctx, s, "shop", 0))
	requireNoError(t, getError(s.SetDraining(ctx, &pollardv1.SetDrainingRequest{Node: node})))
	for _, replay := range recorder.replays {
		requireNoError(t, replay().Body.Close())
	}
	if !hasToken() {
		t.Error("a late RevokeToken has revoked a newer token")
	}
	if isDraining(m.view.Config, node) {
		t.Error("a late SetDraining has undone a later one")
	}
}
