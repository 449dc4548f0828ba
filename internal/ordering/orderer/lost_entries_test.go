package orderer_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// stopWithOldDisks stops the orderers at height 5, which only the first node has seen, and gives all their disks of height 2.
func (c *cluster) stopWithOldDisks() {
	c.orderBlocks(2)
	c.waitForConvergence()
	var oldDisks []*simulator.Disk
	for _, host := range c.orderers {
		oldDisks = append(oldDisks, host.disk.Clone())
	}
	c.cutPower(c.nodes[1:]...)
	c.orderBlocks(3)
	c.cutPower(c.orderers...)
	for index, host := range c.orderers {
		host.disk = oldDisks[index]
	}
}

func TestOrderersWithOldDisksWaitForASlowNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.stopWithOldDisks()
	c.network.SendDelays[c.nodes[0].name] = 800 * time.Millisecond
	c.startMachines(c.listMachines()...)
	if c.RunUntil(5*time.Second, func() bool { return c.nodes[1].client.View() != nil }) {
		t.Fatalf("the orderers serve height %d, although a reachable node has exposed height 5", c.nodes[1].client.View().Height)
	}
	c.requireWaitingFor(c.orderers[0], "reaches its required position")
}

// startNodeAfterFork starts the first node after orderers with old disks have ordered blockCount blocks without it.
func startNodeAfterFork(t *testing.T, blockCount int) *cluster {
	c := startCluster(t, 1)
	c.stopWithOldDisks()
	c.forkChain(blockCount)
	c.startMachines(c.nodes[0])
	return c
}

// forkChain starts the stopped orderers, and orders blockCount blocks without the first node.
func (c *cluster) forkChain(blockCount int) {
	c.cutPower(c.nodes[0])
	c.startMachines(slices.Concat(c.orderers, c.nodes[1:])...)
	c.waitUntil("a view", func() bool { return c.nodes[1].client.View() != nil })
	// No running process can know that these blocks fork the chain.
	clear(c.chainHashes)
	for range blockCount {
		c.requireNoError(c.proposeCommand(c.nodes[1], c.buildBlock(c.nodes[1], validProof)))
	}
}

// requireHaltForFirstNode starts the first node, which has exposed something that the chain lacks.
func (c *cluster) requireHaltForFirstNode() {
	c.t.Helper()
	c.startMachines(c.nodes[0])
	c.requireNoLeader()
	c.requireWaitingFor(c.orderers[0], "node-1 has exposed")
	if view := c.nodes[0].client.View(); view != nil {
		c.t.Errorf("node-1 follows the forked chain at height %d", view.Height)
	}
}

func (c *cluster) restartWithoutFirstNode() {
	c.cutPower(c.listMachines()...)
	c.startMachines(slices.Concat(c.orderers, c.nodes[1:])...)
	c.waitForConvergence()
}

func TestOrderersWithOldDisksHaltWhenANodeWithMoreReturns(t *testing.T) {
	t.Parallel()
	for _, blockCount := range []int{0, 8} {
		c := startNodeAfterFork(t, blockCount)
		c.requireNoLeader()
		c.requireWaitingFor(c.orderers[0], "node-1 has exposed")
		if view := c.nodes[0].client.View(); view != nil {
			t.Errorf("node-1 follows the forked chain at height %d", view.Height)
		}
	}
}

// A later leader can commit an entry of an earlier term that a leader without any commit of its own lacks.
func TestDeposedLeaderDoesNotHaltForAnEarlierTermsEntry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.orderBlocks(1)
	first, _ := c.waitForLeader()
	exposed := &wire.LogPosition{Term: first.orderer.Status().GetTerm(), Index: first.orderer.Status().GetCommitIndex() + 100}
	c.cutPower(first)
	c.network.Filter = func(_ wire.Peer, _ string, message proto.Message) bool {
		envelope, _ := message.(*wire.OrdererEnvelope)
		return len(envelope.GetEntries()) == 0
	}
	second, _ := c.waitForLeader()
	second.orderer.HandleMessage(wire.Peer{Name: c.nodes[0].name, Role: wire.RoleNode}, &wire.RecoveryReply{Position: exposed})
	c.RunFor(100 * time.Millisecond)
	if second.orderer.Status().GetRole() == "halted" {
		t.Errorf("the orderer has halted, and waits for %s", second.orderer.Status().GetWaitingFor())
	}
}

