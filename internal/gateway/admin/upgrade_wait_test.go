package admin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// unreportedModel answers surveys, but no node reports its configuration.
type unreportedModel struct{ *model }

func (unreportedModel) GetReplicaReports(_ time.Duration, done func([]*wire.ReplicaReport)) {
	done(nil)
}

func TestUpgradeWaitsForNodesThatHaveNotConfirmedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, _ := newVersion4Model(t)
		m.processes = map[string]discovery.Process{}
		for _, name := range discovery.ListProcesses(m.view.Config) {
			m.processes[name] = discovery.Process{Hello: &wire.Hello{MaxVersion: version.V5}}
		}
		service := NewService(unreportedModel{m}, unreportedModel{m}, nil)
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := service.FinishUpgrade(ctx, &pollardv1.FinishUpgradeRequest{})
			cancel()
			if err == nil || connect.CodeOf(err) != connect.CodeUnavailable {
				t.Fatalf("FinishUpgrade with a timeout of 1 s returned %v, expected unavailable", err)
			}
		}
		requireNoError(t, getError(service.FinishUpgrade(t.Context(), &pollardv1.FinishUpgradeRequest{})))
	})
}

func TestRepeatedUpgradeCountsItsWaitFromTheActivation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, _ := newVersion4Model(t)
		m.processes = map[string]discovery.Process{}
		for _, name := range discovery.ListProcesses(m.view.Config) {
			m.processes[name] = discovery.Process{Hello: &wire.Hello{MaxVersion: version.V5}}
		}
		time.Sleep(time.Minute)
		// Each call reaches another node, and ends before that node has waited for maxRevocationDelay.
		for _, isSuccessExpected := range []bool{false, true} {
			service := NewService(unreportedModel{m}, unreportedModel{m}, nil)
			service.Changes = &m.changes
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			_, err := service.FinishUpgrade(ctx, &pollardv1.FinishUpgradeRequest{})
			cancel()
			if (err == nil) != isSuccessExpected {
				t.Errorf("FinishUpgrade returned %v, expected success to be %t", err, isSuccessExpected)
			}
		}
	})
}
