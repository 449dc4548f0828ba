package dispatcher

import (
	"math"
	"time"
)

// A job has megabytes, and a worker in another region is reserved for a round trip even if its offer is declined. So jobs
// stay in the region of the nearest provers while that has workers. See journal/regions.md.

// minRegionDistance is the least difference between two provers' round trips that a busy node cannot cause by itself.
const minRegionDistance = 15 * time.Millisecond

// findNearestDistance returns the round trip to the nearest prover that could take any run now.
func (d *Dispatcher) findNearestDistance() time.Duration {
	nearest := time.Duration(math.MaxInt64)
	for _, prover := range d.provers {
		if prover.isReachable() && !prover.isStopping && len(prover.config.GetShards()) == 0 && d.isHealthy(prover) && !d.isAnswerLate(prover, silenceTicks) {
			nearest = min(nearest, prover.link.getDistance())
		}
	}
	return nearest
}

// getDetour returns how much longer the round trip to prover is than that to the nearest one, or 0 within their region.
func (d *Dispatcher) getDetour(prover *remoteProver) time.Duration {
	if detour := prover.link.getDistance() - d.nearestDistance; detour >= minRegionDistance {
		return detour
	}
	return 0
}

// estimateLinkDelay returns what the link to a prover in another region adds to a proof. The offer takes a round trip. The
// job takes at least another, and several if it exceeds TCP's window.
func (d *Dispatcher) estimateLinkDelay(prover *remoteProver) time.Duration {
	detour := d.getDetour(prover)
	if detour == 0 {
		return 0
	}
	return detour + max(detour, prover.link.deliveryTime)
}