// addNodeAndBlock starts a fourth node, and proposes its addition and a block to leader.
func (c *cluster) addNodeAndBlock(leader *machine) *machine {
	added := &machine{name: "node-4", disk: c.NewDisk()}
	c.startMachines(added)
	config := proto.CloneOf(c.genesis.GetConfig())
	config.Nodes = append(config.Nodes, &wire.NodeConfig{Name: added.name})
	for index, command := range []*wire.Command{
		{Command: &wire.Command_ConfigChange{ConfigChange: &wire.ConfigChange{Config: config}}}, c.buildBlock(c.nodes[0], validProof),
	} {
		leader.orderer.HandleMessage(wire.Peer{Name: "node-1", Role: wire.RoleNode}, &wire.Proposal{RequestId: uint64(index), Command: command})
	}
	return added
}

// recoverWithUnknownNode leaves three orderers that lack height 3 and the addition of the only node that has exposed it.
func recoverWithUnknownNode(t *testing.T) (c *cluster, stoppedHolder *machine) {
	c = startCluster(t, 1)
	holders, oldDisk := c.commitOnBareMajority(0)
	added := &machine{name: "node-4", disk: c.NewDisk()}
	c.changeConfig(func(config *wire.Config) { config.Nodes = append(config.Nodes, &wire.NodeConfig{Name: added.name}) })
	c.startMachines(added)
	c.waitUntil("a view on the new node", func() bool { return added.client.View() != nil }) // The first node's report admits it.
	c.partitionNetwork(holders, c.nodes)
	c.requireNoError(c.proposeCommand(added, c.buildBlock(c.nodes[0], validProof)))
	c.cutPower(holders...)
	c.network.Heal()
	c.restartWithDisk(holders[0], oldDisk)
	return c, holders[1]
}

func TestRecoveryThroughTheNodesHearsANodeThatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	for _, isNewNodeIsolated := range []bool{false, true} {
		c, holder := recoverWithUnknownNode(t)
		if isNewNodeIsolated {
			c.network.Isolate("node-4")
		}
		c.requireNoLeader()
		c.network.Heal()
		c.startMachines(holder)
		c.waitForConvergence()
		c.orderBlocks(1)
		if c.exposedHeight != 4 {
			t.Errorf("height is %d, expected 4", c.exposedHeight)
		}
	}
}

func TestNodeDetectsAForkBelowTheCompactedLog(t *testing.T) {
	t.Parallel()
	c := startNodeAfterFork(t, 60)
	c.requireNoLeader()
	c.requireWaitingFor(c.orderers[0], "node-1 has exposed")
	if view := c.nodes[0].client.View(); view != nil {
		t.Errorf("node-1 follows the forked chain at height %d", view.Height)
	}
}

func TestNodeDetectsAForkBelowTheCheckpointOfRestartedOrderers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.stopWithOldDisks()
	c.forkChain(60)
	c.restartWithoutFirstNode()
	c.requireHaltForFirstNode()
}

// rollBackAfter stops all processes, runs change with only the first node, and gives the orderers their earlier disks.
func (c *cluster) rollBackAfter(change func()) {
	c.orderBlocks(2)
	c.waitForConvergence()
	c.cutPower(c.listMachines()...)
	var oldDisks []*simulator.Disk
	for _, host := range c.orderers {
		oldDisks = append(oldDisks, host.disk.Clone())
	}
	c.startMachines(slices.Concat(c.orderers, c.nodes[:1])...)
	c.waitForConvergence()
	change()
	c.cutPower(c.listMachines()...)
	for index, host := range c.orderers {
		host.disk = oldDisks[index]
	}
}

