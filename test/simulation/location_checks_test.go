package simulation

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// waitForIdleLocation stops the clients, and returns the last manifest that the cluster then writes.
func (s *simulation) waitForIdleLocation() *location.Head {
	s.areClientsStopped = true
	s.runFor(30 * time.Second) // Open holds expire.
	s.requireExpiry()
	s.runFor(3 * time.Second)
	return s.openLocation()
}

func (s *simulation) waitForHistory(expected string, isReached func(*wire.HistoryConfig) bool) {
	s.waitUntilResolved(func() string {
		if s.observeNodes(); !isReached(s.config.GetHistory()) {
			return fmt.Sprintf("the history is %v, expected %s", s.config.GetHistory(), expected)
		}
		return ""
	})
}

// deleteObjects removes the objects that start with prefix, and returns a function that puts them back.
func (s *simulation) deleteObjects(prefix string) func() {
	saved := s.location.Copy(locationName)
	for _, name := range saved.ListNames(prefix) {
		s.location.DeleteObject(name)
	}
	return func() {
		for _, name := range saved.ListNames(prefix) {
			data, _ := saved.ReadObject(context.Background(), name) // Without hooks, no request fails.
			_ = s.location.WriteObject(context.Background(), name, data)
		}
	}
}

func TestProbeIsAnsweredFromTheManifestAlone(t *testing.T) {
	t.Parallel()
	runLocationScenario(t, func(s *simulation) {
		head := s.waitForIdleLocation()
		defer s.deleteObjects("chain/")() // No writer can be opened.
		probe, err := head.Probe(context.Background())
		if s.runFor(time.Second); err != nil || s.openLocation().Number == probe.Number {
			s.failf("no node has answered the probe, with error %v", err)
		}
	})
}

func TestClusterThatLacksAnUploadedBlockIsFenced(t *testing.T) {
	t.Parallel()
	for name, heightOffset := range map[string]int{"location ahead": 5, "same height": 0, "cluster ahead": -1} {
		t.Run(name, func(t *testing.T) {
			runLocationScenario(t, func(s *simulation) {
				diverged, err := s.waitForIdleLocation().Amend(context.Background(), func(next *location.Manifest) {
					next.Height, next.ChainHash = block.Height(int(next.Height)+heightOffset), strings.Repeat("0", len(next.ChainHash))
				})
				s.runFor(2 * time.Second)
				if s.observeNodes(); err != nil || !s.config.GetHistory().GetIsFenced() || s.openLocation().Number != diverged.Number ||
					s.config.GetHistory().GetFirstOwnedManifest() != diverged.Number {
					s.failf("the history is %v at manifest %d, with error %v, expected fencing and no upload", s.config.GetHistory(), s.openLocation().Number, err)
				}
				s.hasLocation = false
			}, func(p *parameters) { p.localRetention = time.Hour })
		})
	}
}

func TestIdleClusterExpiresNothingThatTheLocationHasLost(t *testing.T) {
	t.Parallel()
	for name, prefix := range map[string]string{"all objects": "", "chunks": "blocks/", "snapshots": "snapshots/"} {
		t.Run(name, func(t *testing.T) {
			const retention = 20 * time.Second
			runLocationScenario(t, func(s *simulation) {
				s.runFor(retention/2 - s.Now())
				s.areClientsStopped = true
				s.waitForHistory("a snapshot", func(history *wire.HistoryConfig) bool { return history.GetSnapshot() != nil })
				s.runFor(3 * time.Second) // The manifest that names it follows.
				undo := s.deleteObjects(prefix)
				s.runFor(500 * time.Millisecond) // A proposal may be in flight.
				coldHeight := s.getColdHeight()
				if s.runFor(retention); s.getColdHeight() != coldHeight || uint64(coldHeight) == s.config.GetHistory().GetSnapshot().GetHeight() {
					s.failf("the history is %v, expected the cold height to stay at %d, below the snapshot", s.config.GetHistory(), coldHeight)
				}
				undo()
				s.waitForColdHeight(coldHeight + 1)
			}, func(p *parameters) { p.localRetention = retention })
		})
	}
}

func TestIdleClusterReportsAnEmptiedLocation(t *testing.T) {
	t.Parallel()
	const message = "a history task failed and will be retried"
	runLocationScenario(t, func(s *simulation) {
		s.waitForIdleLocation()
		previousCount := s.coverage[message]
		defer s.deleteObjects("")()
		if s.runFor(5 * time.Second); s.coverage[message] < previousCount+len(s.nodes) {
			s.failf("%d nodes have reported %d failures, expected one each", len(s.nodes), s.coverage[message]-previousCount)
		}
	})
}

// truncateNewestManifest damages that manifest, as a power failure can.
func (s *simulation) truncateNewestManifest() {
	names := s.location.ListNames("manifests/numbered/")
	_ = s.location.WriteObject(context.Background(), names[len(names)-1], nil) // Without hooks, no request fails.
}

func TestRestartedClusterUploadsPastADamagedManifest(t *testing.T) {
	t.Parallel()
	runLocationScenario(t, func(s *simulation) {
		damaged := s.waitForIdleLocation()
		s.truncateNewestManifest()
		s.crash(s.nodes...)()
		if s.runFor(15 * time.Second); s.openLocation().Number <= damaged.Number || s.openLocation().Height < damaged.Height {
			s.failf("manifest %d of height %d has no successor", damaged.Number, damaged.Height)
		}
	}, func(p *parameters) { p.localRetention = time.Hour })
}

