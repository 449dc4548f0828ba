package orderer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// TestRandomFaultsWithACopy lets an orderer and its copy run in turn, under partitions, restarts and the loss of one other disk.
func TestRandomFaultsWithACopy(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("first-seed=", seed), func(t *testing.T) {
			c := startCluster(t, seed)
			host := c.orderers[c.Random.IntN(ordererCount)]
			paused := c.pauseAndCopy(host)
			lossStep := c.Random.IntN(10) // Later on, every process knows the copy.
			for step := range 40 {
				c.injectFaultWithCopy(host, paused)
				if other := c.orderers[c.Random.IntN(ordererCount)]; step == lossStep && other != host {
					c.restartWithDisk(other, c.NewDisk())
				}
				for range c.Random.IntN(50) {
					c.submitRandomRequests()
					c.RunFor(c.DrawDuration(0, 60*time.Millisecond))
				}
			}
			c.network.Heal()
			c.RunFor(5 * time.Second)
			c.waitForConvergence()
			c.orderBlocks(1)
			c.requireStoredChain(host)
		})
	}
}

// injectFaultWithCopy leaves host in a majority that reaches some of the nodes, and cuts random links.
func (c *cluster) injectFaultWithCopy(host, paused *machine) {
	peers := slices.DeleteFunc(slices.Clone(c.orderers), func(other *machine) bool { return other == host })
	c.Random.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	nodes := slices.DeleteFunc(slices.Clone(c.nodes), func(*machine) bool { return c.DrawBool(0.4) })
	c.splitNetwork(slices.Concat([]*machine{host}, peers[:2+c.Random.IntN(2)], nodes)...)
	hosts := c.listMachines()
	for range c.Random.IntN(3) {
		c.partitionNetwork([]*machine{host}, []*machine{hosts[c.Random.IntN(len(hosts))]})
	}
	if c.DrawBool(0.5) {
		c.switchInstance(host, paused)
	}
	if c.DrawBool(0.15) {
		c.cutPower(hosts[c.Random.IntN(len(hosts))])
	}
	c.startMachines(hosts...)
}
