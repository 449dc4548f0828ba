package orderer_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seed-count", 2, "number of seeds of TestRandomFaults")
)

// maxFailedDisks is the fault model's limit between two moments at which all processes have caught up.
const maxFailedDisks = 2

// TestRandomFaults checks the exposed chain and the linearizability of reads under random faults, and then
// requires progress and a complete chain on every orderer.
func TestRandomFaults(t *testing.T) { runRandomFaults(t, 0, version.Max) }

func TestRandomFaultsWithRelayedAppends(t *testing.T) { runRandomFaults(t, 1, version.Max) }

func TestRandomFaultsInTheOldestVersion(t *testing.T) { runRandomFaults(t, 0, version.Min) }

func runRandomFaults(t *testing.T, relayBytesPerSecond int, activeVersion uint32) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("first-seed=", seed), func(t *testing.T) {
			c := newCluster(t, seed)
			c.relayBytesPerSecond, c.genesis.Config.ActiveVersion = relayBytesPerSecond, activeVersion
			c.startChain()
			for range 3 {
				c.runFaultPeriod()
				c.network.Heal()
				c.network.LossProbability, c.network.DuplicateProbability, c.network.DelayProbability = 0, 0, 0
				c.startMachines(c.listMachines()...)
				for _, host := range c.listMachines() {
					host.process.Resume()
					host.process.MaxWorkDelay = simulator.DefaultMaxWorkDelay
				}
				c.RunFor(5 * time.Second)
				c.waitForConvergence()
				c.orderBlocks(1)
				for _, host := range c.orderers {
					c.requireStoredChain(host)
				}
			}
		})
	}
}

func (c *cluster) runFaultPeriod() {
	hosts := c.listMachines()
	images := make([]*simulator.Disk, len(hosts))
	for index, host := range hosts {
		images[index] = host.disk.Clone()
	}
	if c.DrawBool(0.5) {
		n := c.network
		n.LossProbability, n.DuplicateProbability, n.DelayProbability = c.Random.Float64()/10, c.Random.Float64()/20, c.Random.Float64()/10
		n.MaxDelay = c.DrawDuration(time.Millisecond, 2*time.Second)
	}
	failedDiskCount := 0
	for range 25 {
		index := c.Random.IntN(len(hosts))
		switch host := hosts[index]; c.Random.IntN(9) {
		case 0:
			c.cutPower(host)
		case 1:
			c.startMachines(hosts...)
		case 2:
			c.restartWithDisk(host, host.disk.Clone())
		case 3:
			failedDiskCount++
			if failedDiskCount <= maxFailedDisks {
				c.restartWithDisk(host, []*simulator.Disk{images[index].Clone(), c.NewDisk()}[c.Random.IntN(2)])
			}
		case 4:
			c.network.Heal()
			shuffled, split := slices.Clone(hosts), c.Random.IntN(len(hosts))
			c.Random.Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
			c.partitionNetwork(shuffled[:split], shuffled[split:])
		case 5:
			for range 6 {
				c.network.Block(hosts[c.Random.IntN(len(hosts))].name, hosts[c.Random.IntN(len(hosts))].name)
			}
		case 6:
			c.network.Heal()
		case 7:
			if host.process != nil {
				host.process.Pause()
				c.AfterFunc(c.DrawDuration(0, 2*time.Second), host.process.Resume)
			}
		case 8:
			if host.process != nil {
				host.process.MaxWorkDelay = c.DrawDuration(0, 200*time.Millisecond)
			}
		}
		for range c.Random.IntN(30) {
			c.submitRandomRequests()
			c.RunFor(c.DrawDuration(0, 60*time.Millisecond))
		}
	}
}

func (c *cluster) submitRandomRequests() {
	node := c.nodes[c.Random.IntN(nodeCount)]
	if node.client == nil || node.client.View() == nil {
		return
	}
	node.client.Propose(c.buildBlock(node, validProof), func(error) {})
	exposedHeight := c.exposedHeight
	node.client.ReadIndex(func(height block.Height, err error) {
		if err == nil && height < exposedHeight {
			c.t.Fatalf("at %v: %s read height %d after height %d was exposed", c.Now(), node.name, height, exposedHeight)
		}
	})
}
