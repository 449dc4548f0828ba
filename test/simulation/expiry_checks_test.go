package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestExpiryWaitsForLostShardObjects(t *testing.T) {
	t.Parallel()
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
				s.runFor(retention / 2)
				if s.getColdHeight() > coldHeight {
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

func TestExpiryWaitsForDamagedObjects(t *testing.T) {
	t.Parallel()
	flipBit := func(data []byte) []byte { data[len(data)/2] ^= 1; return data }
	for name, test := range map[string]struct {
		nameSubstring string
		damageContent func([]byte) []byte
	}{
		"changed index table": {"-table", flipBit},
		"changed chunk":       {"blocks/", flipBit},
		"changed state":       {"/state-", flipBit},
		"changed chain state": {"chain/", flipBit},
		"truncated state":     {"/state-", func(data []byte) []byte { return data[:len(data)/2] }},
	} {
		t.Run(name, func(t *testing.T) {
			runLocationScenario(t, func(s *simulation) {
				s.waitForIdleLocation()
				s.requestExpiry(1) // The cluster first writes and reads back a snapshot of all heights.
				s.waitForColdHeight(1)
				s.runFor(3 * time.Second)
				names := slices.DeleteFunc(s.location.ListNames(""), func(name string) bool { return !strings.Contains(name, test.nameSubstring) })
				if len(names) == 0 || s.getColdHeight() != 1 {
					s.failf("%d objects match %q at cold height %d, expected at least one at cold height 1", len(names), test.nameSubstring, s.getColdHeight())
				}
				var undoFunctions []func()
				for _, name := range names {
					content, _ := s.location.ReadObject(t.Context(), name) // Without hooks, no request fails.
					undoFunctions = append(undoFunctions, s.deleteObjects(name))
					_ = s.location.WriteObject(t.Context(), name, test.damageContent(content))
				}
				s.requestExpiry(s.config.GetHistory().GetSnapshot().GetHeight())
				s.runFor(5 * time.Second)
				if s.getColdHeight() > 1 {
					s.failf("height %d has expired although %d objects are damaged", s.getColdHeight(), len(names))
				}
				for _, undo := range undoFunctions {
					undo()
				}
				s.waitForColdHeight(2)
			}, func(p *parameters) { p.localRetention = time.Hour })
		})
	}
}

// requestExpiry makes the blocks up to height due to expire, regardless of the retention.
func (s *simulation) requestExpiry(height uint64) {
	s.observeNodes()
	config := proto.CloneOf(s.config)
	config.History.RequestedHeight = height
	change := &wire.ConfigChange{PreviousVersion: config.GetVersion(), Config: config}
	s.nodes[0].node.Ordering().Propose(&wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: change}}, func(error) {})
	s.waitForHistory(fmt.Sprint("the requested height ", height), func(history *wire.HistoryConfig) bool { return history.GetRequestedHeight() == height })
}
