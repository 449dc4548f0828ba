package faults

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/cluster/launcher"
	"github.com/pollard-pay/pollard/test/harness"
	"github.com/pollard-pay/pollard/test/history"
)

const (
	shardCount   = 4
	ordererCount = 5
	proverCount  = 2
	zoneCount    = 3
	// faultDuration exceeds a healthy cluster's failure detectors and most timeouts of the workload. It is the
	// least length of a fault, which then lasts until its effect is seen, and never a limit on the cluster.
	faultDuration = 2500 * time.Millisecond
	callTimeout   = 10 * time.Second
	// maxHealedLatency is the time to finality that a cluster must reach again after its faults.
	maxHealedLatency = 6 * time.Second
)

// testCluster is a deployment behind proxies, with a running workload.
type testCluster struct {
	*harness.Cluster
	*network
	t            *testing.T
	workload     *history.Workload
	location     string
	topologyPath string
	// isDown has the processes that the scenario has ended. The exit of any other fails the test.
	isDown    map[string]bool
	slowDisks []*slowDisk
	// losslessEpochs ended by a planned handover, so each of their acceptances must be ordered.
	losslessEpochs []history.ShardEpoch
}

func (s scenario) countNodes() int { return cmp.Or(s.nodeCount, zoneCount) }

func (s scenario) countWorkersPerProver() int {
	if hasReservedCores() {
		return 1
	}
	return cmp.Or(s.workersPerProver, 1)
}

func (s scenario) countProcesses() int {
	return ordererCount + s.countNodes() + proverCount
}

func startCluster(t *testing.T, s scenario) *testCluster {
	if s.runsAlone {
		harness.WaitForCapacity(t, harness.WholeMachine)
	}
	harness.WaitForCapacity(t, s.countProcesses())
	c := &testCluster{t: t, network: newNetwork(t), isDown: map[string]bool{}}
	topology := map[string][]map[string]any{}
	for role, count := range map[string]int{"orderer": ordererCount, "node": s.countNodes(), "prover": proverCount} {
		for index := range count {
			fields := c.addProcess(fmt.Sprint(role, "-", index+1), role == "node")
			if role != "prover" {
				fields["zone"] = fmt.Sprint("zone-", index%zoneCount)
			} else {
				fields["workers"] = s.countWorkersPerProver()
				if s.hasPinnedProvers {
					fields["shards"] = listPinnedShards(index)
				}
			}
			topology[role+"s"] = append(topology[role+"s"], fields)
		}
	}
	content, err := json.Marshal(topology)
	harness.RequireNoError(t, err)
	directory, topologyPath := t.TempDir(), filepath.Join(t.TempDir(), "topology.yaml")
	harness.RequireNoError(t, os.WriteFile(topologyPath, content, 0o600))
	arguments := []string{"init", "--topology", topologyPath, "--cluster-dir", directory, "--accounts=100", fmt.Sprint("--shards=", shardCount)}
	if s.hasLocation {
		c.location = filepath.Join(t.TempDir(), "location")
		arguments = append(arguments, "--history-location", c.location, "--local-retention=1s")
	}
	harness.RunCommand(t, arguments...).RequireSuccess(t)
	c.startProxies(directory)
	c.Cluster, c.topologyPath = harness.Deploy(t, directory), topologyPath
	if s.prepare != nil {
		s.prepare(c)
	}

	config, err := history.LoadConfig(c.GetClientConfigPath())
	harness.RequireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	c.workload, err = history.Start(ctx, config, 1)
	harness.RequireNoError(t, err)
	t.Cleanup(c.checkHistory)
	return c
}

func listPinnedShards(proverIndex int) []uint32 {
	return []uint32{uint32(proverIndex), uint32(proverIndex + proverCount)}
}

// healCluster ends all faults, and requires every process to serve and every shard to progress.
func (c *testCluster) healCluster() {
	c.endFaults()
	c.waitForProgress()
	c.waitUntilReady()
}

func (c *testCluster) endFaults() {
	c.healLinks()
	for _, disk := range c.slowDisks {
		disk.setDelay(0)
	}
	for _, process := range c.Processes {
		if c.isDown[process.Name] {
			c.startProcesses(process.Name)
		} else if process.IsRunning() {
			process.Resume(c.t)
		}
	}
}

