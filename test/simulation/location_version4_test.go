package simulation

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// runVersion4Scenario is runLocationScenario for a cluster that has not finished its upgrade, and so has no seal.
func runVersion4Scenario(t *testing.T, script func(s *simulation), overrides ...func(*parameters)) {
	t.Helper()
	runLocationScenario(t, script, append(overrides, func(p *parameters) { p.activeVersion = version.V4 })...)
}

// takeOver writes the manifest with which a restore by the previous release gives the location to generation 1.
func takeOver(head *location.Head) (*location.Head, error) {
	return head.Amend(context.Background(), func(next *location.Manifest) {
		next.Owner, next.LastGeneration, next.Uploader, next.Nonce = new(block.Generation(1)), 1, "", "restore"
	})
}

func TestIdleClusterAnswersAProbeAndIsFencedByATakeover(t *testing.T) {
	t.Parallel()
	runVersion4Scenario(t, func(s *simulation) {
		s.areClientsStopped = true
		s.requireExpiry()
		s.runFor(30 * time.Second)
		s.requireExpiry()
		idleNumber := s.openLocation().Number
		s.runFor(10 * time.Second)
		if s.openLocation().Number != idleNumber {
			s.failf("an idle cluster has written the manifests %d to %d", idleNumber+1, s.openLocation().Number)
		}
		restart := s.crash(s.drawUploader())
		probe, err := s.openLocation().Probe(context.Background())
		s.runFor(location.ProbeTimeout)
		if err != nil || s.openLocation().Number == probe.Number {
			s.failf("no node has answered the probe, with error %v", err)
			return
		}
		restart()
		_, staleErr := takeOver(probe)
		taken, err := takeOver(s.openLocation())
		s.runFor(2 * time.Second)
		if err != nil || !errors.Is(staleErr, location.ErrConflict) || slices.ContainsFunc(s.nodes, func(m *machine) bool {
			return !m.node.Ordering().View().Config.GetHistory().GetIsFenced()
		}) {
			s.failf("the takeovers returned %v and %v, and the history is %v", staleErr, err, s.config.GetHistory())
			return
		}
		// Only the gateway refuses operations, so the simulated clients can still make blocks.
		coldHeight := s.getColdHeight()
		s.requireRecovery()
		s.runFor(10 * time.Second)
		if s.openLocation().Number != taken.Number || s.getColdHeight() != coldHeight {
			s.failf("the fenced cluster has written manifest %d after %d, or expired height %d after %d", s.openLocation().Number, taken.Number, s.getColdHeight(), coldHeight)
		}
		s.hasLocation = false
	})
}

func TestProbeIsAnsweredFromTheManifestAlone(t *testing.T) {
	t.Parallel()
	runVersion4Scenario(t, func(s *simulation) {
		head := s.waitForIdleLocation()
		defer s.deleteObjects("chain/")() // No writer can be opened.
		probe, err := head.Probe(context.Background())
		s.runFor(time.Second)
		if err != nil || s.openLocation().Number == probe.Number {
			s.failf("no node has answered the probe, with error %v", err)
		}
	})
}

func TestClusterThatLacksAnUploadedBlockIsFenced(t *testing.T) {
	t.Parallel()
	for name, heightOffset := range map[string]int{"location ahead": 5, "same height": 0, "cluster ahead": -1} {
		t.Run(name, func(t *testing.T) {
			runVersion4Scenario(t, func(s *simulation) {
				diverged, err := s.waitForIdleLocation().Amend(context.Background(), func(next *location.Manifest) {
					next.Height, next.ChainHash = block.Height(int(next.Height)+heightOffset), strings.Repeat("0", len(next.ChainHash))
				})
				s.runFor(2 * time.Second)
				s.observeNodes()
				if err != nil || !s.config.GetHistory().GetIsFenced() || s.openLocation().Number != diverged.Number ||
					s.config.GetHistory().GetFirstOwnedManifest() != diverged.Number {
					s.failf("the history is %v at manifest %d, with error %v, expected fencing and no upload", s.config.GetHistory(), s.openLocation().Number, err)
				}
				s.hasLocation = false
			}, func(p *parameters) { p.localRetention = time.Hour })
		})
	}
}

func TestDamagedSuccessorOfAProbeFences(t *testing.T) {
	t.Parallel()
	runVersion4Scenario(t, func(s *simulation) {
		probe, err := s.waitForIdleLocation().Probe(context.Background())
		if err == nil {
			_, err = takeOver(probe)
		}
		s.truncateNewestManifest()
		s.runFor(5 * time.Second)
		s.observeNodes()
		if err != nil || !s.config.GetHistory().GetIsFenced() || uint64(len(s.listManifestNames())) != probe.Number+1 {
			s.failf("the history is %v with error %v, expected fencing and no upload", s.config.GetHistory(), err)
		}
		s.hasLocation = false
	})
}

// proposeReclaim ends the fencing as SetHistory of the previous release does if manifest number is the newest one.
func (s *simulation) proposeReclaim(number uint64) {
	config := proto.CloneOf(s.config)
	config.History.IsFenced, config.History.FirstOwnedManifest = false, number
	change := &wire.ConfigChange{PreviousVersion: config.GetVersion(), Config: config}
	s.nodes[0].node.Ordering().Propose(&wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: change}}, func(error) {})
}

