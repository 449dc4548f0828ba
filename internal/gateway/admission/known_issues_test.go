package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestWasteOfManyTokensLeavesCoresForOthers(t *testing.T) {
	const duration = 10 * time.Second
	p, waste := newIdlePolicy(), Waste{RefusedCount: 8000}
	var nextCallTimes [8]time.Time
	var wastedTime time.Duration
	for now := testStart; now.Sub(testStart) < duration; now = now.Add(time.Millisecond) {
		p.AdmitOperations(now, Token{Name: "other"}, 1, keepPrefix)
		for index, callTime := range nextCallTimes {
			if !now.Before(callTime) {
				nextCallTimes[index] = now.Add(p.ChargeWaste(now, Token{Name: fmt.Sprint(index)}, waste))
				wastedTime += time.Duration(waste.RefusedCount) * refusedOperationCost
			}
		}
	}
	var err error
	if ratio := wastedTime.Seconds() / duration.Seconds() / p.coreCount; ratio > 0.5 {
		err = fmt.Errorf("the tokens waste %.0f%% of the cores", 100*ratio)
	}
	knownbug.ExpectFailure(t, "the tokens waste", err)
}

func TestStepInLoadIsAdmittedByAnIdleNode(t *testing.T) {
	p := newIdlePolicy()
	var err error
	for elapsed := time.Duration(0); elapsed < 20*time.Second; elapsed += time.Millisecond {
		p.AdmitOperations(testStart.Add(elapsed), Token{Name: "other"}, 1, keepPrefix)
		if decision := p.AdmitOperations(testStart.Add(elapsed), Token{}, 80, keepPrefix); decision.Count == 0 {
			err = fmt.Errorf("refused as %s until %s after the step", decision.Cause, elapsed)
		}
	}
	knownbug.ExpectFailure(t, "refused as surge", err)
}
