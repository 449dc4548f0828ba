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

// modelLoop reads one connection, whose input takes utilization times as long to process as to arrive.
type modelLoop struct {
	meter queueMeter
	// readTime is the arrival of the newest input that the loop has read.
	now, readTime, backlogStart time.Time
}

// runPasses reports whether the queue was ever standing. The host stops the loop for stallTime in each stallInterval.
func (l *modelLoop) runPasses(duration time.Duration, utilization float64, stallTime, stallInterval time.Duration) (wasStanding bool) {
	// A read takes the input of up to maxReadSpan.
	const maxReadSpan, passInterval = 20 * time.Millisecond, 2 * time.Millisecond
	nextStallTime := l.now.Add(stallInterval)
	for end := l.now.Add(duration); l.now.Before(end); {
		startTime, span := l.now, min(l.now.Sub(l.readTime), maxReadSpan)
		l.meter.startPass(startTime, 1)
		l.meter.observeRead(startTime, &l.backlogStart, span == maxReadSpan)
		wasStanding = wasStanding || l.meter.detector.IsStanding()
		l.readTime, l.now = l.readTime.Add(span), l.now.Add(time.Duration(utilization*float64(span)))
		if !l.now.Before(nextStallTime) {
			l.now, nextStallTime = l.now.Add(stallTime), nextStallTime.Add(stallInterval)
		}
		l.meter.finishPass(startTime, l.now)
		l.now = l.now.Add(max(passInterval-l.now.Sub(startTime), 0))
	}
	return wasStanding
}

func newModelLoop() *modelLoop { return &modelLoop{now: time.Unix(1, 0), readTime: time.Unix(1, 0)} }

func TestLoopWithIdleTimeHasNoStandingQueueAfterStalls(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		utilization              float64
		stallTime, stallInterval time.Duration
	}{{0.5, 15 * ms, 60 * ms}, {0.4, 30 * ms, 100 * ms}, {0.3, 100 * ms, 250 * ms}, {0.7, 200 * ms, 2000 * ms}, {0.25, 2000 * ms, 10_000 * ms}} {
		if newModelLoop().runPasses(time.Minute, test.utilization, test.stallTime, test.stallInterval) {
			t.Errorf("%+v has a standing queue", test)
		}
	}
}

func TestGrowingQueueStandsUntilItHasEmptied(t *testing.T) {
	l := newModelLoop()
	if !l.runPasses(time.Second, 1.5, 0, time.Hour) {
		t.Error("a queue that has grown for a second is not standing")
	}
	l.runPasses(time.Second, 0.5, 0, time.Hour)
	if l.runPasses(10*time.Second, 0.5, 100*time.Millisecond, time.Second) {
		t.Error("stalls after the overload cause a standing queue")
	}
}
