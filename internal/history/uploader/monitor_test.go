package uploader

import (
	"errors"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

type fixedChain struct {
	Chain
	view *chain.View
}

func (c fixedChain) View() *chain.View { return c.view }

func (fixedChain) LedgerTime() block.Timestamp { return 0 }

// createSession returns the session of node-1 of generation 0 in cluster version 4, which knows head as the newest one.
func createSession(history *wire.HistoryConfig, head *location.Head) *session {
	view := &chain.View{Config: &wire.Config{ActiveVersion: version.V4, History: history}}
	service := New(Options{Name: "node-1", Chain: fixedChain{view: view}, Loop: synchronousLoop{}, Metrics: prometheus.NewRegistry()})
	service.startSession(history.GetLocation())
	service.session.tickHistory, service.session.monitor.head = history, head
	return service.session
}

func TestFormerUploaderDropsItsExpiryError(t *testing.T) {
	current := createSession(&wire.HistoryConfig{ColdHeight: 1, Snapshot: &wire.HistorySnapshot{Height: 9}}, &location.Head{Manifest: location.Manifest{Uploader: "node-2"}})
	current.expiry.err = errors.New("the snapshot is missing")
	current.expiry.tick()
	if current.expiry.err != nil {
		t.Errorf("the error is %v, expected none on a node that no longer repeats the check", current.expiry.err)
	}
}

func TestOnlyAReclaimOutdatesTheMonitor(t *testing.T) {
	fenced, reclaimed := &wire.HistoryConfig{IsFenced: true, FirstOwnedManifest: 5}, &wire.HistoryConfig{FirstOwnedManifest: 5}
	for name, test := range map[string]struct {
		previous, next *wire.HistoryConfig
		owner          block.Generation
		expected       bool
	}{
		"reclaim":                    {fenced, reclaimed, 0, true},
		"reclaim of unseen fencing":  {new(wire.HistoryConfig), reclaimed, 0, true},
		"takeover after the reclaim": {fenced, reclaimed, 1, false},
		"fencing":                    {new(wire.HistoryConfig), fenced, 0, false},
		"no change":                  {reclaimed, reclaimed, 0, false},
	} {
		current := createSession(test.previous, &location.Head{Manifest: location.Manifest{Number: 6, Owner: &test.owner}})
		if actual := current.monitor.isOutdatedByReclaim(test.next); actual != test.expected {
			t.Errorf("%s: isOutdatedByReclaim returned %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestTakeoverByALowerGenerationFences(t *testing.T) {
	for owner, isFenced := range map[block.Generation]bool{0: false, 3: true, 7: true} {
		current := createSession(&wire.HistoryConfig{VerifiedManifest: 9}, nil)
		view := current.Chain.View()
		view.Config.Generations = []*wire.Generation{{Number: 5}}
		head := &location.Head{Manifest: location.Manifest{Number: 3, ChainID: view.ChainID.String(), Owner: &owner}}
		if current.monitor.checkHead(head, 9) == nil {
			current.monitor.adoptHead(head)
		}
		if actual := current.getConflict() != nil; actual != isFenced {
			t.Errorf("with owner %d in a rolled-back location, generation 5 has isFenced %t, expected %t", owner, actual, isFenced)
		}
	}
}

func TestDamagedManifestsAreReplacedOnlyIfTheyHideNoOwner(t *testing.T) {
	for name, test := range map[string]struct {
		damagedCount, firstOwned uint64
		isProbe, expected        bool
	}{
		"two":                              {2, 7, false, true},
		"two with a marker":                {2, 0, true, true},
		"reclaim":                          {2, 8, false, false},
		"takeover with a reclaim's number": {1, 9, true, true},
	} {
		view := &chain.View{Config: &wire.Config{ActiveVersion: version.V4, History: &wire.HistoryConfig{FirstOwnedManifest: test.firstOwned}}}
		head := &location.Head{IsDamaged: true, DamagedCount: test.damagedCount, Manifest: location.Manifest{Number: 9, Owner: new(block.Generation), IsProbe: test.isProbe}}
		if actual := canReplaceDamaged(head, view); actual != test.expected {
			t.Errorf("%s: canReplaceDamaged returned %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestRemovedNodeAnswersNoProbe(t *testing.T) {
	for member, isAnswered := range map[string]bool{"node-1": true, "node-2": false} {
		current := createSession(new(wire.HistoryConfig), nil)
		view := current.Chain.View()
		view.Config.Nodes = []*wire.NodeConfig{{Name: member}}
		empty, openErr := location.OpenOrEmpty(t.Context(), objectstoretest.New("memory"))
		probe, probeErr := empty.Amend(t.Context(), func(next *location.Manifest) {
			next.ChainID, next.Origin, next.IsProbe = view.ChainID.String(), "origin", true
		})
		head, err := current.monitor.answerProbe(probe, view)
		if err = errors.Join(openErr, probeErr, err); err != nil || (head.Number > probe.Number) != isAnswered {
			t.Errorf("with the member %s, node-1 returns %+v and the error %v, expected an answer: %t", member, head, err, isAnswered)
		}
	}
}

func TestStandbyFindsItsOwnPrefixAfterThatOfAnEarlierGeneration(t *testing.T) {
	f := newWatchFixture(t)
	view := f.Chain.View()
	view.Config.Generations = []*wire.Generation{{Number: 7}}
	empty, openErr := location.OpenOrEmpty(t.Context(), f.objects)
	shared, sharedErr := empty.Amend(t.Context(), func(next *location.Manifest) { next.ChainID, next.Origin = view.ChainID.String(), "origin" })
	known, knownErr := shared.HandOver(t.Context(), location.RestoredCluster{Generation: 3})
	// The uploader starts the cluster's prefix after this node has read the location.
	_, uploadErr := known.HandOver(t.Context(), location.RestoredCluster{Generation: 7, Predecessors: []block.Generation{3}})
	head, err := f.session.monitor.readHead(known, view, false)
	if err = errors.Join(openErr, sharedErr, knownErr, uploadErr, err); err != nil || head.GetGeneration() != 7 {
		t.Errorf("the head is %+v with error %v, expected one of generation 7", head, err)
	}
}
