package pacer

import (
	"testing"
	"time"
)

const testInterval, intervalPerCall = 4 * time.Millisecond, 200 * time.Microsecond

func TestCallersThatWaitForTheirAnswersAreNotDelayed(t *testing.T) {
	for _, callerCount := range []int{1, 2, 50} {
		p := Pacer{IntervalPerCall: intervalPerCall}
		now := time.Unix(1, 0)
		for batch := range 10 {
			for range callerCount {
				p.QueueCall()
			}
			if delay := p.GetDelay(now, testInterval); delay != 0 {
				t.Fatalf("batch %d of %d callers has the delay %v, expected 0", batch, callerCount, delay)
			}
			p.StartBatch(now)
			for range callerCount {
				p.FinishCall()
			}
		}
	}
}

func TestIndependentArrivalsReachTheInterval(t *testing.T) {
	const arrivalInterval, batchSteps, callCount = 25 * time.Microsecond, 8, 40_000
	p := Pacer{IntervalPerCall: intervalPerCall}
	var batchCount, queuedCount int
	var batchTime time.Time
	finishCounts := make(map[int]int)
	for step := range callCount {
		now := time.Unix(1, 0).Add(time.Duration(step) * arrivalInterval)
		for range finishCounts[step] {
			p.FinishCall()
		}
		p.QueueCall()
		queuedCount++
		if step > 0 && now.Sub(batchTime) > testInterval {
			t.Fatalf("no batch has started for %v, expected at most %v", now.Sub(batchTime), testInterval)
		}
		if p.GetDelay(now, testInterval) == 0 {
			p.StartBatch(now)
			finishCounts[step+batchSteps], queuedCount, batchCount, batchTime = queuedCount, 0, batchCount+1, now
		}
	}
	if limit := int(callCount*arrivalInterval/testInterval) * 5 / 4; batchCount > limit {
		t.Errorf("%d calls took %d batches, expected at most %d", callCount, batchCount, limit)
	}
}

func TestWaitForFewCallsIsShort(t *testing.T) {
	p := Pacer{IntervalPerCall: intervalPerCall}
	now := time.Unix(1, 0)
	p.QueueCall()
	p.QueueCall()
	p.StartBatch(now)
	p.FinishCall()
	p.FinishCall()
	p.QueueCall()
	if delay := p.GetDelay(now, testInterval); delay != 2*intervalPerCall {
		t.Errorf("the wait for a second call is %v, expected %v", delay, 2*intervalPerCall)
	}
}
