package congestion

import "time"

const (
	// maxExcessTime is how long a queue that is usually short may stay above its target. It covers the input that has piled up
	// during a stall of the host or a garbage collection.
	maxExcessTime = 750 * time.Millisecond
	// recoveryFactor is the time above the target that a unit of time below it makes up for.
	recoveryFactor = 3
)

// QueueDetector tells a standing queue from one that stalls and bursts fill, and that empties by itself. A queue stands once it has
// been above its target for over three quarters of the time, by a margin of maxExcessTime. See journal/shedding-beside-idle-cores.md.
//
// The zero value is an empty queue.
type QueueDetector struct {
	// excessTime is between 0 and maxExcessTime, as of observationTime.
	excessTime      time.Duration
	observationTime time.Time
	wasAboveTarget  bool
}

// ObserveQueue takes the queue's state at now. The time since an observation of the other state counts for neither, since it may be a stall.
func (d *QueueDetector) ObserveQueue(now time.Time, isAboveTarget bool) {
	elapsed := min(now.Sub(d.observationTime), maxExcessTime)
	switch {
	case isAboveTarget != d.wasAboveTarget:
	case isAboveTarget:
		d.excessTime = min(d.excessTime+elapsed, maxExcessTime)
	default:
		d.excessTime = max(d.excessTime-recoveryFactor*elapsed, 0)
	}
	d.observationTime, d.wasAboveTarget = now, isAboveTarget
}

// IsStanding reports the state as of the last observation.
func (d *QueueDetector) IsStanding() bool { return d.excessTime == maxExcessTime }
