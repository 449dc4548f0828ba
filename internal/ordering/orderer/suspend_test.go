package orderer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/ledgertime"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
)

// checkLagIsKnown fails if the first node would accept something that has expired by the true time.
func (c *cluster) checkLagIsKnown() error {
	node := c.nodes[0].client
	if lag := simulator.StartTime.Add(c.Now()).Sub(node.LedgerTime().Time()); lag > node.GetMaxLag()+ledgertime.MaxOffset {
		return fmt.Errorf("the node's ledger time lags by %v unnoticed", lag)
	}
	return nil
}

func TestNodeNoticesItsSuspendBeforeTheNextHeartbeat(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.nodes[0].process.Suspend()
	c.RunFor(5 * time.Second)
	c.nodes[0].process.Resume()
	// The heartbeats that were queued during the suspend arrive first.
	for range 2000 {
		c.requireNoError(c.checkLagIsKnown())
		c.RunFor(5 * time.Microsecond)
	}
	c.RunFor(2 * time.Second)
	c.requireNoError(c.checkLagIsKnown())
	if lag := c.nodes[0].client.GetMaxLag(); lag != 0 {
		t.Errorf("the lag is %v after fresh heartbeats, expected 0", lag)
	}
}

// These orderers have no ReadSuspendedTime, like those in a virtual machine that is frozen without its kernel's knowledge.
func TestSuspendThatNoKernelSeesCountsAsALag(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.areSuspendsHidden = true
	for _, host := range c.listMachines() {
		host.process.Suspend()
		c.AfterFunc(time.Minute, host.process.Resume)
	}
	c.RunFor(time.Minute + 3*time.Second)
	c.requireNoError(c.checkLagIsKnown())
}
