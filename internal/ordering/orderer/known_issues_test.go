package orderer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/ledgertime"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// proposeBlockWithRetries returns the last error if the first node's next block is not ordered within 10 s.
func (c *cluster) proposeBlockWithRetries() error {
	command, deadline := c.buildBlock(c.nodes[0], validProof), c.Now()+10*time.Second
	for {
		if err := c.proposeCommand(c.nodes[0], command); err == nil || c.Now() >= deadline {
			return err
		}
	}
}

func TestBareMajorityResumesAfterARestartWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.orderBlocks(1)
	c.cutPower(c.orderers[0], c.orderers[1], c.orderers[2], c.nodes[2])
	c.RunFor(time.Second)
	c.startMachines(c.orderers[2])
	knownbug.ExpectFailure(t, "the orderers are unavailable", c.proposeBlockWithRetries())
	c.startMachines(c.orderers...)
	c.requireNoError(c.proposeBlockWithRetries())
}

func TestRestartBehindSlowNodeLinksKeepsLedgerTime(t *testing.T) {
	t.Parallel()
	c := startVersion4Cluster(t, 1)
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
	var err error
	if lag := simulator.StartTime.Add(c.Now()).Sub(c.nodes[0].client.View().Timestamp.Time()); lag > ledgertime.MaxOffset {
		err = fmt.Errorf("a new block is dated %v early, expected at most %v", lag, ledgertime.MaxOffset)
	}
	knownbug.ExpectFailure(t, "a new block is dated", err)
}
