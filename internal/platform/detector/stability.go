package detector

import "time"

const (
	minStableTime         = 2 * time.Second
	maxStableTimeDoubling = 6
	// faultMemory is how long a peer must stay stable before its earlier faults are forgotten.
	faultMemory = time.Minute
)

// Stability decides when a peer has been healthy for long enough that work may move to it. That time doubles with
// each fault of a stable peer, so a link that flaps attracts work ever more rarely.
type Stability struct {
	healthyTime   time.Duration
	doublingCount int
}

// Tick accounts for one tick of the owner's timer.
func (s *Stability) Tick(interval time.Duration, isHealthy bool) {
	if !isHealthy {
		if s.IsStable() {
			s.doublingCount = min(s.doublingCount+1, maxStableTimeDoubling)
		}
		s.healthyTime = 0
	} else {
		s.healthyTime += interval
		if s.healthyTime >= minStableTime<<s.doublingCount+faultMemory {
			s.doublingCount = 0
		}
	}
}

// IsStable reports whether work may move to the peer.
func (s *Stability) IsStable() bool { return s.healthyTime >= minStableTime<<s.doublingCount }
