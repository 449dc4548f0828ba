package orderer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// dropEntriesFrom drops the log entries that faulty sends to other orderers.
func (c *cluster) dropEntriesFrom(faulty *machine) {
	c.network.Filter = func(from wire.Peer, _ string, message proto.Message) bool {
		envelope, _ := message.(*wire.OrdererEnvelope)
		return from.Name != faulty.name || len(envelope.GetEntries()) == 0
	}
}

// stallLeader leaves the leader with an entry that it cannot replicate, and returns it as the first of all orderers.
func (c *cluster) stallLeader() []*machine {
	c.orderBlocks(1)
	c.waitForConvergence()
	faulty, followers := c.waitForLeader()
	c.dropEntriesFrom(faulty)
	c.nodes[1].client.Propose(c.buildBlock(c.nodes[1], validProof), func(error) {})
	c.RunFor(time.Second)
	return append([]*machine{faulty}, followers...)
}

func (c *cluster) restartMachines(hosts ...*machine) {
	c.cutPower(hosts...)
	c.startMachines(hosts...)
}

func TestStalledLeaderIsReplacedAfterARestart(t *testing.T) {
	t.Parallel()
	for name, selectRestarted := range map[string]func(orderers, nodes []*machine) []*machine{
		"all orderers":             func(orderers, _ []*machine) []*machine { return orderers },
		"three followers":          func(orderers, _ []*machine) []*machine { return orderers[1:4] },
		"leader and two followers": func(orderers, _ []*machine) []*machine { return orderers[:3] },
		"all processes":            func(orderers, nodes []*machine) []*machine { return append(orderers, nodes...) },
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				c := startCluster(t, seed)
				orderers := c.stallLeader()
				c.restartMachines(selectRestarted(orderers, c.nodes)...)
				c.orderBlocks(2)
				c.requireWaitingFor(orderers[0], "large messages")
				c.network.Filter = nil
				c.RunFor(15 * time.Second)
				c.requireStoredChain(orderers[0])
			})
		}
	}
}

// Two followers lose a final block with their disks, and the other two never had it.
func TestWithdrawalKeepsAFinalBlockThatOnlyTheStalledLeaderHas(t *testing.T) {
	t.Parallel()
	for _, isNodeDown := range []bool{false, true} {
		c := startCluster(t, 1)
		c.orderBlocks(1)
		c.waitForConvergence()
		faulty, followers := c.waitForLeader()
		c.cutPower(followers[2:]...)
		firstDisk, secondDisk := followers[0].disk.Clone(), followers[1].disk.Clone()
		c.cutPower(c.nodes[1:]...)
		c.orderBlocks(1)
		finalHeight := c.exposedHeight
		c.cutPower(c.orderers...)
		if isNodeDown {
			c.cutPower(c.nodes[0])
		}
		followers[0].disk, followers[1].disk = firstDisk, secondDisk
		c.dropEntriesFrom(faulty)
		c.startMachines(append(c.orderers, c.nodes[1:]...)...)
		hasLed, hasWithdrawn := false, false
		if c.RunUntil(25*time.Second, func() bool {
			isLeader := faulty.orderer.Status().GetRole() == "leader"
			hasLed, hasWithdrawn = hasLed || isLeader, hasWithdrawn || hasLed && !isLeader
			leader := followers[0].orderer.Status().GetLeader()
			return leader != "" && leader != faulty.name
		}) || !hasWithdrawn {
			t.Fatalf("hasWithdrawn is %v, expected a withdrawal and no other leader:\n%s", hasWithdrawn, c.describeOrderers())
		}
		c.network.Filter = nil
		c.startMachines(c.nodes...)
		c.waitForConvergence()
		c.orderBlocks(1)
		if c.exposedHeight <= finalHeight {
			t.Errorf("the height is %d, expected more than %d", c.exposedHeight, finalHeight)
		}
		c.requireStoredChain(followers[0])
	}
}

// The running processes cannot tell this from the case above, in which the stopped node has exposed the entry.
func TestKnownBugStalledLeaderIsReplacedAfterARestartWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	orderers := c.stallLeader()
	c.cutPower(c.nodes[2])
	c.restartMachines(orderers...)
	knownbug.ExpectFailure(t, "the orderers are unavailable", c.proposeBlockWithRetries())
	c.requireWaitingFor(orderers[0], "large messages")
	c.waitUntil("the stalled orderer to report its stall as the leader", func() bool {
		status := orderers[0].orderer.Status()
		return status.GetRole() == "leader" && strings.Contains(status.GetWaitingFor(), "large messages")
	})
	c.startMachines(c.nodes[2])
	c.orderBlocks(1)
}
