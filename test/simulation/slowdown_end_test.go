package simulation

import (
	"slices"
	"testing"
	"time"
)

// An idle process has few samples, so without an expiry they would lengthen the timeouts of a much later failover.
func TestIdleClusterForgetsASlowdownThatHasEnded(t *testing.T) {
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