func (c *testCluster) waitUntilReady() {
	c.waitUntil(func() error {
		ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
		defer cancel()
		return launcher.WaitUntilReady(ctx, c.ClientConfig, func(reason error) { harness.LogStep(c.t, "waiting:", reason) })
	})
}

// requireTimelyOutcomes waits until one call through each node gets an outcome on every shard within maxHealedLatency.
func (c *testCluster) requireTimelyOutcomes() {
	c.t.Helper()
	// On a busy machine, the workload alone can keep blocks waiting that long for a prover.
	c.workload.SetIdle(!hasReservedCores())
	defer c.workload.SetIdle(false)
	c.waitUntil(func() error {
		ctx, cancel := context.WithTimeout(c.t.Context(), maxHealedLatency)
		defer cancel()
		var calls errgroup.Group
		for _, node := range c.listNames("node") {
			request := new(api.CreateTransfersRequest)
			for shard := range uint32(shardCount) {
				request.Transfers = append(request.Transfers, newGenesisTransfer(shard))
			}
			calls.Go(func() error {
				response, err := c.getClient(node).CreateTransfers(ctx, request)
				if err != nil || slices.ContainsFunc(response.Receipts, func(receipt *api.Receipt) bool { return receipt.Height == 0 }) {
					return fmt.Errorf("%s answered {%v} with error %v, expected outcomes within %s", node, response, err, maxHealedLatency)
				}
				return nil
			})
		}
		return calls.Wait()
	})
}

func (c *testCluster) finishWorkload() {
	ctx, cancel := context.WithTimeout(c.t.Context(), *waitTimeout)
	defer cancel()
	_, err := c.workload.Finish(ctx)
	harness.RequireNoError(c.t, err)
	c.RunCommand(c.t, "audit").RequireSuccess(c.t)
	c.requireNoUnexpectedExit()
}

// checkHistory ends every scenario, also one that has already failed.
func (c *testCluster) checkHistory() {
	// Only a running workload makes the chain advance.
	if c.t.Failed() {
		harness.ExplainFailure(c.t)
	}
	record := c.workload.Stop()
	verdict := history.Check(record)
	if len(verdict.Violations) > 0 {
		c.t.Fail()
		harness.ExplainFailure(c.t)
	}
	c.t.Log(verdict)
	maps.DeleteFunc(verdict.DroppedCounts, func(epoch history.ShardEpoch, _ int) bool { return !slices.Contains(c.losslessEpochs, epoch) })
	c.RequireNoDrops(c.t, verdict.DroppedCounts)
	if c.t.Failed() {
		harness.RequireNoError(c.t, record.Save(filepath.Join(c.t.ArtifactDir(), "history.json.gz")))
		harness.RequireNoError(c.t, os.CopyFS(c.t.ArtifactDir(), os.DirFS(filepath.Join(c.Directory, "logs"))))
	}
}

// listNames returns the processes whose name starts with prefix, without the excluded ones.
func (c *testCluster) listNames(prefix string, excluded ...string) (names []string) {
	for _, process := range c.Processes {
		if strings.HasPrefix(process.Name, prefix) && !slices.Contains(excluded, process.Name) {
			names = append(names, process.Name)
		}
	}
	return names
}

func (c *testCluster) requireNoUnexpectedExit() {
	c.t.Helper()
	for _, process := range c.Processes {
		if !process.IsRunning() && !c.isDown[process.Name] {
			c.t.Fatalf("%s has exited by itself", process.Name)
		}
	}
}

func (c *testCluster) waitUntil(check func() error) {
	c.t.Helper()
	deadline := time.Now().Add(*waitTimeout)
	harness.WaitUntil(c.t, func() error {
		c.requireNoUnexpectedExit()
		err := check()
		if err != nil && time.Now().After(deadline) {
			harness.Fatalf(c.t, "timeout after %s: %v\n%s", *waitTimeout, err, c.RunCommand(c.t, "status").Stdout)
		}
		return err
	})
}

// waitUntilSteady is waitUntil for a check that a stall of the machine can fail. With -idle-machine, it must then keep passing.
func (c *testCluster) waitUntilSteady(check func() error) {
	c.t.Helper()
	c.waitUntil(check)
	if *isMachineIdle {
		for range 3 {
			harness.RequireNoError(c.t, check())
		}
	}
}

