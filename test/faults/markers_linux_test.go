package faults

import (
	"context"
	"fmt"
	"slices"
	"time"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/test/harness"
)

func (c *testCluster) submitMarker(node string, shard uint32, timeout time.Duration) (*api.Receipt, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	return c.workload.SubmitMarker(ctx, c.getNodeIndex(node), shard)
}

func (c *testCluster) acceptMarker(node string, shard uint32) (marker *api.Receipt) {
	c.t.Helper()
	c.waitUntil(func() (err error) {
		if marker, err = c.submitMarker(node, shard, callTimeout); marker.GetStatus() != api.Status_STATUS_ACCEPTED {
			return fmt.Errorf("a marker has receipt {%v} and error %v, expected STATUS_ACCEPTED", marker, err)
		}
		return nil
	})
	return marker
}

// acceptMarkerInIsolation has the leader of shard 0 accept a marker that no other process receives. The provers and the other
// nodes stay paused, so those claim the epoch only after the marker's block exists. The leader loses the orderers last,
// since they must confirm its receipt. An attempt that fails heals the cluster for the next.
func (c *testCluster) acceptMarkerInIsolation() (shard *api.ShardStatus, marker *api.Receipt) {
	c.t.Helper()
	c.waitUntil(func() (err error) {
		c.pauseProcesses(c.listNames("prover")...)
		shard = c.getStatus("node-1").Shards[0]
		c.pauseProcesses(c.listNames("node", shard.Leader)...)
		leader, others := []string{shard.Leader}, slices.Concat(c.listNames("prover"), c.listNames("node", shard.Leader))
		c.blockBothWays(leader, others)
		if marker, err = c.submitMarker(shard.Leader, 0, callTimeout); marker.GetStatus() == api.Status_STATUS_ACCEPTED {
			c.isolateProcesses(shard.Leader)
			return nil
		}
		harness.LogStep(c.t, "repeat the isolation after", marker, err)
		c.healCluster()
		return fmt.Errorf("a marker has receipt {%v} and error %v, expected STATUS_ACCEPTED", marker, err)
	})
	return shard, marker
}

// acceptMarkersWithoutProvers pauses the provers, and then has one marker accepted on each of shards. A shard whose backlog
// is already at its cap refuses until it gets proofs, so the provers run between attempts.
func (c *testCluster) acceptMarkersWithoutProvers(shards ...uint32) (markers []*api.Receipt) {
	c.t.Helper()
	c.waitUntil(func() error {
		c.pauseProcesses(c.listNames("prover")...)
		markers = nil
		for _, shard := range shards {
			receipt, err := c.submitMarker("node-1", shard, callTimeout)
			markers = append(markers, receipt)
			if receipt.GetStatus() != api.Status_STATUS_ACCEPTED {
				for _, name := range c.listNames("prover") {
					c.GetProcess(name).Resume(c.t)
				}
				c.waitForProgress()
				return fmt.Errorf("a marker has receipt {%v} and error %v, expected STATUS_ACCEPTED", receipt, err)
			}
		}
		return nil
	})
	return markers
}

// sealMarkers pauses the provers, and returns the receipt of one marker for each of shards faultDuration
// after its block was sent to a replica.
func (c *testCluster) sealMarkers(shards ...uint32) (markers []*api.Receipt) {
	c.t.Helper()
	markers = c.acceptMarkersWithoutProvers(shards...)
	for _, marker := range markers {
		c.waitUntil(func() error {
			if shard := c.getStatus("node-1").Shards[marker.Shard]; shard.Number+uint64(shard.UnorderedBlocks) < marker.Number {
				return fmt.Errorf("shard {%v} has not sealed the block of marker {%v}", shard, marker)
			}
			return nil
		})
		c.waitForStage(stageBody, marker, c.listNames("node")...)
	}
	time.Sleep(faultDuration)
	return markers
}

// lookUpMarker returns nil if the call fails.
func (c *testCluster) lookUpMarker(node string, marker *api.Receipt) *api.Receipt {
	ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
	defer cancel()
	return c.workload.LookUpMarker(ctx, c.getNodeIndex(node), marker)
}

// waitUntilSettled waits until a marker is final or lost. The history checker requires that a lost one is reported dropped.
func (c *testCluster) waitUntilSettled(node string, marker *api.Receipt) (receipt *api.Receipt) {
	c.t.Helper()
	settled := []api.Status{api.Status_STATUS_FINAL, api.Status_STATUS_DROPPED, api.Status_STATUS_NOT_FOUND}
	c.waitUntil(func() error {
		receipt = c.lookUpMarker(node, marker)
		if !slices.Contains(settled, receipt.GetStatus()) {
			return fmt.Errorf("marker {%v} has receipt {%v}, expected one of %v", marker, receipt, settled)
		}
		return nil
	})
	return receipt
}

func (c *testCluster) waitForStatus(node string, marker *api.Receipt, expected api.Status) *api.Receipt {
	c.t.Helper()
	receipt := c.waitUntilSettled(node, marker)
	if receipt.Status != expected {
		c.t.Fatalf("marker {%v} has receipt {%v}, expected %v", marker, receipt, expected)
	}
	return receipt
}

func (c *testCluster) requireFinalInSameBlock(markers ...*api.Receipt) {
	c.t.Helper()
	for _, marker := range markers {
		if receipt := c.waitForStatus("node-1", marker, api.Status_STATUS_FINAL); receipt.Epoch != marker.Epoch || receipt.Number != marker.Number {
			c.t.Errorf("marker {%v} is final in another block: {%v}", marker, receipt)
		}
	}
}

// orderTransfer resends a recorded transfer until it has an outcome, which is for the history checker to judge.
func (c *testCluster) orderTransfer(node string, transfer *api.Transfer) {
	c.t.Helper()
	c.waitUntil(func() error {
		if receipt, err := c.workload.SubmitTransfer(c.t.Context(), c.getNodeIndex(node), api.Wait_WAIT_FINAL, transfer); receipt.Height == 0 {
			return fmt.Errorf("transfer {%v} has receipt {%v} and error %v, expected an outcome", transfer, receipt, err)
		}
		return nil
	})
}

// waitForStage waits until a marker's block has been sent to one of receivers.
func (c *testCluster) waitForStage(stage stage, marker *api.Receipt, receivers ...string) {
	c.t.Helper()
	c.waitUntil(func() error {
		actual := c.trace.listReceivers(newMarkerStage(stage, marker))
		if !slices.ContainsFunc(receivers, func(name string) bool { return slices.Contains(actual, name) }) {
			return fmt.Errorf("the %s of marker {%v} was sent to %v, expected one of %v", stage, marker, actual, receivers)
		}
		return nil
	})
}

// blockAtStage blocks links just before they would carry a marker's block. After an error, all links are healed.
func (c *testCluster) blockAtStage(stage stage, marker *api.Receipt, senders, receivers []string) error {
	key, blocked := newMarkerStage(stage, marker), make(chan struct{})
	if marker.Status == api.Status_STATUS_ACCEPTED && c.trace.setTrigger(key, func() { c.blockOneWay(senders, receivers); close(blocked) }) {
		select {
		case <-blocked:
			return nil
		case <-time.After(callTimeout):
		}
	}
	c.trace.setTrigger(key, nil)
	c.healLinks()
	return fmt.Errorf("the %s of marker {%v} was not intercepted", stage, marker)
}
