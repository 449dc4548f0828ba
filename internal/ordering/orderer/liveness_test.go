package orderer_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// The limits of these tests are in simulated time.

func TestElectionFollowsAnOutageOfAllDisksAndLinks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		c := startCluster(t, seed)
		c.orderBlocks(1)
		for _, host := range c.orderers {
			host.process.MaxWorkDelay = time.Second
		}
		c.nodes[1].client.Propose(c.buildBlock(c.nodes[1], validProof), func(error) {})
		c.RunFor(15 * time.Millisecond)
		// The pause stretches the writes in progress.
		for _, host := range c.orderers {
			host.process.MaxWorkDelay = simulator.DefaultMaxWorkDelay
			host.process.Pause()
			c.AfterFunc(15*time.Second, host.process.Resume)
		}
		c.partitionNetwork(c.orderers, c.orderers)
		c.RunFor(19 * time.Second)
		c.network.Heal()
		if elapsed := c.orderBlocks(1); elapsed > 3*time.Second {
			t.Errorf("seed %d: finality resumed after %v, expected at most 3s", seed, elapsed)
		}
	}
}

func TestLeaderThatLosesLargeMessagesIsReplaced(t *testing.T) {
	t.Parallel()
	for _, direction := range []string{"outgoing", "incoming"} {
		t.Run(direction, func(t *testing.T) {
			c := startCluster(t, 1)
			c.orderBlocks(1)
			faulty, _ := c.waitForLeader()
			c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
				return proto.Size(message) < 300 || map[string]string{"outgoing": from.Name, "incoming": to}[direction] != faulty.name
			}
			if elapsed := c.orderBlocks(3); elapsed > 6*time.Second {
				t.Errorf("finality resumed after %v, expected at most 6s", elapsed)
			}
			c.requireWaitingFor(faulty, "large messages")
			c.network.Filter = nil
			c.RunFor(15 * time.Second)
			c.requireStoredChain(faulty)
		})
	}
}

func TestLeaderThatReceivesOnlySmallRunsIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.orderBlocks(1)
	faulty, _ := c.waitForLeader()
	c.network.Filter = func(_ wire.Peer, to string, message proto.Message) bool {
		return to != faulty.name || proto.Size(message) < 2000
	}
	credit := block.Credit{From: block.NewAccountID(0, 0, nodeCount), To: block.NewAccountID(1, 0, nodeCount), Amount: 1}
	outbox := block.Outbox{block.NewSegment(1, slices.Repeat([]block.Credit{credit}, 2000))}
	large := buildRunCommand(buildHeader(c.nodes[0].client.View(), 0, outbox), outbox, validProof)
	err := client.ErrUnavailable
	for attempt := 0; err != nil && attempt < 8; attempt++ {
		c.nodes[1].client.Propose(c.buildBlock(c.nodes[1], validProof), func(error) {})
		err = c.proposeCommand(c.nodes[0], large)
	}
	c.requireNoError(err)
	c.requireWaitingFor(faulty, "large messages")
}

func TestStoppingLeaderHandsOverToAnOrdererThatHasStalled(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	var stalled []*machine
	for range 3 {
		c.orderBlocks(1)
		faulty, _ := c.waitForLeader()
		c.network.Filter = func(from wire.Peer, _ string, message proto.Message) bool {
			return from.Name != faulty.name || proto.Size(message) < 300
		}
		c.orderBlocks(1)
		stalled = append(stalled, faulty)
	}
	c.network.Filter = nil
	leader, followers := c.waitForLeader()
	c.cutPower(slices.DeleteFunc(followers, func(host *machine) bool { return slices.Contains(stalled, host) })...)
	c.RunFor(500 * time.Millisecond)
	isDone := false
	leader.orderer.HandOver(func() { isDone = true })
	c.waitUntil("the end of the handover", func() bool { return isDone })
	if name := leader.orderer.Status().GetLeader(); name == leader.name || name == "" {
		t.Errorf("%s exits while the leader is %q, expected another orderer", leader.name, name)
	}
}

// Another leader can commit, since the faulty orderer's acknowledgements are small.
func TestLeaderOfABareMajorityThatLosesLargeMessagesIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	faulty, followers := c.waitForLeader()
	c.cutPower(followers[:2]...)
	c.orderBlocks(1)
	c.network.Filter = func(from wire.Peer, _ string, message proto.Message) bool {
		return from.Name != faulty.name || proto.Size(message) < 300
	}
	c.requireNoError(c.proposeBlockWithRetries())
	c.network.Filter = nil
	c.startMachines(c.orderers...)
	c.RunFor(15 * time.Second)
	c.requireStoredChain(faulty)
}

// The two remaining followers lack a final block, which the stalled leader shares only with stopped orderers.
func TestStalledLeaderVotesForNoLogThatLacksACommittedEntry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	faulty, followers := c.waitForLeader()
	c.waitForConvergence()
	c.network.Filter = func(_ wire.Peer, to string, message proto.Message) bool {
		envelope, _ := message.(*wire.OrdererEnvelope)
		return len(envelope.GetEntries()) == 0 || to == followers[0].name || to == followers[1].name
	}
	c.orderBlocks(1)
	c.network.Filter = func(from wire.Peer, _ string, message proto.Message) bool {
		envelope, _ := message.(*wire.OrdererEnvelope)
		_, isReport := message.(*wire.RecoveryReply) // A node's position would be a second guard.
		return !isReport && (len(envelope.GetEntries()) == 0 || from.Name != faulty.name)
	}
	c.nodes[0].client.Propose(c.buildBlock(c.nodes[0], validProof), func(error) {})
	c.waitUntil("the leader to step down", func() bool { return faulty.orderer.Status().GetRole() != "leader" })
	c.cutPower(followers[:2]...)
	if c.RunUntil(5*time.Second, func() bool {
		return followers[2].orderer.Status().GetRole() == "leader" || followers[3].orderer.Status().GetRole() == "leader"
	}) {
		t.Errorf("an orderer without the final block leads:\n%s", c.describeOrderers())
	}
}

func TestRunsThatOvertakeHeartbeatsDoNotDeposeTheLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, followers := c.waitForLeader()
	c.waitForConvergence()
	term := leader.orderer.Status().GetTerm()
	var deliveries []func()
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		envelope, _ := message.(*wire.OrdererEnvelope)
		isDelayed := to == leader.name && envelope.GetHeartbeat() != nil
		if isDelayed {
			deliveries = append(deliveries, func() { leader.orderer.HandleMessage(from, message) })
		}
		return !isDelayed
	}
	for requestID := range uint64(2) {
		for _, follower := range followers[:2] {
			follower.orderer.HandleMessage(wire.Peer{Name: "node-1", Role: wire.RoleNode}, &wire.Proposal{RequestId: requestID, Command: c.buildBlock(c.nodes[0], validProof)})
		}
		c.RunFor(60 * time.Millisecond)
	}
	c.network.Filter = nil
	for _, deliver := range deliveries {
		deliver()
	}
	c.RunFor(5 * time.Second)
	if leader.orderer.Status().GetTerm() != term {
		t.Errorf("the leader of an idle chain was replaced:\n%s", c.describeOrderers())
	}
}
