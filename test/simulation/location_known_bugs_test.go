package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/wire"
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

func TestKnownBugExpiryMissesDamagedObjects(t *testing.T) {
	flipBit := func(data []byte) []byte { data[len(data)/2] ^= 1; return data }
	for name, test := range map[string]struct {
		nameSubstring string
		damageContent func([]byte) []byte
	}{
		"changed index table": {"-table", flipBit},
		"truncated state":     {"/state-", func(data []byte) []byte { return data[:len(data)/2] }},
	} {
		t.Run(name, func(t *testing.T) {
			var err error
			runLocationScenario(t, func(s *simulation) {
				s.waitForIdleLocation()
				s.requestExpiry(1) // The cluster first writes and reads back a snapshot of all heights.
				s.waitForColdHeight(1)
				s.runFor(3 * time.Second)
				names := slices.DeleteFunc(s.location.ListNames(""), func(name string) bool { return !strings.Contains(name, test.nameSubstring) })
				if len(names) == 0 || s.getColdHeight() != 1 {
					s.failf("%d objects match %q at cold height %d, expected at least one at cold height 1", len(names), test.nameSubstring, s.getColdHeight())
				}
				for _, name := range names {
					content, _ := s.location.ReadObject(t.Context(), name) // Without hooks, no request fails.
					defer s.deleteObjects(name)()
					_ = s.location.WriteObject(t.Context(), name, test.damageContent(content))
				}
				s.requestExpiry(s.config.GetHistory().GetSnapshot().GetHeight())
				if s.runFor(5 * time.Second); s.getColdHeight() > 1 {
					err = fmt.Errorf("height %d has expired although %d objects are damaged", s.getColdHeight(), len(names))
				}
			}, func(p *parameters) { p.localRetention = time.Hour })
			knownbug.ExpectFailure(t, "has expired although", err)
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

func TestKnownBugDamagedTakeoverOfARolledBackLocationDoesNotFence(t *testing.T) {
	var err error
	runLocationScenario(t, func(s *simulation) {
		const probeNumber, takeoverNumber = 2, 3
		s.waitForHistory("a verified manifest above the takeover", func(history *wire.HistoryConfig) bool {
			return history.GetVerifiedManifest() > takeoverNumber
		})
		s.waitForIdleLocation()
		restart := s.crash(s.nodes...)
		for _, name := range s.location.ListNames("manifests/numbered/")[probeNumber-1:] {
			defer s.deleteObjects(name)() // The final checks read expired history.
		}
		var probe *location.Head
		if probe, err = s.openLocation().Probe(t.Context()); err == nil {
			_, err = probe.TakeOver(t.Context(), 1, location.RestoredCluster{})
		}
		s.truncateNewestManifest()
		restart()
		s.runFor(15 * time.Second)
		if s.observeNodes(); err == nil && !s.config.GetHistory().GetIsFenced() {
			err = errors.New("the old cluster is not fenced")
		}
		s.hasLocation = false
	})
	knownbug.ExpectFailure(t, "is not fenced", err)
}
