package orderer_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func (c *cluster) requireNoExposedBlockIsLost() {
	c.t.Helper()
	c.RunFor(5 * time.Second)
	for _, node := range c.nodes {
		if node.client.Health().Healthy && node.client.View().Height < c.exposedHeight {
			c.t.Fatalf("the chain continues from height %d, expected %d", node.client.View().Height, c.exposedHeight)
		}
	}
}

// No other node learns of the addition, and one of the three orderers that know it returns with an old disk.
func TestRecoveryThroughTheNodesWaitsForAnUnreachableNewNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	holders, oldDisk := c.commitOnBareMajority(0)
	c.partitionNetwork(holders, c.nodes)
	added := c.addNodeAndBlock(holders[2])
	c.RunFor(3 * time.Second)
	if holders[2].orderer.Status().GetHeight() != 3 {
		t.Fatalf("height 3 is not committed:\n%s", c.describeOrderers())
	}
	c.cutPower(append(holders, added)...)
	c.network.Heal()
	c.restartWithDisk(holders[0], oldDisk)
	c.requireNoExposedBlockIsLost()
	c.orderBlocks(1)
}

// The first node has exposed the addition, but not the block. One of the four running orderers has only the addition.
func TestRecoveryWaitsForANewNodeThatOnlyARestartedNodeHasSeen(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.orderBlocks(2)
	c.waitForConvergence()
	leader, followers := c.waitForLeader()
	holders, partial, added := []*machine{leader, followers[0], followers[1]}, followers[2], &machine{name: "node-4", disk: c.NewDisk()}
	oldDisks := []*simulator.Disk{followers[0].disk.Clone(), followers[1].disk.Clone()}
	c.cutPower(followers[3], c.nodes[1], c.nodes[2])
	// The orderer gets the entry, but never a commit index that covers it.
	hasEntry := false
	c.network.Filter = func(_ wire.Peer, to string, message proto.Message) bool {
		if to != partial.name {
			return true
		}
		envelope, _ := message.(*wire.OrdererEnvelope)
		isDelivered := !hasEntry
		hasEntry = hasEntry || len(envelope.GetEntries()) > 0
		return isDelivered
	}
	c.changeConfig(func(config *wire.Config) { config.Nodes = append(config.Nodes, &wire.NodeConfig{Name: added.name}) })
	c.startMachines(added)
	c.waitUntil("a view on the new node", func() bool { return added.client.View() != nil })
	command := c.buildBlock(c.nodes[0], validProof)
	c.cutPower(c.nodes[0])
	c.requireNoError(c.proposeCommand(added, command))
	c.cutPower(slices.Concat(holders, []*machine{partial, added})...)
	c.network.Filter = nil
	followers[0].disk, followers[1].disk = oldDisks[0], oldDisks[1]
	c.startMachines(slices.Concat(followers, c.nodes)...)
	c.requireNoExposedBlockIsLost()
	c.startMachines(leader)
	c.orderBlocks(1)
	if c.exposedHeight != 4 {
		t.Errorf("height is %d, expected 4", c.exposedHeight)
	}
}

func TestNewNodeNeedsAnotherNodeOrAllOrderers(t *testing.T) {
	t.Parallel()
	for _, areNodesDown := range []bool{false, true} {
		c := startCluster(t, 1)
		leader, followers := c.waitForLeader()
		added := c.addNodeAndBlock(leader)
		if areNodesDown {
			c.cutPower(c.nodes...)
		} else {
			c.cutPower(followers[:2]...)
		}
		c.waitUntil("a view on the new node", func() bool { return added.client.View() != nil })
	}
}

func TestNewNodeWaitsUntilEveryOrdererHasSyncedItsAddition(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.RunFor(time.Second)
	leader, followers := c.waitForLeader()
	slow, additionIndex := followers[0], leader.orderer.Status().GetCommitIndex()+1
	added := &machine{name: "node-4", disk: c.NewDisk()}
	config := proto.CloneOf(c.genesis.GetConfig())
	config.Nodes = append(config.Nodes, &wire.NodeConfig{Name: added.name})
	c.cutPower(c.nodes...)
	c.startMachines(added)
	// The slow orderer has the entry before it learns of the commit, and then needs a second for each fsync.
	c.network.Filter = func(_ wire.Peer, to string, message proto.Message) bool {
		envelope, _ := message.(*wire.OrdererEnvelope)
		return to != slow.name || len(envelope.GetEntries()) > 0
	}
	command := &wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: &wire.ConfigChange{Config: config}}}
	leader.orderer.HandleMessage(wire.Peer{Name: "node-1", Role: wire.RoleNode}, &wire.Proposal{Command: command})
	c.RunFor(20 * time.Millisecond)
	slow.process.SyncDelay, c.network.Filter = time.Second, nil

	c.RunFor(900 * time.Millisecond)
	if applied := slow.orderer.Status().GetAppliedIndex(); applied != additionIndex || added.client.View() != nil {
		t.Errorf("%s has applied entry %d and %s has the view %v, expected entry %d and no view before the fsync", slow.name, applied, added.name, added.client.View() != nil, additionIndex)
	}
	c.waitUntil("a view on the new node", func() bool { return added.client.View() != nil })
}
