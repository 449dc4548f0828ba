package peers

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/test/knownbug"
)

// Each latency is a minimum, so a sample that completes between two stalls hides them. See journal/starved-node.md.
func TestKnownBugNodeWithAThirdOfItsCPUTimeIsSlow(t *testing.T) {
	const (
		stallTime, runTime = 200 * time.Millisecond, 100 * time.Millisecond
		// meanDelay is the mean wait of a task that becomes runnable at a uniformly random time.
		meanDelay  = stallTime / 2 * 2 / 3
		cycleCount = 100
	)
	// checkSlowness samples the condition of node "a" after each call of runCycle.
	checkSlowness := func(runCycle func(*testCluster, *testNode)) error {
		c, slowCount := startCluster(), 0
		node := c.nodes["a"]
		for range cycleCount {
			runCycle(c, node)
			if node.GetCondition().IsSlow {
				slowCount++
			}
		}
		if slowCount <= cycleCount/2 {
			return fmt.Errorf("the node is slow in %d of %d cycles and reports a latency of %v, expected it to be slow in most at a mean delay of %v",
				slowCount, cycleCount, node.GetCondition().Latency, meanDelay)
		}
		return nil
	}
	delayEveryProbe := func(c *testCluster, node *testNode) {
		node.chainDelay = meanDelay
		c.RunFor(stallTime + runTime)
	}
	stallProcess := func(c *testCluster, node *testNode) {
		node.process.Pause()
		c.RunFor(stallTime)
		node.process.Resume()
		c.RunFor(runTime)
	}
	if err := checkSlowness(delayEveryProbe); err != nil {
		t.Errorf("with a constant delay: %v", err)
	}
	knownbug.ExpectFailure(t, "the node is slow in 0 of", checkSlowness(stallProcess))
}
