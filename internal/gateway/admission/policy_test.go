package admission

import (
	"fmt"
	"testing"
	"time"
)

const testMemoryBytes = 1 << 30

var testStart = time.Unix(1000, 0)

func getNoWait() time.Duration { return 0 }

func newMeteredPolicy(getCoreWait, getProverWait func() time.Duration) *Policy {
	return NewPolicy(testMemoryBytes, 4, Meter{getCoreWait, getProverWait})
}

func newIdlePolicy() *Policy { return newMeteredPolicy(getNoWait, getNoWait) }

func keepPrefix(count int) int { return count }

// fillShares lets the tokens take memory in turn until all are refused, and returns each one's part of the budget.
func fillShares(p *Policy, class Class, names ...string) (ratios []float64) {
	for hasGrown := true; hasGrown; {
		hasGrown = false
		for _, name := range names {
			hasGrown = p.getAccount(name).data[class].tryAdd(1<<20) || hasGrown
		}
	}
	for _, name := range names {
		ratios = append(ratios, float64(p.getAccount(name).data[class].heldBytes.Load())/testMemoryBytes)
	}
	return ratios
}

func TestBusyTokensShareMemoryEquallyAndLeaveSomeFree(t *testing.T) {
	for expected, names := range map[string][]string{"[0.67]": {"a"}, "[0.29 0.29 0.29]": {"a", "b", "c"}} {
		p := newIdlePolicy()
		if actual := fmt.Sprintf("%.2f", fillShares(p, ClassPayment, names...)); actual != expected {
			t.Errorf("shares are %s, expected %s", actual, expected)
		}
		if !p.getAccount("quiet").data[ClassPayment].tryAdd(MaxBatchSize * ElementBytes) {
			t.Errorf("tokens %v leave no memory for another's batch", names)
		}
	}
}

func TestEachClassLeavesMemoryToHigherPriorities(t *testing.T) {
	p := newIdlePolicy()
	var names []string
	for index := range 100 {
		names = append(names, fmt.Sprint(index))
	}
	for _, class := range []Class{ClassExport, ClassHistory, ClassLookup, ClassPayment, ClassAdmin} {
		if ratios := fillShares(p, class, names...); ratios[0] == 0 {
			t.Errorf("the lower classes have left no memory to class %s", classes[class].name)
		}
	}
	if used := p.memory.usedBytes.Load(); used > testMemoryBytes {
		t.Errorf("calls hold %d bytes, expected at most %d", used, testMemoryBytes)
	}
}

func TestRateLimitAdmitsOnlyAPrefix(t *testing.T) {
	p, token := newIdlePolicy(), Token{Name: "limited", RateLimit: 10}
	for _, step := range []struct {
		offset   time.Duration
		count    int
		expected Decision
	}{
		{0, MaxBatchSize, Decision{10, CauseTokenRate, time.Second}},
		{0, 1, Decision{0, CauseTokenRate, 100 * time.Millisecond}},
		{500 * time.Millisecond, 7, Decision{5, CauseTokenRate, 200 * time.Millisecond}},
		{time.Hour, 11, Decision{10, CauseTokenRate, 100 * time.Millisecond}},
		{2 * time.Hour, 10, Decision{Count: 10}},
	} {
		if actual := p.AdmitOperations(testStart.Add(step.offset), token, step.count, keepPrefix); actual != step.expected {
			t.Errorf("%d operations at %s get %+v, expected %+v", step.count, step.offset, actual, step.expected)
		}
	}
	if retryAfter := p.AdmitReads(testStart.Add(2*time.Hour), token, ClassLookup, 10, false); retryAfter != 0 {
		t.Errorf("reads wait %s after submissions, expected a rate of their own", retryAfter)
	}
}

func TestNodeThatIsShortOfCPURefusesWithThatCause(t *testing.T) {
	p := newMeteredPolicy(func() time.Duration { return 100 * time.Millisecond }, getNoWait)
	var decision Decision
	for elapsed := time.Duration(0); elapsed < 10*time.Second && decision.Cause == ""; elapsed += time.Millisecond {
		decision = p.AdmitOperations(testStart.Add(elapsed), Token{}, 1000, keepPrefix)
	}
	if expected := (Decision{Cause: CauseCPU, RetryAfter: retryAfterOverload}); decision != expected {
		t.Errorf("the decision is %+v, expected %+v", decision, expected)
	}
}

func TestSurgeGetsOnlySpareCapacityBesideAnotherToken(t *testing.T) {
	// Rates are per millisecond. The allowance ranges from 48 to 393.
	for _, test := range []struct {
		name                     string
		offered, other           int
		waitsFrom, queuesFrom    int
		minExpected, maxExpected int
	}{
		{"alone", 80, 0, 60, 60, 80, 80},
		{"new load that fits", 80, 10, 200, 200, 80, 80},
		{"flood of the node", 400, 10, 60, 10_000, 40, 52},
		{"flood of the provers", 400, 10, 10_000, 60, 30, 52},
	} {
		windowCount, rate, admittedCount := 0, 0, 0
		getWaitFrom := func(minRate int, wait time.Duration) func() time.Duration {
			return func() time.Duration { return map[bool]time.Duration{true: wait}[rate > minRate] }
		}
		p := newMeteredPolicy(getWaitFrom(test.waitsFrom, 2*spareCoreWait), getWaitFrom(test.queuesFrom, 2*spareProverWait))
		for millisecond := range 40_000 {
			now := testStart.Add(time.Duration(millisecond) * time.Millisecond)
			if test.other > 0 && p.AdmitOperations(now, Token{Name: "other"}, test.other, keepPrefix).Count != test.other {
				t.Fatalf("%s: the other token is refused", test.name)
			}
			count := 0
			for offered := 0; offered < test.offered; offered += 80 {
				count += p.AdmitOperations(now, Token{}, 80, keepPrefix).Count
			}
			if millisecond%100 == 0 {
				rate, windowCount = windowCount/100, 0
			}
			windowCount += test.other + count
			if millisecond >= 20_000 {
				admittedCount += count
			}
		}
		if admitted := admittedCount / 20_000; admitted < test.minExpected || admitted > test.maxExpected {
			t.Errorf("%+v gets %d operations per ms", test, admitted)
		}
	}
}

