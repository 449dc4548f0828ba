package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// startReplacements gives each of names, which must be down, a new certificate and an empty disk at its old address.
func (c *testCluster) startReplacements(names ...string) {
	for _, name := range names {
		harness.RunCommand(c.t, "issue", name, "--replace", "--topology", c.topologyPath, "--cluster-dir", c.Directory).RequireSuccess(c.t)
		c.loadIdentity(c.Directory, name)
		c.GetProcess(name).EraseData(c.t)
	}
	c.startProcesses(names...)
}

func (c *testCluster) recoverCluster(lost []string, flags ...string) (output string) {
	c.t.Helper()
	result := c.RunCommand(c.t, slices.Concat([]string{"cluster", "recover", "--lost", strings.Join(lost, ",")}, flags)...)
	return result.RequireSuccess(c.t)
}

func (c *testCluster) requireNewGeneration() {
	c.t.Helper()
	if generation := c.getStatus("node-1").GetGeneration(); generation == 0 {
		c.t.Error("the cluster has generation 0, expected that of a forced recovery")
	}
}

func (c *testCluster) listReplicaNodes(shard int) (names []string) {
	for _, replica := range c.getStatus("node-1").GetShards()[shard].GetReplicas() {
		names = append(names, replica.GetNode())
	}
	return names
}

// recoverLostRegion loses two orderers and a node under load. The restart of a third orderer then stops the chain.
func recoverLostRegion(c *testCluster) {
	lost := append(c.listOrderers()[:2], "node-3")
	c.killProcesses(lost...)
	c.waitForProgress()
	restarted := c.listNames("orderer", lost...)[0]
	c.killProcesses(restarted)
	c.startProcesses(restarted)
	c.requireStall()
	c.recoverCluster(lost)
	c.waitForProgress()
	c.requireNewGeneration()
	c.startReplacements(lost...)
	c.recoverCluster(lost)
}

// recoverLostMajority loses three orderers and a node. The other nodes restart, so they report their blocks without a view.
func recoverLostMajority(c *testCluster) {
	lost := append(c.listOrderers()[:3], "node-3")
	// The nodes stop first, so that the two surviving orderers get every entry that a node has seen.
	c.killProcesses(c.listNames("node")...)
	time.Sleep(faultDuration)
	c.killProcesses(lost[:3]...)
	c.startProcesses("node-1", "node-2")
	c.startReplacements(lost...)
	c.requireStall()
	c.recoverCluster(lost)
	c.waitForProgress()
	c.requireNewGeneration()
}

// discardUploadedShard loses every replica of a shard whose blocks the location has. The flag must then discard nothing.
func discardUploadedShard(c *testCluster) {
	lost, provers := c.listReplicaNodes(0), c.listNames("prover")
	survivor := c.listNames("node", lost...)[0]
	c.pauseProcesses(provers...)
	time.Sleep(faultDuration)
	c.waitUntil(func() error {
		if status := c.getStatus(survivor); status.GetHistory().GetUploadedHeight() < status.GetHeight() {
			return fmt.Errorf("the history is %v, expected height %d", status.GetHistory(), status.GetHeight())
		}
		return nil
	})
	c.killProcesses(lost...)
	for _, name := range provers {
		c.GetProcess(name).Resume(c.t)
	}
	c.startReplacements(lost...)
	if output := c.recoverCluster(lost, "--discard-lost-blocks", "--report-dir", c.t.TempDir()); !strings.Contains(output, "No block is lost") {
		c.t.Errorf("the command printed %q, expected no loss", output)
	}
}

// discardLostBlocks precedes the workload, since no history that spans a loss of final blocks can pass its checks.
func discardLostBlocks(c *testCluster) {
	ledger := c.NewClient(c.t)
	internal := client.Transfer{From: shardCount, To: 2 * shardCount, Amount: 5}
	harness.RequireFinal(c.t, ledger, internal)
	var lost []string
	c.waitUntil(func() error {
		status, err := ledger.GetStatus(c.t.Context())
		if err != nil || status.GetHistory().GetUploadedHeight() == 0 {
			return cmp.Or(err, errors.New("the location has no block"))
		}
		for _, replica := range status.GetShards()[0].GetReplicas() {
			lost = append(lost, replica.GetNode())
		}
		return nil
	})
	mount := c.unmountLocation()
	harness.RequireFinal(c.t, ledger, internal)
	harness.RequireFinal(c.t, ledger, client.Transfer{From: shardCount, To: shardCount + 1, Amount: 7})
	c.killProcesses(lost...)
	mount()
	c.startReplacements(lost...)
	if output := c.recoverCluster(lost, "--discard-lost-blocks", "--report-dir", c.t.TempDir()); !strings.Contains(output, "Shard 0 has lost") {
		c.t.Fatalf("the command printed %q, expected a loss on shard 0", output)
	}
	c.RunCommand(c.t, "cluster", "reopen-shard", "0").RequireSuccess(c.t)
	c.waitUntilReady()
	harness.RequireFinal(c.t, ledger, internal)
}

// sealAmidFaults seals the chain while its leaders fail. It ends the scenario, since the cluster never pays again.
func sealAmidFaults(c *testCluster) {
	c.killProcesses(c.listLeaders()...)
	c.workload.ExpectSeal()
	c.RunCommand(c.t, "cluster", "seal").RequireSuccess(c.t)
	c.endFaults()
	c.requireStall()
	c.killProcesses(c.listNames("")...)
	c.endFaults()
	c.requireStall()
	ctx, cancel := context.WithTimeout(c.t.Context(), *waitTimeout)
	defer cancel()
	record, err := c.workload.Finish(ctx)
	harness.RequireNoError(c.t, err)
	output := harness.RunCommand(c.t, "restore", "--from", c.location, "--data-dir", c.t.TempDir(), "--base-port", "0").RequireSuccess(c.t)
	if expected := fmt.Sprintf("Restored height %d as", record.ClosingHeight); !strings.Contains(output, expected) {
		c.t.Errorf("the restore printed %q, expected %q", output, expected)
	}
}
