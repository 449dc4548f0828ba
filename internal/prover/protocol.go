// Package prover holds what both sides of the proving protocol share. Each node runs a dispatcher.Dispatcher
// and each prover process a worker.Server; there is no central scheduler.
//
// Provers pull their jobs. A dispatcher queues a small demand at a few provers, and at more as they turn
// out to be busy. A prover offers each worker to the node with the oldest waiting block, so early that the job arrives when
// the worker is free. Only then does that node choose the job's blocks, so that the proof covers all that have accumulated.
// Every message expires or is repeated: losing one costs time only.
//
// A job is named by its header hashes and belongs to no node. Nodes subscribe to it and get its intermediate values
// and its result. Its work therefore survives the loss of the prover (the node sends the values to another one), of the
// node (the shard's next leader subscribes) and of both (the node copies the values to that next leader).
package prover

import "time"

const (
	// TickInterval is the period of both sides' timers.
	TickInterval = 25 * time.Millisecond
	// DemandPollTicks separates the renewals of a non-empty demand.
	DemandPollTicks = 8
	// IdlePollTicks separates the renewals of an empty demand, and so of a node's leases on its jobs.
	IdlePollTicks = 20
	// MaxReportTicks limits the interval between the progress reports of a job.
	MaxReportTicks = 2
	// MaxDemandRuns limits the runs in one demand.
	MaxDemandRuns = 32
	// OfferTimeout is how long, beyond its round trip, a worker stays reserved for a node that does not answer.
	OfferTimeout = 150 * time.Millisecond
	// MaxLinkDelay limits the round trip and the jitter that timeouts allow for.
	MaxLinkDelay = 8 * time.Second
)
