// Package pacer decides when a batch of queued calls starts, if a batch has a fixed cost.
//
// A batch starts once as many calls are queued as were open at one time since the batch before the previous one, or
// maxInterval after the previous one. So callers that each wait for their answer are delayed only until all of them have
// called again, and a lone caller never. Independent arrivals raise that count with every batch, until the interval is
// maxInterval. See journal/batched-reads.md.
package pacer

import "time"

// Pacer performs no I/O and reads no clock. Its zero value is ready, and it is not safe for concurrent use.
type Pacer struct {
	// IntervalPerCall, if not 0, limits the interval by the number of calls that it waits for. Those may never come, if their
	// callers turn to another node. Independent arrivals then reach maxInterval only if they are closer together than this.
	IntervalPerCall time.Duration

	// openCount includes queuedCount. peakCount is its maximum since batchTime, and expectedCount the previous peakCount.
	queuedCount, openCount, peakCount, expectedCount int
	batchTime                                        time.Time
}

// QueueCall records a call that waits for the next batch. FinishCall must follow.
func (p *Pacer) QueueCall() {
	p.queuedCount++
	p.openCount++
	p.peakCount = max(p.peakCount, p.openCount)
}

// FinishCall must precede the call's answer, which may cause the caller's next call.
func (p *Pacer) FinishCall() { p.openCount-- }

// GetDelay returns the time from now until the next batch should start, or 0.
func (p *Pacer) GetDelay(now time.Time, maxInterval time.Duration) time.Duration {
	if p.queuedCount >= p.expectedCount {
		return 0
	}
	if p.IntervalPerCall != 0 {
		maxInterval = min(maxInterval, time.Duration(p.expectedCount)*p.IntervalPerCall)
	}
	return max(maxInterval-now.Sub(p.batchTime), 0)
}

// StartBatch records that the queued calls have started.
func (p *Pacer) StartBatch(now time.Time) {
	p.queuedCount, p.expectedCount, p.peakCount, p.batchTime = 0, p.peakCount, p.openCount, now
}
