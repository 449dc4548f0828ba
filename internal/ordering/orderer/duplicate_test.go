package orderer_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// pauseAndCopy pauses host and returns that instance. host becomes a stopped machine with a copy of its disk.
func (c *cluster) pauseAndCopy(host *machine) *machine {
	original := new(*host)
	original.process.Pause()
	c.t.Cleanup(func() { c.cutPower(original) })
	host.process, host.orderer, host.disk = nil, nil, host.disk.Clone()
	return original
}

// switchInstance pauses the instance in host, resumes the one in paused, and exchanges them.
func (c *cluster) switchInstance(host, paused *machine) {
	if host.process != nil {
		host.process.Pause()
	}
	*host, *paused = *paused, *host
	if host.process != nil {
		c.network.Attach(host.process, wire.Peer{Name: host.name, Role: wire.RoleOrderer}).Handler = host.orderer.HandleMessage
		host.process.Resume()
	}
}

// splitNetwork leaves only the links within side, and those between the other machines.
func (c *cluster) splitNetwork(side ...*machine) {
	c.network.Heal()
	c.partitionNetwork(side, slices.DeleteFunc(c.listMachines(), func(other *machine) bool { return slices.Contains(side, other) }))
}

// checkCopyOfPausedOrderer lets a copy recover while its original is paused. A partition then gives each of them two peers
// and a node. With isOriginalUninformed, the original reaches only a peer that has never heard the copy.
func checkCopyOfPausedOrderer(t *testing.T, isOriginalUninformed bool) error {
	c := startCluster(t, 1)
	c.orderBlocks(1)
	c.waitForConvergence()
	_, followers := c.waitForLeader()
	host := followers[0]
	original := c.pauseAndCopy(host)
	if isOriginalUninformed {
		c.partitionNetwork([]*machine{host}, followers[1:2])
	}
	c.startMachines(host)
	c.waitForConvergence()

	originalSide := []*machine{followers[1], followers[2], c.nodes[1]}
	copySide := slices.DeleteFunc(c.listMachines(), func(other *machine) bool { return other == host || slices.Contains(originalSide, other) })
	c.partitionNetwork(originalSide, append(copySide, host))
	c.orderBlocks(1)
	c.RunFor(100 * time.Millisecond)
	finalHash := c.chainHashes[2]
	delete(c.chainHashes, 2)

	c.network.Heal()
	c.partitionNetwork(copySide, append(originalSide, host))
	if isOriginalUninformed {
		c.partitionNetwork([]*machine{host}, followers[2:3])
	}
	c.switchInstance(host, original)
	c.RunFor(3 * time.Second)
	if node := c.nodes[1]; c.proposeCommand(node, c.buildBlock(node, validProof)) == nil {
		return fmt.Errorf("height 2 has the chain hashes %s and %s", finalHash, node.client.View().ChainHash)
	}
	c.chainHashes[2] = finalHash
	c.network.Heal()
	c.orderBlocks(1)
	c.requireStoredChain(host)
	return nil
}

func TestCopyOfAPausedOrdererDoesNotForkTheChain(t *testing.T) {
	t.Parallel()
	if err := checkCopyOfPausedOrderer(t, false); err != nil {
		t.Error(err)
	}
}

func TestOriginalThatReachesNoPeerOfItsCopyDoesNotForkTheChain(t *testing.T) {
	t.Parallel()
	if err := checkCopyOfPausedOrderer(t, true); err != nil {
		t.Error(err)
	}
}

// The original, the former leader and a third orderer are still in the same term.
func TestOriginalDoesNotConfirmAStaleRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.orderBlocks(1)
	c.waitForConvergence()
	leader, followers := c.waitForLeader()
	host, reader := followers[0], c.nodes[1]
	original := c.pauseAndCopy(host)
	c.partitionNetwork([]*machine{host}, []*machine{reader})
	c.startMachines(host)
	c.waitForConvergence()
	// The pause keeps the leader from stepping down.
	c.splitNetwork(leader, followers[1], reader)
	leader.process.Pause()
	followers[1].process.Pause()
	c.orderBlocks(1)

	c.splitNetwork(host, leader, followers[1], reader)
	c.partitionNetwork([]*machine{host}, c.orderers)
	c.switchInstance(host, original)
	leader.process.Resume()
	followers[1].process.Resume()
	c.network.Filter = func(_ wire.Peer, _ string, message proto.Message) bool {
		_, isReport := message.(*wire.RecoveryReply)
		return !isReport
	}
	if height, err := waitForResult(c, reader.client.ReadIndex); err == nil {
		t.Errorf("%s read height %d after height %d was exposed", reader.name, height, c.exposedHeight)
	}
}

// Only the nodes, which restart, connect the two majorities.
func TestCopyThatRecoversThroughTheNodesDoesNotForkTheChain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.orderBlocks(1)
	c.waitForConvergence()
	_, followers := c.waitForLeader()
	host, node := followers[0], c.nodes[1]
	original := c.pauseAndCopy(host)
	c.splitNetwork(followers[1], followers[2])
	c.startMachines(host)
	c.orderBlocks(1)
	c.waitUntil("height 2", func() bool { return c.exposedHeight == 2 })
	c.restartWithDisk(node, node.disk.Clone())

	c.splitNetwork(host, followers[1], followers[2], node)
	c.switchInstance(host, original)
	c.RunFor(2 * time.Second)
	if role := host.orderer.Status().GetRole(); role != "recovering" {
		t.Errorf("the original is a %s, expected it to recover again", role)
	}
	c.network.Heal()
	c.orderBlocks(1)
	c.requireStoredChain(host)
}

