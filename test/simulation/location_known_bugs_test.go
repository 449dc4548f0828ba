package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// See journal/backup-unreachable-cluster-is-not-fenced.md.
func TestKnownBugClusterThatCannotReadItsLocationIsNotFenced(t *testing.T) {
	t.Parallel()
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
