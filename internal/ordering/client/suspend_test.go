package client

import (
	"testing"
	"time"
)

func TestStaleHeartbeatsDoNotEndTheLagOfASuspend(t *testing.T) {
	tracker, now := suspendTracker{readSuspendedTime: func() time.Duration { return time.Minute }}, time.Unix(1, 0)
	for _, step := range []struct{ elapsed, correction, expectedLag time.Duration }{
		{0, -time.Second, time.Minute}, {time.Second, 20 * time.Second, 40 * time.Second}, {10 * time.Second, 0, 0},
	} {
		tracker.observeHeartbeat(now.Add(step.elapsed), step.correction)
		if tracker.getLag() != step.expectedLag {
			t.Errorf("the lag is %v after %v, expected %v", tracker.getLag(), step.elapsed, step.expectedLag)
		}
	}
}
