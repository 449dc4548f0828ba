package orderer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// An orderer skips its own comparison while its applied position is before the node's, so the node must compare too.
func TestNodeRejectsASnapshotWithAnotherLeadersEntryAtItsExposedIndex(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	var resume func()
	c.rollBackAfter(func() {
		c.changeConfig(func(config *wire.Config) { config.Tokens = buildTokens("lost", "read") })
		resume = c.pauseFirstNode()
	})
	c.forkConfig(60)
	// The filter keeps the node's leader incarnation from the orderers.
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		if request, _ := message.(*wire.ChainSnapshotRequest); request.GetExposed() != nil {
			request = proto.CloneOf(request)
			request.Exposed.LeaderIncarnation = 0
			recipient := c.orderers[slices.IndexFunc(c.orderers, func(host *machine) bool { return host.name == to })]
			c.AfterFunc(time.Millisecond, func() { recipient.orderer.HandleMessage(from, request) })
			return false
		}
		_, isReport := message.(*wire.RecoveryReply)
		return !isReport
	}
	node := c.nodes[0]
	updateCount := len(node.updates)
	resume()
	node.process.OnFail = nil
	c.waitUntil("an update or a stop of node-1", func() bool { return len(node.updates) != updateCount || node.process.Err() != nil })
	if err := node.process.Err(); len(node.updates) != updateCount || !strings.Contains(err.Error(), "from another leader") {
		t.Errorf("node-1 has %d new updates and error %v, expected none and an entry from another leader", len(node.updates)-updateCount, err)
	}
}

// No recovery waits for a removed node, so a block that only it has exposed could be lost.
func TestRemovedNodeReceivesNoSnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	removed := &machine{name: "node-4", disk: c.NewDisk()}
	c.changeConfig(func(config *wire.Config) { config.Nodes = append(config.Nodes, &wire.NodeConfig{Name: removed.name}) })
	c.startMachines(removed)
	c.waitUntil("a view on node-4", func() bool { return removed.client.View() != nil })
	c.network.Isolate(removed.name)
	c.changeConfig(func(config *wire.Config) { config.Nodes = config.GetNodes()[:nodeCount] })
	c.RunFor(2 * time.Second) // The node's subscription expires.
	c.orderBlocks(60)
	c.waitForConvergence()

	requestCount := 0
	c.network.Filter = func(from wire.Peer, _ string, message proto.Message) bool {
		if _, isRequest := message.(*wire.ChainSnapshotRequest); isRequest && from.Name == removed.name {
			requestCount++
		}
		return true
	}
	c.network.Heal()
	c.waitUntil("a snapshot request of node-4", func() bool { return requestCount > 0 })
	c.RunFor(3 * time.Second)
	if height := removed.client.View().Height; height != 0 {
		t.Errorf("node-4 has exposed height %d after its removal at height 0", height)
	}
}

// A recovery may have superseded a position of an earlier term, which a peer's heartbeats still repeat.
func TestLeaderHaltsOnlyForAnUnreachedPositionOfItsOwnTerm(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	previousLeader, _ := c.waitForLeader()
	previousTerm := previousLeader.orderer.Status().GetTerm()
	c.cutPower(previousLeader)
	c.orderBlocks(1)
	c.startMachines(previousLeader)
	c.waitForConvergence()
	leader, followers := c.waitForLeader()
	status := leader.orderer.Status()
	for _, term := range []uint64{previousTerm, status.GetTerm()} {
		envelope := c.captureHeartbeat(followers[0], leader)
		envelope.Heartbeat.UnreachedPosition = &wire.NodePosition{Node: "node-1", Position: &wire.LogPosition{Term: term, Index: status.GetCommitIndex() + 100}}
		leader.orderer.HandleMessage(wire.Peer{Name: followers[0].name, Role: wire.RoleOrderer}, envelope)
		c.RunFor(100 * time.Millisecond)
		if isHalted, expected := leader.orderer.Status().GetRole() == "halted", term != previousTerm; isHalted != expected {
			t.Fatalf("isHalted is %t in term %d for a position of term %d, expected %t", isHalted, status.GetTerm(), term, expected)
		}
	}
}
