package simulation

import (
	"slices"
	"testing"
	"time"
)

// An idle process has few samples, so without an expiry they would lengthen the timeouts of a much later failover.
func TestIdleClusterForgetsASlowdownThatHasEnded(t *testing.T) {
	t.Parallel()
	const maxStepDelay, maxFailoverTime = 100 * time.Millisecond, 2 * time.Second
	for name, current := range map[string]slowdown{"disks": {syncDelay: 2 * time.Second}, "links": {linkDelay: time.Second}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation, _, _ *machine) {
				s.setSlowdown(current)
				s.awaitPayments(s.submitPayments(5 * time.Second))
				s.setSlowdown(slowdown{})
				s.runFor(adaptationTime)
				for _, m := range s.nodes {
					if delay := time.Duration(m.node.Ordering().GetStepDelay()); delay > maxStepDelay {
						t.Errorf("%s has a step delay of %v, expected at most %v", m.name, delay, maxStepDelay)
					}
				}
				orderingLeader := s.findOrderingLeader()
				successor := s.orderers[slices.IndexFunc(s.orderers, func(m *machine) bool { return m != orderingLeader })]
				startTime, restart := s.Now(), s.crash(orderingLeader, successor)
				s.requireFinality(s.nodes[0], s.listShards())
				if elapsed := s.Now() - startTime; elapsed > maxFailoverTime {
					t.Errorf("the failover took %v, expected at most %v", elapsed, maxFailoverTime)
				}
				restart()
			})
		})
	}
}

// The fault suite cannot limit latency or know the cap in force, since its own machine may be slow.
func TestLatencyAndBacklogCapReturnAfterASlowdown(t *testing.T) {
	t.Parallel()
	const maxLatency, normalBacklogCap = 6 * time.Second, 26
	runSlowdownCases(t, func(t *testing.T, s *simulation, current slowdownCase) {
		s.requireRecovery()
		s.setSlowdown(current.slowdown)
		s.submitPayments(10 * time.Second)
		s.setSlowdown(slowdown{})
		s.requireRecovery()
		if result := s.awaitPayments(s.submitPayments(3 * time.Second)); len(result.failureCounts) > 0 || result.maxLatency > maxLatency {
			t.Errorf("the payments ended with %+v, expected each to be ordered within %v", result, maxLatency)
		}
		s.runFor(adaptationTime)
		initial, resume := s.nodes[0].node.Ordering().View(), s.pause(s.provers...)
		defer resume()
		var epochCount uint64
		measureBacklogs := func() []uint32 {
			s.submitPayments(15 * time.Second)
			blockCounts := make([]uint32, s.shardCount)
			for _, report := range s.collectReports() {
				blockCounts[report.GetShard()] += report.GetUnorderedBlocks()
				start, preferred := initial.Shards[report.GetShard()], initial.Config.GetPlacements()[report.GetShard()].GetReplicas()[0]
				newCount := report.GetEpoch() - uint64(start.Epoch)
				if newCount == 1 && start.Leader != preferred && s.nodes[0].node.Ordering().View().Shards[report.GetShard()].Leader == preferred {
					continue // The shard has returned to the replica that lost it during the slowdown.
				}
				epochCount = max(epochCount, newCount)
			}
			return blockCounts
		}
		if first, second := measureBacklogs(), measureBacklogs(); !slices.Equal(first, second) || slices.Min(first) == 0 || slices.Max(first) > normalBacklogCap {
			t.Errorf("the backlogs are %v and then %v blocks, expected constant ones of 1 to %d", first, second, normalBacklogCap)
		}
		if epochCount > 0 {
			t.Errorf("a shard without provers began %d epochs, expected 0", epochCount)
		}
	})
}
