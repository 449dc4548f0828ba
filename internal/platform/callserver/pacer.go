package callserver

import "time"

// Waking a thread costs more than a small call. So a busy loop runs its batches at an interval, and nothing wakes it
// in between. See journal/call-server.md.
const (
	// pacingWindow is the period over which the load is measured.
	pacingWindow = 100 * time.Millisecond
	// minPacedConcurrency spares the few callers who each wait for a response before their next call.
	minPacedConcurrency = 32
	// minPacedBatchSize is the number of calls in an interval from which pacing saves wakeups.
	minPacedBatchSize = 2
	// The interval is intervalPerCall for each concurrent call. The runtime's timers have no shorter one than minInterval.
	intervalPerCall, minInterval, maxInterval = 4 * time.Microsecond, time.Millisecond, 2 * time.Millisecond
)

// pacer selects the interval between a loop's batches.
type pacer struct {
	// interval is zero if the loop handles each event at once.
	interval time.Duration
	// openCallCount is the number of calls that have started and are not released.
	openCallCount int

	windowStart time.Time
	// windowNumber identifies the window, in which connectionCount connections have started callCount calls.
	windowNumber               uint32
	callCount, connectionCount int
}

// countCall counts a new call. lastWindowNumber belongs to its connection.
func (p *pacer) countCall(lastWindowNumber *uint32) {
	p.openCallCount++
	p.callCount++
	if *lastWindowNumber != p.windowNumber {
		*lastWindowNumber = p.windowNumber
		p.connectionCount++
	}
}

// advanceWindow selects the interval again if the window has ended.
func (p *pacer) advanceWindow(now time.Time) {
	elapsed := now.Sub(p.windowStart)
	if elapsed < pacingWindow {
		return
	}
	concurrency := max(p.openCallCount, p.connectionCount)
	interval := min(max(time.Duration(concurrency)*intervalPerCall, minInterval), maxInterval).Truncate(minInterval)
	if concurrency < minPacedConcurrency || time.Duration(p.callCount)*interval/minPacedBatchSize < elapsed {
		interval = 0
	}
	*p = pacer{interval: interval, openCallCount: p.openCallCount, windowStart: now, windowNumber: p.windowNumber + 1}
}
