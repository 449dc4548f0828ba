package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestKnownBugClusterThatCannotReadItsLocationIsNotFenced(t *testing.T) {
	var err error
	runLocationScenario(t, func(s *simulation) {
		s.waitForColdHeight(1)
		defer s.setLocationFaults(locationFaults{isDown: true}, s.nodes...)()
		_, err = s.openLocation().TakeOver(context.Background(), 1, location.RestoredCluster{})
		s.runFor(5 * time.Second)
		if s.observeNodes(); err == nil && !s.config.GetHistory().GetIsFenced() {
			err = errors.New("the old cluster is not fenced")
		}
		s.hasLocation = false
	})
	knownbug.ExpectFailure(t, "is not fenced", err)
}

func TestKnownBugTwoDamagedManifestsStopTheUpload(t *testing.T) {
	var err error
	runLocationScenario(t, func(s *simulation) {
		s.waitForIdleLocation()
		names := s.location.ListNames("manifests/numbered/")
		for _, name := range names[len(names)-2:] {
			defer s.deleteObjects(name)()
			_ = s.location.WriteObject(context.Background(), name, nil) // Without hooks, no request fails.
		}
		s.crash(s.nodes...)()
		s.runFor(15 * time.Second)
		_, err = location.Open(context.Background(), s.location)
	}, func(p *parameters) { p.localRetention = time.Hour })
	knownbug.ExpectFailure(t, "is damaged", err)
}
