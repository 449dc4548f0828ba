package worker

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover"
)

// demandQueue holds the nodes that wait for a Server's workers, one element per node.
type demandQueue []*nodeDemand

type nodeDemand struct {
	node       string
	expiryTime time.Time
	roundTrip  time.Duration
	// openTimes has the time, on the server's clock, at which each waiting run was opened, oldest first.
	openTimes []time.Time
	// offerTimes has one element per reserved worker. The offers stand for the first elements of openTimes.
	offerTimes []time.Time
}

func (q *demandQueue) findDemand(node string) *nodeDemand {
	for _, demand := range *q {
		if demand.node == node {
			return demand
		}
	}
	return nil
}

func (q *demandQueue) setDemand(node string, request *wire.WorkerDemand, now time.Time) {
	demand, ageMicros := q.findDemand(node), request.GetAgeMicros()
	if demand == nil {
		if len(ageMicros) == 0 {
			return
		}
		demand = &nodeDemand{node: node}
		*q = append(*q, demand)
	}
	demand.expiryTime = now.Add(demandTimeout + decodeLinkDelay(request.GetJitterMicros()))
	demand.roundTrip, demand.openTimes = decodeLinkDelay(request.GetRoundTripMicros()), demand.openTimes[:0]
	for _, age := range ageMicros[:min(len(ageMicros), prover.MaxDemandRuns)] {
		age = min(age, uint64(maxDemandAge.Microseconds()))
		demand.openTimes = append(demand.openTimes, now.Add(-time.Duration(age)*time.Microsecond))
	}
}

func decodeLinkDelay(micros uint32) time.Duration {
	return min(time.Duration(micros)*time.Microsecond, prover.MaxLinkDelay)
}

// findOldestDemand returns the node with the oldest run that has no offer yet, or nil.
func (q *demandQueue) findOldestDemand() (oldest *nodeDemand) {
	for _, demand := range *q {
		if next := len(demand.offerTimes); next < len(demand.openTimes) &&
			(oldest == nil || demand.openTimes[next].Before(oldest.openTimes[len(oldest.offerTimes)])) {
			oldest = demand
		}
	}
	return oldest
}

// releaseOffer reports whether node had an offer.
func (q *demandQueue) releaseOffer(node string) bool {
	demand := q.findDemand(node)
	if demand == nil || len(demand.offerTimes) == 0 {
		return false
	}
	demand.offerTimes = demand.offerTimes[1:]
	return true
}

func (q *demandQueue) countOffers() (count int) {
	for _, demand := range *q {
		count += len(demand.offerTimes)
	}
	return count
}

// countWaitingRuns returns the number of runs that have no offer.
func (q *demandQueue) countWaitingRuns() (count int) {
	for _, demand := range *q {
		count += max(len(demand.openTimes)-len(demand.offerTimes), 0)
	}
	return count
}

// removeExpired forgets each node that has ignored an offer or stopped renewing its demand.
func (q *demandQueue) removeExpired(now time.Time) {
	*q = slices.DeleteFunc(*q, func(demand *nodeDemand) bool {
		return now.After(demand.expiryTime) || len(demand.offerTimes) > 0 && now.Sub(demand.offerTimes[0]) > demand.roundTrip+prover.OfferTimeout
	})
}
