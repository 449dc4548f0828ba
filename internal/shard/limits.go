package shard

import (
	"time"

	"github.com/pollard-pay/pollard/internal/block"
)

// BlockInterval is the time between a shard's scheduled seals.
const BlockInterval = 250 * time.Millisecond

// Failure detection counts a replica's own ticks instead of reading a clock, so a process that
// resumes from a pause does not blame its peers for the silence.
const (
	tickInterval = 100 * time.Millisecond
	// silenceTicks without a heartbeat mark a peer as lost. With the claim and the new leader's Merkle
	// tree, a failover then takes about 0.6 s.
	silenceTicks = 5
	// rankTicks separates the claims of candidates, so that normally only one claims.
	rankTicks = 3
	// firstEpochRankTicks replaces rankTicks in a new cluster, whose nodes start at different times.
	firstEpochRankTicks = 50
	// firstEpochOpeningTicks limits a new cluster's wait for a preferred leader that still loads its genesis.
	// Any other leader would soon hand over, which pauses a large shard for seconds.
	firstEpochOpeningTicks = 300
	// outageTicks is how long a leader may lack the chain or the provers while another replica has
	// them. It exceeds an ordering failover, which therefore replaces no shard leader.
	outageTicks = 15
	// stableTicks is how long an epoch must last to reset the election backoff, and how long a replica
	// must have been eligible to get its shard back.
	stableTicks = 50
	// maxBackoffShift limits the election backoff to 16 times its base.
	maxBackoffShift = 4
	// resendTicks is the wait before an unanswered body, body request or chunk request is repeated.
	resendTicks = 3
	// waitTicks limits a request's wait for a height or for its payer's credits.
	waitTicks = 30
	// checkpointIdleTicks without a message end a checkpoint transfer on either side.
	checkpointIdleTicks = 100
)

const (
	// slowDiskLatency is the time to save a body above which a leader yields to a replica whose disk
	// is slowDiskRatio times faster.
	slowDiskLatency = 300 * time.Millisecond
	slowDiskRatio   = 4
	// maxProverRefusals is the number of a replica's consecutive epochs that may end in a refused block
	// before it stops claiming the shard.
	maxProverRefusals = 2
	// maxQueuedEntries limits the ordered entries that wait for their bodies.
	maxQueuedEntries = 1024
	// maxBodiesPerRequest bounds one BodyRequest: about 10 MB of full blocks.
	maxBodiesPerRequest = 32
	// maxCommitsPerTask keeps heartbeats on time during catch-up.
	maxCommitsPerTask = 16
	// maxPendingSaves limits the bodies that wait for a slow disk.
	maxPendingSaves = 256
	// defaultCheckpointGap is the default of Tuning.CheckpointGap: about 8 minutes of blocks.
	defaultCheckpointGap = 2048
	// defaultChunkBytes is the default of Tuning.ChunkBytes.
	defaultChunkBytes = 512 << 10
	// maxHeightWaiters limits the requests that wait for the replica to apply a height.
	maxHeightWaiters = 16384
	// maxRunningQueries and maxQueuedQueries limit the queries that run off the loop.
	maxRunningQueries = 2
	maxQueuedQueries  = 1024
	// maxControlMessageBytes is the size above which an answer would delay heartbeats.
	maxControlMessageBytes = 32 << 10
	// maxWeightLimitFactor bounds the memory of the busiest shard's backlog.
	maxWeightLimitFactor = 4
	// maxProofSlowdown limits how far provers that are slower than configured raise the caps on the backlog.
	maxProofSlowdown = 3
	// maxDeferredOperations limits the operations that wait for their payer's credits.
	maxDeferredOperations = 2 * block.MaxWeight
	// maxEarlyOperations limits the operations that wait for the replica to start leading. It exceeds the
	// backlog that proofs of 200 ms allow.
	maxEarlyOperations = 8 * block.MaxWeight
)

// backlogLimits caps the distance from the ordered tip to the newest block.
type backlogLimits struct {
	blockCount int
	weight     int
	// age caps the wait of the oldest unordered block, which predicts the wait of a new operation.
	age time.Duration
	// inboxCredits caps a destination's ordered credits that no ordered block has consumed.
	inboxCredits uint64
}

func (r *Replica) updateBacklogLimits() {
	r.limits = computeBacklogLimits(r.view.Config.GetProofTime(), r.Dispatcher.Status().Slowdown)
}

// computeBacklogLimits returns the caps for proofs that take slowdown times configuredProofTime.
func computeBacklogLimits(configuredProofTime time.Duration, slowdown float64) backlogLimits {
	// A block normally stays unordered for one proof time. Twice that covers a duplicated job.
	countProvingBlocks := func(proofTime time.Duration) int { return int(2*proofTime/BlockInterval) + 1 }
	proofTime := time.Duration(float64(configuredProofTime) * min(slowdown, maxProofSlowdown))
	configuredCount := countProvingBlocks(configuredProofTime)
	// The margin of 24 blocks covers maxProofSlowdown at the longest proof time.
	blockCount := configuredCount + 24
	return backlogLimits{
		blockCount: blockCount,
		weight:     min(countProvingBlocks(proofTime)+4, blockCount) * block.MaxWeight,
		age:        2*proofTime + 3*time.Second,
		// All payers apply the same cap, so it ignores slowdown. Credits in unordered blocks still count.
		inboxCredits: uint64((configuredCount + 8) * block.MaxWeight),
	}
}
