package faults

import (
	"fmt"
	"slices"
	"time"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/test/harness"
	"github.com/pollard-pay/pollard/test/history"
)

// These scenarios pause the provers, so that no sealed block is ordered before its leader changes. Only the scenario
// resends a marker, so one that it sends once becomes final in its first block or never.

// adoptAfterFaults replaces the leader of shard 0 once for each kind of fault, while the same blocks stay unordered.
func adoptAfterFaults(c *testCluster) {
	markers := c.sealMarkers(listShards()...)
	for _, injectFault := range []func(...string){c.killProcesses, c.pauseProcesses, c.isolateProcesses} {
		leader := c.listLeaders()[1]
		injectFault(leader)
		c.waitForLeadership(leader, false)
		time.Sleep(faultDuration)
		c.healLinks()
		if c.isDown[leader] {
			c.startProcesses(leader)
		}
		c.GetProcess(leader).Resume(c.t)
		c.waitForReplicas()
	}
	c.healCluster()
	c.requireFinalInSameBlock(markers...)
}

// handOverWithoutProofs requires that a planned handover neither waits for a proof nor drops an acceptance.
func handOverWithoutProofs(c *testCluster) {
	for _, handOver := range []func(node string){
		func(node string) {
			c.GetProcess(node).Terminate(c.t)
			c.isDown[node] = true
		},
		func(node string) {
			c.RunCommand(c.t, "cluster", "drain", node).RequireSuccess(c.t)
			c.RunCommand(c.t, "cluster", "undrain", node).RequireSuccess(c.t)
		},
	} {
		marker := c.acceptMarkersWithoutProvers(0)[0]
		before := c.getStatus("node-1").Shards[0]
		harness.LogStep(c.t, "hand over", before.Leader)
		handOver(before.Leader)
		successor := c.getNodeIndex(c.waitForEpochAfter(before).Leader)
		// The history checker requires that the successor finds the ID in its adopted block.
		c.waitUntil(func() error {
			if receipt, err := c.workload.ResendMarker(c.t.Context(), successor, marker); receipt.GetEpoch() == 0 && receipt.GetReason() != "overloaded" {
				return fmt.Errorf("a resent marker has receipt {%v} and error %v, expected STATUS_ACCEPTED", receipt, err)
			}
			return nil
		})
		c.healCluster()
		c.requireFinalInSameBlock(marker)
	}
}

// restartNodesInTurn requires that no acceptance of the workload is dropped from an epoch that a handover ends.
func restartNodesInTurn(c *testCluster) {
	for _, node := range c.listNames("node") {
		c.waitForLeadership(node, true)
		shards := c.getStatus(node).Shards
		harness.LogStep(c.t, "terminate", node)
		c.GetProcess(node).Terminate(c.t)
		c.isDown[node] = true
		c.healCluster()
		for _, shard := range shards {
			if shard.Leader == node {
				c.losslessEpochs = append(c.losslessEpochs, history.ShardEpoch{Shard: shard.Shard, Epoch: shard.Epoch})
			}
		}
	}
}

// offerDroppedBlocks lets an isolated leader seal blocks that its successor reports dropped. The successor then
// fails, so the old leader takes part in the next claim with more blocks than any other replica.
func offerDroppedBlocks(c *testCluster) {
	first, marker := c.acceptMarkerInIsolation()
	others := c.listNames("node", first.Leader)
	time.Sleep(faultDuration)
	for _, name := range others {
		c.GetProcess(name).Resume(c.t)
	}
	second := c.waitForEpochAfter(first)
	c.waitForStatus(second.Leader, marker, api.Status_STATUS_DROPPED)
	c.workload.LookUpPending(c.t.Context(), c.getNodeIndex(second.Leader))
	c.killProcesses(second.Leader)
	c.closeConnections(func(dial link) bool { return c.isBlocked[dial] })
	// The old leader offers its blocks only once it has seen its epoch end, so it reaches the orderers first.
	c.updateState(func() {
		for _, orderer := range c.listNames("orderer") {
			delete(c.isBlocked, link{first.Leader, orderer})
			delete(c.isBlocked, link{orderer, first.Leader})
		}
	})
	c.waitUntil(func() error {
		if epoch := c.getStatus(first.Leader).Shards[0].Epoch; epoch < second.Epoch {
			return fmt.Errorf("%s is still in epoch %d", first.Leader, epoch)
		}
		return nil
	})
	c.healLinks()
	c.waitForEpochAfter(second)
	c.healCluster()
	c.waitForStatus(first.Leader, marker, api.Status_STATUS_DROPPED)
}

// adoptSingleCopy leaves the new leader with the only copy of a block: the old leader's disk is lost, and the
// third replica has not received the block and cannot write it.
func adoptSingleCopy(c *testCluster) {
	const slowNode = "node-3"
	disk := c.attachSlowDisk(slowNode)
	c.waitForLeadership("node-1", true)
	shards := c.getStatus("node-1").Shards
	before := shards[slices.IndexFunc(shards, func(shard *api.ShardStatus) bool { return shard.Leader == "node-1" })]
	disk.setDelay(stalledDiskDelay)
	marker := c.sealMarkers(before.Shard)[0]
	c.waitForStage(stageBody, marker, "node-2")
	c.killProcesses("node-1")
	c.GetProcess("node-1").EraseData(c.t)
	c.waitForEpochAfter(before)
	for _, name := range c.listNames("prover") {
		c.GetProcess(name).Resume(c.t)
	}
	c.waitForStage(stageProof, marker, "node-2", slowNode)
	time.Sleep(2 * faultDuration)
	if receipt := c.lookUpMarker("node-2", marker); receipt.GetStatus() == api.Status_STATUS_FINAL {
		c.t.Errorf("a block with a single durable copy was ordered: the receipt is {%v}", receipt)
	}
}

func listShards() (shards []uint32) {
	for shard := range uint32(shardCount) {
		shards = append(shards, shard)
	}
	return shards
}

// waitForEpochAfter returns the shard's status in a later epoch, as a running node other than its earlier leader reports it.
func (c *testCluster) waitForEpochAfter(before *api.ShardStatus) (after *api.ShardStatus) {
	c.t.Helper()
	observer := slices.DeleteFunc(c.listNames("node", before.Leader), func(name string) bool { return c.isDown[name] })[0]
	c.waitUntil(func() error {
		after = c.getStatus(observer).Shards[before.Shard]
		if after.Epoch <= before.Epoch {
			return fmt.Errorf("shard %d is still in epoch %d", before.Shard, before.Epoch)
		}
		return nil
	})
	harness.LogStep(c.t, after.Leader, "leads shard", after.Shard, "in epoch", after.Epoch)
	return after
}

// waitForReplicas waits until every replica is ready, and then for faultDuration, in which it gets the unordered blocks.
func (c *testCluster) waitForReplicas() {
	c.t.Helper()
	c.waitUntil(func() error {
		for _, shard := range c.getStatus("node-1").Shards {
			if slices.ContainsFunc(shard.Replicas, func(replica *api.ReplicaStatus) bool { return replica.State != "ready" }) {
				return fmt.Errorf("shard {%v} has a replica that is not ready", shard)
			}
		}
		return nil
	})
	time.Sleep(faultDuration)
}
