package worker

import (
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// drain is the state of a Server that leaves the pool.
type drain struct {
	// done is nil once it has run.
	done func()
	// isRecorded means that the chain has the prover as stopped. Otherwise it waits until deadline, which each demand extends.
	isRecorded bool
	deadline   time.Time
}

// Drain makes the server offer no more workers. done runs on the loop once it has no job, and the nodes have recorded
// its stop or none of them is running.
func (s *Server) Drain(done func()) {
	s.options.Loop.Post(func() {
		s.drain = &drain{done: done, deadline: s.options.Loop.Now().Add(leaseTimeout)}
		s.scheduleTick()
	})
}

// recordDemand counts the stop only from a node that expects no further result.
func (d *drain) recordDemand(demand *wire.WorkerDemand, now time.Time) {
	d.isRecorded = demand.GetIsStopRecorded() && len(demand.GetSubscriptions()) == 0
	d.deadline = now.Add(leaseTimeout + decodeLinkDelay(demand.GetJitterMicros()))
}

func (s *Server) maybeFinishDrain() {
	if d := s.drain; d != nil && d.done != nil && len(s.jobs) == 0 && (d.isRecorded || s.options.Loop.Now().After(d.deadline)) {
		d.done()
		d.done = nil
	}
}
