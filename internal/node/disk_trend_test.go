package node

import (
	"testing"
	"time"
)

func TestDiskTrendFollowsTheLastHour(t *testing.T) {
	var trend diskTrend
	now, freeBytes := time.Unix(0, 0), uint64(1<<40)
	for _, expected := range []int64{5000, 100, -100} {
		for range 2 * 3600 {
			now, freeBytes = now.Add(time.Second), freeBytes-uint64(expected)
			trend.add(now, freeBytes)
		}
		if free, rate := trend.get(); free != freeBytes || rate != float64(max(expected, 0)) || len(trend.samples) > maxTrendSamples+1 {
			t.Errorf("%d samples give %d free bytes and a rate of %g, expected %d and %d", len(trend.samples), free, rate, freeBytes, expected)
		}
	}
}
