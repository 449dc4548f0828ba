package peers

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/cpumeter"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// Beside peers without a history of contention, the start of a burst looks like a lasting shortage. See journal/starvation.md.
func TestKnownBugSingleBurstOfContentionStarvesNoNode(t *testing.T) {
	contend := func(duration time.Duration) error {
		c := startCluster()
		node := c.nodes["a"]
		healthy := node.usage
		node.usage = cpumeter.Usage{UsedCores: 0.25, DeniedCores: 0.75}
		c.AfterFunc(duration, func() { node.usage = healthy })
		if c.RunUntil(5*time.Second, c.hasStarvedNode) {
			return fmt.Errorf("the node is starved after a burst of %v, expected it to keep its shards", duration)
		}
		return nil
	}
	if err := contend(200 * time.Millisecond); err != nil {
		t.Error(err)
	}
	knownbug.ExpectFailure(t, "the node is starved after a burst", contend(time.Second))
}
