// Package detector has the failure detectors of the cluster. They are pure, and their results affect only
// liveness. Their owners pass in elapsed time as a count of their own ticks, so a process whose ticks are late, or that
// resumes from a pause, widens its timeouts by as much before it blames a peer.
package detector

import (
	"slices"
	"time"
)

const (
	// gapHalfLife is the time in which the memory of a long gap halves.
	gapHalfLife = 15 * time.Second
	// stallHalfLife is that time for GetLongestStall.
	stallHalfLife = 2 * time.Minute
	// maxOutageDoublingCount lets repeated outages widen a timeout to 64 times MinTimeout.
	maxOutageDoublingCount = 7
)

// Silence detects a silent peer, with a timeout that follows the gaps between its recent messages. It depends on
// jitter and not on distance, so the same bounds suit one rack and several regions. A peer that has never been
// observed is silent.
type Silence struct {
	// MinTimeout and MaxTimeout bound the timeout. A gap above MaxTimeout is an outage, and does not raise it
	// unless most peers keep having outages: see WidenTimeouts.
	MinTimeout, MaxTimeout time.Duration

	isObserved bool
	elapsed    time.Duration
	// peakGap is the longest recent gap, which decays.
	peakGap time.Duration
	// peakStall is the longest recent gap above MinTimeout, which decays more slowly.
	peakStall time.Duration
	// recoveryTime counts down from the end of an outage. While connections are reopened, old messages arrive before
	// new ones, and the gap between them says nothing about the peer's jitter.
	recoveryTime time.Duration
	// outages expires with each outage that its timeout does not cover twice, and widenedTimeout is from WidenTimeouts.
	outages        ProgressTimer
	widenedTimeout time.Duration
}

// Tick accounts for one tick of the owner's timer.
func (s *Silence) Tick(interval time.Duration) {
	s.elapsed += interval
	s.peakGap -= time.Duration(0.7 * float64(s.peakGap) * float64(interval) / float64(gapHalfLife))
	s.peakStall -= time.Duration(0.7 * float64(s.peakStall) * float64(interval) / float64(stallHalfLife))
}

// Observe records a message from the peer.
func (s *Silence) Observe() {
	if s.isObserved {
		s.countOutage()
		if s.recoveryTime <= 0 && s.elapsed > s.MinTimeout && s.elapsed <= s.MaxTimeout {
			s.peakStall = max(s.peakStall, s.elapsed)
		}
	}
	switch {
	case !s.isObserved:
	case s.elapsed > s.MaxTimeout:
		s.recoveryTime = s.MaxTimeout
	case s.recoveryTime > 0:
		s.recoveryTime -= s.elapsed
	case s.IsSilent() && 2*s.peakGap > s.MinTimeout:
		// A timeout that had already followed the gaps has expired for a running peer, so they have a long tail.
		s.peakGap = min(2*s.elapsed, s.MaxTimeout)
	default:
		s.peakGap = max(s.peakGap, s.elapsed)
	}
	s.isObserved, s.elapsed = true, 0
}

func (s *Silence) countOutage() {
	if isOutage := s.elapsed > s.MaxTimeout; isOutage && 2*s.elapsed > s.GetOutageTimeout() {
		s.outages.MaxDoublingCount = maxOutageDoublingCount
		s.outages.Expire()
	} else {
		s.outages.ObserveWait(s.elapsed, !isOutage)
	}
}

// GetOutageTimeout returns the timeout that the recent outages call for. It exceeds MinTimeout from the second outage on.
func (s *Silence) GetOutageTimeout() time.Duration { return s.outages.GetTimeout(s.MinTimeout / 2) }

// WidenTimeouts raises the timeouts of peers, also above MaxTimeout, while most of the running ones have repeated outages.
// This process or the whole cluster is then slow, and replacing a peer would gain nothing. It returns the least timeout
// that it has set, or 0. The owner calls it on each tick.
func WidenTimeouts[Peer any](peers []Peer, getSilence func(Peer) *Silence) (widenedTimeout time.Duration) {
	timeouts := make([]time.Duration, 0, 16)
	for _, peer := range peers {
		if s := getSilence(peer); s.isObserved && s.elapsed < RecoveryTime {
			timeouts = append(timeouts, s.GetOutageTimeout())
		}
	}
	median := ComputeLowerMedian(timeouts)
	for _, peer := range peers {
		s := getSilence(peer)
		if median > s.MinTimeout {
			widenedTimeout = median
		}
		s.widenedTimeout = widenedTimeout
	}
	return widenedTimeout
}

// ComputeLowerMedian sorts values. It returns 0 if there are none.
func ComputeLowerMedian(values []time.Duration) time.Duration {
	slices.Sort(values)
	if len(values) == 0 {
		return 0
	}
	return values[(len(values)-1)/2]
}

// Expire makes the peer silent until its next message, as when its process is known to have exited.
func (s *Silence) Expire() { s.isObserved = false }

// GetTimeout returns the current timeout.
func (s *Silence) GetTimeout() time.Duration {
	return max(min(2*s.peakGap, s.MaxTimeout), s.MinTimeout, s.widenedTimeout)
}

// GetLongestStall returns the longest gap between MinTimeout and MaxTimeout, halved for each stallHalfLife since.
func (s *Silence) GetLongestStall() time.Duration { return s.peakStall }

// IsHeardWithin reports whether the last message is at most timeout old, and Expire was not called after it.
func (s *Silence) IsHeardWithin(timeout time.Duration) bool {
	return s.isObserved && s.elapsed <= timeout
}

// IsSilent reports whether the timeout has passed since the last message.
func (s *Silence) IsSilent() bool { return !s.IsHeardWithin(s.GetTimeout()) }
