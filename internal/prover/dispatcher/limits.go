package dispatcher

import (
	"time"

	"github.com/pollard-pay/pollard/internal/prover"
)

// The dispatcher counts its own ticks instead of reading a clock, so that a node that was paused or
// starved of CPU does not blame the provers.
const (
	tickInterval = prover.TickInterval
	// idlePollTicks and demandPollTicks separate the demands to a prover, empty and non-empty ones.
	idlePollTicks   = prover.IdlePollTicks
	demandPollTicks = prover.DemandPollTicks
	// unreachableTicks without a report, which is more than two polls, make a prover unreachable.
	unreachableTicks = 50
	// lateTicksPerRenewal times the lateness of this node's ticks extend its demands and leases.
	lateTicksPerRenewal = 4
	// avoidTicks is how long a prover is avoided after it lost a resent job or returned an invalid proof.
	avoidTicks = 40
	// A prover that has received none of this node's jobs for jobLossTicks does not count as reachable for its shards, so
	// they move to a replica that does reach one. That verdict ends jobLossMemoryTicks after the last loss.
	jobLossTicks       = 200
	jobLossMemoryTicks = 400
	// secondProverTicks is how long one prover's refusal waits for another that has left the pool. It covers a restart.
	secondProverTicks = 1200
	// maxProposalDelayTicks limits the backoff after a refused change of the pool.
	maxProposalDelayTicks = 40
	// probeTicks separates the redundant jobs that measure a slow, idle prover again.
	probeTicks = 40
	// A prover reports its speed to every node, so a larger cluster sends only as many probes as probingNodeCount nodes.
	probingNodeCount = 6
	// reportsPerProof sets the report interval, between one tick and maxReportTicks.
	reportsPerProof = 16
	maxReportTicks  = prover.MaxReportTicks
	// silenceTicks, after a report was due, make an attempt overdue.
	silenceTicks = 5
	// sampleTicks is the time for which two attempts run before the slower one is cancelled.
	sampleTicks = 2
	// shortageTicks is how long workers count as short after a run has waited for shortageWait.
	shortageTicks = 20
	// fullTicks is how long a report without a free worker ranks its prover last. A node without jobs there gets few reports.
	fullTicks = 4
	// copyTicks separates the copies of intermediate values to the shards' next leaders.
	copyTicks = 2
	// maxAdoptionTicks limits a new leader's wait for the provers' answers, unless a round trip takes longer. Once half
	// have answered, the others get the same time again and adoptionSlackTicks.
	maxAdoptionTicks   = 10
	adoptionSlackTicks = 2
	// enqueueTimeoutTicks ends the wait for further adopted blocks.
	enqueueTimeoutTicks = 20
	// transferBytesPerTick (20 MB/s) extends the wait for the first report of a large job.
	transferBytesPerTick = 512 << 10
	// maxTimeoutFactor limits how far a slow pool extends that timeout, and maxTimeoutDoublings how far losses and stalls do.
	maxTimeoutFactor    = 8
	maxTimeoutDoublings = 3
)

const (
	// slowRatio is how many times slower than the pool's median a prover must be to be avoided. Cores
	// that share execution units differ by up to 2.
	slowRatio = 3
	// fasterRatio is how many times faster a prover must be to take over a late job.
	fasterRatio = 1.15
	// probeRatio is how many times slower than a chosen prover an idle one must seem to be measured again.
	probeRatio = 1.1
	// lateRatio is how many times longer than on the median prover a job must be expected to take before it moves.
	// Lower values move twice as many jobs for 6 ms of p99. See journal/choosing-provers-by-speed.md.
	lateRatio = 1.25
	// A job also moves once it is maxLag behind one on the median prover, and would lose another minFurtherLag. A lower
	// maxLag causes more moves. See journal/uneven-provers.md.
	maxLag        = 300 * time.Millisecond
	minFurtherLag = 100 * time.Millisecond
	// speedWindowsPerProof sets the time over which speeds are averaged to choose a prover.
	speedWindowsPerProof = 4
	// deliveriesPerMove is the cost of a move, whose transfer also delays the node's next jobs.
	deliveriesPerMove = 3
	// deliveryTimeSamples is about the number of jobs that Dispatcher.deliveryTime averages.
	deliveryTimeSamples = 8
	// maxMovesPerProof sets the least time that a job stays on one worker.
	maxMovesPerProof = 8
	// minResumeGain is the least expected gain for which a running job is resumed on another prover.
	minResumeGain = 50 * time.Millisecond
	// distanceStep is the resolution at which round trips are compared, so that those within one region count as equal.
	distanceStep = 5 * time.Millisecond
	// shortageWait is the wait for a worker from which provers count as short.
	shortageWait = 100 * time.Millisecond
	// maxDeliveryTime limits the time that a job is expected to take to reach a prover.
	maxDeliveryTime = time.Second
	// baseQueueWait plus one proof time is the expected wait for a worker above which shards are congested.
	baseQueueWait = 1200 * time.Millisecond
	// A node that paces its jobs starts at most 1/burstsPerProof of a proof time's jobs at once.
	burstsPerProof = 16
	// Jobs are paced if proofs take minPacedProofTime, counting at most maxPacedSlowdown times the configured time.
	minPacedProofTime = time.Second
	maxPacedSlowdown  = 3
	// blocksPerSecond is the rate of a shard whose blocks are not full.
	blocksPerSecond = 4
	// sealTimeout limits a worker's wait for a shard's open block.
	sealTimeout = 20 * time.Millisecond
	// MinRunRemainder is the least capacity of a proof that is worth a block of its own.
	MinRunRemainder = 128
	// initialExtraWindow is the first value of link.extraWindow.
	initialExtraWindow = 3
	// maxAttempts limits the provers that work on one job at a time. Stalled ones do not count.
	maxAttempts = 3
	// refusalQuorum is the number of distinct provers whose refusals are final.
	refusalQuorum = 2
	// demandFanOut is the number of provers that learn of new demand at once. Each answer widens the search.
	demandFanOut = 2
	// maxUpdatesPerTick limits the corrections of queued demands between polls.
	maxUpdatesPerTick = 16
	// maxDemandRuns limits the runs in one demand.
	maxDemandRuns = prover.MaxDemandRuns
)
