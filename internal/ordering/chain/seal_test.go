package chain

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func (c *testChain) newSealChange(seal *wire.Seal) *wire.Command {
	config := proto.CloneOf(c.state.Config)
	config.Seal, config.ProofTimeMicros = seal, config.GetProofTimeMicros()+1
	return &wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: &wire.ConfigChange{PreviousVersion: config.GetVersion(), Config: config}}}
}

func (c *testChain) setActiveVersion(activeVersion uint32) {
	c.state.Config = proto.CloneOf(c.state.Config)
	c.state.Config.ActiveVersion = activeVersion
	c.follower.Config = c.state.Config
}

func TestSealedChainOrdersNoBlockForEver(t *testing.T) {
	c := newTestChain(t)
	c.setActiveVersion(version.V5)
	ordered := newRun(c.buildBlock(0, nil, 1))
	c.expectEvents(ordered, 1)
	inFlight, seal := newRun(c.buildBlock(0, nil, 2)), &wire.Seal{Location: "/history"}
	c.expectEvents(c.newSealChange(seal), 1)
	c.expectRefusal("run in flight", inFlight, ErrSealed)
	c.expectRefusal("consumption of credits", newRun(c.buildBlock(1, c.getInbox(1))), ErrSealed)
	c.expectEvents(ordered, 0)
	c.expectRefusal("removal of the seal", c.newSealChange(nil), ErrInvalid)
	c.expectRefusal("other location", c.newSealChange(&wire.Seal{Location: "/copy"}), ErrInvalid)

	// Reads need leaders, and a token must stay revocable.
	c.expectEvents(c.newSealChange(seal), 1)
	c.expectEvents(newClaim(0, 1, "node-1", 2), 1)
	c.expectRefusal("run of a later epoch", newRun(c.buildBlock(0, nil, 2)), ErrSealed)
}

func TestSealNeedsVersion5(t *testing.T) {
	c := newTestChain(t)
	c.setActiveVersion(version.V4)
	c.expectRefusal("seal", c.newSealChange(new(wire.Seal)), ErrInvalid)
}
