package orderer

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// An orderer's distance is what the links would add to a proposal from the farthest region if it led. It describes the
// geography alone: neither load nor an outage changes it. See journal/regions.md.

const (
	// A round trip below minRegionRoundTrip stays within a region, and counts as 0.
	minRegionRoundTrip = 10 * time.Millisecond
	// maxEchoHoldTime excludes the echoes that follow an outage, which the drift between two clocks can shorten.
	maxEchoHoldTime = 100 * time.Millisecond
	// An orderer is nearer than another if the difference exceeds both distanceMargin and a twentieth of its distance.
	distanceMargin = 5 * time.Millisecond
	// settlingTicks (3 s) without a change of either distance precede a handover.
	settlingTicks = 120
)

// location is what is known about the position of one start of a peer.
type location struct {
	// shortestRoundTrip is valid if hasRoundTrip is set.
	shortestRoundTrip time.Duration
	hasRoundTrip      bool
	// distance is the peer's own report, which has not changed for settledTicks. It is valid if hasDistance is set.
	distance     time.Duration
	hasDistance  bool
	settledTicks int
}

func (l *location) observeRoundTrip(heartbeat *wire.PeerHeartbeat, roundTrip time.Duration) {
	if heartbeat.EchoHoldTime == nil || convertMicroseconds(heartbeat.GetEchoHoldTime()) > maxEchoHoldTime {
		return
	}
	roundTrip = roundTrip.Truncate(time.Millisecond)
	if roundTrip < minRegionRoundTrip {
		roundTrip = 0
	}
	if !l.hasRoundTrip || roundTrip < l.shortestRoundTrip {
		l.shortestRoundTrip, l.hasRoundTrip = roundTrip, true
	}
}

func (l *location) tick(heartbeat *wire.PeerHeartbeat) {
	distance, hasDistance := convertMicroseconds(heartbeat.GetDistance()), heartbeat != nil && heartbeat.Distance != nil
	l.settledTicks++
	if distance != l.distance || hasDistance != l.hasDistance {
		l.distance, l.hasDistance, l.settledTicks = distance, hasDistance, 0
	}
}

func (l *location) isNearerThan(other *location) bool {
	return l.hasDistance && l.distance+max(distanceMargin, l.distance/20) < other.distance
}

func (l *location) isSettled() bool { return l.settledTicks >= settlingTicks }

// measureDistance returns this orderer's distance in microseconds, or nil before it has measured every round trip.
func (s *peerSet) measureDistance() *uint64 {
	roundTrips := []time.Duration{0}
	for _, other := range s.listOthers() {
		if !other.location.hasRoundTrip {
			return nil
		}
		roundTrips = append(roundTrips, other.location.shortestRoundTrip)
	}
	slices.Sort(roundTrips)
	return new(uint64((roundTrips[s.getMajority()-1] + roundTrips[len(roundTrips)-1]).Microseconds()))
}
