package orderer_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func (c *cluster) addFourthNode() *machine {
	added := &machine{name: "node-4", disk: c.NewDisk()}
	c.changeConfig(func(config *wire.Config) { config.Nodes = append(config.Nodes, &wire.NodeConfig{Name: added.name}) })
	c.startMachines(added)
	return added
}

func (c *cluster) removeFourthNode() {
	c.changeConfig(func(config *wire.Config) { config.Nodes = config.GetNodes()[:nodeCount] })
}

func hasExposedRemoval(node *machine) bool {
	return len(node.client.View().Config.GetNodes()) == nodeCount
}

// commitUnexposedBlock makes holders, and no other orderer, commit a block. Of the nodes, they then reach only removed.
func (c *cluster) commitUnexposedBlock(holders []*machine, removed *machine) {
	leader, _ := c.waitForLeader()
	others := slices.DeleteFunc(slices.Clone(c.orderers), func(host *machine) bool { return slices.Contains(holders, host) })
	c.partitionNetwork(holders, slices.Concat(others, c.nodes))
	leader.orderer.HandleMessage(wire.Peer{Name: "node-1", Role: wire.RoleNode}, &wire.Proposal{Command: c.buildBlock(c.nodes[0], validProof)})
	c.RunFor(50 * time.Millisecond)
	for _, host := range holders {
		c.network.Unblock(host.name, removed.name)
		c.network.Unblock(removed.name, host.name)
	}
}

// requireNoHaltAfterLoss has a recovery from oldDisk drop what only holders have, and then lets removed reconnect.
func (c *cluster) requireNoHaltAfterLoss(holders []*machine, oldDisk *simulator.Disk, removed *machine) {
	c.t.Helper()
	c.cutPower(holders...)
	holders[0].disk = oldDisk
	c.network.Heal()
	c.network.Isolate(removed.name)
	c.startMachines(holders[0])
	c.RunFor(3 * time.Second)
	c.orderBlocks(1)
	c.startMachines(c.orderers...)
	c.waitForConvergence()
	c.network.Heal()
	c.RunFor(10 * time.Second)
	for _, host := range c.orderers {
		if status := host.orderer.Status(); status.GetRole() == "halted" {
			c.t.Fatalf("%s halted: %s", host.name, status.GetWaitingFor())
		}
	}
}

// checkLossAfterRemoval loses the entry after a node's removal, which no node has exposed, and then lets that node reconnect.
// With isLate, the node receives its removal only after that entry is committed.
func checkLossAfterRemoval(t *testing.T, isLate bool) {
	c := startCluster(t, 1)
	removed := c.addFourthNode()
	c.waitUntil("a view on node-4", func() bool { return removed.client.View() != nil })
	holders, oldDisk := c.commitOnBareMajority(0)
	c.network.Heal()
	others := slices.DeleteFunc(slices.Clone(c.orderers), func(host *machine) bool { return slices.Contains(holders, host) })
	c.partitionNetwork(others, []*machine{removed})
	c.RunFor(time.Second)
	if isLate {
		c.partitionNetwork(holders, []*machine{removed})
	}
	c.removeFourthNode()
	c.RunFor(20 * time.Millisecond)
	c.commitUnexposedBlock(holders, removed)
	c.waitUntil("the removal on node-4", func() bool { return hasExposedRemoval(removed) })
	c.requireNoHaltAfterLoss(holders, oldDisk, removed)
}

func TestRemovedNodeCausesNoHalt(t *testing.T) {
	t.Parallel()
	checkLossAfterRemoval(t, false)
}

func TestNodeThatLearnsOfItsRemovalLateCausesNoHalt(t *testing.T) {
	t.Parallel()
	checkLossAfterRemoval(t, true)
}

func TestNodeThatLearnsOfItsRemovalInALaterTermCausesNoHalt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	removed := c.addFourthNode()
	c.waitUntil("a view on node-4", func() bool { return removed.client.View() != nil })
	c.network.Isolate(removed.name)
	c.removeFourthNode()
	oldLeader, _ := c.waitForLeader()
	c.restartMachines(oldLeader)
	c.orderBlocks(1)
	// All orderers report a position of the new term.
	c.RunFor(2 * time.Second)
	holders, oldDisk := c.commitOnBareMajority(0)
	c.commitUnexposedBlock(holders, removed)
	c.waitUntil("the removal on node-4", func() bool { return hasExposedRemoval(removed) })
	c.requireNoHaltAfterLoss(holders, oldDisk, removed)
}

// The term of the removal has ended, so the node needs a position of the new term that every recovery keeps.
func TestNodeLearnsOfItsRemovalInALaterTermOnceAllOrderersHaveAppliedIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	removed := c.addFourthNode()
	c.waitUntil("a view on node-4", func() bool { return removed.client.View() != nil })
	c.network.Isolate(removed.name)
	c.removeFourthNode()
	oldLeader, _ := c.waitForLeader()
	c.cutPower(oldLeader)
	c.orderBlocks(1)
	c.network.Heal()
	c.RunFor(3 * time.Second)
	if hasExposedRemoval(removed) {
		t.Fatal("node-4 has received a position that one orderer lacks")
	}
	c.startMachines(oldLeader)
	c.waitUntil("the removal on node-4", func() bool { return hasExposedRemoval(removed) })
}

func TestRemovedNodeReceivesNoFirstSnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	isDropping, requestCount := true, 0
	c.network.Filter = func(from wire.Peer, _ string, message proto.Message) bool {
		if _, isRequest := message.(*wire.ChainSnapshotRequest); !isRequest || from.Name != "node-4" {
			return true
		}
		requestCount++
		return !isDropping
	}
	removed := c.addFourthNode()
	c.waitUntil("a snapshot request of node-4", func() bool { return requestCount > 0 })
	c.removeFourthNode()
	c.orderBlocks(1)
	c.waitForConvergence()
	isDropping, requestCount = false, 0
	c.waitUntil("a snapshot request after the removal", func() bool { return requestCount > 0 })
	c.RunFor(3 * time.Second)
	if removed.client.View() != nil {
		t.Errorf("node-4 has exposed height %d after its removal at height 0", removed.client.View().Height)
	}
}
