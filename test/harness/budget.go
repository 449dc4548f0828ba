package harness

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// DefaultProcessCount is the size of a default cluster: 5 orderers, 3 nodes and 2 provers.
	DefaultProcessCount = 10

	// One process under a test's load needs about half of these on average. The rest is for peaks and for a slow host.
	coresPerProcess, coresPerRaceProcess = 0.4, 1.0
	bytesPerProcess, bytesPerRaceProcess = 200 << 20, 600 << 20

	// lockVariable tells a test binary that its parent holds the machine's lock, and has reserved its processes.
	lockVariable = "POLLARD_TEST_HAS_LOCK"
)

var machineBudget = newProcessBudget(computeCapacity())

// ReserveProcesses charges count processes to the test until it ends. The functions of this package that start a process
// call it themselves.
//
// A test's first call waits until the machine has room, and reserves at least DefaultProcessCount. Later calls, also by its
// subtests, never wait, since the test's cluster is running by then. So a test must call Parallel first, and a test with
// parallel subtests must leave the reservations to them.
func ReserveProcesses(t testing.TB, count int) { t.Cleanup(machineBudget.reserve(t.Name(), count)) }

// processBudget limits the processes of the tests that run at once. It always admits one test.
type processBudget struct {
	capacity int
	released *sync.Cond
	// demands has the process count of each admitted test, by the test's name.
	demands map[string]int
}

func newProcessBudget(capacity int) *processBudget {
	return &processBudget{capacity: capacity, released: sync.NewCond(new(sync.Mutex)), demands: map[string]int{}}
}

func (b *processBudget) reserve(testName string, count int) (release func()) {
	b.released.L.Lock()
	defer b.released.L.Unlock()
	owner, isAdmitted := findEnclosingTest(b.demands, testName)
	for !isAdmitted && len(b.demands) > 0 && b.countReserved()+max(count, DefaultProcessCount) > b.capacity {
		b.released.Wait()
	}
	b.demands[owner] += count
	return func() {
		b.released.L.Lock()
		defer b.released.L.Unlock()
		if b.demands[owner] -= count; !isAdmitted {
			delete(b.demands, owner)
		}
		b.released.Broadcast()
	}
}

// reservePermanently charges count processes that belong to no test.
func (b *processBudget) reservePermanently(count int) {
	b.released.L.Lock()
	defer b.released.L.Unlock()
	b.capacity -= count
}

func (b *processBudget) countReserved() (count int) {
	for _, demand := range b.demands {
		count += max(demand, DefaultProcessCount)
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
	if hasRaceDetector() {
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

// lockMachine waits until no other test package that starts clusters is running, so that machineBudget is the only budget.
// The lock also guards the other files in directory.
func lockMachine(directory string) (unlock func() error, err error) {
	file, err := os.OpenFile(filepath.Join(directory, "lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil || os.Getenv(lockVariable) != "" {
		return file.Close, err
	}
	if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		fmt.Println("waiting for the test package that has locked", file.Name())
		if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
			return nil, fmt.Errorf("lock %s: %w", file.Name(), err)
		}
	}
	return file.Close, os.Setenv(lockVariable, "1")
}