// waitForProgress returns once each shard but the excluded ones has ordered an operation sent after the call.
func (c *testCluster) waitForProgress(excluded ...uint32) {
	c.t.Helper()
	start := c.workload.GetTime()
	c.waitUntil(func() error {
		stalled := slices.DeleteFunc(c.workload.ListStalledShards(start), func(shard uint32) bool { return slices.Contains(excluded, shard) })
		if len(stalled) > 0 {
			return fmt.Errorf("shards %v have ordered no new operation", stalled)
		}
		return nil
	})
	harness.LogStep(c.t, "progress after", (c.workload.GetTime() - start).Round(time.Millisecond))
}

// requireStall fails if one of shards, by default all, orders an operation that is sent during faultDuration.
func (c *testCluster) requireStall(shards ...uint32) {
	c.t.Helper()
	start := c.workload.GetTime()
	if shards == nil {
		shards = c.workload.ListStalledShards(start)
	}
	time.Sleep(faultDuration)
	for _, shard := range shards {
		if !slices.Contains(c.workload.ListStalledShards(start), shard) {
			c.t.Errorf("shard %d has reported a new operation as ordered, expected a stall", shard)
		}
	}
}

// requireProgressDuringFault keeps the current faults for faultDuration, and then until the shards progress.
func (c *testCluster) requireProgressDuringFault(excluded ...uint32) {
	c.t.Helper()
	time.Sleep(faultDuration)
	c.waitForProgress(excluded...)
}

// keepLinksBlocked returns after minDuration, and once a blocked link has held data back.
func (c *testCluster) keepLinksBlocked(minDuration time.Duration) {
	c.t.Helper()
	time.Sleep(minDuration)
	c.waitUntil(func() (err error) {
		c.updateState(func() {
			if !c.hasHeldData {
				err = errors.New("no data has been sent on a blocked link")
			}
		})
		return err
	})
}

// getStatus asks a node until it knows an ordering leader.
func (c *testCluster) getStatus(node string) (status *api.GetStatusResponse) {
	c.t.Helper()
	c.waitUntil(func() (err error) {
		ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
		defer cancel()
		status, err = c.getClient(node).GetStatus(ctx, &api.GetStatusRequest{})
		if err == nil && status.OrderingLeader == "" {
			err = fmt.Errorf("%s knows no ordering leader: %q", node, status.Problems)
		}
		return err
	})
	return status
}

// waitUntilReachable waits until an orderer or a node has answered node-1.
func (c *testCluster) waitUntilReachable(name string) {
	c.t.Helper()
	c.waitUntil(func() error {
		ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
		defer cancel()
		status, err := c.getClient("node-1").GetStatus(ctx, &api.GetStatusRequest{})
		if slices.ContainsFunc(status.GetOrderers(), func(orderer *api.OrdererStatus) bool { return orderer.Name == name && orderer.Reachable }) ||
			slices.ContainsFunc(status.GetNodes(), func(node *api.NodeStatus) bool { return node.Name == name && node.Reachable }) {
			return nil
		}
		return fmt.Errorf("node-1 does not reach %s (error: %v)", name, err)
	})
}

// listOrderers returns the orderers, the leader first.
func (c *testCluster) listOrderers() []string {
	leader := c.getStatus("node-1").OrderingLeader
	return append([]string{leader}, c.listNames("orderer", leader)...)
}

// listLeaders returns the ordering leader and the leader of shard 0.
func (c *testCluster) listLeaders() []string {
	status := c.getStatus("node-1")
	return []string{status.OrderingLeader, status.Shards[0].Leader}
}

func (c *testCluster) pauseProcesses(names ...string) {
	for _, name := range names {
		c.GetProcess(name).Pause(c.t)
	}
}

// killProcesses pauses all of names first, so that they stop at the same instant.
func (c *testCluster) killProcesses(names ...string) {
	c.pauseProcesses(names...)
	for _, name := range names {
		c.GetProcess(name).Kill(c.t)
		c.isDown[name] = true
	}
}

func (c *testCluster) startProcesses(names ...string) {
	for _, name := range names {
		c.GetProcess(name).Start(c.t)
		delete(c.isDown, name)
	}
}

// isolateProcesses cuts names off from all other processes. Their clients stay connected.
func (c *testCluster) isolateProcesses(names ...string) {
	c.blockBothWays(names, c.listNames("", names...))
}

func (c *testCluster) getClient(node string) pollardv1connect.LedgerServiceClient {
	return c.workload.GetClient(c.getNodeIndex(node))
}

func (c *testCluster) getNodeIndex(node string) int { return slices.Index(c.listNames("node"), node) }