// dropRepliesAfterFirstRound keeps the second round of a search from getting the reply of sender.
func (c *cluster) dropRepliesAfterFirstRound(sender *machine) {
	var firstRound uint64
	c.network.Filter = func(from wire.Peer, _ string, message proto.Message) bool {
		reply, isReply := message.(*wire.RecoveryReply)
		if !isReply || from.Name != sender.name {
			return true
		}
		firstRound = cmp.Or(firstRound, reply.GetRound())
		return reply.GetRound() == firstRound
	}
}

// The copy recovers through three peers while it reaches no node. One of them forgets it, and recovers through the original and the nodes.
func TestCopyAndALostDiskDoNotForkTheChain(t *testing.T) {
	t.Parallel()
	// With isSearchDelayed, the copy's last round ends only after it has learned of the new term range.
	for _, test := range []struct{ isNodeInformed, isSearchDelayed bool }{{}, {isNodeInformed: true}, {isSearchDelayed: true}} {
		c := startCluster(t, 1)
		c.orderBlocks(1)
		c.waitForConvergence()
		leader, followers := c.waitForLeader()
		host, forgetful, uninformed, node := followers[0], followers[1], followers[2], c.nodes[1]
		copySide := []*machine{host, leader, followers[3]}
		paused := c.pauseAndCopy(host)
		c.splitNetwork(append(copySide, forgetful)...)
		if test.isSearchDelayed {
			c.dropRepliesAfterFirstRound(followers[3])
		}
		c.startMachines(host)
		c.RunFor(time.Second)
		if test.isNodeInformed {
			c.splitNetwork(append(copySide, node)...)
			c.RunFor(time.Second)
		}

		// The node takes part in the recovery, but receives nothing of the new term range.
		c.splitNetwork(append([]*machine{host, forgetful, uninformed}, c.nodes...)...)
		c.network.Filter = func(_ wire.Peer, to string, message proto.Message) bool {
			_, isRequest := message.(*wire.RecoveryRequest)
			return isRequest || to != node.name
		}
		c.switchInstance(host, paused)
		c.restartWithDisk(forgetful, c.NewDisk())
		c.orderBlocks(1)

		c.network.Filter = nil
		c.switchInstance(host, paused)
		if test.isSearchDelayed {
			for _, reachable := range []*machine{node, followers[3]} {
				c.splitNetwork(host, reachable)
				c.partitionNetwork([]*machine{leader, followers[3]}, append([]*machine{forgetful, uninformed}, c.nodes...))
				c.partitionNetwork([]*machine{node}, []*machine{forgetful, uninformed})
				c.RunFor(200 * time.Millisecond)
			}
		}
		c.splitNetwork(append(copySide, node)...)
		c.RunFor(3 * time.Second)
		if err := c.proposeCommand(node, c.buildBlock(node, validProof)); err == nil { // checkUpdate has then compared the hashes.
			t.Fatal("the copy's side has ordered a block")
		}
		c.network.Heal()
		c.orderBlocks(1)
		c.requireStoredChain(host)
	}
}

func TestOriginalRecoversAgainAfterEveryPeerOfItsCopyHasRestarted(t *testing.T) {
	t.Parallel()
	// The copy's empty disk does not know the original's incarnation number.
	c := startCluster(t, 1)
	c.waitForConvergence()
	_, followers := c.waitForLeader()
	host := followers[0]
	original := c.pauseAndCopy(host)
	c.restartWithDisk(host, c.NewDisk())
	c.orderBlocks(1)
	c.waitForConvergence()
	c.cutPower(c.listMachines()...)

	c.switchInstance(host, original)
	c.startMachines(followers[1])
	c.waitUntil("another recovery of the original", func() bool { return host.orderer.Status().GetRole() == "recovering" })
	c.startMachines(c.listMachines()...)
	c.orderBlocks(1)
	c.requireStoredChain(host)
}

func TestOrdererWithAnEmptyDiskAndAnEarlierClockReplacesItsPreviousStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	host := c.orderers[0]
	for _, offset := range []time.Duration{24 * time.Hour, -24 * time.Hour, 0} {
		c.restartWithDisk(host, c.NewDisk())
		host.process.WallOffset = offset
		c.orderBlocks(1)
		c.waitForConvergence()
	}
	c.requireStoredChain(host)
}

// A bare majority with a node down has no source for another recovery of the original.
func TestCopyThatOnlyNodesHearDoesNotStopABareMajority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.orderBlocks(1)
	c.waitForConvergence()
	leader, followers := c.waitForLeader()
	host := followers[0]
	original := c.pauseAndCopy(host)
	c.partitionNetwork([]*machine{host}, c.orderers)
	c.startMachines(host)
	c.RunFor(2 * time.Second)

	c.cutPower(host, leader, followers[1], c.nodes[len(c.nodes)-1])
	c.network.Heal()
	c.switchInstance(host, original)
	c.RunFor(3 * time.Second)
	if role := host.orderer.Status().GetRole(); role == "recovering" {
		t.Fatal("the original recovers again, although no orderer has heard its copy")
	}
	c.orderBlocks(1)
}
