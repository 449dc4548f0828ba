package client

import (
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/ledgertime"
)

// suspendTracker tracks how much of the machine's suspended time the node's ledger time lacks. A heartbeat that arrives
// after a suspend may have been sent before it, so its arrival alone proves nothing.
type suspendTracker struct {
	readSuspendedTime func() time.Duration
	// coveredTime is the part of the suspended time for which heartbeats have accounted.
	coveredTime atomic.Int64

	// The remaining fields belong to the loop. observedTime is the suspended time at the previous heartbeat.
	observedTime time.Duration
	// Before confirmableAt, heartbeats may date from before a suspend.
	confirmableAt time.Time
}

// getLag is safe for concurrent use.
func (s *suspendTracker) getLag() time.Duration {
	if s.readSuspendedTime == nil {
		return 0
	}
	if lag := s.readSuspendedTime() - time.Duration(s.coveredTime.Load()); lag > ledgertime.MaxOffset {
		return lag
	}
	return 0
}

// observeHeartbeat records that a heartbeat has moved the node's ledger time by correction, at the monotonic time now.
func (s *suspendTracker) observeHeartbeat(now time.Time, correction time.Duration) {
	if s.readSuspendedTime == nil {
		return
	}
	previous := s.observedTime
	s.observedTime = max(previous, s.readSuspendedTime())
	if s.observedTime-previous > ledgertime.MaxOffset {
		s.confirmableAt = now.Add(2 * ledgertime.MaxReadingAge)
	}
	covered := s.observedTime
	if now.Before(s.confirmableAt) {
		covered = min(covered, time.Duration(s.coveredTime.Load())+max(correction, 0))
	}
	s.coveredTime.Store(int64(covered))
}
