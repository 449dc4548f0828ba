package harness

import (
	"fmt"
	"sync"
	"testing"

	"github.com/pollard-pay/pollard/test/harness/testproof"
)

const (
	// These reduce the cost of a test without faults, which a stall does not fail. Its cluster takes about 0.4 cores, or 1 to 2
	// with the race detector.
	noFaultCostDivisor, raceNoFaultCostDivisor = 4, 3
	// sleepingWorkerCount is the number of workers of each prover with sleeping proofs, which need no cores.
	sleepingWorkerCount = 8
)

var (
	noFaultMutex sync.Mutex
	noFaultTests = map[string]struct{}{}
)

// ForbidFaults declares that the test and its subtests kill, pause and damage nothing, and limit no latency. They then take a
// smaller part of the machine's budget, and the chains that `pollard up` creates for them have sleeping proofs (see package
// testproof). Call it before any function that starts a process.
func ForbidFaults(t testing.TB) {
	noFaultMutex.Lock()
	defer noFaultMutex.Unlock()
	noFaultTests[t.Name()] = struct{}{}
}

func areFaultsForbidden(t testing.TB) bool {
	noFaultMutex.Lock()
	defer noFaultMutex.Unlock()
	_, isFound := findEnclosingTest(noFaultTests, t.Name())
	return isFound
}

// computeCost returns what processCount processes of the test take from the machine's budget.
func computeCost(t testing.TB, processCount int) int {
	switch {
	case !areFaultsForbidden(t):
		return processCount
	case HasRaceDetector():
		return max(processCount/raceNoFaultCostDivisor, 1)
	}
	return max(processCount/noFaultCostDivisor, 1)
}

// enableSleepingProofs changes the next start of `pollard up`.
func (p *Process) enableSleepingProofs() {
	p.environment = []string{testproof.SleepVariable + "=1"}
	p.Argv = append(p.Argv, fmt.Sprint("--prover-workers=", sleepingWorkerCount))
}

// requireFaultsAllowed keeps sleeping proofs out of fault tests, which need the CPU load of computed ones.
func (p *Process) requireFaultsAllowed(t testing.TB) {
	t.Helper()
	if p.forbidsFaults {
		t.Fatalf("a fault in %s is forbidden: the test must use neither harness.GetShared nor harness.ForbidFaults", p.Name)
	}
}
