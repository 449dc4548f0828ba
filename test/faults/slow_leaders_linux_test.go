package faults

import (
	"fmt"
	"slices"
	"time"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/test/harness"
)

// stalledDiskDelay exceeds every timeout of a scenario.
const stalledDiskDelay = time.Hour

func delayShardLeader(c *testCluster) {
	leader := c.listLeaders()[1]
	c.delaySenders(slowLinkDelay, leader)
	c.requireLeadershipLeaves(leader)
}

func delayOrderingLeader(c *testCluster) {
	leader := c.listLeaders()[0]
	c.delaySenders(slowLinkDelay, leader)
	c.requireLeadershipLeaves(leader)
}

func slowShardLeaderDisk(c *testCluster) {
	disk := c.attachSlowDisk("node-2")
	c.waitForLeadership("node-2", true)
	disk.setDelay(slowDiskDelay)
	c.requireLeadershipLeaves("node-2")
	// The node exposes nothing without an fsync, so only a peer can have answered its caller.
	disk.setDelay(stalledDiskDelay)
	c.resendUntilFinal("node-2", newGenesisTransfer(0))
	c.waitForProgress()
}

func slowOrderingLeaderDisk(c *testCluster) {
	disks := map[string]*slowDisk{}
	for _, name := range c.listNames("orderer") {
		disks[name] = c.attachSlowDisk(name)
	}
	leader := c.listLeaders()[0]
	disks[leader].setDelay(slowDiskDelay)
	c.requireStableLeadership(func() { time.Sleep(stabilityDuration) })
	disks[leader].setDelay(stalledDiskDelay)
	c.requireProgressDuringFault()
}

// waitForLeadership waits until the named process leads a shard or the orderers, or until it leads nothing.
func (c *testCluster) waitForLeadership(name string, isExpected bool) {
	c.t.Helper()
	observer := c.listNames("node", name)[0]
	c.waitUntil(func() error {
		status := c.getStatus(observer)
		isLeader := status.OrderingLeader == name || slices.ContainsFunc(status.Shards, func(shard *api.ShardStatus) bool { return shard.Leader == name })
		if isLeader != isExpected {
			return fmt.Errorf("leadership of %s is %t, expected %t", name, isLeader, isExpected)
		}
		return nil
	})
	harness.LogStep(c.t, "leadership of", name, "is", isExpected)
}

// requireLeadershipLeaves requires that a slow process loses its leadership, and does not keep getting it back.
func (c *testCluster) requireLeadershipLeaves(name string) {
	c.t.Helper()
	c.requireStableLeadership(func() {
		c.waitForLeadership(name, false)
		time.Sleep(stabilityDuration)
	})
}
