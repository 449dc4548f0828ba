package orderer_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const burstSize = 20

// proposeBurst submits burstSize commands of the first node, each of which takes a log entry, 1 ms apart. It returns a
// function that waits for their results.
func (c *cluster) proposeBurst() (waitForResults func()) {
	resultCount, node := 0, c.nodes[0]
	command := c.buildBlock(node, validProof)
	for range burstSize {
		node.client.Propose(command, func(err error) {
			c.requireNoError(err)
			resultCount++
		})
		c.RunFor(time.Millisecond)
	}
	return func() { c.waitUntil("all results", func() bool { return resultCount == burstSize }) }
}

// countMessages counts the messages for which isCounted returns true, from now on.
func (c *cluster) countMessages(isCounted func(from wire.Peer, to string, message proto.Message) bool) *int {
	count := 0
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		if isCounted(from, to, message) {
			count++
		}
		return true
	}
	return &count
}

func isProposalOfNode(from wire.Peer, _ string, message proto.Message) bool {
	_, isProposal := message.(*wire.Proposal)
	return isProposal && from.Role == wire.RoleNode
}

func TestSlowOrderersGetOnlyProbes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.RunFor(time.Second)
	sendCount := c.countMessages(isProposalOfNode)
	for _, host := range c.orderers {
		host.process.MaxWorkDelay = 400 * time.Millisecond
	}
	c.proposeBurst()()
	if *sendCount == burstSize || *sendCount > burstSize+6 {
		t.Errorf("the node sent %d proposals, expected %d and 1 to 6 probes", *sendCount, burstSize)
	}
}

func TestOneProbeRecoversAllLostProposals(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.RunFor(time.Second)
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		return !isProposalOfNode(from, to, message)
	}
	startTime, waitForResults := c.Now(), c.proposeBurst()
	c.network.Filter = nil
	waitForResults()
	if c.Now()-startTime > 200*time.Millisecond {
		t.Errorf("the results took %v, expected one timeout of 150 ms", c.Now()-startTime)
	}
}

func TestNewLeaderAppendsNoProposalThatItInherits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.RunFor(time.Second)
	leader, followers := c.waitForLeader()
	lastIndex := leader.orderer.Status().GetLastIndex()
	for _, follower := range followers {
		c.network.Block(follower.name, leader.name)
		follower.process.MaxWorkDelay = 20 * time.Millisecond
	}
	waitForResults := c.proposeBurst()
	c.RunFor(40 * time.Millisecond)
	c.network.ReportExit(leader.name)
	c.cutPower(leader)
	waitForResults()
	c.RunFor(time.Second)
	if count := followers[0].orderer.Status().GetLastIndex() - lastIndex; count != burstSize+1 {
		t.Errorf("the log grew by %d entries, expected %d and the new leader's own", count, burstSize)
	}
}

func TestProposalsShareMessages(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.RunFor(time.Second)
	leader, followers := c.waitForLeader()
	messageCount := c.countMessages(func(from wire.Peer, to string, message proto.Message) bool {
		envelope, _ := message.(*wire.OrdererEnvelope)
		return envelope.GetRaftMessage() != nil && from.Name == followers[0].name && to == leader.name
	})
	// The burst spans four batches and at most one heartbeat.
	c.proposeBurst()()
	if *messageCount > 6 {
		t.Errorf("a follower sent %d messages for %d proposals, expected at most 6", *messageCount, burstSize)
	}
}
