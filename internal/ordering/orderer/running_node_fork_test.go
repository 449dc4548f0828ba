package orderer_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// pauseFirstNode pauses and isolates the first node, and hides its process from cutPower until resume is called.
func (c *cluster) pauseFirstNode() (resume func()) {
	node := c.nodes[0]
	process, nodeClient := node.process, node.client
	c.network.Isolate(node.name)
	process.Pause()
	node.process, node.client = nil, nil
	return func() {
		node.process, node.client = process, nodeClient
		c.network.Heal()
		process.Resume()
	}
}

// requireHaltForPausedNode resumes the first node, which has exposed something that the chain lacks.
func (c *cluster) requireHaltForPausedNode(resume func()) {
	c.t.Helper()
	node := c.nodes[0]
	updateCount := len(node.updates)
	resume()
	node.process.OnFail = nil
	c.requireNoLeader()
	for _, host := range c.orderers {
		c.requireWaitingFor(host, "node-1 has exposed")
	}
	if len(node.updates) != updateCount {
		c.t.Errorf("node-1 follows the forked chain at height %d", node.client.View().Height)
	}
}

func TestRunningNodeHaltsAForkInTheSameTerm(t *testing.T) {
	t.Parallel()
	for _, lostReportCount := range []int{0, ordererCount} {
		c := startCluster(t, 1)
		var term uint64
		var resume func()
		c.rollBackAfter(func() {
			c.orderBlocks(3)
			term, resume = c.orderers[0].orderer.Status().GetTerm(), c.pauseFirstNode()
		})
		c.forkChain(8)
		if c.orderers[0].orderer.Status().GetTerm() != term {
			t.Fatalf("the fork does not use term %d again:\n%s", term, c.describeOrderers())
		}
		c.waitForConvergence()
		reportCount := 0
		c.network.Filter = func(from wire.Peer, _ string, message proto.Message) bool {
			if _, isReport := message.(*wire.RecoveryReply); !isReport || from.Name != c.nodes[0].name {
				return true
			}
			reportCount++
			return reportCount > lostReportCount
		}
		c.requireHaltForPausedNode(resume)
		if err := c.nodes[0].process.Err(); err == nil || !strings.Contains(err.Error(), "chain differs") {
			t.Errorf("node-1 stopped with error %v, expected one that says the chain differs", err)
		}
	}
}

// With 60 blocks, the node needs a snapshot.
func TestRunningNodeHaltsAForkThatHasLostOnlyAConfigChange(t *testing.T) {
	t.Parallel()
	for _, blockCount := range []int{1, 60} {
		c := startCluster(t, 1)
		var resume func()
		c.rollBackAfter(func() {
			c.changeConfig(func(config *wire.Config) { config.Tokens = buildTokens("lost", "read") })
			resume = c.pauseFirstNode()
		})
		c.forkConfig(0)
		c.forkChain(blockCount)
		c.waitForConvergence()
		c.requireHaltForPausedNode(resume)
	}
}

// The fork's log stays shorter than the node's position in the same term, which only the leader can judge.
func TestNodeWithoutALinkToTheLeaderHaltsAFork(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		c := startCluster(t, 1)
		var resume func()
		c.rollBackAfter(func() {
			c.orderBlocks(20)
			if !isRestarted {
				resume = c.pauseFirstNode()
			}
		})
		c.forkChain(1)
		leader, _ := c.waitForLeader()
		c.network.Filter = func(from wire.Peer, to string, _ proto.Message) bool {
			return (from.Name != leader.name || to != "node-1") && (from.Name != "node-1" || to != leader.name)
		}
		if isRestarted {
			c.startMachines(c.nodes[0])
		} else {
			resume()
		}
		c.requireNoLeader()
		c.requireWaitingFor(leader, "node-1 has exposed")
	}
}

// The fork has lost only an epoch, so its blocks extend the node's chain hash.
func TestRunningNodeDoesNotFollowAForkOfALaterTerm(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	var resume func()
	c.rollBackAfter(func() {
		claim := buildClaimCommand(0, 2)
		claim.GetEpochClaim().PreviousEpoch = 1
		c.requireNoError(c.proposeCommand(c.nodes[0], claim))
		resume = c.pauseFirstNode()
	})
	c.forkChain(0)
	c.restartWithoutFirstNode()
	c.forkChain(3)
	c.waitForConvergence()
	// A heartbeat that preceded the stream's update would make the node report its position.
	c.network.Filter = func(_ wire.Peer, to string, message proto.Message) bool {
		_, isHeartbeat := message.(*wire.OrdererHeartbeat)
		return !isHeartbeat || to != c.nodes[0].name
	}
	c.requireHaltForPausedNode(resume)
}

// The node's only request arrives before the election, when the follower cannot yet tell a lost position from its own lag.
func TestSubscriptionOfAnEarlierTermGetsNoEntryThatReplacesItsPosition(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.RunFor(time.Second)
	leader, followers := c.waitForLeader()
	term, index := leader.orderer.Status().GetTerm(), leader.orderer.Status().GetCommitIndex()
	c.cutPower(leader, c.nodes[0])
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		if update, _ := message.(*wire.StreamUpdate); to == c.nodes[0].name && update.GetCommit().GetTerm() > term {
			t.Errorf("%s has sent {%v}, expected it to wait for the node's next request", from.Name, update)
		}
		return true
	}
	request := &wire.StreamRequest{SubscriptionId: 1, Index: index, Position: &wire.LogPosition{Term: term, Index: index + 5}}
	sendRequest := func() {
		followers[0].orderer.HandleMessage(wire.Peer{Name: c.nodes[0].name, Role: wire.RoleNode}, request)
	}
	sendRequest()
	c.waitUntil("a commit in a later term", func() bool { return followers[0].orderer.Status().GetCommitIndex() > index })
	c.RunFor(100 * time.Millisecond)
	sendRequest()
	c.waitUntil("a halt", func() bool { return followers[0].orderer.Status().GetRole() == "halted" })
}
