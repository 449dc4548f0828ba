package worker

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover"
)

// workerSchedule has, for each worker, the expected time from now until it is free.
type workerSchedule []time.Duration

// reserveWorker gives a job that arrives after arrival to the worker that would idle least, or else to the first free one.
func (w workerSchedule) reserveWorker(arrival, proofTime time.Duration) {
	slices.Sort(w)
	freeCount, _ := slices.BinarySearch(w, arrival+1)
	index := max(freeCount-1, 0)
	w[index] = max(w[index], arrival) + proofTime
}

// recordDelivery measures the time from the offer that a job of node answers, if any, until now.
func (s *Server) recordDelivery(node string, now time.Time) {
	if demand := s.queue.findDemand(node); demand != nil && len(demand.offerTimes) > 0 {
		sample := min(max(now.Sub(demand.offerTimes[0])-demand.roundTrip, 0), maxTransferTime)
		s.transferTime += (sample - s.transferTime) / transferTimeSamples
	}
}

// estimateDelivery returns the time from an offer to the arrival of its job. It includes transferTime only while runs compete for
// workers: a lone run would rather take another prover's worker that is free already.
func (s *Server) estimateDelivery(demand *nodeDemand, waitingRunCount int) time.Duration {
	if waitingRunCount < 2 || s.transferTime < minTransferTime {
		return demand.roundTrip
	}
	return demand.roundTrip + s.transferTime
}

// computeLeadTime returns how long before a worker is free it is offered. The next chance may be a tick later.
func computeLeadTime(deliveryTime time.Duration) time.Duration {
	if deliveryTime == 0 {
		return 0
	}
	return deliveryTime + prover.TickInterval
}

// offerWorkers serves the waiting runs, oldest first, for as long as a worker will be free when the job arrives.
func (s *Server) offerWorkers() {
	now := s.options.Loop.Now()
	for s.drain == nil {
		oldest := s.queue.findOldestDemand()
		if oldest == nil || !s.hasFreeWorkerFor(oldest, now) {
			return
		}
		oldest.offerTimes = append(oldest.offerTimes, now)
		s.options.Network.Send(oldest.node, &wire.WorkerOffer{})
	}
}

// hasFreeWorkerFor predicts from the running jobs, the queued ones and the offers whose jobs arrive within the lead time of
// next. A job that arrives later may have to queue, but no worker idles for it.
func (s *Server) hasFreeWorkerFor(next *nodeDemand, now time.Time) bool {
	waitingRunCount := s.queue.countWaitingRuns()
	leadTime := computeLeadTime(s.estimateDelivery(next, waitingRunCount))
	schedule, proofTime := make(workerSchedule, s.options.Workers), s.estimateProofTime(now)
	for index, job := range s.jobs {
		remaining := time.Duration((1 - job.progress.Load().Fraction) * float64(proofTime))
		if job.isQueued() {
			schedule.reserveWorker(0, remaining)
		} else {
			// A job without progress is expected to last as long again.
			schedule[index] = max(remaining, now.Sub(job.speed.sampleTime), time.Nanosecond)
		}
	}
	for _, demand := range s.queue {
		for _, offerTime := range demand.offerTimes {
			if arrival := max(s.estimateDelivery(demand, waitingRunCount)-now.Sub(offerTime), 0); arrival <= leadTime {
				schedule.reserveWorker(arrival, proofTime)
			}
		}
	}
	return slices.Min(schedule) <= leadTime
}
