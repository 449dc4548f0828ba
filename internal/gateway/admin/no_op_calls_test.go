package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// newCurrentVersionContext returns the context of a call that names the current version of the configuration.
func (f *remoteFixture) newCurrentVersionContext() context.Context {
	ctx, info := connect.NewClientContext(f.model.t.Context())
	info.RequestHeader().Set(rpc.ConfigVersionHeader, fmt.Sprint(f.model.view.Config.GetVersion()))
	return ctx
}

// abandonCall sends call with the current version, but only runLateCall serves it. That fails if the configuration changes.
func (f *remoteFixture) abandonCall(call func(context.Context) error) (runLateCall func() error) {
	handler := f.handler
	f.handler = http.NotFoundHandler()
	if call(f.newCurrentVersionContext()) == nil {
		f.model.t.Fatal("the abandoned call has succeeded")
	}
	f.handler = handler
	replays := f.replays[len(f.replays)-1:]
	return func() error { return f.replayCalls(replays) }
}

func TestLateCallUndoesNoLaterCallThatChangedNothing(t *testing.T) {
	for name, call := range reversibleCalls {
		for _, isLateCallUndo := range []bool{false, true} {
			// The omitted cases do not use the fixture's client, take several requests, or are a waiting step of a removal.
			if name == "revoke token" || isLateCallUndo && (name == "revoke prover" || name == "add" || name == "remove") {
				continue
			}
			t.Run(fmt.Sprint(name, "/", isLateCallUndo), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					f := newRemoteFixture(t)
					requireNoError(t, call(t.Context(), f, false))
					requireNoError(t, call(t.Context(), f, !isLateCallUndo))
					runLateCall := f.abandonCall(func(ctx context.Context) error { return call(ctx, f, isLateCallUndo) })
					requireNoError(t, call(t.Context(), f, !isLateCallUndo))
					// The record of another target replaces this one in the configuration.
					requireNoError(t, getError(f.admin.SetDraining(t.Context(), &pollardv1.SetDrainingRequest{Node: "node-2"})))
					requireNoError(t, runLateCall())
				})
			})
		}
	}
}

func TestLateCallUndoesNoRepeatedRevocation(t *testing.T) {
	for name, lateCall := range map[string]func(context.Context, *remoteFixture) error{
		"revoke token": func(ctx context.Context, f *remoteFixture) error {
			return getError(f.admin.CreateToken(ctx, &pollardv1.CreateTokenRequest{Token: &pollardv1.Token{Name: "shop", Scopes: []string{"read"}}}))
		},
		"revoke prover": func(ctx context.Context, f *remoteFixture) error {
			return getError(f.admin.RegisterProcess(ctx, &pollardv1.RegisterProcessRequest{
				Role: "prover", Name: "prover-1", Address: "new:1", Replace: true, PublicKey: make([]byte, 32),
			}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRemoteFixture(t)
			requireNoError(t, reversibleCalls[name](t.Context(), f, false))
			runLateCall := f.abandonCall(func(ctx context.Context) error { return lateCall(ctx, f) })
			requireNoError(t, reversibleCalls[name](t.Context(), f, false))
			requireNoError(t, runLateCall())
		})
	}
}

func TestNoOpCallDelaysNoOtherTargetAndNoOtherNoOpCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRemoteFixture(t)
		_, hash := GenerateSecret()
		creation := &pollardv1.CreateTokenRequest{Token: &pollardv1.Token{Name: "leaked", Scopes: []string{"token"}}, SecretHash: hash}
		requireNoError(t, getError(f.admin.CreateToken(t.Context(), creation)))
		ctx := f.newCurrentVersionContext()
		for range 3 {
			requireNoError(t, reversibleCalls["drain"](ctx, f, true))
		}
		requireNoError(t, getError(f.admin.CreateToken(t.Context(), creation)))
		requireNoError(t, getError(f.admin.RevokeToken(ctx, &pollardv1.RevokeTokenRequest{Name: "leaked"})))
		requireNoError(t, getError(f.admin.SetDraining(ctx, &pollardv1.SetDrainingRequest{Node: "node-2", Draining: true})))
	})
}

func TestLoopOfNoOpCallsStarvesNoChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRemoteFixture(t)
		// The model is not safe for concurrent use, but the loop and the requests run at different times.
		ctx, cancel := context.WithCancel(f.ctx)
		loopErr := make(chan error)
		go func() {
			var err error
			for ; err == nil; time.Sleep(10 * time.Millisecond) {
				err = getError(f.service.SetDraining(ctx, &pollardv1.SetDrainingRequest{Node: "node-1"}))
			}
			loopErr <- err
		}()
		f.beforeCall = func() {
			time.Sleep(301 * time.Millisecond)
			synctest.Wait()
		}
		err := CallAtConfigVersion(t.Context(), func(ctx context.Context) error { return reversibleCalls["replace"](ctx, f, false) })
		cancel()
		if err := <-loopErr; !errors.Is(err, context.Canceled) {
			t.Errorf("the loop has ended with %v, expected its cancellation", err)
		}
		requireNoError(t, err)
	})
}

func TestWaitingStepOfARemovalIsNotRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRemoteFixture(t)
		requireNoError(t, callRemoveNodeUntilDone(t.Context(), f, "node-1"))
		if call := f.model.view.Config.GetLastNoOpCall(); call != nil {
			t.Errorf("the configuration has the no-op call %v, expected none", call)
		}
	})
}

func TestNoOpCallsThatOverlapShareOneRecord(t *testing.T) {
	f := newRemoteFixture(t)
	firstVersion := f.model.view.Config.GetVersion()
	requireNoError(t, reversibleCalls["drain"](t.Context(), f, true))
	config := proto.CloneOf(f.model.view.Config)
	requireNoError(t, f.service.recordNoOp(t.Context(), config, newProcessTarget("node-1"), firstVersion))
	if !proto.Equal(config, f.model.view.Config) {
		t.Errorf("a call that began at version %d proposes %v, expected no second record", firstVersion, config.GetLastNoOpCall())
	}
}
