package chain

import (
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func newForcedRecovery(generation uint32, lostNames ...string) *wire.Command {
	return &wire.Command{Command: &wire.Command_ForcedRecovery{ForcedRecovery: &wire.ForcedRecovery{Generation: generation, LostNames: lostNames}}}
}

func TestForcedRecoveryStartsAGenerationAndRetiresForGood(t *testing.T) {
	c := newTestChain(t)
	inFlight, nextAccount := newRun(c.buildBlock(0, nil, 1)), c.state.GetAccountID(0, c.state.Shards[0].AccountCount)
	c.setActiveVersion(version.V4)
	c.expectRefusal("version 4", newForcedRecovery(7, "node-1"), ErrInvalid)
	c.setActiveVersion(version.V5)
	c.expectEvents(newForcedRecovery(7, "orderer-1", "node-1"), 1)
	c.expectRefusal("the same generation", newForcedRecovery(7, "node-2"), ErrInvalid)
	c.expectRefusal("block of the previous generation", inFlight, ErrConflict)
	if c.state.IsValidAccountID(nextAccount) || c.state.Shards[0].Epoch.Generation() != 7 || !WasRecoveredFrom(c.state.Config, 0) || WasRecoveredFrom(c.state.Config, 7) {
		t.Errorf("shard 0 has epoch %d under %v, expected generation 7, which cannot issue account %d", c.state.Shards[0].Epoch, c.state.Config.GetGenerations(), nextAccount)
	}
	if names := BuildRevocationList(c.state.Config).GetUnenrolledNames(); slices.Contains(names, "orderer-1") || slices.Contains(names, "node-1") {
		t.Errorf("the certificates of %v are valid, expected those of the lost processes to be revoked", names)
	}
	c.expectRefusal("return of a lost node", c.newChange(func(config *wire.Config) { config.Nodes[0].Presence = wire.Presence_PRESENCE_PRESENT }), ErrInvalid)
	c.expectEvents(c.newChange(func(config *wire.Config) {
		config.Nodes[0].Presence, config.Nodes[0].EnrollmentId = wire.Presence_PRESENCE_PRESENT, "replacement"
	}), 1)
}

func TestForcedRecoveryRecordsUnconfirmedHeightsFromVersion6(t *testing.T) {
	for activeVersion, expectedHeight := range map[uint32]block.Height{version.V5: 6, version.V6: 1} {
		c := newTestChain(t)
		c.setActiveVersion(activeVersion)
		c.expectEvents(newRun(c.buildBlocks(3, 1)...), 3) // It ends at height 6.
		for _, generation := range []uint32{7, 9} {
			command := newForcedRecovery(generation)
			command.GetForcedRecovery().ConfirmedHeight = new(uint64(1))
			c.expectEvents(command, 1)
		}
		if actual, _ := c.state.GetConfirmedHeight(0); actual != expectedHeight || !c.state.SharesHeight(0, 6) || !c.state.IsHeightConfirmed(7, 6) {
			t.Errorf("version %d records %v, expected generation 0 to be confirmed up to height %d", activeVersion, c.state.Config.GetGenerations(), expectedHeight)
		}
		// A restore of height 2 replaces both generations.
		c.state.Height = 2
		c.state.StartGeneration(11, c.state.Config)
		if actual, _ := c.state.GetConfirmedHeight(0); actual != min(expectedHeight, 2) {
			t.Errorf("in version %d a restore records %v", activeVersion, c.state.Config.GetGenerations())
		}
	}
}
