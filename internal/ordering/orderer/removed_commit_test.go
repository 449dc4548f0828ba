package orderer_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// checkLossAfterRemoval loses the entry after a node's removal, which no node has exposed, and then lets that node reconnect.
// With isLate, the node receives its removal only after that entry is committed.
func checkLossAfterRemoval(t *testing.T, isLate bool) error {
	c := startVersion4Cluster(t, 1)
	removed := &machine{name: "node-4", disk: c.NewDisk()}
	c.changeConfig(func(config *wire.Config) { config.Nodes = append(config.Nodes, &wire.NodeConfig{Name: removed.name}) })
	c.startMachines(removed)
	c.waitUntil("a view on node-4", func() bool { return removed.client.View() != nil })
	holders, oldDisk := c.commitOnBareMajority(0)
	c.network.Heal()
	others := slices.DeleteFunc(slices.Clone(c.orderers), func(host *machine) bool { return slices.Contains(holders, host) })
	c.partitionNetwork(others, []*machine{removed})
	c.RunFor(time.Second)
	if isLate {
		c.partitionNetwork(holders, []*machine{removed})
	}
	c.changeConfig(func(config *wire.Config) { config.Nodes = config.GetNodes()[:nodeCount] })
	c.RunFor(20 * time.Millisecond)
	c.partitionNetwork(holders, slices.Concat(others, c.nodes))
	holders[2].orderer.HandleMessage(wire.Peer{Name: "node-1", Role: wire.RoleNode}, &wire.Proposal{Command: c.buildBlock(c.nodes[0], validProof)})
	c.RunFor(50 * time.Millisecond)
	for _, host := range holders {
		c.network.Unblock(host.name, removed.name)
		c.network.Unblock(removed.name, host.name)
	}
	c.waitUntil("the removal on node-4", func() bool { return len(removed.client.View().Config.GetNodes()) == nodeCount })
	c.cutPower(holders...)
	holders[0].disk = oldDisk
	c.network.Heal()
	c.network.Isolate(removed.name)
	c.startMachines(holders[0])
	c.RunFor(3 * time.Second)
	c.orderBlocks(1)
	c.startMachines(c.orderers...)
	c.waitForConvergence()
	c.network.Heal()
	c.RunFor(10 * time.Second)
	for _, host := range c.orderers {
		if status := host.orderer.Status(); status.GetRole() == "halted" {
			return errors.New(host.name + " halted: " + status.GetWaitingFor())
		}
	}
	return nil
}

func TestRemovedNodeCausesNoHalt(t *testing.T) {
	t.Parallel()
	if err := checkLossAfterRemoval(t, false); err != nil {
		t.Error(err)
	}
}

func TestNodeThatLearnsOfItsRemovalLateCausesNoHalt(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "halted: .*node-4 has exposed entry", checkLossAfterRemoval(t, true))
}
