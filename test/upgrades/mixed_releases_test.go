package upgrades

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

// checkpointEntries log entries make an orderer of an earlier release write a checkpoint.
const checkpointEntries = 1024

// restartOnBinary stops every process, and starts each on binary, except for the named ones, which keep theirs.
func restartOnBinary(t *testing.T, c *harness.Cluster, binary string, exceptions ...string) {
	c.Stop(t)
	c.Binary = binary
	for _, process := range c.Processes {
		if slices.Contains(exceptions, process.Name) {
			process.Start(t)
		} else {
			process.StartWithBinary(t, binary)
		}
	}
}

func pay(t *testing.T, c *harness.Cluster) {
	t.Helper()
	c.RunCommand(t, "transfer", "--from=1", "--to=2", "--amount=100", "--timeout", harness.Timeout.String()).RequireSuccess(t)
}

// requirePayments checks that each node but the excluded ones shows exactly count results of pay.
func requirePayments(t *testing.T, c *harness.Cluster, count uint64, excluded ...string) {
	t.Helper()
	for _, node := range c.ListProcesses(wire.RoleNode) {
		if !slices.Contains(excluded, node.Name) {
			harness.RequireBalances(t, c.NewNodeClient(t, node.Name), map[uint64]uint64{1: harness.InitialBalance - 100*count, 2: harness.InitialBalance + 100*count})
		}
	}
}

func waitForLogLine(t *testing.T, process *harness.Process, expected string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		if !strings.Contains(process.ReadLogTail(math.MaxInt), expected) {
			return errors.New("the log of " + process.Name + " lacks " + expected)
		}
		return nil
	})
}

func TestProcessesLeftOnAnEarlierReleaseAreExcluded(t *testing.T) {
	t.Parallel()
	for _, commit := range slices.Concat(unversionedReleases, []string{version3Release}) {
		cause, logLine := "it runs a release from before cluster version 3.*", "application protocol"
		if commit == version3Release {
			cause, logLine = "it runs release .* with cluster version 3, expected one with cluster versions 4 to.*", "expected one with cluster version 3"
		}
		// After a full stop, the orderers recover without an orderer or without a node, but not without both.
		for _, left := range [][]string{{"orderer-1", "prover-2"}, {"node-3"}} {
			t.Run(commit+"/"+left[0], func(t *testing.T) {
				checkExclusion(t, buildRelease(t, commit).Binary, left, " is excluded: "+cause, logLine)
			})
		}
	}
}

// Release 4 can run both version 3 and version 4, so its range of versions overlaps with this release's.
func TestOnlyAMajorityOfThisReleaseEndsVersion3OfAnEarlierOne(t *testing.T) {
	t.Parallel()
	previousBinary := buildRelease(t, version4Release).Binary
	c := harness.StartWithBinary(t, buildRelease(t, version3Release).Binary, harness.Options{Accounts: 10, Shards: 2})
	pay(t, c)
	restartOnBinary(t, c, previousBinary)
	requireActiveVersion := func(expected uint32) {
		t.Helper()
		if status, err := c.NewClient(t).GetStatus(t.Context()); err != nil || status.GetClusterVersion() != expected {
			t.Fatalf("the cluster version is %d with error %v, expected %d", status.GetClusterVersion(), err, expected)
		}
	}
	for _, name := range []string{"orderer-1", "node-1"} {
		waitForProblems(t, c, "")
		process := c.GetProcess(name)
		process.Terminate(t)
		process.StartWithBinary(t, harness.GetBinary(t))
		waitForLogLine(t, process, "in cluster version 3, which this release cannot run")
		pay(t, c)
		process.Kill(t)
		process.StartWithBinary(t, previousBinary)
	}
	waitForProblems(t, c, "")
	requireActiveVersion(3)

	restartOnBinary(t, c, harness.GetBinary(t), "orderer-1")
	waitForProblems(t, c, "")
	requireActiveVersion(version.V4)
	pay(t, c)
	requirePayments(t, c, 4)
	c.RunCommand(t, "audit").RequireSuccess(t)
}

