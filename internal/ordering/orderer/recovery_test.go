package orderer_test

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func (c *cluster) requireWaitingFor(host *machine, expected string) {
	c.t.Helper()
	statuses, _ := waitForResult(c, func(done func([]client.OrdererStatus, error)) {
		c.nodes[1].client.GetOrdererStatuses(func(statuses []client.OrdererStatus) { done(statuses, nil) })
	})
	if status := statuses[slices.Index(c.orderers, host)]; !strings.Contains(status.WaitingFor, expected) {
		c.t.Errorf("status is %+v, expected it to wait for %q", status, expected)
	}
}

// commitOnBareMajority orders blocks that only three orderers and the first node see. It returns those
// orderers and an earlier image of the first one's disk.
func (c *cluster) commitOnBareMajority(blockCount int) ([]*machine, *simulator.Disk) {
	c.orderBlocks(2)
	c.waitForConvergence()
	leader, followers := c.waitForLeader()
	holders := []*machine{followers[0], followers[1], leader}
	oldDisk := holders[0].disk.Clone()
	c.partitionNetwork(holders, slices.Concat(followers[2:], c.nodes[1:]))
	c.orderBlocks(blockCount)
	return holders, oldDisk
}

func TestOrdererRejoinsWithOldOrEmptyDisk(t *testing.T) {
	t.Parallel()
	for _, blockCount := range []int{3, 80} {
		c := startCluster(t, 1)
		for _, host := range c.orderers {
			for _, disk := range []*simulator.Disk{host.disk.Clone(), c.NewDisk()} {
				c.orderBlocks(blockCount)
				c.restartWithDisk(host, disk)
				c.requireStoredChain(host)
			}
		}
	}
}

func TestOrdererRecoversFromFlippedBits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	host := c.orderers[3]
	for range 40 {
		c.orderBlocks(7)
		c.cutPower(host)
		host.disk.FlipBit()
		c.startMachines(host)
		c.requireStoredChain(host)
	}
	if !slices.ContainsFunc(host.disk.ListFiles(), func(path string) bool { return strings.Contains(path, "damaged") }) {
		t.Error("no damaged data was moved aside")
	}
}

func TestEmptyDirectoriesStartNoChain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.startMachines(c.listMachines()...)
	c.requireNoLeader()
	c.requireWaitingFor(c.orderers[0], "empty: orderer-2, orderer-3, orderer-4, orderer-5")
}

func TestWholeClusterRestarts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	holders, oldDisk := c.commitOnBareMajority(3)
	c.cutPower(c.listMachines()...)
	c.network.Heal()
	holders[0].disk, holders[1].disk, c.nodes[0].disk = oldDisk, c.NewDisk(), c.NewDisk()
	c.startMachines(c.listMachines()...)
	c.orderBlocks(1)
	c.requireStoredChain(holders[1])

	c.cutPower(c.listMachines()...)
	c.startMachines(c.listMachines()[1:]...)
	c.orderBlocks(1)
	if c.exposedHeight != 7 {
		t.Errorf("height is %d, expected 7", c.exposedHeight)
	}
}

func TestBareMajorityResumesAfterRestarts(t *testing.T) {
	t.Parallel()
	for restartCount := 1; restartCount <= 3; restartCount++ {
		c := startCluster(t, 1)
		c.orderBlocks(3)
		c.cutPower(c.orderers[:2+restartCount]...)
		c.RunFor(time.Second)
		c.startMachines(c.orderers[2:]...)
		if elapsed := c.orderBlocks(1); elapsed > 1500*time.Millisecond {
			t.Errorf("finality resumed %v after %d restarts, expected at most 1.5s", elapsed, restartCount)
		}
		c.startMachines(c.orderers...)
		c.requireStoredChain(c.orderers[0])
	}
}

func TestLostEntriesStopOrderingUntilAHolderReturns(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		waitingFor string
		changeNode func(c *cluster, node *machine, oldDisk *simulator.Disk)
	}{
		"node has the position": {"reaches its required position", func(*cluster, *machine, *simulator.Disk) {}},
		"node is down":          {"node-1", func(c *cluster, node *machine, _ *simulator.Disk) { c.cutPower(node) }},
		"node has an old disk": {"restarted since the last leader: node-1", func(c *cluster, node *machine, oldDisk *simulator.Disk) {
			c.restartWithDisk(node, oldDisk)
		}},
		"node has an empty disk": {"restarted since the last leader: node-1", func(c *cluster, node *machine, _ *simulator.Disk) {
			c.restartWithDisk(node, c.NewDisk())
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			oldNodeDisk := c.nodes[0].disk.Clone()
			holders, oldDisk := c.commitOnBareMajority(3)
			c.cutPower(holders...)
			test.changeNode(c, c.nodes[0], oldNodeDisk)
			c.RunFor(time.Second)
			c.network.Heal()
			c.restartWithDisk(holders[0], oldDisk)
			c.requireNoLeader()
			c.requireWaitingFor(holders[0], test.waitingFor)

			c.startMachines(holders[1], c.nodes[0])
			c.orderBlocks(1)
			if c.exposedHeight != 6 {
				t.Errorf("height is %d, expected 6", c.exposedHeight)
			}
		})
	}
}

