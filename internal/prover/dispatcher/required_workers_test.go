package dispatcher

import (
	"math"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
)

func TestRequiredWorkersFollowTheLoadAndNotThePool(t *testing.T) {
	t.Parallel()
	const shardCount = 8
	expected := shardCount * proofTime.Seconds() / blockInterval.Seconds()
	for _, workerCount := range []int{1, 32} {
		c := newTestCluster(t, clusterOptions{shardCount: shardCount, proverCount: 2, workerCount: workerCount})
		gauge := c.dispatchers[0].metrics.requiredWorkers
		c.runLoad(4 * blockRateWindow)
		if actual := testutil.ToFloat64(gauge); math.Abs(actual-expected) > expected/10 {
			t.Errorf("with %d workers on each prover, %.2f are required, expected %.2f", workerCount, actual, expected)
		}
		c.RunFor(4 * blockRateWindow)
		if actual := testutil.ToFloat64(gauge); actual > expected/10 {
			t.Errorf("without load, %.2f workers are required, expected about 0", actual)
		}
	}
}
