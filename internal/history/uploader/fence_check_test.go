package uploader

import (
	"testing"
	"time"
)

func TestFenceCheckNeedsAReadSinceTheStartOrPause(t *testing.T) {
	var check fenceCheck
	getTime := func(seconds float64) time.Time { return time.Unix(0, int64(seconds*1e9)) }
	for _, step := range []struct {
		now, readTime float64
		isPending     bool
	}{{1, 0, true}, {1.1, 0, true}, {1.2, 1, false}, {3, 1, false}, {10, 3, true}, {11, 3, true}, {12, 3, false}} {
		if check.update(getTime(step.now), getTime(step.readTime)); check.isPending != step.isPending {
			t.Errorf("isPending is %t at step %+v", check.isPending, step)
		}
	}
}
