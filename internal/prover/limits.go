// Package prover assigns sealed blocks to a shared pool of provers. Each node runs a Dispatcher and each
// prover process a Server; there is no central scheduler.
//
// Provers pull their jobs. A dispatcher queues a small demand at a few provers, and at more as they turn
// out to be busy. A prover offers each free worker to the node with the oldest waiting block. Only then does
// that node choose the job's blocks, so that the proof covers all that have accumulated. Every message
// expires or is repeated: losing one costs time only.
package prover

import "time"

// The dispatcher counts its own ticks instead of reading a clock, so that a node that was paused or
// starved of CPU does not blame the provers.
const (
	tickInterval = 25 * time.Millisecond
	// idlePollTicks and demandPollTicks separate the demands to a prover, empty and non-empty ones.
	idlePollTicks   = 20
	demandPollTicks = 8
	// unreachableTicks without a report, which is more than two polls, make a prover unreachable.
	unreachableTicks = 50
	// avoidTicks is how long a prover is avoided after it lost a resent job or returned an invalid proof.
	avoidTicks = 40
	// probeTicks separates the redundant jobs that measure a slow, idle prover again.
	probeTicks = 40
	// reportsPerProof sets the report interval, between one tick and maxReportTicks.
	reportsPerProof = 16
	maxReportTicks  = 4
	// silenceTicks, after a report was due, make an attempt overdue.
	silenceTicks = 5
	// sampleTicks is the least time over which the speed of one attempt is measured.
	sampleTicks = 6
	// transferBytesPerTick (20 MB/s) extends the wait for the first report of a large job.
	transferBytesPerTick = 512 << 10
	// maxTimeoutFactor limits how far a slow pool, and separately repeated losses, extend that timeout.
	maxTimeoutFactor = 8
)

const (
	// slowRatio is how many times slower than the pool's median a prover must be to be avoided. Cores
	// that share execution units differ by up to 2.
	slowRatio = 3
	// shortageWait is the wait for a worker from which provers count as short.
	shortageWait = 100 * time.Millisecond
	// baseQueueWait plus one proof time is the expected wait for a worker above which shards are congested.
	baseQueueWait = 1200 * time.Millisecond
	// sealTimeout limits a worker's wait for a shard's open block.
	sealTimeout = 20 * time.Millisecond
	// MinRunRemainder is the least capacity of a proof that is worth a block of its own.
	MinRunRemainder = 128
	// maxAttempts limits the provers that work on one job at a time.
	maxAttempts = 3
	// refusalQuorum is the number of distinct provers whose refusals are final.
	refusalQuorum = 2
	// demandFanOut is the number of provers that learn of new demand at once. Each answer widens the search.
	demandFanOut = 2
	// maxUpdatesPerTick limits the corrections of queued demands between polls.
	maxUpdatesPerTick = 16
	// maxDemandRuns limits the runs in one demand.
	maxDemandRuns = 32
)

const (
	// offerTimeout is how long a worker stays reserved for a node that does not answer.
	offerTimeout = 150 * time.Millisecond
	// demandTimeout ends a demand that two polls failed to renew.
	demandTimeout = (2*demandPollTicks + 2) * tickInterval
	// speedTimeConstant smooths the speed that a prover reports.
	speedTimeConstant = 60 * time.Millisecond
	// maxDemandAge caps the age that a node claims for a block.
	maxDemandAge = 24 * time.Hour
)
