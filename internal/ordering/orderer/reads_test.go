package orderer_test

import (
	"errors"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/client"
)

func TestDeposedLeaderConfirmsNoRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, followers := c.waitForLeader()
	c.partitionNetwork([]*machine{leader, followers[0], c.nodes[1]}, append(followers[1:], c.nodes[0]))
	c.orderBlocks(1)
	if height, err := waitForResult(c, c.nodes[1].client.ReadIndex); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("ReadIndex returned height %d and error %v, expected ErrUnavailable", height, err)
	}
	if health := c.nodes[1].client.Health(); health.Healthy {
		t.Errorf("health is %+v without a majority", health)
	}
}

// The pause keeps the deposed leader from noticing that it has lost its majority.
func TestRepeatedOrRecoveringRepliesMakeNoMajority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, followers := c.waitForLeader()
	reader, restored := c.nodes[1], followers[1]
	c.RunFor(time.Second)
	oldDisk := restored.disk.Clone()
	leader.process.Pause()
	c.partitionNetwork([]*machine{leader, followers[0], reader}, append(followers[1:], c.nodes[0]))
	c.partitionNetwork([]*machine{leader, followers[0]}, c.nodes[2:])
	c.orderBlocks(1)

	c.restartWithDisk(restored, oldDisk)
	c.network.Heal()
	c.partitionNetwork([]*machine{leader, followers[0], restored, reader}, append(append(followers[2:], c.nodes[0]), c.nodes[2:]...))
	c.network.DuplicateProbability = 1
	leader.process.Resume()
	if height, err := waitForResult(c, reader.client.ReadIndex); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("ReadIndex returned height %d and error %v after height %d, expected ErrUnavailable", height, err, c.exposedHeight)
	}
}

func TestOverlappingReadsTakeOneRoundTrip(t *testing.T) {
	t.Parallel()
	const latency = 5 * time.Millisecond
	c := startCluster(t, 1)
	c.network.MinLatency, c.network.MaxLatency = latency, latency
	c.RunFor(time.Second)
	var durations []time.Duration
	for range 3 {
		startedAt := c.Now()
		c.nodes[1].client.ReadIndex(func(_ block.Height, err error) {
			c.requireNoError(err)
			durations = append(durations, c.Now()-startedAt)
		})
		c.RunFor(latency / 2)
	}
	c.waitUntil("three reads", func() bool { return len(durations) == 3 })
	for _, duration := range durations {
		if duration >= 3*latency {
			t.Errorf("a read took %v of simulated time, expected one round trip of %v", duration, 2*latency)
		}
	}
}

func TestReadNeedsOnlyOneReachableOrderer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, followers := c.waitForLeader()
	c.partitionNetwork(c.nodes[1:2], append(followers[1:], leader))
	c.orderBlocks(1)
	if height, err := waitForResult(c, c.nodes[1].client.ReadIndex); err != nil || height != c.exposedHeight {
		t.Errorf("ReadIndex returned height %d and error %v, expected height %d", height, err, c.exposedHeight)
	}
}

func TestReplyThatWaitedOutAPauseKeepsNoNodeHealthy(t *testing.T) {
	t.Parallel()
	const pause = 12 * time.Second
	c := startCluster(t, 1)
	c.orderBlocks(1)
	c.RunFor(5 * time.Second)
	node := c.nodes[1]
	for _, host := range c.orderers {
		host.process.Pause()
		c.AfterFunc(60*time.Millisecond, host.process.Resume)
	}
	node.client.ReadIndex(func(block.Height, error) {})
	c.RunFor(50 * time.Millisecond)
	node.process.Pause()
	c.RunFor(pause)
	c.partitionNetwork([]*machine{node}, c.orderers)
	node.process.Resume()
	c.RunFor(3 * time.Second)
	if node.client.Health().Healthy {
		t.Error("the node is healthy 3 s after it has resumed without any orderer")
	}
	if staleness := node.client.GetStaleness(); staleness < pause+3*time.Second {
		t.Errorf("the staleness is %v, expected it to include the pause of %v", staleness, pause)
	}
	c.network.Heal()
	c.waitForConvergence()
	if _, err := waitForResult(c, node.client.ReadIndex); err != nil || node.client.GetStaleness() > time.Second {
		t.Errorf("the staleness is %v after a read with the error %v, expected at most 1 s", node.client.GetStaleness(), err)
	}
	node.process.Suspend()
	c.RunFor(pause)
	node.process.Resume()
	if node.client.GetStaleness() < pause {
		t.Errorf("the staleness is %v, expected it to include the suspend of %v", node.client.GetStaleness(), pause)
	}
}
