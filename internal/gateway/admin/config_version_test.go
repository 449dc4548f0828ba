package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// recordingClient serves each request with handler, and keeps a function that serves it again.
type recordingClient struct {
	ctx     context.Context
	handler http.Handler
	// beforeCall, if set, runs while a request is in transit.
	beforeCall func()
	// getVersion, if set, returns the rpc.ConfigVersionHeader of a request that has none.
	getVersion func() uint64
	replays    []func() *http.Response
}

// Do implements connecthttp.HTTPClient.
func (c *recordingClient) Do(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	addsVersion := c.getVersion != nil && request.Header.Get(rpc.ConfigVersionHeader) == ""
	if addsVersion {
		request.Header.Set(rpc.ConfigVersionHeader, fmt.Sprint(c.getVersion()))
	}
	serve := func() *http.Response {
		recorder, copied := httptest.NewRecorder(), request.Clone(c.ctx)
		copied.Body = io.NopCloser(bytes.NewReader(body))
		c.handler.ServeHTTP(recorder, copied)
		return recorder.Result()
	}
	if c.beforeCall != nil {
		c.beforeCall()
	}
	c.replays = append(c.replays, serve)
	response := serve()
	// The model may report a conflict for a committed proposal.
	for attempt := 0; addsVersion && response.Header.Get(rpc.ConfigVersionHeader) != "" && attempt < maxChangeAttempts; attempt++ {
		request.Header.Set(rpc.ConfigVersionHeader, response.Header.Get(rpc.ConfigVersionHeader))
		response = serve()
	}
	return response, nil
}

// remoteFixture calls a service through a recordingClient.
type remoteFixture struct {
	recordingClient
	model        *model
	openLocation func() objectstore.Store
	service      *Service
	admin        pollardv1connect.AdminServiceClient
	backup       pollardv1connect.BackupServiceClient
	ledger       pollardv1connect.LedgerServiceClient
}

func newRemoteFixture(t *testing.T) *remoteFixture { return newRemoteFixtureAtVersion(t, version.V4) }

func newRemoteFixtureAtVersion(t *testing.T, activeVersion uint32) *remoteFixture {
	m, s := newModel(t, 1, 6, 3, 3)
	m.view.Config.ActiveVersion = activeVersion
	server, mux := connect.NewServer(), http.NewServeMux()
	s.Register(server)
	f := &remoteFixture{recordingClient: recordingClient{ctx: newAdminContext(t), handler: mux}, model: m, service: s}
	f.openLocation = func() objectstore.Store { return objectstoretest.New("/history") }
	f.getVersion = func() uint64 { return m.view.Config.GetVersion() }
	pollardv1connect.RegisterLedgerServiceHandler(server, offsetService{admin: s})
	(&BackupService{Admin: s, OpenLocation: func(string) (objectstore.Store, error) { return f.openLocation(), nil }}).Register(server)
	connecthttp.Mount(mux, server)
	connection := connect.NewClient(connecthttp.NewTransport(f, "http://node.invalid"))
	f.admin, f.backup = pollardv1connect.NewAdminServiceClient(connection), pollardv1connect.NewBackupServiceClient(connection)
	f.ledger = pollardv1connect.NewLedgerServiceClient(connection)
	requireNoError(t, createReadToken(f.ctx, s, "shop", 0))
	return f
}

// replayCalls serves the requests again, and returns an error if they change the configuration.
func (f *remoteFixture) replayCalls(replays []func() *http.Response) error {
	expected := f.model.view.Config
	var err error
	for _, replay := range replays {
		err = errors.Join(err, replay().Body.Close())
	}
	if actual := f.model.view.Config; !proto.Equal(actual, expected) {
		return fmt.Errorf("a late call has changed the configuration from version %d to %d", expected.GetVersion(), actual.GetVersion())
	}
	return err
}

func callRemoveNodeUntilDone(ctx context.Context, f *remoteFixture, name string) error {
	for range 10_000 {
		if progress, err := f.admin.RemoveNode(ctx, &pollardv1.RemoveNodeRequest{Node: name}); err != nil || progress.GetDone() {
			return err
		}
	}
	return fmt.Errorf("the removal of %s does not end", name)
}

