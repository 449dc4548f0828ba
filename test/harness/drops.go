package harness

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/test/history"
)

// maxTimeoutDistance is the longest time between a heartbeat timeout and a deposal that it can have caused. A leader that
// was stalled logs its deposal only when it runs again.
const maxTimeoutDistance = 5 * time.Second

var timeoutPattern = regexp.MustCompile(`(?m)^time=(\S+) .*msg="a peer's heartbeats timed out"`)

// RequireNoDrops fails the test if a planned change has dropped an accepted operation.
//
// A busy test machine can stall a process for longer than the heartbeat timeout. That is a fault which the test did not inject,
// so the drops of an epoch are only logged if its leader was still running, and was deposed at the time of such a timeout.
// A leader that resigns or exits must drop nothing. In test/simulation, TestDrainDropsNothing has no stall and no exception, and
// TestStallDuringADrainDropsNothing has stalls below the limit of a second.
func (c *Cluster) RequireNoDrops(t testing.TB, droppedCounts map[history.ShardEpoch]int) {
	t.Helper()
	logs := c.readLogs()
	for epoch, count := range droppedCounts {
		if isDeposedAfterTimeout(logs, epoch) {
			t.Logf("%d acceptances of %+v were dropped after a heartbeat timeout deposed its leader", count, epoch)
		} else {
			t.Errorf("%d acceptances of %+v were dropped, expected 0", count, epoch)
		}
	}
}

func isDeposedAfterTimeout(logs string, epoch history.ShardEpoch) bool {
	deposalPattern := regexp.MustCompile(fmt.Sprintf(`(?m)^time=(\S+) .*msg="deposed without a handover" shard=%d epoch=%d `, epoch.Shard, epoch.Epoch))
	deposalTimes := listLogTimes(logs, deposalPattern)
	return len(deposalTimes) > 0 && slices.ContainsFunc(listLogTimes(logs, timeoutPattern), func(timeoutTime time.Time) bool {
		return deposalTimes[0].Sub(timeoutTime).Abs() <= maxTimeoutDistance
	})
}

// listLogTimes parses the first group of each match of pattern.
func listLogTimes(logs string, pattern *regexp.Regexp) (times []time.Time) {
	for _, match := range pattern.FindAllStringSubmatch(logs, -1) {
		if parsed, err := time.Parse(time.RFC3339, match[1]); err == nil {
			times = append(times, parsed)
		}
	}
	return times
}
