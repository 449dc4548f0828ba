package orderer_test

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/ledgertime"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
)

func TestRestartBehindSlowNodeLinksKeepsLedgerTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.orderBlocks(1)
	c.cutPower(c.orderers...)
	for _, node := range c.nodes {
		c.network.SendDelays[node.name] = 2900 * time.Millisecond
	}
	c.partitionNetwork(c.orderers, c.orderers)
	c.startMachines(c.orderers...)
	c.RunFor(5 * time.Second)
	c.network.Heal()
	c.RunFor(5 * time.Second)
	clear(c.network.SendDelays)
	c.RunFor(10 * time.Second)
	c.orderBlocks(1)
	c.requireNoError(c.checkLagIsKnown())
	if lag := simulator.StartTime.Add(c.Now()).Sub(c.nodes[0].client.View().Timestamp.Time()); lag > ledgertime.MaxOffset {
		t.Errorf("a new block is dated %v early, expected at most %v", lag, ledgertime.MaxOffset)
	}
}

func TestRestartWithOneSlowNodeLinkKeepsAClockStepPending(t *testing.T) {
	t.Parallel()
	const step = 4 * time.Second
	c := startCluster(t, 1)
	c.orderBlocks(1)
	c.cutPower(c.orderers...)
	c.network.SendDelays[c.nodes[2].name] = 2900 * time.Millisecond
	c.setWallOffset(step, c.orderers...)
	c.partitionNetwork(c.orderers, c.orderers)
	c.startMachines(c.orderers...)
	c.RunFor(5 * time.Second)
	c.network.Heal()
	c.RunFor(10 * time.Second)
	c.requirePendingStep(step, time.Second)
}
