package uploader

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestFenceCheckNeedsAReadSinceTheStartOrPause(t *testing.T) {
	var check fenceCheck
	getTime := func(seconds float64) time.Time { return time.Unix(0, int64(seconds*1e9)) }
	for _, step := range []struct {
		now, readTime float64
		isPending     bool
	}{{1, 0, true}, {1.1, 0, true}, {1.2, 1, false}, {3, 1, false}, {10, 3, true}, {11, 3, true}, {12, 3, false}} {
		check.update(getTime(step.now), getTime(step.readTime))
		if check.isPending != step.isPending {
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

// manualLoop runs posted tasks at once, and never runs blocking work, so no poll ends.
type manualLoop struct{ timedLoop }

func (manualLoop) Post(task func()) { task() }

func (manualLoop) Go(_, _ func()) {}

// delayedChain keeps the callback of the last ReadIndex.
type delayedChain struct {
	Chain
	finishRead func(block.Height, error)
}

func (c *delayedChain) ReadIndex(done func(block.Height, error)) { c.finishRead = done }

func TestNodeThatWasPausedDuringAMoveChecksTheNewLocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := createSession(&wire.HistoryConfig{Location: "first"}, nil).Service
		orderers := &delayedChain{Chain: service.Chain}
		service.Loop, service.Chain = manualLoop{}, orderers
		requireStateAfter := func(step string, duration time.Duration, expected bool) {
			for range duration / tickInterval {
				service.handleTick()
				time.Sleep(tickInterval)
			}
			if isUnchecked, hasCause := service.GetFenceState(); isUnchecked != expected || hasCause != expected {
				t.Fatalf("%s: isUnchecked is %t and hasCause %t, expected %t", step, isUnchecked, hasCause, expected)
			}
		}
		requireStateAfter("start", 2*fenceCheckTimeout, false)
		time.Sleep(2 * maxTickGap)
		requireStateAfter("stale view", time.Minute, true)
		orderers.finishRead(0, errors.New("injected failure"))
		requireStateAfter("failed ReadIndex", time.Minute, true)
		orderers.View().Config.History = &wire.HistoryConfig{Location: "second"}
		orderers.finishRead(1, nil)
		requireStateAfter("unread location", fenceCheckTimeout/2, true)
		requireStateAfter("outage of the location", fenceCheckTimeout, false)
		orderers.View().Config.History = &wire.HistoryConfig{Location: "third"}
		requireStateAfter("move before the next tick", 0, true)
	})
}

const damagedManifestName = "manifests/numbered/000000/000/001"

// createSessionBesideDamage returns a session that has not read the location's only manifest, which is damaged.
func createSessionBesideDamage(t *testing.T) (*session, *objectstoretest.Memory) {
	objects, history := objectstoretest.New("memory"), &wire.HistoryConfig{Location: "memory"}
	head, err := location.OpenOrEmpty(t.Context(), objects)
	if err = errors.Join(err, objects.WriteObject(t.Context(), damagedManifestName, nil)); err != nil {
		t.Fatal(err)
	}
	current := createSession(history, head)
	current.Reader = location.NewReader(func(string) (objectstore.Store, error) { return objects, nil }, location.DefaultCacheBytes)
	current.Reader.SetConfig(history)
	return current, objects
}

func TestDamageIsExaminedBeforeItsPollEnds(t *testing.T) {
	current, _ := createSessionBesideDamage(t)
	if _, err := current.monitor.readHead(current.monitor.head, current.Chain.View(), false); !current.monitor.isExaminingDamage() {
		t.Errorf("isExaminingDamage is false after a read with error %v, expected true", err)
	}
}

func TestDamageIsExaminedUntilAPollSucceeds(t *testing.T) {
	current, objects := createSessionBesideDamage(t)
	requireAfterPoll := func(step string, expected bool) {
		current.monitor.poll()
		if current.monitor.isExaminingDamage() != expected {
			t.Errorf("%s: isExaminingDamage is %t with error %v, expected %t", step, !expected, current.monitor.err, expected)
		}
	}
	requireAfterPoll("damage", true)
	objects.Hook = func(objectstoretest.Operation, string) error { return errors.New("injected failure") }
	requireAfterPoll("outage", true)
	objects.Hook = nil
	objects.DeleteObject(damagedManifestName)
	requireAfterPoll("no damage", false)
}

func TestFenceCheckFindsATakeoverWithTheKnownNumber(t *testing.T) {
	objects, history := objectstoretest.New("memory"), &wire.HistoryConfig{Location: "memory"}
	current := createSession(history, nil)
	current.Loop = timedLoop{}
	current.Reader = location.NewReader(func(string) (objectstore.Store, error) { return objects, nil }, 1<<20)
	current.Reader.SetConfig(history)
	empty, err := location.OpenOrEmpty(t.Context(), objects)
	if err != nil {
		t.Fatal(err)
	}
	createFirstManifest := func(owner block.Generation) *location.Head {
		objects.DeleteObject("manifests/numbered/000000/000/001")
		head, err := empty.Amend(t.Context(), func(next *location.Manifest) {
			next.ChainID, next.Origin, next.Owner = current.Chain.View().ChainID.String(), "origin", &owner
		})
		if err != nil {
			t.Fatal(err)
		}
		return head
	}
	known := createFirstManifest(0)
	createFirstManifest(1)
	synctest.Test(t, func(t *testing.T) {
		// The response to the cluster's last write arrives after the pause.
		current.fenceCheck.update(time.Now(), time.Time{})
		current.monitor.setHead(known)
		current.monitor.poll()
		if !current.monitor.getReadTime().IsZero() {
			t.Error("the first poll has ended the fence check, expected it to find the manifest replaced")
		}
		current.monitor.poll()
		if current.getConflict() == nil {
			t.Errorf("the cluster is not fenced after the second poll, whose error is %v", current.monitor.err)
		}
	})
}
