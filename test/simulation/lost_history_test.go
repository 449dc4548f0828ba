package simulation

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/tools/backup"
)

// startArchivedScenario returns a cluster whose first payments have expired, although they are newer than the retention.
func startArchivedScenario(t *testing.T) *scenario {
	s := startScenario(t, func(p *parameters) {
		p.hasLocation, p.localRetention, p.shardTuning.Store.SegmentBytes = true, time.Hour, 100
	})
	s.payWithReferences(3)
	s.expireAllBlocks()
	return s
}

func (s *scenario) expireAllBlocks() {
	height := s.observeNodes()
	s.requestExpiry(uint64(height))
	s.waitForColdHeight(height)
	s.runFor(3 * time.Second)
}

// loseChunk deletes the chunk that has height, and waits until the cluster has switched to the repair that records its loss.
func (s *scenario) loseChunk(height block.Height) {
	for chunk, err := range s.openLocation().ListChunks(s.t.Context(), height, height) {
		if err != nil {
			s.t.Fatal(err)
		}
		s.location.DeleteObject(chunk.Name)
	}
	if _, err := backup.Repair(s.t.Context(), backup.Options{Objects: s.location, Progress: func(string, block.Height, block.Height) {}}); err != nil {
		s.t.Fatal(err)
	}
	s.waitForHistory("a lost range", func(history *wire.HistoryConfig) bool { return len(history.GetLostRanges()) > 0 })
	s.crash(s.nodes...)() // That empties their caches.
	s.requireRecovery()
}

func TestSnapshotFollowsALostChunk(t *testing.T) {
	t.Parallel()
	s := startArchivedScenario(t)
	s.payWithReferences(1)
	height := s.observeNodes()
	s.payWithReferences(1)
	s.loseChunk(height)
	s.waitUntilResolved(func() string {
		if err := s.openLocation().CheckRestorable(t.Context()); err != nil {
			return err.Error()
		}
		return ""
	})
}

func TestRequestedExpiryPassesLostHistory(t *testing.T) {
	t.Parallel()
	s := startArchivedScenario(t)
	s.loseChunk(1)
	s.payWithReferences(1)
	s.expireAllBlocks()
}

func TestEmptyShardIsRebuiltFromASnapshotAboveLostHistory(t *testing.T) {
	t.Parallel()
	s := startArchivedScenario(t)
	s.loseChunk(1)
	lookups := s.payWithReferences(1)
	replicas, restart := s.crashUploadedShard()
	s.deleteStores(replicas)
	restart()
	s.requireRecovery()
	if s.failure == nil {
		s.requireFinalLookups(lookups)
	}
}

func TestEmptyShardReportsAnUnreadableLocation(t *testing.T) {
	t.Parallel()
	s := startArchivedScenario(t)
	replicas, restart := s.crashUploadedShard()
	s.deleteStores(replicas)
	undo := s.setLocationFaults(locationFaults{isDown: true}, replicas...)
	restart()
	s.runFor(10 * time.Second)
	s.requireProblem("block 1, nor has the history location")
	undo()
	s.requireRecovery()
}