func TestDamagedSuccessorOfAProbeFences(t *testing.T) {
	t.Parallel()
	runLocationScenario(t, func(s *simulation) {
		probe, err := s.waitForIdleLocation().Probe(context.Background())
		if err == nil {
			_, err = probe.TakeOver(context.Background(), 1, location.RestoredCluster{})
		}
		s.truncateNewestManifest()
		s.runFor(5 * time.Second)
		if s.observeNodes(); err != nil || !s.config.GetHistory().GetIsFenced() || uint64(len(s.location.ListNames("manifests/numbered/"))) != probe.Number+1 {
			s.failf("the history is %v with error %v, expected fencing and no upload", s.config.GetHistory(), err)
		}
		s.hasLocation = false
	})
}

func TestIsolatedUploaderWithAnOpenSnapshotRoundIsReplaced(t *testing.T) {
	t.Parallel()
	runLocationScenario(t, func(s *simulation) {
		s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
			_, isReply := message.(*wire.ShardSnapshotReply)
			return s.observeMessage(from, to, message) && !isReply
		}
		s.requireRecovery()
		s.areClientsStopped = true
		s.runFor(30 * time.Second) // Open holds expire.
		uploader := s.drawUploader()
		undo := s.isolate(uploader)
		s.requireFinality(excludeMachines(s.nodes, []*machine{uploader})[0], s.listShards())
		s.requireRecoveryPoint(time.Second)
		undo()
		s.network.Filter = s.observeMessage
	}, func(p *parameters) { p.shardCount, p.nodeCount, p.replicaCount = 4, 5, 3 })
}

func TestIdleClusterSupersedesADamagedManifest(t *testing.T) {
	t.Parallel()
	for name, isProbed := range map[string]bool{"upload": false, "answer to a probe": true} {
		t.Run(name, func(t *testing.T) {
			runLocationScenario(t, func(s *simulation) {
				if head := s.waitForIdleLocation(); isProbed {
					if _, err := head.Probe(context.Background()); err != nil {
						s.failf("probe: %v", err)
					}
				}
				s.runFor(5 * time.Second) // Every node reads the newest manifest.
				damaged := s.openLocation()
				s.truncateNewestManifest()
				s.runFor(5 * time.Second)
				head := s.openLocation()
				if s.observeNodes(); head.Number <= damaged.Number || head.ChainHash != damaged.ChainHash || s.config.GetHistory().GetIsFenced() {
					s.failf("the history is %v at manifest %d, expected no fencing and a successor of manifest %d with its blocks",
						s.config.GetHistory(), head.Number, damaged.Number)
				}
			}, func(p *parameters) { p.localRetention = time.Hour })
		})
	}
}

// proposeReclaim ends the fencing as SetHistory does if manifest number is the newest one.
func (s *simulation) proposeReclaim(number uint64) {
	config := proto.CloneOf(s.config)
	config.History.IsFenced, config.History.FirstOwnedManifest = false, number
	change := &wire.ConfigChange{PreviousVersion: config.GetVersion(), Config: config}
	s.nodes[0].node.Ordering().Propose(&wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: change}}, func(error) {})
}

func TestReclaimOverrulesEarlierPolls(t *testing.T) {
	t.Parallel()
	runLocationScenario(t, func(s *simulation) {
		probe, err := s.waitForIdleLocation().Probe(context.Background())
		if err == nil {
			_, err = probe.Amend(context.Background(), func(*location.Manifest) {})
		}
		s.truncateNewestManifest()
		s.waitForHistory("fencing", (*wire.HistoryConfig).GetIsFenced)
		s.runFor(5 * time.Second) // Every node finds the damage.
		names := s.location.ListNames("manifests/numbered/")
		s.location.DeleteObject(names[len(names)-1])
		s.proposeReclaim(probe.Number)
		s.runFor(5 * time.Second)
		if s.observeNodes(); err != nil || s.config.GetHistory().GetIsFenced() || s.openLocation().Number <= probe.Number {
			s.failf("the history is %v with error %v, expected no fencing and an upload", s.config.GetHistory(), err)
		}
	}, func(p *parameters) { p.localRetention = time.Hour })
}

func TestTakeoverOfARolledBackLocationFences(t *testing.T) {
	t.Parallel()
	for name, isReclaimed := range map[string]bool{"lost reclaim": true, "lost read-back": false} {
		t.Run(name, func(t *testing.T) {
			runLocationScenario(t, func(s *simulation) {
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
				for _, name := range s.location.ListNames("manifests/numbered/")[takeoverNumber-1:] {
					defer s.deleteObjects(name)() // The final checks read expired history.
				}
				_, err := s.openLocation().TakeOver(context.Background(), 1, location.RestoredCluster{})
				restart()
				s.runFor(10 * time.Second)
				if s.observeNodes(); err != nil || lostNumber <= takeoverNumber || !s.config.GetHistory().GetIsFenced() {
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
	runLocationScenario(t, func(s *simulation) {
		probe, err := s.waitForIdleLocation().Probe(context.Background())
		if err == nil {
			_, err = probe.TakeOver(context.Background(), 1, location.RestoredCluster{})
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
		if s.observeNodes(); err != nil || !s.config.GetHistory().GetIsFenced() || s.config.GetVersion() < fencedVersion+2 {
			s.failf("the history is %v with error %v, expected a reclaim and another fencing", s.config.GetHistory(), err)
		}
		s.hasLocation = false
	}, func(p *parameters) { p.localRetention = time.Hour })
}
