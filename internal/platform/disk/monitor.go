package disk

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
)

const (
	// MonitorInterval is the least time between two calls of Monitor.Tick, and the resolution of an operation's age.
	MonitorInterval = 500 * time.Millisecond
	// HangTimeout is the age at which an operation makes its disk count as hung. With ProbeInterval, a scrape every 2 s and
	// a rule evaluation every second, the alert fires within 10 s. See journal/hung-disks.md.
	HangTimeout = 5 * time.Second
	// recoveryTicks keeps a disk hung from one overdue operation until the next can be overdue, and lets a scrape see it.
	recoveryTicks = int(HangTimeout/MonitorInterval) + int(ProbeInterval/MonitorInterval)
	// stripeCount keeps concurrent operations from contending for one mutex.
	stripeCount = 32
)

// Operation is an unfinished call of a file system. The zero value is none.
type Operation struct {
	// Kind is a name such as "read" or "sync".
	Kind string
	Path string
	// Age is MonitorInterval for each tick since the start. It thus leaves out the time for which the process did not run.
	Age time.Duration
}

// Health is the result of one tick of a Monitor.
type Health struct {
	// Oldest is the oldest unfinished operation.
	Oldest Operation
	// Overdue, if not nil, means that the disk counts as hung. It is the last Oldest that had reached HangTimeout.
	Overdue *Operation
}

// Monitor measures the age of the unfinished operations of one disk. An operation reads no clock and allocates nothing.
// The zero value is ready for use. Only one goroutine may call Tick; the other methods are safe for concurrent use.
type Monitor struct {
	stripes [stripeCount]operationStripe
	health  atomic.Pointer[Health]
	// remainingRecoveryTicks belongs to Tick. Health.Overdue is set while it is positive.
	remainingRecoveryTicks int
}

type operationStripe struct {
	mutex sync.Mutex
	// slots has the zero value at each free index.
	slots []Operation
	_     cpu.CacheLinePad
}

// OperationHandle identifies an unfinished operation. stripe is nil if there is no Monitor.
type OperationHandle struct {
	stripe *operationStripe
	index  int
}

// startOperation accepts a nil receiver. kind must not be empty.
func (m *Monitor) startOperation(kind, path string) OperationHandle {
	if m == nil {
		return OperationHandle{}
	}
	stripe := &m.stripes[rand.N(stripeCount)]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	index := slices.IndexFunc(stripe.slots, func(slot Operation) bool { return slot.Kind == "" })
	if index < 0 {
		index, stripe.slots = len(stripe.slots), append(stripe.slots, Operation{})
	}
	stripe.slots[index] = Operation{Kind: kind, Path: path}
	return OperationHandle{stripe, index}
}

// FinishOperation must be called exactly once.
func (h OperationHandle) FinishOperation() {
	if h.stripe != nil {
		h.stripe.mutex.Lock()
		h.stripe.slots[h.index] = Operation{}
		h.stripe.mutex.Unlock()
	}
}

// Tick ages the unfinished operations, and updates the result of GetHealth. It never waits for the disk.
func (m *Monitor) Tick() {
	var health Health
	for index := range m.stripes {
		if oldest := m.stripes[index].ageOperations(); oldest.Age > health.Oldest.Age {
			health.Oldest = oldest
		}
	}
	m.remainingRecoveryTicks = max(m.remainingRecoveryTicks-1, 0)
	if health.Oldest.Age >= HangTimeout {
		health.Overdue, m.remainingRecoveryTicks = &health.Oldest, recoveryTicks+1
	} else if m.remainingRecoveryTicks > 0 {
		health.Overdue = m.GetHealth().Overdue
	}
	m.health.Store(&health)
}

func (s *operationStripe) ageOperations() (oldest Operation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range s.slots {
		if slot := &s.slots[index]; slot.Kind != "" {
			slot.Age += MonitorInterval
			if slot.Age > oldest.Age {
				oldest = *slot
			}
		}
	}
	return oldest
}

// GetHealth returns the result of the last Tick.
func (m *Monitor) GetHealth() Health {
	if health := m.health.Load(); health != nil {
		return *health
	}
	return Health{}
}
