package admission

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/congestion"
)

// sharedQueue is a cluster in which reads and payments wait in one queue behind the gateway. It serves 40,000 elements a second
// of a node with 8 cores, which is below the guaranteed rates, and shows no delay above the targets of the shedders.
type sharedQueue struct {
	policy *Policy
	now    time.Time
	calls  []queuedCall
}

type queuedCall struct {
	meter     *congestion.Meter
	startTime time.Time
}

const sharedCallSize, forwardTarget, readTarget = 40, 600 * time.Millisecond, 450 * time.Millisecond

type sharedOutcome struct {
	paymentCallCount, readCallCount, refusedPaymentCallCount int
	maxLatency                                               time.Duration
}

func newSharedQueue(coreWait time.Duration) *sharedQueue {
	p := NewPolicy(testMemoryBytes, 8, Meter{func() time.Duration { return coreWait }, getNoWait})
	p.forwards, p.reads = congestion.NewMeter(testStart, forwardTarget), congestion.NewMeter(testStart, readTarget)
	return &sharedQueue{policy: p, now: testStart}
}

// offerLoad offers two calls of reads with each call of payments, at paymentRatio times the capacity for payments alone.
func (q *sharedQueue) offerLoad(duration time.Duration, paymentRatio float64) (result sharedOutcome) {
	p, dueCount := q.policy, 0.
	startCall := func(meter *congestion.Meter) {
		meter.StartRequest(q.now, sharedCallSize)
		q.calls = append(q.calls, queuedCall{meter, q.now})
	}
	for range duration / time.Millisecond {
		q.now = q.now.Add(time.Millisecond)
		for dueCount += paymentRatio; dueCount >= 1; dueCount-- {
			for range 2 {
				if !p.ShouldShed(q.now, Token{}, ClassLookup, 0) {
					p.CountReadElements(q.now, Token{}, sharedCallSize-1)
					startCall(p.reads)
				}
			}
			if p.ShouldShed(q.now, Token{}, ClassPayment, 0) || p.AdmitOperations(q.now, Token{}, sharedCallSize, keepPrefix).Count == 0 {
				result.refusedPaymentCallCount++
			} else {
				startCall(p.forwards)
			}
		}
		if len(q.calls) == 0 {
			continue
		}
		served := q.calls[0]
		served.meter.FinishRequest(served.startTime, q.now, sharedCallSize)
		q.calls, result.maxLatency = q.calls[1:], max(result.maxLatency, q.now.Sub(served.startTime))
		if served.meter == p.forwards {
			result.paymentCallCount++
		} else {
			result.readCallCount++
		}
	}
	return result
}

const busyCoreWait = spareCoreWait + time.Microsecond

func TestQueueBehindTheGatewayShedsReadsAndThenPayments(t *testing.T) {
	for _, paymentRatio := range []float64{0.4, 0.67, 1.33, 4} {
		q := newSharedQueue(busyCoreWait)
		q.offerLoad(15*time.Second, paymentRatio)
		result := q.offerLoad(10*time.Second, paymentRatio)
		isComplete := paymentRatio > 1 && result.paymentCallCount > 9000 || result.refusedPaymentCallCount == 0
		if !isComplete || result.paymentCallCount+result.readCallCount < 9900 || result.maxLatency > 2*readTarget {
			t.Errorf("payments at %.2f times the capacity give %+v, expected 10,000 calls within %s, and payments first", paymentRatio, result, 2*readTarget)
		}
		q.offerLoad(2*time.Second, 0.2)
		if result := q.offerLoad(time.Second, 0.2); result.readCallCount < 395 || result.refusedPaymentCallCount > 0 || result.maxLatency > 5*time.Millisecond {
			t.Errorf("2 s after payments at %.2f times the capacity, a light load gives %+v, expected all at once", paymentRatio, result)
		}
	}
}

func TestLateRequestsShedNothingWhileCoresAreIdle(t *testing.T) {
	if result := newSharedQueue(0).offerLoad(10*time.Second, 2); result.refusedPaymentCallCount > 0 || result.readCallCount < 6600 {
		t.Errorf("the load gives %+v, expected no refusal", result)
	}
}

func TestOnlyALastingBacklogInTheSocketShedsReadsBelowTheirGuaranteedRate(t *testing.T) {
	p, now := NewPolicy(testMemoryBytes, 8, Meter{getNoWait, getNoWait}), testStart
	for _, step := range []struct {
		duration, queueDelay       time.Duration
		minShedCount, maxShedCount int
	}{
		{5 * time.Second, 200 * time.Millisecond, 0, 0},
		{900 * time.Millisecond, time.Second, 0, 0},
		{1100 * time.Millisecond, time.Second, 750, 850},
		{time.Second, 0, 0, 0},
		{time.Second, 300 * time.Millisecond, 750, 850},
	} {
		shedCount := 0
		for range step.duration / time.Millisecond {
			now = now.Add(time.Millisecond)
			if p.ShouldShed(now, Token{}, ClassLookup, step.queueDelay) {
				shedCount++
			}
		}
		if shedCount < step.minShedCount || shedCount > step.maxShedCount {
			t.Errorf("%d reads are shed in the step %+v", shedCount, step)
		}
	}
}
