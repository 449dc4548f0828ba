package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/version"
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
		s.observeNodes()
		if !isReached(s.config.GetHistory()) {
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

func TestIdleClusterExpiresNothingThatTheLocationHasLost(t *testing.T) {
	t.Parallel()
	for name, prefix := range map[string]string{"all objects": "", "chunks": "blocks/", "snapshots": "snapshots/"} {
		t.Run(name, func(t *testing.T) {
			const retention = 20 * time.Second
			runLocationScenario(t, func(s *simulation) {
				s.runFor(retention/2 - s.Now())
				s.areClientsStopped = true
				// A snapshot that followed the loss would replace the lost one.
				s.waitForHistory("a snapshot of the last block", func(history *wire.HistoryConfig) bool {
					return history.GetSnapshot().GetHeight() == uint64(s.observeNodes())
				})
				s.runFor(3 * time.Second) // The manifest that names it follows.
				undo := s.deleteObjects(prefix)
				s.runFor(500 * time.Millisecond) // A proposal may be in flight.
				coldHeight := s.getColdHeight()
				s.runFor(retention)
				if s.getColdHeight() != coldHeight || uint64(coldHeight) == s.config.GetHistory().GetSnapshot().GetHeight() {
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
		s.runFor(5 * time.Second)
		if s.coverage[message] < previousCount+len(s.nodes) {
			s.failf("%d nodes have reported %d failures, expected one each", len(s.nodes), s.coverage[message]-previousCount)
		}
	})
}

// truncateNewestManifest damages that manifest, as a power failure can.
func (s *simulation) truncateNewestManifest() {
	names := s.listManifestNames()
	_ = s.location.WriteObject(context.Background(), names[len(names)-1], nil) // Without hooks, no request fails.
}

func TestRestartedClusterUploadsPastADamagedManifest(t *testing.T) {
	t.Parallel()
	runLocationScenario(t, func(s *simulation) {
		damaged := s.waitForIdleLocation()
		s.truncateNewestManifest()
		s.crash(s.nodes...)()
		s.runFor(15 * time.Second)
		if s.openLocation().Number <= damaged.Number || s.openLocation().Height < damaged.Height {
			s.failf("manifest %d of height %d has no successor", damaged.Number, damaged.Height)
		}
	}, func(p *parameters) { p.localRetention = time.Hour })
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
				if head := s.waitForIdleLocation(); isProbed { // Only version 4 has probes.
					if _, err := head.Probe(context.Background()); err != nil {
						s.failf("probe: %v", err)
					}
				}
				s.runFor(5 * time.Second) // Every node reads the newest manifest.
				damaged := s.openLocation()
				s.truncateNewestManifest()
				s.runFor(5 * time.Second)
				head := s.openLocation()
				s.observeNodes()
				if head.Number <= damaged.Number || head.ChainHash != damaged.ChainHash || s.config.GetHistory().GetIsFenced() {
					s.failf("the history is %v at manifest %d, expected no fencing and a successor of manifest %d with its blocks",
						s.config.GetHistory(), head.Number, damaged.Number)
				}
			}, func(p *parameters) {
				p.localRetention = time.Hour
				if isProbed {
					p.activeVersion = version.V4
				}
			})
		})
	}
}
