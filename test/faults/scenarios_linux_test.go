package faults

import (
	"flag"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

var (
	runsAll       = flag.Bool("all", false, "run all scenarios and the planted bugs, instead of the quick scenarios")
	reservesCores = flag.Bool("reserved-cores", false, "add the checks that need 4 cores for each scenario, and that outlast a stall")
	isMachineIdle = flag.Bool("idle-machine", false, "add those of -reserved-cores, and the checks that one stall of a core or a disk can fail")
	waitTimeout   = flag.Duration("wait-timeout", harness.Timeout, "the time after which a scenario reports a stall; the default is also the maximum")
)

func hasReservedCores() bool { return *reservesCores || *isMachineIdle }

type scenario struct {
	name             string
	injectFaults     func(*testCluster)
	isQuick          bool
	nodeCount        int
	workersPerProver int
	hasPinnedProvers bool
	// hasLocation gives the cluster a history location with a retention of one second.
	hasLocation bool
	runsAlone   bool
	// prepare, if set, runs before the workload starts.
	prepare func(*testCluster)
	// endsCluster means that injectFaults finishes the workload, since the cluster cannot heal.
	endsCluster bool
}

var scenarios = []scenario{
	{name: "KillEachRole", injectFaults: killEachRole},
	{name: "KillDuringRecovery", injectFaults: killDuringRecovery},
	{name: "KillAll", injectFaults: killAll, isQuick: true},
	{name: "KillTwoOrderersAndNode", injectFaults: killTwoOrderersAndNode},
	{name: "KillOrderingMajority", injectFaults: killOrderingMajority},
	{name: "KillAllReplicasOfShard", injectFaults: killAllReplicasOfShard, nodeCount: 6},
	{name: "PauseLeaders", injectFaults: pauseLeaders},
	{name: "PauseAll", injectFaults: pauseAll},
	{name: "RandomFaults", injectFaults: injectRandomFaults},
	{name: "FailIdleCluster", injectFaults: failIdleCluster},
	{name: "IdleAfterSlowdown", injectFaults: idleAfterSlowdown},

	{name: "IsolateLeaders", injectFaults: isolateLeaders, isQuick: true},
	{name: "IsolateEachOrderer", injectFaults: isolateEachOrderer},
	{name: "BlockLeadersOneWay", injectFaults: blockLeadersOneWay},
	{name: "PartitionOrdererPartially", injectFaults: partitionOrdererPartially},
	{name: "PartitionNodePartially", injectFaults: partitionNodePartially},
	{name: "RevokeTokenDuringPartition", injectFaults: revokeTokenDuringPartition},
	{name: "DelayAndCloseConnections", injectFaults: delayAndCloseConnections},
	{name: "DelayDeposedLeader", injectFaults: delayDeposedLeader},
	{name: "DelayChainToNode", injectFaults: delayChainToNode},
	{name: "AskStaleLeaders", injectFaults: askStaleLeaders},
	{name: "LoseReplies", injectFaults: loseReplies},
	{name: "LoseForwardReply", injectFaults: loseForwardReply},

	{name: "AdoptAfterFaults", injectFaults: adoptAfterFaults},
	{name: "AdoptSingleCopy", injectFaults: adoptSingleCopy},
	{name: "OfferDroppedBlocks", injectFaults: offerDroppedBlocks},
	{name: "HandOverWithoutProofs", injectFaults: handOverWithoutProofs},
	{name: "RestartNodesInTurn", injectFaults: restartNodesInTurn},

	{name: "SlowShardLeaderLink", injectFaults: delayShardLeader},
	{name: "SlowOrderingLeaderLink", injectFaults: delayOrderingLeader},
	{name: "SlowShardLeaderDisk", injectFaults: slowShardLeaderDisk},
	{name: "SlowOrderingLeaderDisk", injectFaults: slowOrderingLeaderDisk},
	{name: "SlowAllLinks", injectFaults: slowAllLinks},
	{name: "SlowAllDisks", injectFaults: slowAllDisks},
	{name: "FlappingLinks", injectFaults: flapLeaderLinks},
	{name: "Overload", injectFaults: overloadCluster},
	{name: "Starvation", injectFaults: starveProcesses, runsAlone: true},

	{name: "OldDisks", injectFaults: failLeaderDisks(prepareOldDisk)},
	{name: "EmptyDisks", injectFaults: failLeaderDisks(prepareEmptyDisk), isQuick: true},
	{name: "CorruptDisks", injectFaults: failLeaderDisks(prepareCorruptDisk)},
	{name: "OldDiskOfLastOrderer", injectFaults: failDiskOfLastOrderer(prepareOldDisk)},
	{name: "EmptyDiskOfLastOrderer", injectFaults: failDiskOfLastOrderer(prepareEmptyDisk)},
	{name: "CorruptDiskOfLastOrderer", injectFaults: failDiskOfLastOrderer(prepareCorruptDisk)},
	{name: "OldDiskOfLastNode", injectFaults: failDiskOfLastNode(prepareOldDisk)},
	{name: "EmptyDiskOfLastNode", injectFaults: failDiskOfLastNode(prepareEmptyDisk)},
	{name: "CorruptDiskOfLastNode", injectFaults: failDiskOfLastNode(prepareCorruptDisk)},
	{name: "FullDisks", injectFaults: fillLeaderDisks},

	{name: "FailUploaders", injectFaults: afterExpiry(failUploaders), hasLocation: true},
	{name: "InterruptLocation", injectFaults: afterExpiry(interruptLocation), hasLocation: true, isQuick: true},
	{name: "RandomFaultsWithExpiry", injectFaults: afterExpiry(injectRandomFaults), hasLocation: true},
	{name: "OldDisksWithExpiry", injectFaults: afterExpiry(failLeaderDisks(prepareOldDisk)), hasLocation: true},
	{name: "EmptyDisksWithExpiry", injectFaults: afterExpiry(failLeaderDisks(prepareEmptyDisk)), hasLocation: true},

	{name: "RecoverLostRegion", injectFaults: recoverLostRegion, hasLocation: true},
	{name: "RecoverLostMajority", injectFaults: recoverLostMajority},
	{name: "DiscardUploadedShard", injectFaults: discardUploadedShard, hasLocation: true, nodeCount: 6},
	{name: "KillAllAfterLostBlocks", prepare: discardLostBlocks, injectFaults: killAll, hasLocation: true, nodeCount: 6},
	{name: "SealAmidFaults", injectFaults: sealAmidFaults, hasLocation: true, endsCluster: true},

	// These need a series of calls without a refusal or a timeout, so on a busy machine no shard may wait for a worker.
	{name: "HAProxy", injectFaults: failNodesBehindHAProxy, workersPerProver: 3},
	{name: "Nginx", injectFaults: failNodesBehindNginx, workersPerProver: 3},

	{name: "OrderRequests", injectFaults: recordOrderCases},

	{name: "SlowProver", injectFaults: throttleProver},
	{name: "SlowPinnedProver", injectFaults: throttleProver, hasPinnedProvers: true},
	{name: "PauseProvers", injectFaults: pauseSharedProvers},
	{name: "PausePinnedProvers", injectFaults: pausePinnedProvers, hasPinnedProvers: true},
}

func TestMain(m *testing.M) { harness.Main(m) }

func TestScenarios(t *testing.T) {
	t.Parallel()
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			runIfSelected(t, s.isQuick)
			c := startCluster(t, s)
			c.waitForProgress()
			s.injectFaults(c)
			if s.endsCluster {
				return
			}
			c.healCluster()
			c.requireTimelyOutcomes()
			c.finishWorkload()
			if s.hasLocation {
				c.requireRestorable()
			}
		})
	}
}

// runIfSelected skips a test that is not selected, and otherwise runs it in parallel.
func runIfSelected(t *testing.T, isQuick bool) {
	if !isQuick && !*runsAll {
		t.Skip("needs the flag -all")
	}
	t.Parallel()
}
