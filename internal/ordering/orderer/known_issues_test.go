package orderer_test

import (
	"testing"
	"time"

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

func TestFourOrderersResumeAfterTwoRestartWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.orderBlocks(1)
	c.cutPower(c.orderers[0], c.orderers[1], c.orderers[2], c.nodes[2])
	c.RunFor(time.Second)
	c.startMachines(c.orderers[1:]...)
	knownbug.ExpectFailure(t, "the orderers are unavailable", c.proposeBlockWithRetries())
	c.startMachines(c.nodes[2])
	c.requireNoError(c.proposeBlockWithRetries())
}
