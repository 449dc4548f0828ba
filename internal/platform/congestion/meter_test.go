package congestion

import (
	"testing"
	"time"
)

const (
	testTarget = 300 * time.Millisecond
	// testCapacity is in requests per millisecond.
	testCapacity = 10
)

// queueModel is a server with one queue, behind a caller that drops requests while the window is full.
type queueModel struct {
	meter *Meter
	now   time.Time
	queue []time.Time
}

type outcome struct {
	finishedCount, refusedCount int
	maxLatency                  time.Duration
}

func newQueueModel() *queueModel {
	start := time.Unix(1, 0)
	return &queueModel{meter: NewMeter(start, testTarget), now: start}
}

// offerLoad takes counts per millisecond. lostCount further requests go to a peer that never answers.
func (q *queueModel) offerLoad(duration time.Duration, offeredCount, lostCount, servedCount int) (result outcome) {
	for range duration / time.Millisecond {
		q.now = q.now.Add(time.Millisecond)
		for index := range offeredCount + lostCount {
			if q.meter.IsFull(q.now) {
				result.refusedCount++
			} else {
				q.meter.StartRequest(q.now, 1)
				if index >= lostCount {
					q.queue = append(q.queue, q.now)
				}
			}
		}
		for range min(servedCount, len(q.queue)) {
			q.meter.FinishRequest(q.queue[0], q.now, 1)
			result.finishedCount, result.maxLatency, q.queue = result.finishedCount+1, max(result.maxLatency, q.now.Sub(q.queue[0])), q.queue[1:]
		}
	}
	return result
}

func TestWindowKeepsTheCapacityAndBoundsTheLatency(t *testing.T) {
	for _, offeredCount := range []int{12, 20, 40} {
		q := newQueueModel()
		q.offerLoad(8*time.Second, offeredCount, 0, testCapacity)
		if result := q.offerLoad(20*time.Second, offeredCount, 0, testCapacity); result.finishedCount < 20_000*testCapacity || result.maxLatency > testTarget*11/10 {
			t.Errorf("%d offered per millisecond give %+v, expected the whole capacity within %s", offeredCount, result, testTarget)
		}
		if count := q.meter.CountPeriods(); count != 1 {
			t.Errorf("%d offered per millisecond give %d periods of congestion, expected 1", offeredCount, count)
		}
		q.offerLoad(time.Second, testCapacity/2, 0, testCapacity)
		if result := q.offerLoad(time.Second, testCapacity/2, 0, testCapacity); result.refusedCount > 0 || result.maxLatency > 0 {
			t.Errorf("a second after %d offered per millisecond, half the capacity gives %+v, expected no refusal and no wait", offeredCount, result)
		}
	}
}

func TestFailedPeerAndStallAreNoCongestion(t *testing.T) {
	q := newQueueModel()
	refusedCount := q.offerLoad(10*time.Second, 2, 2, testCapacity).refusedCount
	refusedCount += q.offerLoad(time.Second, 5, 0, 0).refusedCount
	refusedCount += q.offerLoad(2*time.Second, 5, 0, testCapacity).refusedCount
	if refusedCount > 0 {
		t.Errorf("%d requests were refused, expected none", refusedCount)
	}
}

func TestRequestsToAFailedPeerDoNotProlongCongestion(t *testing.T) {
	q := newQueueModel()
	q.offerLoad(5*time.Second, 2*testCapacity, 0, testCapacity)
	q.offerLoad(holdTime+time.Second, 4, 4, testCapacity)
	if result := q.offerLoad(time.Second, 4, 4, testCapacity); result.refusedCount > 0 {
		t.Errorf("%d requests were refused, expected none", result.refusedCount)
	}
}
