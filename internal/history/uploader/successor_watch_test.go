package uploader

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// deferringLoop keeps blocking work until the test runs it.
type deferringLoop struct {
	manualLoop
	requests [][2]func()
}

func (l *deferringLoop) Go(work, done func()) { l.requests = append(l.requests, [2]func(){work, done}) }

func (l *deferringLoop) finishRequests() {
	for ; len(l.requests) > 0; l.requests = l.requests[1:] {
		l.requests[0][0]()
		l.requests[0][1]()
	}
}

// watchFixture is a node in cluster version 5 that is not a member, and so uploads nothing.
type watchFixture struct {
	*Service
	t       *testing.T
	loop    *deferringLoop
	objects *objectstoretest.Memory
}

func newWatchFixture(t *testing.T) *watchFixture {
	f := &watchFixture{Service: createSession(&wire.HistoryConfig{Location: "first"}, nil).Service, t: t, loop: new(deferringLoop)}
	f.Loop, f.Chain.View().Config.ActiveVersion = f.loop, version.V5
	f.Reader = location.NewReader(func(string) (objectstore.Store, error) { return f.objects, nil }, location.DefaultCacheBytes)
	f.setLocation("first")
	return f
}

func (f *watchFixture) setLocation(name string) {
	f.objects, f.Chain.View().Config.History = objectstoretest.New(name), &wire.HistoryConfig{Location: name}
	f.Reader.SetConfig(f.getHistory())
}

// requireWhileHung requires the result expected of CheckProposal after each tick of duration, in which no request ends.
func (f *watchFixture) requireWhileHung(step string, duration time.Duration, expected error) {
	f.t.Helper()
	for elapsed := time.Duration(0); elapsed < duration; elapsed += tickInterval {
		f.handleTick()
		if !errors.Is(f.CheckProposal(), expected) {
			f.t.Fatalf("%s: after %v the error is %v, expected %v", step, elapsed, f.CheckProposal(), expected)
		}
		time.Sleep(tickInterval)
	}
}

func TestHungLocationDelaysProposalsOnlyAfterAStartPauseOrMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newWatchFixture(t)
		for _, step := range []struct {
			name      string
			interrupt func()
		}{
			{"start", func() {}},
			{"pause", func() { time.Sleep(maxSuccessorReadAge) }},
			{"move", func() { f.setLocation("second") }},
		} {
			step.interrupt()
			if !errors.Is(f.CheckProposal(), errSuccessorUnread) {
				t.Fatalf("%s: before the next tick the error is %v", step.name, f.CheckProposal())
			}
			f.requireWhileHung(step.name, successorReadTimeout, errSuccessorUnread)
			f.requireWhileHung(step.name, time.Minute, nil)
		}
		if limit := 2 * (maxOpenSuccessorReads + 1); len(f.loop.requests) > limit {
			t.Errorf("two locations have %d open requests, expected at most %d", len(f.loop.requests), limit)
		}
	})
}

func TestReadThatHasTimedOutStillSuspendsProposals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newWatchFixture(t)
		if err := f.objects.WriteObject(t.Context(), location.FormatSuccessorName(0), nil); err != nil {
			t.Fatal(err)
		}
		f.requireWhileHung("start", successorReadTimeout, errSuccessorUnread)
		f.requireWhileHung("slow read", time.Minute, nil)
		f.loop.finishRequests()
		f.requireWhileHung("answer", time.Minute, location.ErrInvalidSuccessor)
	})
}

func TestLateAnswerDoesNotEndASuspension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newWatchFixture(t)
		f.handleTick()
		first := f.loop.requests[0]
		first[0]()
		f.loop.requests = f.loop.requests[1:]
		if err := f.objects.WriteObject(t.Context(), location.FormatSuccessorName(0), nil); err != nil {
			t.Fatal(err)
		}
		time.Sleep(successorReadTimeout)
		f.handleTick()
		f.loop.finishRequests()
		first[1]()
		f.requireWhileHung("late answer", time.Second, location.ErrInvalidSuccessor)
	})
}

func TestOnlyAManifestWithTheLastBlockHasTheSeal(t *testing.T) {
	current := createSession(new(wire.HistoryConfig), nil)
	view := &chain.View{Height: 9, Config: &wire.Config{Seal: &wire.Seal{Location: "first"}}}
	for height, expected := range map[block.Height]string{8: "", 9: "first"} {
		next := location.Manifest{SealLocation: "first"} // A rewind starts from a manifest that may have the seal.
		current.upload.describeCluster(&next, view, height)
		if next.SealLocation != expected {
			t.Errorf("at height %d, SealLocation is %q, expected %q", height, next.SealLocation, expected)
		}
	}
}
