package main

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestTimeoutGrowsOnlyAfterASlowAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var timeouts []time.Duration
		method := withGrowingTimeout(firstRevocationTimeout, func(_ adminService, ctx context.Context, duration *time.Duration) (*struct{}, error) {
			deadline, _ := ctx.Deadline()
			timeouts = append(timeouts, time.Until(deadline))
			time.Sleep(*duration)
			return nil, ctx.Err()
		})
		for _, duration := range []time.Duration{time.Second, 4 * time.Second, 9 * time.Second, 0} {
			if _, err := method(nil, t.Context(), &duration); err != nil {
				t.Fatal(err)
			}
		}
		if expected := []time.Duration{5 * time.Second, 5 * time.Second, 10 * time.Second, 20 * time.Second}; !slices.Equal(timeouts, expected) {
			t.Errorf("the timeouts are %v, expected %v", timeouts, expected)
		}
	})
}
