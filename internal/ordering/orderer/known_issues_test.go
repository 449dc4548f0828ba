package orderer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// proposeBlockWithRetries returns the last error if the first node's next block is not ordered within 10 s.
func (c *cluster) proposeBlockWithRetries() error {
	return c.proposeWithRetries(c.buildBlock(c.nodes[0], validProof))
}

func (c *cluster) proposeWithRetries(command *wire.Command) error {
	for deadline := c.Now() + 10*time.Second; ; {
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

func TestKnownBugThreeOrderersResumeAfterTheNodesRestartToo(t *testing.T) {
	t.Parallel()
	for _, restartedCount := range []int{1, 3} {
		c := startCluster(t, 1)
		c.orderBlocks(1)
		command := c.buildBlock(c.nodes[0], validProof)
		restarted := slices.Concat(c.orderers[2:2+restartedCount], c.nodes[:restartedCount])
		c.cutPower(slices.Concat(c.orderers[:2], restarted)...)
		c.RunFor(time.Second)
		c.startMachines(restarted...)
		knownbug.ExpectFailure(t, "the orderers are unavailable", c.proposeWithRetries(command))
		c.requireWaitingFor(c.orderers[2], "restarted since the last leader")
		c.startMachines(c.orderers[1])
		c.requireNoError(c.proposeWithRetries(command))
	}
}