func TestStepInLoadIsAdmittedByAnIdleNode(t *testing.T) {
	for _, batchSize := range []int{80, 8000} {
		now := testStart
		// A collection makes goroutines wait for 100 ms of each second.
		p := newMeteredPolicy(func() time.Duration { return map[bool]time.Duration{true: 2 * spareCoreWait}[now.Nanosecond() < 1e8] }, getNoWait)
		for millisecond := range 20_000 {
			now = testStart.Add(time.Duration(millisecond) * time.Millisecond)
			p.AdmitOperations(now, Token{Name: "other"}, 1, keepPrefix)
			if millisecond%(batchSize/80) != 0 {
				continue
			}
			if decision := p.AdmitOperations(now, Token{}, batchSize, keepPrefix); decision.Count == 0 {
				t.Fatalf("a batch of %d is refused as %s, %d ms after the step", batchSize, decision.Cause, millisecond)
			}
		}
	}
}

func TestSurgeOfFullBatchesGetsAFractionOfTheAllowance(t *testing.T) {
	for batchSize, expected := range map[int]int{512: 4 * minSurgePerCore, MaxBatchSize: 4 * minSurgePerCore / bulkWeight} {
		const seconds = 100
		p, admittedCount := newMeteredPolicy(func() time.Duration { return spareCoreWait }, getNoWait), 0
		for millisecond := range seconds * 1000 {
			now := testStart.Add(time.Duration(millisecond) * time.Millisecond)
			p.AdmitOperations(now, Token{Name: "other"}, 1, keepPrefix)
			admittedCount += p.AdmitOperations(now, Token{}, batchSize, keepPrefix).Count
		}
		// The first burst counts as a average rate.
		if rate := admittedCount / seconds; rate < expected || rate > expected*3/2 {
			t.Errorf("batches of %d get %d operations a second, expected little more than %d", batchSize, rate, expected)
		}
	}
}

func TestNodeReadsFewLargeBatchesAtOnceBesideAnotherToken(t *testing.T) {
	for other, expected := range map[string]int{"same": 100, "other": 4 * largeRequestsPerCore} {
		p, startedCount := newIdlePolicy(), 0
		p.AdmitOperations(testStart, Token{Name: other}, 1, keepPrefix)
		for startedCount < 100 && p.MayReadBatch(testStart, Token{Name: "same"}, false) {
			startedCount++
		}
		if startedCount != expected || !p.MayReadBatch(testStart, Token{Name: "same"}, true) {
			t.Errorf("beside token %q the node reads %d batches, expected %d to their end", other, startedCount, expected)
		}
	}
}

// runLoop returns how many times one caller repeats waste in 1,000 s if it does so as soon as it is answered.
func runLoop(p *Policy, waste WastedWork, hasOtherPayer bool) (callCount int) {
	for now := testStart; now.Sub(testStart) < 1000*time.Second; callCount++ {
		if hasOtherPayer {
			p.AdmitOperations(now, Token{Name: "other"}, 1, keepPrefix)
		}
		p.AdmitOperations(now, Token{Name: "looping"}, 1, keepPrefix)
		now = now.Add(10*time.Millisecond + p.ChargeWaste(now, Token{Name: "looping"}, waste))
	}
	return callCount
}

func TestTokenThatIsAloneResendsWithoutDelay(t *testing.T) {
	p := newIdlePolicy()
	for range 10_000 {
		if delay := p.ChargeWaste(testStart, Token{}, WastedWork{IsWholeCall: true, ResentCount: 1}); delay > 0 {
			t.Fatalf("a resend is delayed by %s", delay)
		}
	}
}

func TestWasteIsLimitedToAShareOfTheCores(t *testing.T) {
	// The limit is half a core for 1,000 s, or four thirds for a token that is alone.
	for _, test := range []struct {
		waste         WastedWork
		hasOtherPayer bool
		expected      int
	}{
		{WastedWork{RefusedCount: 8000}, true, 500_000 / 8},
		{WastedWork{RefusedCount: 20_000}, false, 1_333_333 / 20},
		{WastedWork{ResentCount: 8000}, true, 500_000 / 512},
		{WastedWork{ResentCount: 8000}, false, 100_000},
		{WastedWork{RefusedCount: 4000}, true, 100_000},
	} {
		if actual := runLoop(newIdlePolicy(), test.waste, test.hasOtherPayer); actual < test.expected*99/100 || actual > test.expected*101/100 {
			t.Errorf("%+v gets %d calls", test, actual)
		}
	}
}

func TestWasteOfManyTokensLeavesCoresForOthers(t *testing.T) {
	const duration = 10 * time.Second
	p, waste := newIdlePolicy(), WastedWork{RefusedCount: 8000}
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
	if ratio := wastedTime.Seconds() / duration.Seconds() / p.coreCount; ratio > 0.5 {
		t.Errorf("the tokens waste %.0f%% of the cores, expected at most 50%%", 100*ratio)
	}
	// A token that has wasted nothing keeps its burst.
	if delay := p.ChargeWaste(testStart.Add(duration), Token{Name: "other"}, WastedWork{ResentCount: 1000}); delay > 0 {
		t.Errorf("the resends of another token are delayed by %s, expected no delay", delay)
	}
}
