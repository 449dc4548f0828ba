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

// getLeadTime returns how long before a worker is free the node is offered it. The next chance may be a tick later.
func (d *nodeDemand) getLeadTime() time.Duration {
	return d.roundTrip + min(d.roundTrip, prover.TickInterval)
}

// offerWorkers serves the waiting runs, oldest first, for as long as a worker will be free when the job arrives.
func (s *Server) offerWorkers() {
	now := s.options.Loop.Now()
	for s.drain == nil {
		oldest := s.queue.findOldestDemand()
		if oldest == nil || !s.hasFreeWorkerAfter(oldest.getLeadTime(), now) {
			return
		}
		oldest.offerTimes = append(oldest.offerTimes, now)
		s.options.Network.Send(oldest.node, &wire.WorkerOffer{})
	}
}

// hasFreeWorkerAfter predicts from the running jobs, the queued ones and the offers whose jobs arrive within leadTime. A job
// that arrives later may have to queue, but no worker idles for it.
func (s *Server) hasFreeWorkerAfter(leadTime time.Duration, now time.Time) bool {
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
			if arrival := max(demand.roundTrip-now.Sub(offerTime), 0); arrival <= leadTime {
				schedule.reserveWorker(arrival, proofTime)
			}
		}
	}
	return slices.Min(schedule) <= leadTime
}
