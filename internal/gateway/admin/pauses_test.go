package admin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// offsetService changes the limit rules at each call, whatever its ID.
type offsetService struct {
	pollardv1connect.UnimplementedLedgerServiceHandler
	admin *Service
}

func (s offsetService) SetUtcOffset(ctx context.Context, request *pollardv1.SetUtcOffsetRequest) (*pollardv1.SetUtcOffsetResponse, error) {
	offset, err := block.ParseUTCOffset(request.GetUtcOffset())
	if err != nil {
		return nil, err
	}
	return new(pollardv1.SetUtcOffsetResponse), s.admin.ChangeLimitRules(ctx, "set the offset", func(config *wire.Config) error {
		config.LimitRules = chain.GetLimitRules(config).WithOffset(offset).GetEncoding()
		return nil
	})
}

// newPauseFixture returns a fixture whose calls have no rpc.ConfigVersionHeader.
func newPauseFixture(t *testing.T) *remoteFixture {
	f := newRemoteFixtureAtVersion(t, version.Max)
	f.getVersion = nil
	f.service.Changes.RecordProgress()
	return f
}

func (f *remoteFixture) setOffset(offset string) error {
	return getError(f.ledger.SetUtcOffset(f.model.t.Context(), &pollardv1.SetUtcOffsetRequest{UtcOffset: offset}))
}

// runWithoutPause advances the time as on a node that keeps running.
func (f *remoteFixture) runWithoutPause(duration time.Duration) {
	for range duration / ProgressInterval {
		time.Sleep(ProgressInterval)
		f.service.Changes.RecordProgress()
	}
}

func TestLimitRulesThatAPauseHasDelayedUndoNoLaterChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPauseFixture(t)
		// Other nodes serve the two calls, of which this one learns when it resumes.
		f.service.Changes = new(ChangeIndex)
		f.model.isChangeIndexPaused = true
		requireNoError(t, f.setOffset("+01:00"))
		requireNoError(t, f.setOffset("+02:00"))
		time.Sleep(minPauseDuration)
		f.service.Changes = &f.model.changes
		f.model.resumeChangeIndex()
		requireNoError(t, f.replayCalls(f.replays[:1]))
	})
}

func TestPauseRefusesOnlyChangedTargetsAndOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPauseFixture(t)
		time.Sleep(minPauseDuration)
		requireNoError(t, createReadToken(f.ctx, f.service, "other", 0))
		requireNoError(t, f.setOffset("+01:00"))
		// A second pause follows before the node has read its sockets.
		time.Sleep(time.Minute)
		if err := f.setOffset("+02:00"); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("the call after the pauses returns %v, expected the code unavailable", err)
		}
		f.runWithoutPause(backlogDuration)
		for _, offset := range []string{"+02:00", "+01:00", "+02:00"} {
			requireNoError(t, f.setOffset(offset))
		}
	})
}

func TestLateCallIsRefusedAfterASlowCheckOfItsToken(t *testing.T) {
	for _, secondPauseDuration := range []time.Duration{0, minPauseDuration} {
		synctest.Test(t, func(t *testing.T) {
			f := newPauseFixture(t)
			time.Sleep(minPauseDuration)
			requireNoError(t, f.setOffset("+01:00"))
			f.ctx = rpc.WithArrivalTime(f.ctx, time.Now())
			f.runWithoutPause(2 * backlogDuration)
			time.Sleep(secondPauseDuration)
			if err := f.setOffset("+02:00"); connect.CodeOf(err) != connect.CodeUnavailable {
				t.Errorf("with a second pause of %v, the call that arrived after the first returns %v, expected the code unavailable", secondPauseDuration, err)
			}
		})
	}
}
