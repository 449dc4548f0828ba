package orderer_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// removeNodeOnBareMajority makes three orderers commit a block and the removal of a fourth node. Of the nodes, only that one
// can receive the block. It returns those orderers, after the first has restarted with an old disk.
func removeNodeOnBareMajority(t *testing.T, isBlockFirst bool) (c *cluster, holders []*machine) {
	c = startCluster(t, 1)
	removed := &machine{name: "node-4", disk: c.NewDisk()}
	c.changeConfig(func(config *wire.Config) { config.Nodes = append(config.Nodes, &wire.NodeConfig{Name: removed.name}) })
	c.startMachines(removed)
	c.waitUntil("a view on node-4", func() bool { return removed.client.View() != nil })
	holders, oldDisk := c.commitOnBareMajority(0)
	c.network.Heal()
	others := slices.DeleteFunc(slices.Clone(c.orderers), func(host *machine) bool { return slices.Contains(holders, host) })
	c.partitionNetwork(others, []*machine{removed})
	c.RunFor(time.Second)
	config := proto.CloneOf(c.nodes[0].client.View().Config)
	config.Nodes = config.GetNodes()[:nodeCount]
	removal := &wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: &wire.ConfigChange{PreviousVersion: config.GetVersion(), Config: config}}}
	commands := []*wire.Command{c.buildBlock(c.nodes[0], validProof), removal}
	if !isBlockFirst {
		c.requireNoError(c.proposeCommand(c.nodes[0], removal))
		c.RunFor(20 * time.Millisecond)
		commands = commands[:1]
	}
	c.partitionNetwork(holders, slices.Concat(others, c.nodes))
	for index, command := range commands {
		holders[2].orderer.HandleMessage(wire.Peer{Name: "node-1", Role: wire.RoleNode}, &wire.Proposal{RequestId: uint64(index), Command: command})
	}
	c.RunFor(200 * time.Millisecond)
	if count := len(removed.client.View().Config.GetNodes()); count != nodeCount {
		t.Fatalf("node-4 knows %d nodes, expected it to know of its removal", count)
	}
	c.cutPower(removed, holders[0], holders[2])
	holders[0].disk = oldDisk
	return c, holders
}

// requireNoExposedBlockLost checks the chain, once all orderers run again, against the hashes that the nodes have exposed.
func (c *cluster) requireNoExposedBlockLost() {
	c.t.Helper()
	c.RunFor(3 * time.Second)
	c.nodes[1].client.Propose(c.buildBlock(c.nodes[1], validProof), func(error) {})
	c.RunFor(3 * time.Second)
	c.network.Heal()
	c.startMachines(c.orderers...)
	c.waitForConvergence()
	c.orderBlocks(1)
}

func TestRecoveryLosesNoBlockThatFollowsTheRemovalOfItsOnlyNode(t *testing.T) {
	t.Parallel()
	c, holders := removeNodeOnBareMajority(t, false)
	c.cutPower(holders[1])
	c.network.Heal()
	c.startMachines(holders[0])
	c.requireNoExposedBlockLost()
}

// The only orderer that knows of the removal tells the recovering one, and then takes no part in the election.
func TestRecoveryLosesNoBlockThatPrecedesTheRemovalOfItsOnlyNode(t *testing.T) {
	t.Parallel()
	c, holders := removeNodeOnBareMajority(t, true)
	c.splitNetwork(holders[1])
	c.network.Unblock(holders[0].name, holders[1].name)
	c.network.Unblock(holders[1].name, holders[0].name)
	c.network.Filter = func(from wire.Peer, _ string, message proto.Message) bool {
		if reply, _ := message.(*wire.RecoveryReply); from.Name == holders[1].name && reply.GetConfig() != nil {
			c.AfterFunc(0, func() { c.cutPower(holders[1]) })
		}
		return true
	}
	c.startMachines(holders[0])
	c.waitUntil("a reply with the removal", func() bool { return holders[1].process == nil })
	c.network.Filter = nil
	c.requireNoExposedBlockLost()
}
