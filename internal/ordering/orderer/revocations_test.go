package orderer_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func retireEnrollment(config *wire.Config) { chain.RetireEnrollment(config, "RETIRED") }

func hasRetirement(config *wire.Config) bool { return len(config.GetRetiredEnrollmentIds()) > 0 }

func (m *machine) hasCurrentRetirement() bool {
	return len(m.currentConfigs) > 0 && hasRetirement(m.currentConfigs[len(m.currentConfigs)-1])
}

func TestOrdererThatHasMissedARevocationForwardsNoProposal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.RunFor(time.Second)
	leader, followers := c.waitForLeader()
	lagging, forwardCount := followers[0], 0
	// The follower hears the leader's heartbeats, but receives no entry.
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		if proposal, _ := message.(*wire.Proposal); proposal.GetRequestId() == 1 && from.Name == lagging.name {
			forwardCount++
		}
		envelope, _ := message.(*wire.OrdererEnvelope)
		return to != lagging.name || len(envelope.GetEntries()) == 0
	}
	c.changeConfig(retireEnrollment)
	proposeThroughFollower := func(requestID uint64) (isOrdered bool) {
		height := leader.orderer.Status().GetHeight()
		lagging.orderer.HandleMessage(wire.Peer{Name: "node-1", Role: wire.RoleNode}, &wire.Proposal{RequestId: requestID, Command: c.buildBlock(c.nodes[0], validProof)})
		c.RunFor(100 * time.Millisecond)
		return leader.orderer.Status().GetHeight() > height
	}
	if isOrdered := proposeThroughFollower(1); isOrdered || forwardCount != 1 || lagging.hasCurrentRetirement() {
		t.Fatalf("isOrdered is %t after %d forwards, expected the leader to ignore one from a follower without the revocation", isOrdered, forwardCount)
	}
	c.network.Filter = nil
	c.waitUntil("the revocation on the follower", lagging.hasCurrentRetirement)
	c.RunFor(time.Second)
	if !proposeThroughFollower(2) {
		t.Error("the leader ignores a follower that has caught up")
	}
}

func TestOrdererWithAnOldDiskPublishesNoCurrentConfigWithoutARevocation(t *testing.T) {
	t.Parallel()
	for _, isEmpty := range []bool{false, true} {
		c := startCluster(t, 1)
		c.orderBlocks(1)
		c.RunFor(time.Second)
		_, followers := c.waitForLeader()
		host, disk := followers[0], followers[0].disk.Clone()
		if isEmpty {
			disk = c.NewDisk()
		}
		c.changeConfig(retireEnrollment)
		c.RunFor(time.Second)
		host.currentConfigs = nil
		c.restartWithDisk(host, disk)
		c.waitUntil("the revocation", host.hasCurrentRetirement)
		if !hasRetirement(host.currentConfigs[0]) {
			t.Errorf("with isEmpty %t, the first current configuration lacks the revocation", isEmpty)
		}
	}
}

func TestCurrentConfigLacksTheRevocationOfASupersededLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	holders, oldDisk := c.commitOnBareMajority(0)
	leader, _ := c.waitForLeader()
	config := proto.CloneOf(c.nodes[0].client.View().Config)
	retireEnrollment(config)
	c.partitionNetwork(holders, c.nodes)
	change := &wire.ConfigChange{PreviousVersion: config.GetVersion(), Config: config}
	leader.orderer.HandleMessage(wire.Peer{Name: "node-1", Role: wire.RoleNode}, &wire.Proposal{Command: &wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: change}}})
	c.waitUntil("the revocation", func() bool { return holders[1].hasCurrentRetirement() && holders[2].hasCurrentRetirement() })

	c.cutPower(holders[0])
	c.network.Heal()
	c.partitionNetwork(holders[1:], c.listMachines())
	c.restartWithDisk(holders[0], oldDisk)
	c.RunFor(3 * time.Second)
	c.orderBlocks(1)
	c.network.Heal()
	c.waitUntil("the recovered chain's configuration", func() bool { return !slices.ContainsFunc(holders, (*machine).hasCurrentRetirement) })
}
