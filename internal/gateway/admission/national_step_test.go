package admission

import (
	"fmt"
	"testing"
	"time"
)

// nationalStep is one node's part of a step from 100,000 to 1,000,000 payments a second, with two reads for each. A tenth of the
// elements come singly, and the others in calls of 50.
type nationalStep struct {
	rampTime time.Duration
	// nodeCountAt returns the number of nodes that share the load, of which this one gets unevenFactor times the mean.
	nodeCountAt  func(time.Duration) int
	unevenFactor float64
	// coreWait and queueDelay are those of a node that is busy but keeps up.
	coreWait, queueDelay time.Duration
}

func (s nationalStep) offerLoad() error {
	const stepTime, callSize = 10 * time.Second, 50
	// Each payment stays open for this long, as it does at the loss of a region.
	const openTime = 2 * time.Second
	var elapsed time.Duration
	getWaitAfterStep := func(wait time.Duration) func() time.Duration {
		return func() time.Duration { return map[bool]time.Duration{true: wait}[elapsed >= stepTime] }
	}
	p := NewPolicy(4<<30, 8, Meter{getWaitAfterStep(s.coreWait), getWaitAfterStep(5 * spareProverWait)})
	payer, dueCalls := p.getAccount(""), map[int]float64{}
	for ; elapsed < 3*stepTime; elapsed += time.Millisecond {
		now, queueDelay := testStart.Add(elapsed), getWaitAfterStep(s.queueDelay)()
		progress := min(max(float64(elapsed-stepTime)/float64(s.rampTime), 0), 1)
		paymentsPerMillisecond := s.unevenFactor * (100 + 900*progress) / float64(s.nodeCountAt(elapsed))
		p.AdmitOperations(now, Token{Name: "other"}, 1, keepPrefix)
		dueCalls[1] += 0.1 * paymentsPerMillisecond
		dueCalls[callSize] += 0.9 * paymentsPerMillisecond / callSize
		for _, size := range []int{1, callSize} {
			fixedBytes := map[int]int64{1: inlineCallBytes, callSize: callBytes}[size]
			for ; dueCalls[size] >= 1; dueCalls[size]-- {
				if p.ShouldShed(now, Token{}, ClassPayment, queueDelay) {
					return fmt.Errorf("a call of %d payments is shed at %s", size, elapsed)
				}
				if decision := p.AdmitOperations(now, Token{}, size, keepPrefix); decision.Count < size {
					return fmt.Errorf("%d payments are refused as %s at %s", size, decision.Cause, elapsed)
				}
				for range 2 {
					if p.ShouldShed(now, Token{}, ClassLookup, queueDelay) {
						return fmt.Errorf("a call of %d reads is shed at %s", size, elapsed)
					}
					p.CountReadElements(now, Token{}, size-1)
				}
				if elapsed < 3*stepTime-openTime {
					continue
				}
				hasMemory := payer.calls[ClassPayment].tryAdd(fixedBytes) && payer.calls[ClassLookup].tryAdd(2*fixedBytes) &&
					payer.data[ClassPayment].tryAdd(int64(size)*(ElementBytes+operationBytes)) && payer.data[ClassLookup].tryAdd(2*int64(size)*ElementBytes)
				if !hasMemory {
					return fmt.Errorf("a call of %d payments and its reads get no memory at %s", size, elapsed)
				}
			}
		}
	}
	return nil
}

func TestNationalStepIsAdmittedBesideAnotherToken(t *testing.T) {
	loseNodesAt := func(lossTime time.Duration) func(time.Duration) int {
		return func(elapsed time.Duration) int { return map[bool]int{false: 24, true: 16}[elapsed >= lossTime] }
	}
	for name, step := range map[string]nationalStep{
		"all nodes":               {2 * time.Second, loseNodesAt(time.Hour), 1.5, spareCoreWait, 0},
		"at once":                 {time.Millisecond, loseNodesAt(time.Hour), 1.5, spareCoreWait, 0},
		"at once, a third lost":   {time.Millisecond, loseNodesAt(0), 2, spareCoreWait, 0},
		"a third lost before":     {2 * time.Second, loseNodesAt(0), 1.5, spareCoreWait, 0},
		"a third lost during":     {2 * time.Second, loseNodesAt(11 * time.Second), 1.5, spareCoreWait, 0},
		"a third lost at the top": {2 * time.Second, loseNodesAt(20 * time.Second), 1.5, spareCoreWait, 0},
		"busy host":               {2 * time.Second, loseNodesAt(time.Hour), 1.5, 15 * time.Millisecond, 40 * time.Millisecond},
		"delays above the target": {2 * time.Second, loseNodesAt(0), 1, 5 * time.Millisecond, 20 * time.Millisecond},
	} {
		if err := step.offerLoad(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
