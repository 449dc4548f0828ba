// Package detector has the failure detectors of the cluster. They are pure, and their results affect only
// liveness. Their owners pass in elapsed time as a count of their own ticks, so a process whose ticks are late, or that
// resumes from a pause, widens its timeouts by as much before it blames a peer.
package detector

import "time"

// gapHalfLife is the time in which the memory of a long gap halves.
const gapHalfLife = 15 * time.Second

// Silence detects a silent peer, with a timeout that follows the gaps between its recent messages. It depends on
// jitter and not on distance, so the same bounds suit one rack and several regions. A peer that has never been
// observed is silent.
type Silence struct {
	// MinTimeout and MaxTimeout bound the timeout. A gap above MaxTimeout is an outage, and does not raise it.
	MinTimeout, MaxTimeout time.Duration

	isObserved bool
	elapsed    time.Duration
	// peakGap is the longest recent gap, which decays.
	peakGap time.Duration
	// recoveryTime counts down from the end of an outage. While connections are reopened, old messages arrive before
	// new ones, and the gap between them says nothing about the peer's jitter.
	recoveryTime time.Duration
}

// Tick accounts for one tick of the owner's timer.
func (s *Silence) Tick(interval time.Duration) {
	s.elapsed += interval
	s.peakGap -= time.Duration(0.7 * float64(s.peakGap) * float64(interval) / float64(gapHalfLife))
}

// Observe records a message from the peer.
func (s *Silence) Observe() {
	switch {
	case !s.isObserved:
	case s.elapsed > s.MaxTimeout:
		s.recoveryTime = s.MaxTimeout
	case s.recoveryTime > 0:
		s.recoveryTime -= s.elapsed
	default:
		s.peakGap = max(s.peakGap, s.elapsed)
	}
	s.isObserved, s.elapsed = true, 0
}

// Expire makes the peer silent until its next message, as when its process is known to have exited.
func (s *Silence) Expire() { s.isObserved = false }

// GetTimeout returns the current timeout.
func (s *Silence) GetTimeout() time.Duration {
	return min(max(2*s.peakGap, s.MinTimeout), s.MaxTimeout)
}

// IsSilent reports whether the timeout has passed since the last message.
func (s *Silence) IsSilent() bool { return !s.isObserved || s.elapsed > s.GetTimeout() }
