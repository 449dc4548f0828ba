package gateway

import (
	"testing"
	"time"
)

func TestLoadShedderAdmitsWhatTheNodeCanDo(t *testing.T) {
	const capacityPerMillisecond = 50
	backlog, now := 0, time.Unix(1, 0)
	shedder := &loadShedder{coreCount: 2, measureWait: func() time.Duration {
		return time.Duration(backlog) * time.Millisecond / capacityPerMillisecond
	}}
	// offer runs the node for some seconds, and returns the admitted rate and the largest backlog.
	offer := func(batchSize, seconds int) (admittedPerMillisecond float64, maxBacklog int) {
		admittedCount := 0
		for range seconds * 1000 {
			now, backlog = now.Add(time.Millisecond), max(0, backlog-capacityPerMillisecond)
			if shedder.admit(now, batchSize) {
				admittedCount, backlog = admittedCount+batchSize, backlog+batchSize
			}
			maxBacklog = max(maxBacklog, backlog)
		}
		return float64(admittedCount) / float64(seconds*1000), maxBacklog
	}

	offer(30, 2)
	backlog = 200 * capacityPerMillisecond
	if rate, _ := offer(30, 5); rate != 30 {
		t.Errorf("a stall of 200 ms cut the admitted rate from 30 to %v", rate)
	}
	offer(3*capacityPerMillisecond, 10)
	if rate, maxBacklog := offer(3*capacityPerMillisecond, 20); rate < 0.9*capacityPerMillisecond || maxBacklog > 200*capacityPerMillisecond {
		t.Errorf("under overload the admitted rate is %v of %d, and the backlog reaches %d", rate, capacityPerMillisecond, maxBacklog)
	}
	offer(30, 1)
	if rate, _ := offer(45, 5); rate != 45 {
		t.Errorf("after the overload the admitted rate is %v, expected 45", rate)
	}
}
