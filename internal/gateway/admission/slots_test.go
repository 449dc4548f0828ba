package admission

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// slotTest has a node of 4 cores that takes payments.
type slotTest struct {
	*testing.T
	controller *Controller
	started    chan string
	releases   map[string]func()
}

func runSlotTest(t *testing.T, run func(*slotTest)) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(t.Context(), testMemoryBytes, promauto.With(nil))
		controller.slots = newNodeSlots(4)
		controller.policy.AdmitOperations(time.Now(), Token{}, 1, keepPrefix)
		run(&slotTest{T: t, controller: controller, started: make(chan string, 100), releases: map[string]func(){}})
	})
}

// startQuery starts a query of the token whose name is the first letter of name.
func (s *slotTest) startQuery(name string, class Class, shard block.ShardID) (cancel func()) {
	ctx, call := s.controller.NewCall(s.Context())
	if err := call.Admit(Token{Name: name[:1]}, class, maps.All(http.Header{})); err != nil {
		s.Fatal(err)
	}
	ctx, cancel = context.WithCancel(ctx)
	released := make(chan func(), 1)
	s.releases[name] = func() { (<-released)() }
	go func() {
		if release, err := AcquireQuerySlot(ctx, shard); err == nil {
			released <- release
			s.started <- name
		}
	}()
	synctest.Wait()
	return cancel
}

func (s *slotTest) requireStarted(expected ...string) {
	s.Helper()
	synctest.Wait()
	var actual []string
	for len(s.started) > 0 {
		actual = append(actual, <-s.started)
	}
	if !slices.Equal(actual, expected) {
		s.Fatalf("queries %v have started, expected %v", actual, expected)
	}
}

func TestTokensAlternateAndFeedsLeaveASlotToHistory(t *testing.T) {
	runSlotTest(t, func(s *slotTest) {
		s.startQuery("a1", ClassFeed, 1)
		s.startQuery("a2", ClassFeed, 2)
		s.startQuery("a3", ClassFeed, 3)
		s.startQuery("b1", ClassExport, 1)
		s.startQuery("c1", ClassHistory, 1)
		s.startQuery("d1", ClassHistory, 1)
		s.startQuery("e1", ClassLookup, 1)
		s.requireStarted("a1", "c1", "e1")
		s.releases["c1"]()
		s.requireStarted("d1")
		s.releases["a1"]()
		s.requireStarted("b1")
		s.releases["b1"]()
		s.requireStarted("a2")
	})
}

func TestSlowShardHoldsBackOnlyItsOwnQueries(t *testing.T) {
	runSlotTest(t, func(s *slotTest) {
		s.startQuery("a1", ClassHistory, 1)
		cancel := s.startQuery("a2", ClassHistory, 1)
		s.startQuery("a3", ClassHistory, 1)
		s.startQuery("a4", ClassHistory, 2)
		s.requireStarted("a1")
		time.Sleep(10 * slotLease)
		s.requireStarted("a4")
		cancel()
		synctest.Wait()
		s.releases["a1"]()
		s.requireStarted("a3")
	})
}

func TestNodeWithoutPaymentsRunsMoreQueries(t *testing.T) {
	runSlotTest(t, func(s *slotTest) {
		time.Sleep(activityWindow)
		s.startQuery("a1", ClassHistory, 1)
		s.startQuery("a2", ClassHistory, 1)
		s.requireStarted("a1", "a2")
	})
}

func TestCallHoldsMemoryForItsHeaders(t *testing.T) {
	const valueBytes = 60 << 10
	controller := NewController(t.Context(), testMemoryBytes, promauto.With(nil))
	_, call := controller.NewCall(t.Context())
	err := call.Admit(Token{}, ClassLookup, maps.All(http.Header{"Baggage": {strings.Repeat("x", valueBytes)}}))
	heldBytes := controller.policy.memory.usedBytes.Load()
	call.End()
	if err != nil || heldBytes < callBytes+valueBytes || controller.policy.memory.usedBytes.Load() != 0 {
		t.Errorf("the call held %d bytes with error %v, expected over %d until its end", heldBytes, err, callBytes+valueBytes)
	}
}

func TestRefusedReadSpendsNoRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(t.Context(), testMemoryBytes, promauto.With(nil))
		readElements := func() error {
			ctx, call := controller.NewCall(t.Context())
			defer call.End()
			if err := call.Admit(Token{RateLimit: 5}, ClassLookup, maps.All(http.Header{})); err != nil {
				return err
			}
			return AdmitElements(ctx, "ids", 5)
		}
		successCount := 0
		for range 105 {
			if readElements() == nil {
				successCount++
			}
			time.Sleep(100 * time.Millisecond)
		}
		if successCount < 10 || successCount > 11 {
			t.Errorf("%d reads of a whole second's rate have succeeded in 10.5 s, expected 10 or 11", successCount)
		}
	})
}