func TestUnexposedCommitsAreSuperseded(t *testing.T) {
	t.Parallel()
	for _, laterBlockCount := range []int{0, 3, 80} {
		c := startCluster(t, 1)
		holders, oldDisk := c.commitOnBareMajority(0)
		for _, holder := range holders {
			c.network.Block(holder.name, c.nodes[0].name)
		}
		if err := c.proposeCommand(c.nodes[0], c.buildBlock(c.nodes[0], validProof)); !errors.Is(err, client.ErrUnavailable) {
			t.Fatalf("error is %v, expected ErrUnavailable", err)
		}
		if height := holders[1].orderer.Status().GetHeight(); height != 3 {
			t.Fatalf("committed height is %d, expected 3", height)
		}
		c.cutPower(holders[0])
		c.network.Heal()
		c.partitionNetwork(holders[1:], c.listMachines())
		c.restartWithDisk(holders[0], oldDisk)
		c.RunFor(3 * time.Second)
		c.orderBlocks(laterBlockCount)
		c.network.Heal()
		for _, holder := range holders {
			c.requireStoredChain(holder)
		}
	}
}

// A vote that an orderer cast and then lost must not elect a candidate after the orderer has recovered.
func TestCampaignDoesNotOutliveAVotersRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, followers := c.waitForLeader()
	candidate, restarted, lateVoter := followers[0], followers[1], followers[2]
	oldDisk, term := restarted.disk.Clone(), leader.orderer.Status().GetTerm()
	var delayed proto.Message
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		envelope, _ := message.(*wire.OrdererEnvelope)
		request := &raftpb.Message{}
		c.requireNoError(proto.Unmarshal(envelope.GetRaftMessage(), request))
		if request.GetType() == raftpb.MsgVote && to == lateVoter.name {
			delayed = message
		}
		return request.GetType() != raftpb.MsgVote || to == restarted.name
	}
	c.partitionNetwork([]*machine{leader}, followers[:3])
	c.waitUntil("a vote", func() bool { return restarted.orderer.Status().GetTerm() > term })
	candidate.process.Pause()
	c.cutPower(restarted)
	c.RunFor(5 * time.Millisecond)
	c.network.Heal()
	c.restartWithDisk(restarted, oldDisk)
	c.waitUntil("recovery in the old term", func() bool {
		return restarted.orderer.Status().GetLeader() == leader.name && restarted.orderer.Status().GetTerm() == term
	})

	c.network.Isolate(lateVoter.name)
	c.orderBlocks(1)
	c.RunFor(time.Second)
	lateVoter.orderer.HandleMessage(wire.Peer{Name: candidate.name, Role: wire.RoleOrderer}, delayed)
	c.RunFor(time.Second)
	if lateVoter.orderer.Status().GetTerm() != term {
		t.Errorf("%s cast the deciding vote for a candidate that lacks a final block", lateVoter.name)
	}
}

func TestFailedWriteStopsOnlyThatProcess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, followers := c.waitForLeader()
	leader.disk.IsFull, c.nodes[1].disk.IsFull = true, true
	followers[0].disk.BeforeWrite = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			return syscall.ENOSPC
		}
		return nil
	}
	failing := []*machine{leader, followers[0], c.nodes[1]}
	for _, host := range failing {
		host.process.OnFail = nil
	}
	c.orderBlocks(3)
	for _, host := range failing {
		if err := host.process.Err(); err == nil || !strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
			t.Errorf("%s stopped with error %v, expected %v", host.name, err, syscall.ENOSPC)
		}
	}
}

func TestNodeStopsOnAnotherChain(t *testing.T) {
	t.Parallel()
	c, other := startCluster(t, 1), startCluster(t, 2)
	c.orderBlocks(2)
	other.orderBlocks(4)
	other.waitForConvergence()
	node := c.nodes[0]
	node.process.OnFail = nil
	c.cutPower(slices.Concat(c.orderers, c.nodes[1:])...)
	// With the node's reports, the orderers would halt before they send it anything.
	c.network.Filter = func(from wire.Peer, _ string, message proto.Message) bool {
		_, isReport := message.(*wire.RecoveryReply)
		return !isReport || from.Role != wire.RoleNode
	}
	for index, host := range c.orderers {
		c.restartWithDisk(host, other.orderers[index].disk.Clone())
	}
	c.waitUntil("the node to stop", node.process.IsStopped)
	if err := node.process.Err(); !strings.Contains(err.Error(), "chain differs") {
		t.Errorf("error is %v, expected one that says the chain differs", err)
	}
}

func TestFencedNodeIgnoresADelayedUpdate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	holders, oldDisk := c.commitOnBareMajority(0)
	node := c.nodes[0]
	var deliver func()
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		update, isUpdate := message.(*wire.StreamUpdate)
		if isUpdate && to == node.name && deliver == nil {
			deliver = func() { node.client.HandleMessage(from, update) }
		}
		return !isUpdate
	}
	if err := c.proposeCommand(node, c.buildBlock(node, validProof)); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("error is %v, expected ErrUnavailable", err)
	}
	c.cutPower(holders...)
	c.network.Heal()
	c.restartWithDisk(holders[0], oldDisk)
	c.waitForLeader()
	deliver()
	c.RunFor(time.Second)
	if c.exposedHeight != 2 {
		t.Errorf("%s exposed height %d, which the new leader lacks", node.name, c.exposedHeight)
	}
}

func TestLastReplyOfADeadPeerDoesNotBlockRecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.orderBlocks(2)
	leader, followers := c.waitForLeader()
	restarted, dead := followers[0], followers[1]
	c.partitionNetwork([]*machine{restarted}, []*machine{leader})
	c.restartWithDisk(restarted, restarted.disk.Clone())
	c.RunFor(time.Second)
	c.cutPower(dead)
	c.RunFor(2 * time.Second)
	c.requireWaitingFor(restarted, dead.name)
	c.cutPower(leader)
	c.network.Heal()
	c.orderBlocks(1)
	if c.exposedHeight != 3 {
		t.Errorf("height is %d, expected 3", c.exposedHeight)
	}
}
