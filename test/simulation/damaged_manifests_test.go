package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
)

// truncateNewestManifests damages count manifests until the returned function is called.
func (s *simulation) truncateNewestManifests(count int) func() {
	var undoFunctions []func()
	for names := s.listManifestNames(); count > 0; count-- {
		name := names[len(names)-count]
		undoFunctions = append(undoFunctions, s.deleteObjects(name))
		_ = s.location.WriteObject(context.Background(), name, nil) // Without hooks, no request fails.
	}
	return func() {
		for _, undo := range undoFunctions {
			undo()
		}
	}
}

func TestRestartedClusterUploadsPastTwoDamagedManifests(t *testing.T) {
	t.Parallel()
	runLocationScenario(t, func(s *simulation) {
		damaged := s.waitForIdleLocation()
		defer s.truncateNewestManifests(2)()
		s.crash(s.nodes...)()
		s.runFor(15 * time.Second)
		head := s.openLocation()
		s.observeNodes()
		if head.Number <= damaged.Number || head.Height < damaged.Height || s.config.GetHistory().GetIsFenced() {
			s.failf("the history is %v, expected no fencing and a successor of manifest %d of height %d", s.config.GetHistory(), damaged.Number, damaged.Height)
		}
	}, func(p *parameters) { p.localRetention = time.Hour })
}

func TestRestartedClusterUploadsPastDamagedManifestsThatAloneListExpiredHeights(t *testing.T) {
	t.Parallel()
	runLocationScenario(t, func(s *simulation) {
		damaged, damagedCount := s.waitForIdleLocation(), 0
		for head := damaged; head.Height == damaged.Height; {
			var err error
			damagedCount++
			if head, err = location.OpenManifest(t.Context(), s.location, head.Number-1); err != nil {
				s.failf("open an earlier manifest: %v", err)
				return
			}
		}
		if s.getColdHeight() != damaged.Height {
			s.failf("the cold height is %d, expected %d", s.getColdHeight(), damaged.Height)
		}
		s.truncateNewestManifests(damagedCount) // The final checks read expired history without them.
		s.crash(s.nodes...)()
		s.areClientsStopped = false
		s.startClients()
		s.waitForColdHeight(damaged.Height + 1)
	})
}

func TestRebuildReadsABlockThatOnlyDamagedManifestsList(t *testing.T) {
	t.Parallel()
	s := startScenario(t, func(p *parameters) { p.hasLocation, p.localRetention = true, 24*time.Hour })
	s.runFor(10 * time.Second)
	intact := s.openLocation()
	lookups := s.payWithReferences(3)
	s.runFor(30 * time.Second)
	restart := s.crash(s.nodes...)
	s.truncateNewestManifests(int(s.openLocation().Number - intact.Number))
	for _, m := range s.nodes {
		s.damageManifest(m)
		s.damageText(m, "transfer-1")
	}
	restart()
	s.requireRecovery()
	s.requireFinalLookups(lookups)
}
