// Package simulator runs protocol code on simulated time, with a faulty network, disk and clock.
// Everything happens on the caller's goroutine, in an order that depends only on the seed. No type of
// this package is safe for concurrent use.
package simulator

import (
	"math/rand/v2"
	"time"
)

// Scheduler is the event queue and the random source of one simulation.
type Scheduler struct {
	// Random is the only source of randomness that a reproducible test may use.
	Random *rand.Rand

	now        time.Duration
	events     eventQueue
	eventCount uint64
}

// NewScheduler returns a scheduler at time 0.
func NewScheduler(seed uint64) *Scheduler {
	return &Scheduler{Random: rand.New(rand.NewPCG(seed, seed))}
}

// Now returns the simulated time since the start.
func (s *Scheduler) Now() time.Duration { return s.now }

// EventCount returns the number of events ever scheduled.
func (s *Scheduler) EventCount() uint64 { return s.eventCount }

// AfterFunc runs task after delay, outside any process. Tasks for the same time run in call order.
func (s *Scheduler) AfterFunc(delay time.Duration, task func()) { s.schedule(delay, nil, task) }

// RunFor runs all events of the next duration.
func (s *Scheduler) RunFor(duration time.Duration) {
	s.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until condition holds or timeout has passed, and reports whether it holds.
func (s *Scheduler) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := s.now + timeout
	for !condition() {
		if len(s.events) == 0 || s.events[0].time > deadline {
			s.now = deadline
			return false
		}
		next := s.events.pop()
		s.now = next.time
		if next.process == nil {
			next.task()
		} else {
			next.process.runTask(next.task)
		}
	}
	return true
}

// DrawDuration returns a uniformly distributed duration from minimum to maximum.
func (s *Scheduler) DrawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(s.Random.Int64N(int64(maximum-minimum)+1))
}

// DrawBool returns true with the given probability.
func (s *Scheduler) DrawBool(probability float64) bool {
	return probability > 0 && s.Random.Float64() < probability
}

func (s *Scheduler) schedule(delay time.Duration, process *Process, task func()) {
	s.eventCount++
	s.events.push(event{time: s.now + max(delay, 0), sequence: s.eventCount, process: process, task: task})
}

type event struct {
	time     time.Duration
	sequence uint64
	process  *Process // nil for an event of the test itself
	task     func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// eventQueue is a binary min-heap. Unlike container/heap, it needs no allocation and no indirect call for an event.
type eventQueue []event

func (q *eventQueue) push(added event) {
	events := append(*q, added)
	index := len(events) - 1
	for ; index > 0 && added.isBefore(&events[(index-1)/2]); index = (index - 1) / 2 {
		events[index] = events[(index-1)/2]
	}
	events[index], *q = added, events
}

func (q *eventQueue) pop() event {
	events, count := *q, len(*q)-1
	first, last, index := events[0], events[count], 0
	for child := 1; child < count; index, child = child, 2*child+1 {
		if child+1 < count && events[child+1].isBefore(&events[child]) {
			child++
		}
		if last.isBefore(&events[child]) {
			break
		}
		events[index] = events[child]
	}
	events[index] = last
	events[count], *q = event{}, events[:count]
	return first
}
