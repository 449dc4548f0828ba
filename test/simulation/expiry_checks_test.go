package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestExpiryWaitsForLostShardObjects(t *testing.T) {
	const retention = 20 * time.Second
	for name, substring := range map[string]string{"index tables": "-table", "states": "/state-"} {
		t.Run(name, func(t *testing.T) {
			runLocationScenario(t, func(s *simulation) {
				s.runFor(retention/2 - s.Now())
				s.areClientsStopped = true
				s.waitForHistory("a snapshot", func(history *wire.HistoryConfig) bool { return history.GetSnapshot() != nil })
				var undoFunctions []func()
				for _, name := range s.location.ListNames("shards/") {
					if strings.Contains(name, substring) {
						undoFunctions = append(undoFunctions, s.deleteObjects(name))
					}
				}
				s.runFor(500 * time.Millisecond) // A proposal may be in flight.
				coldHeight := s.getColdHeight()
				if s.runFor(retention / 2); s.getColdHeight() > coldHeight {
					s.failf("the cold height is %d without the %s, expected %d", s.getColdHeight(), name, coldHeight)
				}
				for _, undo := range undoFunctions {
					undo()
				}
				s.waitForColdHeight(coldHeight + 1)
			}, func(p *parameters) { p.localRetention = retention })
		})
	}
}
