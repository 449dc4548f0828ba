package chain

import (
	"slices"
	"testing"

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
