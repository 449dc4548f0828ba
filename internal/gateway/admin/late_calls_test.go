package admin

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/placement"
	"github.com/pollard-pay/pollard/internal/platform/nodepool"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func newCreation(name string) *pollardv1.CreateTokenRequest {
	_, hash := GenerateSecret()
	return &pollardv1.CreateTokenRequest{Token: &pollardv1.Token{Name: name, Scopes: []string{"read"}}, SecretHash: hash, IsNewSecret: true}
}

func TestLateCallWithoutTheHeaderUndoesNoLaterChange(t *testing.T) {
	for name, call := range reversibleCalls {
		t.Run(name, func(t *testing.T) {
			f := newRemoteFixture(t)
			getVersion := f.getVersion
			f.getVersion = nil
			ctx, info := connect.NewClientContext(t.Context())
			err := call(ctx, f, false)
			if reported := info.ResponseHeader().Get(rpc.ConfigVersionHeader); connect.CodeOf(err) != connect.CodeAborted || reported != fmt.Sprint(getVersion()) {
				t.Errorf("the call returns %v with version %q, expected the code aborted with version %d", err, reported, getVersion())
			}
			if !nodepool.IsPermanent(err) {
				t.Errorf("the SDK would repeat the call after %v", err)
			}
			f.getVersion = getVersion
			requireNoError(t, call(t.Context(), f, false))
			requireNoError(t, call(t.Context(), f, true))
			requireNoError(t, f.replayCalls(f.replays[:1]))
		})
	}
}

func TestAbandonedCreationDoesNotFollowARevocationOfItsName(t *testing.T) {
	for name, revoke := range map[string]func(t *testing.T, f *remoteFixture){
		"that name never existed": func(t *testing.T, f *remoteFixture) {
			if _, err := f.admin.RevokeToken(t.Context(), &pollardv1.RevokeTokenRequest{Name: "new"}); connect.CodeOf(err) != connect.CodeNotFound {
				t.Fatalf("the revocation returns %v, expected the code not_found", err)
			}
		},
		"another secret was revoked": func(t *testing.T, f *remoteFixture) {
			requireNoError(t, getError(f.admin.CreateToken(t.Context(), newCreation("new"))))
			requireNoError(t, getError(f.admin.RevokeToken(t.Context(), &pollardv1.RevokeTokenRequest{Name: "new"})))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newRemoteFixture(t)
				create := func(ctx context.Context) error { return getError(f.admin.CreateToken(ctx, newCreation("new"))) }
				runLateCall := f.abandonCall(create)
				revoke(t, f)
				requireNoError(t, runLateCall())

				// The configuration and the index then forget the name.
				time.Sleep(2 * minNoOpInterval)
				for index := range maxRevokedTokenNames {
					requireNoError(t, createReadToken(f.ctx, f.service, fmt.Sprint(index), 0))
					requireNoError(t, getError(f.service.RevokeToken(f.ctx, &pollardv1.RevokeTokenRequest{Name: fmt.Sprint(index)})))
				}
				requireNoError(t, runLateCall())
				requireNoError(t, CallAtConfigVersion(t.Context(), create))
			})
		})
	}
}

func TestRetriedCreationDoesNotRestoreItsRevokedToken(t *testing.T) {
	f := newRemoteFixture(t)
	f.model.view.Config.Version3RevokedTokenNames = []string{"reused"}
	for _, name := range []string{"new", "reused"} {
		request := newCreation(name)
		create := func(ctx context.Context) error { return getError(f.admin.CreateToken(ctx, request)) }
		requireNoError(t, CallAtConfigVersion(t.Context(), create))
		requireNoError(t, getError(f.admin.RevokeToken(t.Context(), &pollardv1.RevokeTokenRequest{Name: name})))
		requireRevoked(t, CallAtConfigVersion(t.Context(), create))
	}
}

func TestLateCreationDoesNotRestoreATokenRevokedInVersion3(t *testing.T) {
	f, request := newRemoteFixture(t), newCreation("reused")
	f.model.view.Config.Version3RevokedTokenNames, request.IsNewSecret = []string{"reused"}, false
	requireRevoked(t, getError(f.admin.CreateToken(t.Context(), request)))
	requireNoError(t, createReadToken(f.ctx, f.service, "reused", 0))
}

func TestRevocationsOfOtherTokensDelayNoCreation(t *testing.T) {
	f, otherCount := newRemoteFixture(t), 0
	f.beforeCall = func() {
		otherCount++
		requireNoError(t, createReadToken(f.ctx, f.service, fmt.Sprint(otherCount), 0))
		requireNoError(t, getError(f.service.RevokeToken(f.ctx, &pollardv1.RevokeTokenRequest{Name: fmt.Sprint(otherCount)})))
	}
	for range maxRevokedTokenNames {
		f.beforeCall()
	}
	requireNoError(t, CallAtConfigVersion(t.Context(), func(ctx context.Context) error { return getError(f.admin.CreateToken(ctx, newCreation("new"))) }))
	if count := len(f.replays); count != 2 {
		t.Errorf("the creation took %d calls, expected 2", count)
	}
}

func TestLateRebalanceMovesNothingOffANodeThatWasDrainedSince(t *testing.T) {
	f := newRemoteFixture(t)
	rebalance := func(ctx context.Context) error {
		return getError(f.admin.Rebalance(ctx, &pollardv1.RebalanceRequest{}))
	}
	runLateCall := f.abandonCall(rebalance)
	requireNoError(t, reversibleCalls["drain"](t.Context(), f, false))
	requireNoError(t, runLateCall())
	requireNoError(t, CallAtConfigVersion(t.Context(), rebalance))
	if !slices.ContainsFunc(f.model.view.Config.GetPlacements(), placement.IsMoving) {
		t.Error("the current call has started no move")
	}
}

func TestCallWithoutATargetConflictsWithEveryChangeOfAnOperator(t *testing.T) {
	var changes ChangeIndex
	for version, config := range []*wire.Config{
		{ProofTimeMicros: 1, History: &wire.HistoryConfig{}},
		{ProofTimeMicros: 2, History: &wire.HistoryConfig{}},
		{ProofTimeMicros: 2, History: &wire.HistoryConfig{ColdHeight: 7}},
	} {
		config.Version = uint64(version)
		changes.RecordConfig(config)
	}
	if changes.isUnchanged(anyTarget, 0, 2) || !changes.isUnchanged(anyTarget, 1, 2) {
		t.Error("expected a conflict with the change of the proof time, and none with the progress of the upload")
	}
}
