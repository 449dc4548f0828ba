package harness

import (
	"cmp"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// DefaultProcessCount is the size of a default cluster: 5 orderers, 3 nodes and 2 provers.
	DefaultProcessCount = 10
	// WholeMachine is a process count with which a test runs alone.
	WholeMachine = math.MaxInt32
	// sharedProcessCount is the cost of the idle shared cluster, and clientProcessCount that of each test that uses it.
	sharedProcessCount, clientProcessCount = 1, 1

	// One process under a test's load needs about half of these on average. The rest is for peaks and for a slow host.
	coresPerProcess, coresPerRaceProcess = 0.4, 1.0
	bytesPerProcess, bytesPerRaceProcess = 200 << 20, 600 << 20

	// arrivalDelay lets the parallel tests of a package, which all resume at once, arrive before the first is admitted.
	arrivalDelay = 20 * time.Millisecond
	// maxWaitingTests replaces the default of -parallel, with which waiting tests would keep out others that fit.
	maxWaitingTests = 1000
)

var machineBudget = newProcessBudget(computeCapacity())

// WaitForCapacity returns once processCount processes fit the machine's budget, and reserves them until the test ends.
// The functions of this package that start a process call it for one cluster, so only a test that needs more calls it first.
//
// Later calls, also by subtests, return at once, since the test's cluster is running by then. So a test must call Parallel
// first, and a test with parallel subtests must leave the call to them.
func WaitForCapacity(t testing.TB, processCount int) {
	t.Cleanup(machineBudget.admit(t.Name(), computeCost(t, processCount)))
}

// AddProcesses counts processes that the test starts. Those beyond its reservation delay other tests.
func AddProcesses(t testing.TB, count int) {
	WaitForCapacity(t, count)
	// Without faults, the earlier clusters of a test are idle or stopped.
	if !areFaultsForbidden(t) {
		machineBudget.addRunning(t.Name(), count)
		t.Cleanup(func() { machineBudget.addRunning(t.Name(), -count) })
	}
}

// processBudget limits the processes of the tests that run at once. It always admits one test.
type processBudget struct {
	capacity int
	changed  *sync.Cond
	// demands has the names of the admitted tests as keys.
	demands map[string]*demand
	// waitingCounts has the requests that are not admitted yet, by test name.
	waitingCounts map[string]int
}

type demand struct{ reservedCount, runningCount int }

func newProcessBudget(capacity int) *processBudget {
	return &processBudget{capacity: capacity, changed: sync.NewCond(new(sync.Mutex)), demands: map[string]*demand{}, waitingCounts: map[string]int{}}
}

func (b *processBudget) admit(testName string, count int) (release func()) {
	b.changed.L.Lock()
	defer b.changed.L.Unlock()
	if _, isAdmitted := findEnclosingTest(b.demands, testName); isAdmitted {
		return func() {}
	}
	b.waitingCounts[testName] = count
	b.changed.L.Unlock()
	time.Sleep(arrivalDelay)
	b.changed.L.Lock()
	for b.selectNextTest() != testName {
		b.changed.Wait()
	}
	delete(b.waitingCounts, testName)
	b.demands[testName] = &demand{reservedCount: count}
	b.changed.Broadcast()
	return func() { b.update(func() { delete(b.demands, testName) }) }
}

// selectNextTest returns the name of the largest waiting test that fits, or "" if none does. Small tests are short, and fill
// the rest of the capacity.
func (b *processBudget) selectNextTest() string {
	names := slices.SortedFunc(maps.Keys(b.waitingCounts), func(first, second string) int {
		return cmp.Or(cmp.Compare(b.waitingCounts[second], b.waitingCounts[first]), cmp.Compare(first, second))
	})
	for _, name := range names {
		if len(b.demands) == 0 || b.sumDemands()+b.waitingCounts[name] <= b.capacity {
			return name
		}
	}
	return ""
}

func (b *processBudget) addRunning(testName string, count int) {
	b.update(func() {
		owner, _ := findEnclosingTest(b.demands, testName)
		b.demands[owner].runningCount += count
	})
}

// reservePermanently counts processes that belong to no test.
func (b *processBudget) reservePermanently(count int) { b.update(func() { b.capacity -= count }) }

func (b *processBudget) update(change func()) {
	b.changed.L.Lock()
	defer b.changed.L.Unlock()
	change()
	b.changed.Broadcast()
}

func (b *processBudget) sumDemands() (count int) {
	for _, demand := range b.demands {
		count += max(demand.reservedCount, demand.runningCount)
	}
	return count
}

// findEnclosingTest returns the key of tests that is testName or one of its parents. Without one, it returns testName.
func findEnclosingTest[Value any](tests map[string]Value, testName string) (string, bool) {
	for name := range tests {
		if strings.HasPrefix(testName+"/", name+"/") {
			return name, true
		}
	}
	return testName, false
}

// computeCapacity returns the number of processes for which this machine has cores and memory.
func computeCapacity() int {
	cores, bytes := coresPerProcess, uint64(bytesPerProcess)
	if HasRaceDetector() {
		cores, bytes = coresPerRaceProcess, bytesPerRaceProcess
	}
	capacity := int(float64(runtime.GOMAXPROCS(0)) / cores)
	for _, getLimit := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		if limit, err := getLimit(); err == nil {
			capacity = min(capacity, int(limit/bytes))
		}
	}
	return capacity
}
