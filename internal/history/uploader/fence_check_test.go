package uploader

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestFenceCheckNeedsAReadSinceTheStartOrPause(t *testing.T) {
	var check fenceCheck
	getTime := func(seconds float64) time.Time { return time.Unix(0, int64(seconds*1e9)) }
	for _, step := range []struct {
		now, readTime float64
		isPending     bool
	}{{1, 0, true}, {1.1, 0, true}, {1.2, 1, false}, {3, 1, false}, {10, 3, true}, {11, 3, true}, {12, 3, false}} {
		if check.update(getTime(step.now), getTime(step.readTime)); check.isPending != step.isPending {
			t.Errorf("isPending is %t at step %+v", check.isPending, step)
		}
	}
}

type timedLoop struct{ synchronousLoop }

func (timedLoop) Now() time.Time { return time.Now() }

func TestFenceCheckOutlastsItsTimeoutWhileDamageIsExamined(t *testing.T) {
	for name, test := range map[string]struct {
		pollErr      error
		damageCount  int
		expectedTime time.Duration
	}{
		"outage":            {errors.New("injected failure"), 1, fenceCheckTimeout},
		"damage":            {location.ErrDamaged, damageAttempts, damageCheckTimeout},
		"persistent damage": {location.ErrDamaged, damageAttempts + 1, fenceCheckTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			current := createSession(new(wire.HistoryConfig), nil)
			current.monitor.err, current.monitor.damageCount, current.monitor.isPolling = test.pollErr, test.damageCount, true
			current.Loop = timedLoop{}
			startTime := time.Now()
			for current.handleTick(); current.fenceCheck.isPending; current.handleTick() {
				if isUnchecked, hasCause := current.GetFenceState(); !isUnchecked || hasCause != (test.expectedTime == damageCheckTimeout) {
					t.Fatalf("%s: isUnchecked is %t and hasCause %t", name, isUnchecked, hasCause)
				}
				time.Sleep(tickInterval)
			}
			if elapsed := time.Since(startTime); elapsed != test.expectedTime {
				t.Errorf("%s: the check has ended after %v, expected %v", name, elapsed, test.expectedTime)
			}
		})
	}
}
