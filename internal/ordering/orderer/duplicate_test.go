package orderer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// checkCopyOfPausedOrderer lets a copy recover while its original is paused. A partition then gives each of them two peers
// and a node. With isOriginalUninformed, the original reaches only a peer that has never heard the copy.
func checkCopyOfPausedOrderer(t *testing.T, isOriginalUninformed bool) error {
	c := startVersion4Cluster(t, 1)
	c.orderBlocks(1)
	c.waitForConvergence()
	_, followers := c.waitForLeader()
	host := followers[0]
	original := *host
	original.process.Pause()
	t.Cleanup(func() { c.cutPower(&original) })
	host.process, host.disk = nil, host.disk.Clone()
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

	c.cutPower(host)
	c.network.Heal()
	c.partitionNetwork(copySide, append(originalSide, host))
	if isOriginalUninformed {
		c.partitionNetwork([]*machine{host}, followers[2:3])
	}
	c.network.Attach(original.process, wire.Peer{Name: host.name, Role: wire.RoleOrderer}).Handler = original.orderer.HandleMessage
	original.process.Resume()
	c.RunFor(3 * time.Second)
	if node := c.nodes[1]; c.proposeCommand(node, c.buildBlock(node, validProof)) == nil {
		return fmt.Errorf("height 2 has the chain hashes %s and %s", finalHash, node.client.View().ChainHash)
	}
	*host, original = original, machine{}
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
	knownbug.ExpectFailure(t, "height 2 has the chain hashes", checkCopyOfPausedOrderer(t, true))
}
