package admission

import (
	"fmt"
	"testing"
	"time"
)

// modelNode has 4 cores, and one queue that serves modelCapacity units of work in each millisecond. A read and an operation each
// take one unit.
type modelNode struct {
	*Policy
	now     time.Time
	backlog int
	// queuesForCores makes the queue that of the goroutines, instead of that of the sockets.
	queuesForCores bool
}

const modelCapacity = 100

func newModelNode(queuesForCores bool) *modelNode {
	n := &modelNode{now: testStart, queuesForCores: queuesForCores}
	n.Policy = newMeteredPolicy(func() time.Duration { return n.getDelay(queuesForCores) }, getNoWait)
	return n
}

func (n *modelNode) getDelay(isMeasured bool) time.Duration {
	if !isMeasured {
		return 0
	}
	return time.Duration(n.backlog) * time.Millisecond / modelCapacity
}

// modelLoad is the single calls of one token and class in each millisecond.
type modelLoad struct {
	token string
	class Class
	rate  int
}

// offerLoads returns the admitted calls of each load in a mean millisecond, and the longest delay.
func (n *modelNode) offerLoads(duration time.Duration, loads ...modelLoad) (admittedRates []float64, maxDelay time.Duration) {
	admittedRates = make([]float64, len(loads))
	for end := n.now.Add(duration); n.now.Before(end); n.now = n.now.Add(time.Millisecond) {
		n.backlog = max(n.backlog-modelCapacity, 0)
		// The calls of one batch have the same delay.
		queueDelay := n.getDelay(!n.queuesForCores)
		for index, load := range loads {
			for range load.rate {
				token := Token{Name: load.token}
				if !n.ShouldShed(n.now, token, load.class, queueDelay) && (load.class.IsRead() || n.AdmitOperations(n.now, token, 1, keepPrefix).Count == 1) {
					admittedRates[index]++
					n.backlog++
				}
			}
		}
		maxDelay = max(maxDelay, n.getDelay(true))
	}
	for index := range admittedRates {
		admittedRates[index] /= float64(duration.Milliseconds())
	}
	return admittedRates, maxDelay
}

func TestOverloadIsShedByPriorityAndShare(t *testing.T) {
	for name, test := range map[string]struct {
		loads []modelLoad
		// minRates are what each load must get.
		minRates []float64
	}{
		"payments":              {[]modelLoad{{"a", ClassPayment, 300}}, []float64{99}},
		"reads":                 {[]modelLoad{{"a", ClassLookup, 300}}, []float64{99}},
		"reads before payments": {[]modelLoad{{"a", ClassLookup, 160}, {"a", ClassPayment, 80}}, []float64{19, 80}},
		"both":                  {[]modelLoad{{"a", ClassHistory, 400}, {"a", ClassPayment, 200}}, []float64{7, 84}},
		"light reader":          {[]modelLoad{{"heavy", ClassLookup, 500}, {"light", ClassLookup, 15}}, []float64{84, 15}},
		"status":                {[]modelLoad{{"a", ClassLookup, 500}, {"a", ClassStatus, 10}}, []float64{89, 10}},
	} {
		for _, queuesForCores := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", queuing for cores ", queuesForCores), func(t *testing.T) {
				t.Parallel()
				n := newModelNode(queuesForCores)
				n.offerLoads(8*time.Second, test.loads...)
				rates, maxDelay := n.offerLoads(2*time.Second, test.loads...)
				for index, minRate := range test.minRates {
					if rates[index] < minRate || maxDelay > 50*time.Millisecond {
						t.Errorf("the rates are %.1f with a delay of up to %s, expected at least %v within 50 ms", rates, maxDelay, test.minRates)
					}
				}
				n.offerLoads(500*time.Millisecond, modelLoad{"a", ClassPayment, 30})
				if rates, _ := n.offerLoads(time.Second, modelLoad{"a", ClassPayment, 30}, modelLoad{"a", ClassLookup, 60}); rates[0] != 30 || rates[1] != 60 {
					t.Errorf("the rates after the overload are %.1f, expected 30 and 60", rates)
				}
			})
		}
	}
}

func TestShortageOfCPURefusesOnlyTheHeaviestToken(t *testing.T) {
	const millisecondCount = 60_000
	backlog, admitted, loads := 0, map[string]int{}, map[string]*recentRate{"light": {}, "heavy": {}}
	shedder := loadShedder{limits: operationLimits, coreCount: 4}
	for millisecond := range millisecondCount {
		now := testStart.Add(time.Duration(millisecond) * time.Millisecond)
		backlog = max(backlog-modelCapacity, 0)
		for name, count := range map[string]int{"light": 15, "heavy": 1000} {
			if shedder.observeDelays(now, delays{core: time.Duration(backlog) * time.Millisecond / modelCapacity}) && shedder.isAboveShare(now, loads[name]) {
				continue
			}
			shedder.recordWork(now, loads[name], float64(count))
			backlog += count
			if millisecond >= millisecondCount/2 {
				admitted[name] += count
			}
		}
	}
	if light, heavy := admitted["light"]/(millisecondCount/2), admitted["heavy"]/(millisecondCount/2); light != 15 || heavy < 80 || heavy > 86 {
		t.Errorf("the tokens get %d and %d operations per ms, expected 15 and most of the other 85", light, heavy)
	}
}