func TestReclaimOverrulesEarlierPolls(t *testing.T) {
	t.Parallel()
	runVersion4Scenario(t, func(s *simulation) {
		probe, err := s.waitForIdleLocation().Probe(context.Background())
		if err == nil {
			_, err = probe.Amend(context.Background(), func(*location.Manifest) {})
		}
		s.truncateNewestManifest()
		s.waitForHistory("fencing", (*wire.HistoryConfig).GetIsFenced)
		s.runFor(5 * time.Second) // Every node finds the damage.
		names := s.listManifestNames()
		s.location.DeleteObject(names[len(names)-1])
		s.proposeReclaim(probe.Number)
		s.runFor(5 * time.Second)
		s.observeNodes()
		if err != nil || s.config.GetHistory().GetIsFenced() || s.openLocation().Number <= probe.Number {
			s.failf("the history is %v with error %v, expected no fencing and an upload", s.config.GetHistory(), err)
		}
	}, func(p *parameters) { p.localRetention = time.Hour })
}

func TestTakeoverOfARolledBackLocationFences(t *testing.T) {
	t.Parallel()
	for name, isReclaimed := range map[string]bool{"lost reclaim": true, "lost read-back": false} {
		t.Run(name, func(t *testing.T) {
			runVersion4Scenario(t, func(s *simulation) {
				const takeoverNumber = 2
				head := s.waitForIdleLocation()
				lostNumber := s.config.GetHistory().GetVerifiedManifest()
				if isReclaimed {
					reclaim, err := head.Amend(context.Background(), func(*location.Manifest) {})
					if err != nil {
						s.failf("write the reclaim's manifest: %v", err)
						return
					}
					lostNumber = reclaim.Number
					s.proposeReclaim(lostNumber)
					s.runFor(5 * time.Second)
				}
				restart := s.crash(s.nodes...)
				for _, name := range s.listManifestNames()[takeoverNumber-1:] {
					defer s.deleteObjects(name)() // The final checks read expired history.
				}
				_, err := takeOver(s.openLocation())
				restart()
				s.runFor(10 * time.Second)
				s.observeNodes()
				if err != nil || lostNumber <= takeoverNumber || !s.config.GetHistory().GetIsFenced() {
					s.failf("the history is %v with error %v, expected fencing by a manifest below %d", s.config.GetHistory(), err, lostNumber)
				}
				s.hasLocation = false
			}, func(p *parameters) {
				if isReclaimed {
					p.localRetention = time.Hour
				}
			})
		})
	}
}

// A reclaim can be ordered long after its check of the location, if its node pauses.
func TestLateReclaimAdmitsNoOperationWhileTheCauseOfFencingPersists(t *testing.T) {
	t.Parallel()
	runVersion4Scenario(t, func(s *simulation) {
		probe, err := s.waitForIdleLocation().Probe(context.Background())
		if err == nil {
			_, err = takeOver(probe)
		}
		s.truncateNewestManifest()
		s.waitForHistory("fencing", (*wire.HistoryConfig).GetIsFenced)
		s.runFor(5 * time.Second) // Every node finds the damage.
		fencedVersion := s.config.GetVersion()
		s.proposeReclaim(probe.Number)
		for range 500 {
			s.runFor(10 * time.Millisecond)
			for index, machine := range s.nodes {
				if isUnchecked, hasCause := machine.node.GetFenceState(); !isUnchecked && !hasCause {
					s.failf("the node of index %d admits operations", index)
					return
				}
			}
		}
		s.observeNodes()
		if err != nil || !s.config.GetHistory().GetIsFenced() || s.config.GetVersion() < fencedVersion+2 {
			s.failf("the history is %v with error %v, expected a reclaim and another fencing", s.config.GetHistory(), err)
		}
		s.hasLocation = false
	}, func(p *parameters) { p.localRetention = time.Hour })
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
			runVersion4Scenario(t, func(s *simulation) {
				s.waitForHistory("a verified manifest above the takeover", func(history *wire.HistoryConfig) bool {
					return history.GetVerifiedManifest() > rolledBackProbeNumber+1
				})
				s.waitForIdleLocation()
				restart := s.crash(s.nodes...)
				if test.isRolledBack {
					for _, name := range s.listManifestNames()[rolledBackProbeNumber-1:] {
						defer s.deleteObjects(name)() // The final checks read expired history.
					}
				}
				probe, err := s.openLocation().Probe(t.Context())
				if err == nil {
					_, err = takeOver(probe)
				}
				defer s.truncateNewestManifests(test.damagedCount)()
				restart()
				s.runFor(15 * time.Second)
				s.observeNodes()
				if err != nil || !s.config.GetHistory().GetIsFenced() || uint64(len(s.listManifestNames())) != probe.Number+1 {
					s.failf("the history is %v with error %v, expected fencing and no upload", s.config.GetHistory(), err)
				}
				s.hasLocation = false
			})
		})
	}
}
