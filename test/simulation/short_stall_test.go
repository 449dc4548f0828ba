package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// The heartbeat timeout of a healthy cluster is between the first two. The third is tolerated only after others, or in a planned change.
const toleratedStall, shortStall, longStall = 50 * time.Millisecond, 200 * time.Millisecond, 900 * time.Millisecond

// stallLeaderWithOpenBlock pauses shard 0's leader just after it has accepted a transfer, and returns that transfer's last receipt.
func (s *scenario) stallLeaderWithOpenBlock(duration time.Duration) receipt.Update {
	// An idle shard seals its first operation at once, so the second one stays in the open block.
	s.startSubmission(receipt.WaitOutcome, s.newTransfer(2, 4))
	s.runFor(20 * time.Millisecond)
	updates := s.startSubmission(receipt.WaitOutcome, s.newTransfer(2, 4))
	s.runUntil(time.Second, func() bool { return updates[0].Status.IsPending() })
	resume := s.pause(s.nodes[0])
	s.runFor(duration)
	resume()
	s.runUntil(time.Minute, func() bool { return updates[0].Last })
	return updates[0]
}

func (s *scenario) getEpoch(shard block.ShardID) block.Epoch {
	return s.nodes[2].node.Ordering().View().Shards[shard].Epoch
}

func TestStallDuringADrainDropsNothing(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{toleratedStall, shortStall, longStall} {
		s := startScenario(t)
		// This node leads shard 1, and shard 0 keeps a majority without it.
		s.nodes[1].node.Drain(func() {})
		if last := s.stallLeaderWithOpenBlock(duration); last.Status != receipt.StatusFinal {
			t.Errorf("after a stall of %s, an accepted transfer is %s, expected final", duration, last.Status)
		}
	}
}

func TestShortStallCausesNoElection(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{toleratedStall, shortStall} {
		s := startScenario(t)
		before := s.getEpoch(0)
		s.stallLeaderWithOpenBlock(duration)
		if after := s.getEpoch(0); after != before {
			t.Errorf("after a stall of %s, the epoch is %d, expected %d", duration, after, before)
		}
	}
}

func TestStoppingLeaderWaitsForAStalledSuccessor(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	resume := s.pause(s.nodes[1:]...)
	s.runFor(shortStall)
	isDrained := false
	s.nodes[0].node.Drain(func() { isDrained = true })
	s.runFor(longStall - shortStall)
	if isDrained {
		t.Fatal("the node may exit while it leads a shard, expected it to wait for its followers")
	}
	resume()
	s.runUntil(time.Minute, func() bool { return isDrained })
	if epoch := s.getEpoch(0); epoch != 2 {
		t.Errorf("the epoch after the drain is %d, expected 2", epoch)
	}
}

// Nothing tells the first long stall of a healthy cluster from a process that hangs for good.
func TestKnownBugFirstLongStallCausesNoElection(t *testing.T) {
	t.Parallel()
	stallLeader := func(durations ...time.Duration) error {
		s := startScenario(t)
		before := s.getEpoch(0)
		for _, duration := range durations {
			s.stallLeaderWithOpenBlock(duration)
			s.runFor(2 * time.Second)
		}
		if after := s.getEpoch(0); after != before {
			return fmt.Errorf("after stalls of %v, the epoch is %d, expected %d", durations, after, before)
		}
		return nil
	}
	if err := stallLeader(shortStall, 2*shortStall, longStall); err != nil {
		t.Error(err)
	}
	knownbug.ExpectFailure(t, "the epoch is", stallLeader(longStall))
}