func checkExclusion(t *testing.T, earlierBinary string, left []string, cause, logLine string) {
	c := harness.StartWithBinary(t, earlierBinary, harness.Options{Accounts: 10, Shards: 2})
	pay(t, c)
	restartOnBinary(t, c, harness.GetBinary(t), left...)
	waitForProblems(t, c, strings.Join(left, cause+"\n")+cause)
	pay(t, c)
	pay(t, c)
	requirePayments(t, c, 3, left...)
	c.RunCommand(t, "cluster", "finish-upgrade").RequireFailure(t, left...)
	for _, name := range left {
		process := c.GetProcess(name)
		waitForLogLine(t, process, logLine)
		if page, err := process.FetchMonitoringPage("/readyz"); err == nil && process.Role != wire.RoleProver {
			t.Errorf("the excluded %s is ready: %s", name, page)
		}
		process.Kill(t)
		process.StartWithBinary(t, c.Binary)
	}
	waitForProblems(t, c, "")
	requirePayments(t, c, 3)
	c.RunCommand(t, "cluster", "finish-upgrade").RequireSuccess(t)
	c.RunCommand(t, "audit").RequireSuccess(t)

	upgraded := c.GetProcess(left[0])
	upgraded.Kill(t)
	harness.RunBinary(t, earlierBinary, upgraded.Argv[1:]...).RequireFailure(t, fmt.Sprint("format version ", version.Max))
}

// The two earlier releases did communicate, and an orderer of the first skipped the blocks of the second.
func TestOrdererThatAnEarlierUpgradeLeftDivergedRepairsItself(t *testing.T) {
	t.Parallel()
	c := harness.StartWithBinary(t, buildRelease(t, earlierReleases[0]).Binary, harness.Options{Accounts: 10, Shards: 2})
	pay(t, c)
	// The orderer is down while the nodes run, since in those releases a node that follows it may hang or exit.
	diverged := c.GetProcess("orderer-1")
	restartOnBinary(t, c, buildRelease(t, earlierReleases[1]).Binary, diverged.Name)
	c.WaitUntilReady(t)
	diverged.Kill(t)
	pay(t, c)
	pay(t, c)
	changeConfigRepeatedly(t, c, checkpointEntries)
	for _, node := range c.ListProcesses(wire.RoleNode) {
		node.Kill(t)
	}
	diverged.Start(t)
	waitForLogLine(t, diverged, "refused a command")
	waitForCheckpoint(t, c, diverged)

	restartOnBinary(t, c, harness.GetBinary(t))
	for _, node := range c.ListProcesses(wire.RoleNode) {
		harness.WaitUntil(t, func() error { _, err := node.FetchMonitoringPage("/readyz"); return err })
	}
	requirePayments(t, c, 3)
	waitForLogLine(t, diverged, "the state differs from that of the other orderers")
	waitForProblems(t, c, "")
	for _, orderer := range c.ListProcesses(wire.RoleOrderer) {
		if _, err := os.Stat(filepath.Join(orderer.DataDirectory, "damaged")); (err == nil) != (orderer == diverged) {
			t.Errorf("the directory damaged of %s has error %v, expected it on %s only", orderer.Name, err, diverged.Name)
		}
	}
	// Every majority now needs the repaired orderer.
	c.GetProcess("orderer-2").Kill(t)
	c.GetProcess("orderer-3").Kill(t)
	pay(t, c)
	requirePayments(t, c, 4)
	c.RunCommand(t, "audit").RequireSuccess(t)
}

// changeConfigRepeatedly appends count entries to the orderers' log, without a proof for each.
func changeConfigRepeatedly(t *testing.T, c *harness.Cluster, count uint64) {
	ledger := c.NewClient(t)
	for index := range count {
		harness.RequireNoError(t, ledger.Call(t.Context(), func(ctx context.Context, connection *connect.Client) error {
			_, err := pollardv1connect.NewAdminServiceClient(connection).SetProofTime(ctx, &pollardv1.SetProofTimeRequest{ProofTimeMicros: 200_001 - index%2})
			return err
		}))
	}
}

// waitForCheckpoint waits until a restart of the running orderer would no longer replay its first entries.
func waitForCheckpoint(t *testing.T, c *harness.Cluster, orderer *harness.Process) {
	harness.WaitUntil(t, func() error {
		directory := t.TempDir()
		if err := os.CopyFS(directory, os.DirFS(orderer.DataDirectory)); err != nil {
			return err
		}
		data, err := storage.Open(storage.Options{FS: vfs.Default, Directory: directory, ChainID: chain.ComputeChainID(c.Genesis), Name: orderer.Name})
		if err != nil {
			return err
		}
		content, err := data.Log.Load()
		if index := content.Checkpoint.GetPosition().GetIndex(); index < checkpointEntries {
			err = errors.Join(err, fmt.Errorf("the checkpoint is at entry %d", index))
		}
		return errors.Join(err, data.Close())
	})
}
