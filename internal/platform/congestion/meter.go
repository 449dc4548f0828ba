// Package congestion tells whether more requests would only wait: from the latency of finished ones (Meter, see
// journal/congestion-collapse.md), or from the delay in a queue (QueueDetector).
package congestion

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A Meter remembers slotCount slots of slotTime. An older request no longer counts as open, so those that wait for a
	// failed peer cannot fill the window.
	slotTime, slotCount = 50 * time.Millisecond, 80
	// The rate is that of the newest rateSlotCount slots.
	rateSlotCount = 20
	// Congestion begins once most requests have been late for lateTime, so the backlog after a stall or a failover is none.
	lateTime = time.Second
	// shortLateTime suffices if the open elements would take maxBacklogTime at the present rate.
	shortLateTime, maxBacklogTime = 250 * time.Millisecond, 3 * time.Second
	// It ends holdTime after most requests last took over half of the target.
	holdTime = 2 * time.Second
)

// Meter follows the requests of one kind, each with a number of elements. During congestion it has a window: the elements
// that finish within its target latency at the present rate. That many keep every stage busy, and any more would only
// wait. A failed peer finishes nothing, so it causes no congestion.
//
// Its methods are safe for concurrent use, and do nothing on a nil Meter.
type Meter struct {
	target time.Duration
	// isCongested is set while congestionEnd lies ahead, as of the newest slot.
	isCongested atomic.Bool
	periodCount atomic.Uint64

	mutex sync.Mutex
	// Slot n begins n*slotTime after origin. slots has those up to slotNumber, each at its number modulo slotCount.
	origin     time.Time
	slotNumber int
	slots      [slotCount]slot
	// total has the open elements of all slots, and the finished ones of the newest rateSlotCount.
	total slot
	// These count the requests that have finished in the newest slot: all, those above target, and those above half of it.
	requestCount, lateCount, slowCount int
	// lateStart is the start of the newest series of slots with mostly late requests, or zero after any other that had requests.
	lateStart, congestionEnd time.Time
}

// slot counts the elements that have started in it and are still open, and those that have finished in it.
type slot struct{ openCount, finishedCount int }

// NewMeter returns a Meter whose requests should take less than target. No time that it gets may precede now.
func NewMeter(now time.Time, target time.Duration) *Meter {
	return &Meter{target: target, origin: now}
}

// StartRequest counts a request of elementCount elements. FinishRequest must follow for all of them, with now as startTime.
func (m *Meter) StartRequest(now time.Time, elementCount int) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceSlots(now)
	m.addOpenElements(now, elementCount)
}

// FinishRequest ends a request, or a part of one.
func (m *Meter) FinishRequest(startTime, now time.Time, elementCount int) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceSlots(now)
	m.addOpenElements(startTime, -elementCount)
	m.slots[m.slotNumber%slotCount].finishedCount += elementCount
	m.total.finishedCount += elementCount
	m.requestCount++
	latency := now.Sub(startTime)
	if latency > m.target {
		m.lateCount++
	}
	if latency > m.target/2 {
		m.slowCount++
	}
}

// IsFull reports whether there is congestion, and the open elements exceed the window.
func (m *Meter) IsFull(now time.Time) bool {
	if m == nil || !m.isCongested.Load() {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceSlots(now)
	return m.isCongested.Load() && m.hasBacklogOf(m.target)
}

// hasBacklogOf reports whether the open elements take longer than duration at the present rate.
func (m *Meter) hasBacklogOf(duration time.Duration) bool {
	return m.total.openCount > int(time.Duration(m.total.finishedCount)*duration/(rateSlotCount*slotTime))
}

// CountPeriods returns how often congestion has begun.
func (m *Meter) CountPeriods() uint64 {
	if m == nil {
		return 0
	}
	return m.periodCount.Load()
}

func (m *Meter) computeSlotNumber(at time.Time) int { return int(at.Sub(m.origin) / slotTime) }

func (m *Meter) addOpenElements(startTime time.Time, count int) {
	if number := m.computeSlotNumber(startTime); number > m.slotNumber-slotCount {
		m.slots[number%slotCount].openCount += count
		m.total.openCount += count
	}
}

func (m *Meter) advanceSlots(now time.Time) {
	number := m.computeSlotNumber(now)
	if number <= m.slotNumber {
		return
	}
	m.judgeSlot(m.origin.Add(time.Duration(m.slotNumber) * slotTime))
	isCongested := now.Before(m.congestionEnd)
	if wasCongested := m.isCongested.Swap(isCongested); isCongested && !wasCongested {
		m.periodCount.Add(1)
	}
	for next := max(m.slotNumber, number-slotCount) + 1; next <= number; next++ {
		expired := &m.slots[next%slotCount]
		m.total.openCount -= expired.openCount
		m.total.finishedCount -= expired.finishedCount
		*expired = slot{}
		unrated := &m.slots[(next+slotCount-rateSlotCount)%slotCount]
		m.total.finishedCount -= unrated.finishedCount
		unrated.finishedCount = 0
	}
	m.slotNumber = number
}

// judgeSlot updates congestionEnd from the requests of the newest slot, which began at start.
func (m *Meter) judgeSlot(start time.Time) {
	switch {
	case m.requestCount == 0:
		return
	case 2*m.lateCount <= m.requestCount:
		m.lateStart = time.Time{}
	case m.lateStart.IsZero():
		m.lateStart = start
	}
	requiredTime := lateTime
	if m.hasBacklogOf(maxBacklogTime) {
		requiredTime = shortLateTime
	}
	isLasting := !m.lateStart.IsZero() && start.Sub(m.lateStart) >= requiredTime
	if isLasting || start.Before(m.congestionEnd) && 2*m.slowCount > m.requestCount {
		m.congestionEnd = start.Add(holdTime)
	}
	m.requestCount, m.lateCount, m.slowCount = 0, 0, 0
}
