package orderer_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/version"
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
			c := newCluster(t, 1)
			c.genesis.Config.ActiveVersion = version.V4
			c.startChain()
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
