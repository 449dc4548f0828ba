package faults

import (
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/test/harness"
	"github.com/pollard-pay/pollard/test/history"
)

// failIdleCluster injects each fault while no client calls, so that no new block helps the recovery.
func failIdleCluster(c *testCluster) {
	for _, injectFault := range []func(){
		func() { c.killProcesses(c.listLeaders()...) },
		func() { c.pauseProcesses(c.listLeaders()...) },
		func() { c.killProcesses(c.listNames("")...) },
	} {
		c.workload.SetIdle(true)
		c.waitUntilIdle()
		injectFault()
		time.Sleep(faultDuration)
		c.endFaults()
		c.waitUntilReady()
		c.workload.SetIdle(false)
		c.waitForProgress()
	}
}

// idleAfterSlowdown pauses the provers once the cluster has had the time, but no load, to forget slow links. The history checker
// then requires the normal cap on the backlog.
func idleAfterSlowdown(c *testCluster) {
	c.delaySenders(2*slowLinkDelay, c.listNames("")...)
	c.requireProgressDuringFault()
	c.workload.SetIdle(true)
	c.healLinks()
	harness.LogStep(c.t, "stay idle")
	time.Sleep(history.SlowdownMemory + callTimeout/2)
	c.workload.SetIdle(false)
	c.waitForProgress()
	c.pauseProcesses(c.listNames("prover")...)
	c.requireStall()
	requireBoundedBacklog(c)
}

// waitUntilIdle returns once the chain has not grown for a second.
func (c *testCluster) waitUntilIdle() {
	c.t.Helper()
	c.waitUntil(func() error {
		before := c.getStatus("node-1").Height
		time.Sleep(time.Second)
		if after := c.getStatus("node-1").Height; after != before {
			return fmt.Errorf("the height went from %d to %d without calls, expected it to stay", before, after)
		}
		return nil
	})
}
