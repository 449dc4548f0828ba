package orderer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// stopWithSkippedChange returns a stopped cluster at config version 1, in which the checkpoints of wrongCount orderers have version 0.
// The first node has exposed the change only if isChangeExposed; no other node has.
func stopWithSkippedChange(t *testing.T, seed uint64, wrongCount int, isChangeExposed bool) (c *cluster, wrong, correct []*machine) {
	c = startCluster(t, seed)
	c.waitForConvergence()
	var earlierDisks []*simulator.Disk
	for _, node := range c.nodes {
		earlierDisks = append(earlierDisks, node.disk.Clone())
	}
	c.changeConfig(func(config *wire.Config) { config.Tokens = buildTokens("skipped", "read") })
	c.orderBlocks(20)
	c.waitForConvergence()
	c.RunFor(2 * time.Second)
	c.cutPower(c.listMachines()...)
	c.RunFor(time.Second) // A heartbeat in flight would tell the next start about its sender.
	for index, node := range c.nodes {
		if index > 0 || !isChangeExposed {
			node.disk, node.updates = earlierDisks[index], nil
		}
	}
	shuffled := slices.Clone(c.orderers)
	c.Random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	for _, host := range shuffled[:wrongCount] {
		c.editStorage(host, func(data *storage.Storage) {
			content, err := data.Log.Load()
			c.requireNoError(err)
			state, err := chain.DecodeState(content.Checkpoint.GetState())
			c.requireNoError(err)
			state.Config = c.genesis.GetConfig()
			content.Checkpoint.State = state.Encode()
			c.requireNoError(data.Log.WriteCheckpoint(content.Checkpoint))
		})
	}
	return c, shuffled[:wrongCount], shuffled[wrongCount:]
}

// requireDispute checks that for some seconds no node is served and no orderer discards its data.
func (c *cluster) requireDispute() {
	c.t.Helper()
	if c.RunUntil(4*time.Second, func() bool {
		return slices.ContainsFunc(c.nodes, func(node *machine) bool { return node.client.View() != nil })
	}) {
		c.t.Fatalf("a node is served:\n%s", c.describeOrderers())
	}
	if slices.ContainsFunc(c.orderers, hasQuarantinedData) {
		c.t.Fatalf("an orderer has moved its data aside:\n%s", c.describeOrderers())
	}
}

func (c *cluster) requireCorrectStateEverywhere() {
	c.t.Helper()
	c.orderBlocks(2)
	for _, host := range c.orderers {
		c.requireStoredChain(host)
	}
	for _, node := range c.nodes {
		if config := node.client.View().Config; config.GetVersion() != 1 || len(config.GetTokens()) != 1 {
			c.t.Errorf("%s has the config {%v}, expected version 1 with one token", node.name, config)
		}
	}
}

func TestSplitOfThreeToTwoWaitsForTheOperatorsChoice(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		wrongCount, isChangeExposed := 2+int(seed%2), seed%4 >= 2
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c, wrong, correct := stopWithSkippedChange(t, seed, wrongCount, isChangeExposed)
			c.startMachines(c.listMachines()...)
			c.requireDispute()
			c.requireWaitingFor(wrong[0], "the operator to choose between its state, with height 20, config version 0")
			c.requireWaitingFor(correct[0], "the operator to choose between its state, with height 20, config version 1")

			// No restart is a choice.
			for _, host := range []*machine{wrong[0], correct[0]} {
				c.restartWithDisk(host, host.disk.Clone())
				c.requireDispute()
			}

			// The runbook's procedure. With three wrong orderers, the third then stands alone.
			c.cutPower(wrong[:2]...)
			for _, host := range wrong[:2] {
				c.restartWithDisk(host, c.NewDisk())
			}
			c.requireCorrectStateEverywhere()
			if slices.ContainsFunc(correct, hasQuarantinedData) {
				t.Error("an orderer with the chosen state has moved its data aside")
			}
		})
	}
}

func TestTieBetweenTwoStatesFillsNoEmptyOrderer(t *testing.T) {
	t.Parallel()
	c, wrong, _ := stopWithSkippedChange(t, 1, 3, false)
	wrong[0].disk = c.NewDisk()
	c.startMachines(c.listMachines()...)
	c.requireDispute()
	c.requireWaitingFor(wrong[0], "its disk is empty")
	c.restartWithDisk(wrong[1], c.NewDisk())
	c.requireCorrectStateEverywhere()
}

// The absent orderer may share the state of the one that differs. The others start first, as hosts do in turn.
func TestThreeOrderersDoNotOutvoteOneWhileTheFifthIsAbsent(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		wrongCount := []int{1, 3}[seed%2]
		c, wrong, correct := stopWithSkippedChange(t, seed, wrongCount, false)
		three, fourth, fifth := wrong, correct[0], correct[1]
		if wrongCount == 1 {
			three, fourth, fifth = correct[1:], wrong[0], correct[0]
		}
		c.startMachines(slices.Concat(three, c.nodes)...)
		c.RunFor(time.Second)
		c.startMachines(fourth)
		c.requireDispute()
		c.requireWaitingFor(three[0], "the operator to choose")
		c.startMachines(fifth)
		if wrongCount == 3 {
			c.requireDispute()
			continue
		}
		c.waitUntil("the repair", func() bool { return hasQuarantinedData(fourth) })
		c.requireCorrectStateEverywhere()
	}
}

// Without the correct orderer, the others cannot find a difference among themselves.
func TestDivergedMajorityHaltsForANodeThatHasExposedTheOtherState(t *testing.T) {
	t.Parallel()
	c, wrong, _ := stopWithSkippedChange(t, 1, 4, true)
	c.startMachines(slices.Concat(wrong, c.nodes)...)
	c.requireNoLeader()
	// One of them may still be recovering when the others halt.
	if count := strings.Count(c.describeOrderers(), "has exposed height 20 and config version 1"); count < 3 {
		t.Errorf("%d orderers have halted for node-1, expected a majority:\n%s", count, c.describeOrderers())
	}
}
