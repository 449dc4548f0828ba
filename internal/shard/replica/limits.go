package replica

import (
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// Timeouts count ticks of election.TickInterval instead of reading a clock, so a pause of the process expires none.
// On slow machines, a number of detector.StepDelay steps replaces those ticks whose expiry repeats or discards work.
const (
	// resendTicks is the wait before an unanswered request for bodies is repeated.
	resendTicks = 3
	// waitTicks limits a read's wait for a height, and a replica's wait for a peer that has an expired block.
	waitTicks = 30
	// chainOutageTicks without the orderers make a leader refuse operations. It exceeds an ordering failover.
	chainOutageTicks, chainOutageSteps = 30, 8
	// proverOutageTicks without a prover make a replica a poor leader.
	proverOutageTicks = 3
	// adoptionTicks limits a new leader's wait for the next adopted block, after which it resigns.
	adoptionTicks, adoptionSteps = 10, 3
	// replicationTicks limits a handover's wait for a majority of copies. The successor fetches what it lacks.
	replicationTicks = 4
	// stallPenaltyTicks is how long a replica avoids leading after it could not get its blocks copied.
	stallPenaltyTicks = 300
	// reopenTicks is the wait for a peer's copy after a read error, before the store is opened again.
	reopenTicks = 20
	// readErrorRebuildTicks is how long those attempts fail before the store is rebuilt.
	readErrorRebuildTicks = 300
	// copyRetryTicks is the wait after a copy of a store has found too little disk space.
	copyRetryTicks = 30
	// successionTicks limits a stopping node's wait for its successor's claim.
	successionTicks = 30
)

const (
	// resubmitDelay is the wait after a failed proposal.
	resubmitDelay = 20 * time.Millisecond
	// chunkRetryInterval and chunkTimeout apply to each chunk of a store's copy, and the latter to each requested body.
	chunkRetryInterval = 600 * time.Millisecond
	chunkTimeout       = 10 * time.Second
	// The times after which a running read counts as hung: one of a few records, one of many blocks, and one of a whole state.
	pointReadTimeout   = time.Second
	historyReadTimeout = 10 * time.Second
	stateReadTimeout   = 2 * time.Minute
	// coldPointReadTimeout ends the wait of a few records for the history location before their callers' own timeouts.
	coldPointReadTimeout = 2 * time.Second
)

const (
	// maxRefusals is the number of a replica's consecutive epochs that may end in a refused block before it stops
	// claiming the shard.
	maxRefusals = 2
	// haltTicks, 3 minutes, is the time after which it tries again, since the fault may have been a prover's.
	haltTicks = 1800
	// maxEligibleLag is the number of ordered blocks that a candidate may still have to fetch.
	maxEligibleLag = 4
	// maxWarmLag is the number of blocks that a standby may still have to replay when a handover to it begins.
	maxWarmLag = 2
	// maxQueuedEntries limits the ordered entries that wait for their bodies.
	maxQueuedEntries = 1024
	// maxBodiesPerRequest bounds one BodyRequest: about 10 MB of full blocks.
	maxBodiesPerRequest = 32
	// maxCachedBlocks is the distance from the store's tip up to which bodies stay in memory.
	maxCachedBlocks = chain.MaxAdoptedBlocks
	// maxCommitWork is the weight after which a task commits no further block. A block counts as minCommitWork at least.
	maxCommitWork = block.MaxWeight / 4
	minCommitWork = maxCommitWork / 16
	// maxPendingSaves limits the bodies that wait for a slow disk.
	maxPendingSaves = 256
	// maxHeightWaiters limits the reads that wait for the replica to apply a height.
	maxHeightWaiters = 16384
	// lookupSliceKeys is the part of a lookup that one job reads before another caller's turn.
	lookupSliceKeys = 256
	// maxControlMessageBytes is the size above which an answer would delay heartbeats.
	maxControlMessageBytes = 32 << 10
	// maxEarlyOperations limits the operations that wait for the replica to start leading. It exceeds the
	// backlog that proofs of 200 ms allow.
	maxEarlyOperations = 8 * block.MaxWeight
)

// The defaults of Tuning.
const (
	// defaultRepairGap is about 8 minutes of blocks.
	defaultRepairGap  = 2048
	defaultChunkBytes = 512 << 10
	// defaultStandbyAccounts take about 20 ms to copy and hash on one core.
	defaultStandbyAccounts = 1 << 17
)
