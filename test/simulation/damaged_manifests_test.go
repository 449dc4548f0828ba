package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// truncateNewestManifests damages count manifests until the returned function is called.
func (s *simulation) truncateNewestManifests(count int) func() {
	var undoFunctions []func()
	for names := s.location.ListNames("manifests/numbered/"); count > 0; count-- {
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
		if s.observeNodes(); head.Number <= damaged.Number || head.Height < damaged.Height || s.config.GetHistory().GetIsFenced() {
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

func TestDamagedTakeoverFences(t *testing.T) {
	t.Parallel()
	const rolledBackProbeNumber = 2
	for name, test := range map[string]struct {
		isRolledBack bool
		damagedCount int
	}{
		"rolled-back location":                    {true, 1},
		"damaged probe":                           {false, 2},
		"damaged probe of a rolled-back location": {true, 2},
	} {
		t.Run(name, func(t *testing.T) {
			runLocationScenario(t, func(s *simulation) {
				s.waitForHistory("a verified manifest above the takeover", func(history *wire.HistoryConfig) bool {
					return history.GetVerifiedManifest() > rolledBackProbeNumber+1
				})
				s.waitForIdleLocation()
				restart := s.crash(s.nodes...)
				if test.isRolledBack {
					for _, name := range s.location.ListNames("manifests/numbered/")[rolledBackProbeNumber-1:] {
						defer s.deleteObjects(name)() // The final checks read expired history.
					}
				}
				probe, err := s.openLocation().Probe(t.Context())
				if err == nil {
					_, err = probe.TakeOver(t.Context(), 1, location.RestoredCluster{})
				}
				defer s.truncateNewestManifests(test.damagedCount)()
				restart()
				s.runFor(15 * time.Second)
				if s.observeNodes(); err != nil || !s.config.GetHistory().GetIsFenced() || uint64(len(s.location.ListNames("manifests/numbered/"))) != probe.Number+1 {
					s.failf("the history is %v with error %v, expected fencing and no upload", s.config.GetHistory(), err)
				}
				s.hasLocation = false
			})
		})
	}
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
