package callserver

import (
	"testing"
	"time"
)

func TestQueueDelayCountsFromTheLastEmptySocket(t *testing.T) {
	const ms = time.Millisecond
	var meter queueMeter
	var backlogStart time.Time
	now := time.Unix(1, 0)
	for _, pass := range []struct {
		name            string
		idleTime        time.Duration
		eventCount      int
		hasFilledBuffer bool
		expected        time.Duration
	}{
		{"first pass", time.Hour, 1, false, 0},
		{"input during the previous pass", 0, 1, true, 10 * ms},
		{"backlog of the connection", 0, 1, true, 20 * ms},
		{"end of that backlog", 0, 1, false, 30 * ms},
		{"idle time", time.Hour, maxEvents, false, 10 * ms},
		{"sockets that the previous poll left out", 0, 1, false, 20 * ms},
		{"complete poll", 0, 1, false, 10 * ms},
	} {
		now = now.Add(meter.passDuration + pass.idleTime)
		meter.startPass(now, pass.eventCount)
		meter.observeRead(now, &backlogStart, pass.hasFilledBuffer)
		meter.passDuration = 10 * ms
		if meter.delay != pass.expected {
			t.Errorf("%s: the delay is %s, expected %s", pass.name, meter.delay, pass.expected)
		}
	}
}