// Both histories continue from the same disks, and so in the same term.
func TestNodeDetectsAForkInTheSameTerm(t *testing.T) {
	t.Parallel()
	for _, blockCount := range []int{8, 60} {
		c := startCluster(t, 1)
		var term uint64
		c.rollBackAfter(func() {
			c.orderBlocks(3)
			term = c.orderers[0].orderer.Status().GetTerm()
		})
		c.forkChain(blockCount)
		if c.orderers[0].orderer.Status().GetTerm() != term {
			t.Fatalf("the fork does not use term %d again:\n%s", term, c.describeOrderers())
		}
		c.waitForConvergence()
		c.requireHaltForFirstNode()
	}
}

func TestNodeDetectsALostConfigChange(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.rollBackAfter(func() { c.changeConfig(func(config *wire.Config) { config.Tokens = buildTokens("lost", "read") }) })
	c.forkChain(8)
	c.waitForConvergence()
	c.requireHaltForFirstNode()
}

// forkConfig orders blockCount blocks and a config change without the first node.
func (c *cluster) forkConfig(blockCount int) {
	c.forkChain(blockCount)
	forked := proto.CloneOf(c.nodes[1].client.View().Config)
	forked.Tokens = buildTokens("other", "read")
	c.requireNoError(c.proposeCommand(c.nodes[1], &wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: &wire.ConfigChange{Config: forked}}}))
	c.waitForConvergence()
}

func TestNodeDetectsALostConfigChangeWhoseVersionIsUsedAgain(t *testing.T) {
	t.Parallel()
	for _, blockCount := range []int{8, 60} {
		c := startCluster(t, 1)
		c.rollBackAfter(func() { c.changeConfig(func(config *wire.Config) { config.Tokens = buildTokens("lost", "read") }) })
		c.forkConfig(blockCount)
		if blockCount == 60 {
			c.restartWithoutFirstNode()
		}
		c.requireHaltForFirstNode()
	}
}

func TestNodeDetectsALostActivation(t *testing.T) {
	t.Parallel()
	c := startPreviousVersionCluster(t, 1)
	c.rollBackAfter(func() { c.changeConfig(func(config *wire.Config) { config.ActiveVersion = version.Max }) })
	c.forkConfig(8)
	c.requireHaltForFirstNode()
}

func TestNodeDetectsALostEpochInTheSameTerm(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.rollBackAfter(func() {
		claim := buildClaimCommand(0, 2)
		claim.GetEpochClaim().PreviousEpoch = 1
		c.requireNoError(c.proposeCommand(c.nodes[0], claim))
	})
	c.forkChain(8)
	c.waitForConvergence()
	c.requireHaltForFirstNode()
}

// The nodes miss an upgrade, leader changes, compactions and the replacement of orderers, and none of that is a fork.
func TestNodesThatReturnAfterAnUpgradeAndLeaderChangesCauseNoHalt(t *testing.T) {
	t.Parallel()
	c := startPreviousVersionCluster(t, 1)
	c.orderBlocks(20)
	c.cutPower(c.nodes[2])
	c.changeConfig(func(config *wire.Config) { config.ActiveVersion = version.Max })
	c.orderBlocks(1)
	c.waitForConvergence()
	c.cutPower(c.nodes[1])
	for range 3 {
		leader, _ := c.waitForLeader()
		c.restartWithDisk(leader, c.NewDisk())
		c.orderBlocks(30)
		c.waitForConvergence()
	}
	c.cutPower(c.orderers...)
	c.startMachines(c.listMachines()...)
	c.orderBlocks(1)
	c.waitForConvergence()
}

// Neither the chain hash nor the config version shows this loss.
func TestNodeDetectsALostEpochBelowTheCheckpoint(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.rollBackAfter(func() {
		leader, _ := c.waitForLeader()
		c.restartWithDisk(leader, leader.disk.Clone())
		c.RunFor(3 * time.Second)
		claim := buildClaimCommand(0, 2)
		claim.GetEpochClaim().PreviousEpoch = 1
		c.requireNoError(c.proposeCommand(c.nodes[0], claim))
	})
	c.forkChain(60)
	for range 2 {
		c.restartWithoutFirstNode()
	}
	c.forkChain(40)
	c.restartWithoutFirstNode()
	c.requireHaltForFirstNode()
}