func TestStallRefusesNothing(t *testing.T) {
	for _, queuesForCores := range []bool{false, true} {
		n, loads := newModelNode(queuesForCores), []modelLoad{{"a", ClassPayment, 10}, {"a", ClassLookup, 20}}
		for range 3 {
			n.backlog = 150 * modelCapacity
			if rates, _ := n.offerLoads(time.Second, loads...); rates[0] != 10 || rates[1] != 20 {
				t.Errorf("a stall of 150 ms cut the admitted rates from 10 and 20 to %v", rates)
			}
		}
	}
}

// Each garbage collection leaves a node less than its payments need.
func TestShortBacklogsDuringAFloodOfReadsRefuseNoPayment(t *testing.T) {
	n, loads := newModelNode(false), []modelLoad{{"a", ClassLookup, 300}, {"a", ClassPayment, 85}}
	n.offerLoads(8*time.Second, loads...)
	for range 2 {
		n.backlog += 100 * modelCapacity
		if rates, _ := n.offerLoads(4*time.Second, loads...); rates[1] != 85 {
			t.Fatalf("%.1f of 85 payments in each millisecond are admitted after a pause of 100 ms, expected all", rates[1])
		}
	}
}

func TestLatePaymentsShedOnlyTheirTokensReadsOnOtherConnections(t *testing.T) {
	p, shedCounts := newIdlePolicy(), map[string]int{}
	for elapsed := time.Duration(0); elapsed < 2*time.Second; elapsed += 20 * time.Microsecond {
		now := testStart.Add(elapsed)
		p.ShouldShed(now, Token{Name: "late"}, ClassPayment, 100*time.Millisecond)
		for _, name := range []string{"late", "other"} {
			if p.ShouldShed(now, Token{Name: name}, ClassLookup, 0) {
				shedCounts[name]++
			}
		}
	}
	if shedCounts["late"] < 40_000 || shedCounts["other"] > 0 {
		t.Errorf("the shed reads are %v of 100,000 each, expected about half of the late token's and none of the other's", shedCounts)
	}
}

// A saturated loop sees the time once in each pass over its sockets.
func TestPassesLongerThanTheGapAreOneOverload(t *testing.T) {
	const passDuration = 3 * maxExcessGap
	p, shedCount := newIdlePolicy(), 0
	for pass := range 4 {
		for range 10_000 {
			if p.ShouldShed(testStart.Add(time.Duration(pass)*passDuration), Token{}, ClassLookup, passDuration) {
				shedCount++
			}
		}
	}
	if shedCount == 0 {
		t.Error("no read was shed")
	}
}

func TestPaymentsContinueIfRefusalsCannotEmptyTheSockets(t *testing.T) {
	p, admittedCount := newIdlePolicy(), 0
	for elapsed := time.Duration(0); elapsed < 10*time.Second; elapsed += 10 * time.Microsecond {
		if !p.ShouldShed(testStart.Add(elapsed), Token{}, ClassPayment, time.Second+elapsed) {
			admittedCount += p.AdmitOperations(testStart.Add(elapsed), Token{}, 1, keepPrefix).Count
		}
	}
	if rate := admittedCount / 10; rate < 48_000 || rate > 54_000 {
		t.Errorf("4 cores admit %d of 100,000 payments a second, expected about 48,000", rate)
	}
}

func TestShortSaturationRefusesNoModerateLoad(t *testing.T) {
	p := newMeteredPolicy(func() time.Duration { return 60 * time.Millisecond }, getNoWait)
	for millisecond := range 10_000 {
		// The node takes 30,000 operations a second, and a second's worth of resends.
		count := map[bool]int{false: 30, true: 30_000}[millisecond == 500]
		if p.AdmitOperations(testStart.Add(time.Duration(millisecond)*time.Millisecond), Token{}, count, keepPrefix).Count == 0 {
			if millisecond < 2000 {
				t.Errorf("operations are refused after %d ms", millisecond)
			}
			return
		}
	}
	t.Error("a lasting saturation refuses nothing")
}

func TestWaitMeterReportsTheProbesOfEachWindow(t *testing.T) {
	meter := waitMeter{probeSum: 4 * time.Hour, probeCount: 2}
	if first, second := meter.measureWait(), meter.measureWait(); first != time.Hour || second >= time.Hour {
		t.Errorf("the waits are %s and %s, expected half of the mean probe only in the first", first, second)
	}
	go meter.runProbes(t.Context())
	for meter.getWait() == 0 {
		time.Sleep(probeInterval)
	}
}