// reversibleCalls make a change, or with isUndo the opposite one.
var reversibleCalls = map[string]func(ctx context.Context, f *remoteFixture, isUndo bool) error{
	"revoke token": func(ctx context.Context, f *remoteFixture, isUndo bool) error {
		if isUndo {
			return createReadToken(f.ctx, f.service, "shop", 0)
		}
		return getError(f.admin.RevokeToken(ctx, &pollardv1.RevokeTokenRequest{Name: "shop"}))
	},
	"revoke prover": func(ctx context.Context, f *remoteFixture, isUndo bool) error {
		if isUndo {
			return replaceProverKey(f.model.t, f.service, 2)
		}
		return getError(f.admin.RevokeProver(ctx, &pollardv1.RevokeProverRequest{Prover: "prover-1", Force: true}))
	},
	"drain": func(ctx context.Context, f *remoteFixture, isUndo bool) error {
		return getError(f.admin.SetDraining(ctx, &pollardv1.SetDrainingRequest{Node: "node-1", Draining: !isUndo}))
	},
	"remove": func(ctx context.Context, f *remoteFixture, isUndo bool) error {
		if isUndo {
			return getError(f.admin.SetDraining(ctx, &pollardv1.SetDrainingRequest{Node: "node-1"}))
		}
		return getError(f.admin.RemoveNode(ctx, &pollardv1.RemoveNodeRequest{Node: "node-1"}))
	},
	"add": func(ctx context.Context, f *remoteFixture, isUndo bool) error {
		if isUndo {
			return callRemoveNodeUntilDone(ctx, f, "node-7")
		}
		// The removal revokes neither a certificate from this time, nor an enrollment that was not registered.
		return getError(f.admin.RegisterProcess(ctx, &pollardv1.RegisterProcessRequest{
			Role: string(wire.RoleNode), Name: "node-7", Zone: "zone-0", Address: "host:1", Endpoint: "https://host:2", CertificateNotBefore: 1,
			EnrollmentId: pki.GenerateEnrollmentID(),
		}))
	},
	"replace": func(ctx context.Context, f *remoteFixture, isUndo bool) error {
		return getError(f.admin.RegisterProcess(ctx, &pollardv1.RegisterProcessRequest{
			Role: string(wire.RoleNode), Name: "node-1", Zone: "zone-0", Endpoint: "https://host:2", Replace: true,
			Address: map[bool]string{false: "host:3", true: "host:1"}[isUndo], EnrollmentId: strings.Repeat("A", 26),
		}))
	},
	"proof time": func(ctx context.Context, f *remoteFixture, isUndo bool) error {
		return getError(f.admin.SetProofTime(ctx, &pollardv1.SetProofTimeRequest{ProofTimeMicros: map[bool]uint64{false: 500_000, true: 400_000}[isUndo]}))
	},
	"leader zone": func(ctx context.Context, f *remoteFixture, isUndo bool) error {
		return getError(f.admin.SetLeaderZone(ctx, &pollardv1.SetLeaderZoneRequest{Zone: map[bool]string{false: "zone-1"}[isUndo]}))
	},
	"history": func(ctx context.Context, f *remoteFixture, isUndo bool) error {
		retention := durationpb.New(map[bool]time.Duration{false: time.Minute, true: time.Hour}[isUndo])
		return getError(f.backup.SetHistory(ctx, &pollardv1.SetHistoryRequest{Settings: &pollardv1.HistorySettings{Location: "/history", LocalRetention: retention}}))
	},
}

func TestLateCallUndoesNoLaterChange(t *testing.T) {
	for _, activeVersion := range []uint32{version.V4, version.V5} {
		t.Run(fmt.Sprint("version=", activeVersion), func(t *testing.T) { checkLateCalls(t, activeVersion) })
	}
}

func checkLateCalls(t *testing.T, activeVersion uint32) {
	for name, call := range reversibleCalls {
		t.Run(name, func(t *testing.T) {
			f := newRemoteFixtureAtVersion(t, activeVersion)
			initialVersion := f.model.view.Config.GetVersion()
			requireNoError(t, CallAtConfigVersion(t.Context(), func(ctx context.Context) error { return call(ctx, f, false) }))
			replays := f.replays
			requireNoError(t, call(t.Context(), f, true))
			if actual := f.model.view.Config.GetVersion(); actual < initialVersion+2 {
				t.Fatalf("the configuration has version %d, expected two changes after %d", actual, initialVersion)
			}
			requireNoError(t, f.replayCalls(replays))

			// A node that has installed a snapshot has not seen the two changes.
			f.service.Changes = new(ChangeIndex)
			requireNoError(t, f.replayCalls(replays))
			f.service.Changes.RecordConfig(f.model.view.Config)
			requireNoError(t, f.replayCalls(replays))
		})
	}
}

func TestCallAtTheCurrentVersionHasItsEffect(t *testing.T) {
	f := newRemoteFixture(t)
	for _, name := range []string{"revoke token", "drain"} {
		requireNoError(t, CallAtConfigVersion(t.Context(), func(ctx context.Context) error { return reversibleCalls[name](ctx, f, false) }))
	}
	config := f.model.view.Config
	if slices.ContainsFunc(config.GetTokens(), func(token *wire.TokenConfig) bool { return token.GetName() == "shop" }) || !isDraining(config, "node-1") {
		t.Errorf("the configuration is %v, expected no token shop and a draining node-1", config)
	}
}

func TestChangeOfAnotherTargetDelaysNoCall(t *testing.T) {
	for name, call := range reversibleCalls {
		t.Run(name, func(t *testing.T) {
			f := newRemoteFixture(t)
			f.beforeCall = func() { requireNoError(t, createReadToken(f.ctx, f.service, fmt.Sprint("other-", len(f.replays)), 0)) }
			requireNoError(t, CallAtConfigVersion(t.Context(), func(ctx context.Context) error { return call(ctx, f, false) }))
			// The model may report a conflict for a committed step of a removal, which adds a call.
			if count := len(f.replays); count != 2 && name != "remove" {
				t.Errorf("the change took %d calls, expected 2", count)
			}
		})
	}
}

func TestGapInTheVersionsCountsAsAChange(t *testing.T) {
	var changes ChangeIndex
	for _, version := range []uint64{1, 2, 5, 5, 6} {
		changes.RecordConfig(&wire.Config{Version: version})
	}
	for versions, expected := range map[[2]uint64]bool{{2, 6}: false, {5, 6}: true, {5, 7}: false, {7, 7}: true, {7, 6}: false} {
		if actual := changes.isUnchanged(proofTimeTarget, versions[0], versions[1]); actual != expected {
			t.Errorf("isUnchanged is %t for the versions %v, expected %t", actual, versions, expected)
		}
	}
}
