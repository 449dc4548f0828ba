package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// The heartbeat timeout of a healthy cluster is between these two. Followers cannot tell a longer stall from a failure.
const toleratedStall, shortStall = 50 * time.Millisecond, 200 * time.Millisecond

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

func TestKnownBugShortStallDuringADrainDropsNothing(t *testing.T) {
	t.Parallel()
	stallDuringDrain := func(duration time.Duration) error {
		s := startScenario(t)
		// This node leads shard 1, and shard 0 keeps a majority without it.
		s.nodes[1].node.Drain(func() {})
		if last := s.stallLeaderWithOpenBlock(duration); last.Status != receipt.StatusFinal {
			return fmt.Errorf("after a stall of %s, an accepted transfer is %s, expected final", duration, last.Status)
		}
		return nil
	}
	if err := stallDuringDrain(toleratedStall); err != nil {
		t.Error(err)
	}
	knownbug.ExpectFailure(t, "an accepted transfer is dropped", stallDuringDrain(shortStall))
}

func TestKnownBugShortStallCausesNoElection(t *testing.T) {
	t.Parallel()
	stall := func(duration time.Duration) error {
		s := startScenario(t)
		before := s.getEpoch(0)
		s.stallLeaderWithOpenBlock(duration)
		if after := s.getEpoch(0); after != before {
			return fmt.Errorf("after a stall of %s, the epoch is %d, expected %d", duration, after, before)
		}
		return nil
	}
	if err := stall(toleratedStall); err != nil {
		t.Error(err)
	}
	knownbug.ExpectFailure(t, "the epoch is", stall(shortStall))
}
