package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

// waitForStatusText waits until `pollard status` prints every expected text.
func waitForStatusText(t *testing.T, c *harness.Cluster, expected ...string) (result harness.Result) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		result = c.RunCommand(t, "status")
		if slices.ContainsFunc(expected, func(text string) bool { return !strings.Contains(result.Stdout, text) }) {
			return fmt.Errorf("status prints %s%s\nexpected %q", result.Stdout, result.Stderr, expected)
		}
		return nil
	})
	return result
}

func restartProcesses(t *testing.T, processes []*harness.Process) {
	for _, process := range processes {
		process.Kill(t)
	}
	for _, process := range processes {
		process.Start(t)
	}
}

func TestProcessesFindTheChainAfterEveryOrdererWasReplaced(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Shards: 2, Accounts: 10})
	paymentCount := uint64(0)
	requireService := func() {
		t.Helper()
		waitForStatusText(t, c, "no problems").RequireSuccess(t)
		harness.RequireFinal(t, c.NewClient(t), client.Transfer{From: 1, To: 2, Amount: 1})
		paymentCount++
		for _, node := range c.ListProcesses(wire.RoleNode) {
			harness.RequireBalances(t, c.NewNodeClient(t, node.Name), map[uint64]uint64{2: harness.InitialBalance + paymentCount})
		}
	}
	for _, orderer := range c.ListProcesses(wire.RoleOrderer) {
		c.RunCommand(t, "cluster", "replace", orderer.Name, "--config", c.AddProcess(t, wire.RoleOrderer, orderer.Name).Directory).RequireSuccess(t)
		waitForStatusText(t, c, "no problems")
	}
	restartProcesses(t, c.ListProcesses(wire.RoleNode))
	requireService()
	for _, node := range c.ListProcesses(wire.RoleNode) {
		saved, err := datadir.LoadChainConfig(node.DataDirectory)
		if expected := c.GetProcess("orderer-5").Address; err != nil || saved == nil || saved.GetOrderers()[4].GetAddress() != expected {
			t.Errorf("%s has saved %v with error %v, expected orderer-5 at %s", node.Name, saved, err, expected)
		}
	}
	restartProcesses(t, c.Processes)
	requireService()

	// A node with an empty disk knows no current orderer, and neither do the damaged files.
	for _, process := range c.Processes {
		process.Kill(t)
		harness.RequireNoError(t, os.WriteFile(filepath.Join(process.DataDirectory, datadir.ChainConfigFile), []byte("damaged"), 0o600))
	}
	c.GetProcess("node-1").EraseData(t)
	restartProcesses(t, c.Processes)
	requireService()
}

func TestNewNodeFindsTheOrderersThroughAProver(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Shards: 2, Accounts: 10})
	// The node's config directory predates every replacement, and the chain does not have its address.
	c.AddProcess(t, wire.RoleNode, "node-4")
	c.GetProcess("node-4").Kill(t)
	for _, orderer := range c.ListProcesses(wire.RoleOrderer) {
		c.RunCommand(t, "cluster", "replace", orderer.Name, "--config", c.AddProcess(t, wire.RoleOrderer, orderer.Name).Directory).RequireSuccess(t)
		waitForStatusText(t, c, "no problems")
	}
	for _, name := range []string{"node-1", "node-2", "node-3", "prover-1"} {
		c.GetProcess(name).Kill(t)
	}
	c.GetProcess("node-4").Start(t)
	c.ClientConfig.Endpoints = []string{c.GetProcess("node-4").Endpoint}
	harness.WaitUntil(t, func() error {
		ledger, err := client.New(c.ClientConfig, client.Options{DisableDiscovery: true})
		harness.RequireNoError(t, err)
		defer ledger.Close()
		status, err := ledger.GetPartialStatus(t.Context())
		for _, orderer := range status.GetOrderers() {
			if !orderer.GetReachable() {
				err = errors.Join(err, errors.New(orderer.GetName()+" is unreachable"))
			}
		}
		return err
	})
}

func TestEmptyReplacementsOnNewAddressesRestoreTheMajority(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Shards: 2, Accounts: 10})
	harness.RequireFinal(t, c.NewClient(t), client.Transfer{From: 1, To: 2, Amount: 7})
	lost := []string{"orderer-1", "orderer-2"}
	for _, name := range append(lost, "orderer-3", "node-1") {
		c.GetProcess(name).Kill(t)
	}
	c.GetProcess("orderer-3").Start(t)
	c.GetProcess("node-1").Start(t)
	const wait = "orderer-3 waits for: its required log position"
	waitForStatusText(t, c, wait, "no reply from orderer-1, orderer-2").RequireFailure(t)
	restartProcesses(t, c.ListProcesses(wire.RoleNode))
	waitForStatusText(t, c, wait, "no reply from orderer-1, orderer-2", "orderer-1 is unreachable", "since it started").RequireFailure(t)

	directories := map[string]string{}
	for _, name := range lost {
		directories[name] = c.AddProcess(t, wire.RoleOrderer, name).Directory
	}
	waitForStatusText(t, c, "orderer-1 runs at "+c.GetProcess("orderer-1").Address, "ordering leader: orderer-").RequireFailure(t)
	for name, directory := range directories {
		c.RunCommand(t, "cluster", "replace", name, "--config", directory).RequireSuccess(t)
	}
	waitForStatusText(t, c, "no problems").RequireSuccess(t)
	// Every majority now needs both replacements.
	c.GetProcess("orderer-4").Kill(t)
	c.GetProcess("orderer-5").Kill(t)
	ledger := c.NewClient(t)
	harness.RequireFinal(t, ledger, client.Transfer{From: 1, To: 2, Amount: 1})
	harness.RequireBalances(t, ledger, map[uint64]uint64{2: harness.InitialBalance + 8})
}
