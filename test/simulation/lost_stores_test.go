package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/node"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

const snapshotInstallationMessage = "installing the history location's snapshot"

// crashUploadedShard kills every replica of shard 0 at a moment at which the location has all its blocks.
func (s *simulation) crashUploadedShard() (replicas []*machine, restart func()) {
	defer s.pause(s.provers...)()
	s.runFor(time.Second)
	s.waitUntilResolved(func() string {
		if height, uploadedHeight := s.observeNodes(), s.openLocation().Height; uploadedHeight < height {
			return fmt.Sprintf("the location has height %d, expected %d", uploadedHeight, height)
		}
		return ""
	})
	replicas = s.listReplicas(0)
	return replicas, s.crash(replicas...)
}

func (s *simulation) deleteStores(machines []*machine) {
	for _, m := range machines {
		fs := m.disk.Mount(s.NewProcess())
		if err := store.Remove(fs, node.GetShardDirectory(fs, dataDirectory, 0)); err != nil {
			s.failf("delete the store on %s: %v", m.name, err)
		}
	}
}

// findFirstChunk returns the name of the object with the first block of shard.
func (s *simulation) findFirstChunk(shard block.ShardID) (name string) {
	height := block.Height(1)
	for s.fetchMissingEntries(); s.entries[height] != nil && s.entries[height].Header.Shard != shard; {
		height++
	}
	for chunk, err := range s.openLocation().ListChunks(context.Background(), height, height) {
		name = chunk.Name
		if err != nil {
			s.failf("list the chunk of height %d: %v", height, err)
		}
	}
	return name
}

func TestShardWhoseStoresAreAllDeletedIsRebuiltFromTheLocation(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		retention       time.Duration
		repairGap       int
		expectsSnapshot bool
	}{
		"from its snapshot":                 {20 * time.Second, 4, true},
		"from its snapshot after an expiry": {time.Second, 4, true},
		"from the genesis if it is short":   {time.Hour, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runLossScenario(t, func(s *simulation) {
				if test.expectsSnapshot {
					s.waitForHistory("a snapshot", func(history *wire.HistoryConfig) bool {
						return history.GetSnapshot() != nil && history.GetSnapshot().GetShards()[0].GetNumber() > 20
					})
				}
				s.runFor(2 * time.Second)
				replicas, restart := s.crashUploadedShard()
				s.deleteStores(replicas)
				// The other shards pay while the location is down and this one waits for it.
				undo := s.setLocationFaults(locationFaults{isDown: true}, replicas...)
				restart()
				s.requireFinality(excludeMachines(s.nodes, replicas)[0], s.listShards()[1:])
				s.runFor(s.DrawDuration(0, 8*time.Second))
				undo()
				if test.expectsSnapshot {
					// A replay of so short a history would be faster than the snapshot.
					defer s.setLocationFaults(locationFaults{unreadableName: s.findFirstChunk(0)}, replicas...)()
				}
				s.requireRecovery()
				if count := s.coverage[snapshotInstallationMessage]; count > 0 && !test.expectsSnapshot {
					s.failf("%d snapshots were installed, expected none", count)
				}
			}, func(p *parameters) {
				p.hasLocation, p.localRetention, p.shardTuning.RepairGap = true, test.retention, test.repairGap
			})
		})
	}
}

func TestEmptyReplicaWaitsForPeersThatAreOnlyDown(t *testing.T) {
	t.Parallel()
	runLossScenario(t, func(s *simulation) {
		s.waitForHistory("a snapshot", func(history *wire.HistoryConfig) bool { return history.GetSnapshot() != nil })
		replicas, restart := s.crashUploadedShard()
		s.deleteStores(replicas[:1])
		defer s.crash(replicas[1:]...)()
		restart()
		s.runFor(10 * time.Second)
		s.observeNodes()
		if s.config.GetHistory().GetRequestedHeight() != 0 || s.coverage[snapshotInstallationMessage] > 0 {
			s.failf("the history is %v, expected no early expiry", s.config.GetHistory())
		}
	}, func(p *parameters) {
		p.hasLocation, p.localRetention, p.shardTuning.RepairGap = true, 20*time.Second, 1
	})
}

func TestShardWhoseNodesAreAllLostIsRebuiltOnOthers(t *testing.T) {
	t.Parallel()
	runLossScenario(t, func(s *simulation) {
		lost, _ := s.crashUploadedShard()
		s.recoverCluster(lost...)
		s.requireFinality(excludeMachines(s.nodes, lost)[0], s.listShards())
		s.replaceMachines(lost...)
	}, func(p *parameters) { p.hasLocation = true })
}

func TestRecoveryAfterTheLossOfEveryNode(t *testing.T) {
	t.Parallel()
	for _, lostOrdererCount := range []int{0, 3} {
		t.Run(fmt.Sprint("lostOrdererCount=", lostOrdererCount), func(t *testing.T) {
			t.Parallel()
			runLossScenario(t, func(s *simulation) {
				lost, _ := s.crashUploadedShard()
				s.runFor(time.Second)
				lost, s.hasOrdererLostData = append(lost, s.orderers[:lostOrdererCount]...), true
				s.startReplacements(lost...)
				s.recoverCluster(lost...)
				s.requireRecovery()
			}, func(p *parameters) { p.nodeCount, p.hasLocation = 3, true })
		})
	}
}
