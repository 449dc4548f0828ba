package orderer_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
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

// The rewritten log stands for a release that refuses a change which an earlier one executed.
func TestLastConfigChangeThatReplaysDifferentlyIsDetected(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.changeConfig(func(config *wire.Config) { config.Tokens = buildTokens("last", "read") })
	c.RunFor(2 * time.Second)
	c.cutPower(c.listMachines()...)
	for _, host := range c.orderers {
		c.rewriteLog(host, func(proposal *wire.Proposal) { setScope(proposal, "last", "unknown") })
	}
	c.startMachines(c.listMachines()...)
	c.waitForConvergence()
	var err error
	if count := len(c.nodes[0].client.View().Config.GetTokens()); count != 1 {
		err = fmt.Errorf("the orderers serve %d tokens, expected 1 or ErrReplayDiffers", count)
	}
	knownbug.ExpectFailure(t, "serve 0 tokens", err)
}

// Another leader could commit, since the faulty orderer's acknowledgements are small.
func TestLeaderOfABareMajorityThatLosesLargeMessagesIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	faulty, followers := c.waitForLeader()
	c.cutPower(followers[:2]...)
	c.orderBlocks(1)
	c.network.Filter = func(from wire.Peer, _ string, message proto.Message) bool {
		return from.Name != faulty.name || proto.Size(message) < 300
	}
	knownbug.ExpectFailure(t, "the orderers are unavailable", c.proposeBlockWithRetries())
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
