package admission

import (
	"testing"
	"time"
)

func TestLoadShedderAdmitsWhatTheNodeCanDo(t *testing.T) {
	const capacityPerMillisecond = 50
	backlog, now := 0, time.Unix(1, 0)
	var load tokenLoad
	shedder := &loadShedder{coreCount: 2, measureWait: func() time.Duration {
		return time.Duration(backlog) * time.Millisecond / capacityPerMillisecond
	}}
	// offer runs the node for some seconds, and returns the admitted rate and the largest backlog.
	offer := func(batchSize, seconds int) (admittedPerMillisecond float64, maxBacklog int) {
		admittedCount := 0
		for range seconds * 1000 {
			now, backlog = now.Add(time.Millisecond), max(0, backlog-capacityPerMillisecond)
			if shedder.admit(now, &load, batchSize) {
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

func TestShortSaturationRefusesNoModerateLoad(t *testing.T) {
	var load tokenLoad
	shedder := &loadShedder{coreCount: 4, measureWait: func() time.Duration { return 10 * saturatedWait }}
	for millisecond := range 10_000 {
		// The node takes 30,000 operations a second, and a second's worth of resends.
		count := map[bool]int{false: 30, true: 30_000}[millisecond == 500]
		if !shedder.admit(testStart.Add(time.Duration(millisecond)*time.Millisecond), &load, count) {
			if millisecond < 2000 {
				t.Errorf("operations are refused after %d ms", millisecond)
			}
			return
		}
	}
	t.Error("a lasting saturation refuses nothing")
}

func TestOneStalledWindowDoesNotCutTheLimitToItsMinimum(t *testing.T) {
	var load tokenLoad
	wait := time.Duration(0)
	shedder := &loadShedder{coreCount: 1, measureWait: func() time.Duration { return wait }}
	for millisecond := range 3001 {
		shedder.admit(testStart.Add(time.Duration(millisecond)*time.Millisecond), &load, 100)
	}
	wait = saturatedWait
	if shedder.advanceWindow(testStart.Add(3100 * time.Millisecond)); shedder.rateLimit < 70_000 {
		t.Errorf("the limit is %.0f operations a second, expected most of the 100,000 before the stall", shedder.rateLimit)
	}
}

func TestWaitMeterReportsTheProbesOfEachWindow(t *testing.T) {
	var meter waitMeter
	meter.probeSum.Store(int64(4 * time.Hour))
	meter.probeCount.Store(2)
	if first, second := meter.measureWait(), meter.measureWait(); first != time.Hour || second >= time.Hour {
		t.Errorf("the waits are %s and %s, expected half of the mean probe only in the first", first, second)
	}
	go meter.runProbes(t.Context())
	for meter.probeCount.Load() == 0 {
		time.Sleep(probeInterval)
	}
}
