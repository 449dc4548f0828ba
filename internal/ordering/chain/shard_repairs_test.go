package chain

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func (c *testChain) newChange(change func(*wire.Config)) *wire.Command {
	config := proto.CloneOf(c.state.Config)
	change(config)
	return &wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: &wire.ConfigChange{PreviousVersion: config.GetVersion(), Config: config}}}
}

func TestRepairReplacesReplicasOnlyAtTheTipAndEndsTheEpoch(t *testing.T) {
	c := newTestChain(t)
	survivor := c.state.Config.GetPlacements()[0].GetReplicas()[2]
	newRepair := func(tipNumber block.Number, successors ...string) *wire.Command {
		return c.newChange(func(config *wire.Config) {
			config.Placements[0] = &wire.Placement{Replicas: append([]string{survivor}, successors...)}
			RecordShardRepair(config, 0, tipNumber)
		})
	}
	c.expectEvents(c.newChange(func(config *wire.Config) {
		config.Nodes = append(config.Nodes, &wire.NodeConfig{Name: "new-1", Zone: "new-1"}, &wire.NodeConfig{Name: "new-2", Zone: "new-2"}, &wire.NodeConfig{Name: "new-3", Zone: "new-3"})
		config.Placements[0].Learners = []string{"new-1", "new-2"}
	}), 1)
	c.expectEvents(newRun(c.buildBlock(0, nil, 1)), 1)
	tipNumber, inFlight := c.state.Shards[0].Number, newRun(c.buildBlock(0, nil, 2))
	c.setActiveVersion(version.V4)
	c.expectRefusal("version 4", newRepair(tipNumber, "new-1", "new-2"), ErrInvalid)
	c.setActiveVersion(version.V5)
	c.expectRefusal("earlier tip", newRepair(tipNumber-1, "new-1", "new-2"), ErrConflict)
	c.expectRefusal("no learner", newRepair(tipNumber, "new-1", "new-3"), ErrInvalid)
	c.expectEvents(newRepair(tipNumber, "new-1", "new-2"), 1)
	c.expectRefusal("block of the ended epoch", inFlight, ErrConflict)

	// The record stays in the configuration, and must end no later epoch.
	c.expectEvents(newClaim(0, uint64(c.state.Shards[0].Epoch), "new-1", 2), 1)
	inFlight = newRun(c.buildBlock(0, nil, 3))
	c.expectEvents(c.newChange(func(config *wire.Config) { config.ProofTimeMicros++ }), 1)
	c.expectEvents(inFlight, 1)
}
