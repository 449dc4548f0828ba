package callserver

import (
	"testing"
	"time"
)

func TestOnlyABusyLoopWithManyCallersIsPaced(t *testing.T) {
	for _, test := range []struct {
		name                                 string
		callRate, connectionCount, openCount int
		expected                             time.Duration
	}{
		{"one sequential caller", 10_000, 1, 1, 0},
		{"a few sequential callers", 50_000, 16, 16, 0},
		{"idle streams", 100, 10, 1000, 0},
		{"many connections", 5000, 100, 5, time.Millisecond},
		{"payments", 5000, 1, 2000, 2 * time.Millisecond},
	} {
		now, windowNumbers := time.Unix(1, 0), make([]uint32, test.connectionCount)
		var p pacer
		p.advanceWindow(now)
		for index := range test.callRate / int(time.Second/pacingWindow) {
			p.countCall(&windowNumbers[index%len(windowNumbers)])
		}
		p.openCallCount = test.openCount
		p.advanceWindow(now.Add(pacingWindow))
		requireEqual(t, "the interval for "+test.name, p.interval, test.expected)
		p.advanceWindow(now.Add(2 * pacingWindow))
		requireEqual(t, "the interval after "+test.name, p.interval, 0)
	}
}
