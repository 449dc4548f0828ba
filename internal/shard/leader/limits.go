package leader

import (
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

const (
	// BlockInterval is the time between a shard's scheduled seals.
	BlockInterval = 250 * time.Millisecond
	// TickInterval is the time between calls of Leader.Tick.
	TickInterval = 100 * time.Millisecond
	// resendTicks is the wait before a body that lacks a majority is sent again. On slow machines, a number of
	// Conditions.StepDelay steps replaces the ticks.
	resendTicks, resendSteps = 3, 3
	// prefixDelay is the time for which a proven run waits for the copies of its last blocks before its first are proposed alone.
	prefixDelay = time.Second
	// waitTicks limits an operation's wait for a disk read or for its payer's credits.
	waitTicks, waitSteps = 30, 8
	// renewalTicks is the interval of the requests to renew a call. Two of them fit into a router's longest retry delay.
	renewalTicks = 5
	// progressTicks is the interval of the empty replies to a small call that has needed the disk. Each postpones a resend by 800 ms.
	progressTicks = 6
	// deadlineMargin lets the refusal of a call that awaits ordering arrive before its deadline: one tick, and two for the links.
	deadlineMargin = 3 * TickInterval
)

const (
	// taskWork is the number of operations and credits after which a call starts no further work: about a millisecond.
	taskWork = 1024
	// predictionWork is the work of one prediction of an operation's outcome.
	predictionWork = 4
	// sliceOperations is the part of a forward that runs before another caller's turn.
	sliceOperations = 256
	// maxReadOperations keeps one Read well within waitTicks on a disk that takes milliseconds for each access.
	maxReadOperations = 32
	// maxHashedBlocks are hashed in one job, in about 40 ms.
	maxHashedBlocks = 4
	// expiriesPerStep holds end at each tick and at the start of each block. A mass expiry thus fills less than half
	// of the blocks that the shard seals anyway, and needs no proof of its own.
	expiriesPerStep = block.MaxWeight / 8
)

const (
	// maxQueuedOperations limits one caller's operations that wait for the shard's loop: about 30 ms of work.
	maxQueuedOperations = 4 * block.MaxWeight
	// maxHeldOperations limits one caller's operations that wait for a disk read or for credits.
	maxHeldOperations = 4 * block.MaxWeight
	// maxOrderingOperations limits one caller's operations that wait for the ordering of their payers' debits.
	maxOrderingOperations = 4 * block.MaxWeight
	// maxScaledWeight bounds the memory of the busiest shard's backlog, and of its inbox.
	maxScaledWeight = 64 * block.MaxWeight
	// maxProofSlowdown limits how far provers that are slower than configured raise the caps on the backlog.
	maxProofSlowdown = 3
	// The cap on the backlog's age allows orderingSteps for replication and ordering, within these bounds.
	orderingSteps   = 10
	minOrderingTime = 3 * time.Second
	maxOrderingTime = 30 * time.Second
	// maxUnorderedBlocks is the bound of P6 in docs/guarantees.md, which nothing raises. It equals the cap at the longest proof time.
	maxUnorderedBlocks = 49
	// callerShareRatio lets a caller hold this many times the backlog's free weight, so one caller never fills it.
	callerShareRatio = 8
)

// backlogLimits caps the distance from the ordered tip to the newest block.
type backlogLimits struct {
	blockCount, weight int
	// age caps the wait of the oldest unordered block, which predicts the wait of a new operation.
	age time.Duration
	// inboxCredits caps a destination's ordered credits that no ordered block has consumed.
	inboxCredits uint64
}

// computeBacklogLimits returns the caps for proofs that take slowdown times configuredProofTime.
func computeBacklogLimits(configuredProofTime time.Duration, slowdown float64) backlogLimits {
	// A block normally stays unordered for one proof time. Twice that covers a duplicated job.
	countProvingBlocks := func(proofTime time.Duration) int { return int(2*proofTime/BlockInterval) + 1 }
	proofTime := time.Duration(float64(configuredProofTime) * min(max(slowdown, 1), maxProofSlowdown))
	configuredCount := countProvingBlocks(configuredProofTime)
	// The margin of 24 blocks covers maxProofSlowdown at the longest proof time.
	blockCount := configuredCount + 24
	return backlogLimits{
		blockCount: blockCount,
		weight:     min(countProvingBlocks(proofTime)+4, blockCount) * block.MaxWeight,
		age:        2*proofTime + minOrderingTime,
		// All payers apply the same cap, so it ignores slowdown. Credits in unordered blocks still count.
		inboxCredits: uint64((configuredCount + 8) * block.MaxWeight),
	}
}
