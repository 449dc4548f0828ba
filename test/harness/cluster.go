package harness

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/launcher"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// InitialBalance is the default opening balance of each account.
	InitialBalance = 1_000_000

	ordererCount = 5
	// maxClusterPorts suffices for 5 orderers, 10 nodes and 12 provers.
	maxClusterPorts = 64
	maxLogTailBytes = 6000
	destroyTimeout  = 10 * time.Second
)

var crashPattern = regexp.MustCompile(`(?ms)^(WARNING: DATA RACE|panic: |fatal error: ).*`)

// Options are the flags of `pollard up`. Zero values select a small cluster: 8,000 accounts with 1,000,000
// each, 8 shards, 3 nodes, 2 provers and proofs of 200 ms.
type Options struct {
	Accounts, InitialBalance uint64
	Shards, Nodes, Provers   int
	// GenesisFile replaces Accounts and InitialBalance.
	GenesisFile string
	// Arguments are further flags.
	Arguments []string
}

// Cluster is a running `pollard up`.
type Cluster struct {
	Directory string
	// Binary, if set, is the build that Reopen and RunCommand use.
	Binary  string
	Genesis *wire.Genesis
	// ClientConfig has one endpoint per node: element 0 belongs to node-1.
	ClientConfig client.Config
	// Processes has the orderers, the nodes and the provers, and then the processes of AddProcess.
	Processes []*Process

	up                *Process
	forbidsFaults     bool
	allocatedAccounts atomic.Uint64
}

var (
	sharedCluster     *Cluster
	sharedClusterOnce sync.Once
)

// Start creates a cluster and waits until it is ready. The end of the test kills it, and prints its logs
// after a failure. A panic or a data race in any process fails the test.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	return StartWithBinary(t, "", options)
}

// Deploy is like Start for a directory from `pollard init`. It starts each process by itself.
func Deploy(t testing.TB, directory string) *Cluster {
	t.Helper()
	loaded := newCluster(directory).LoadDirectory(t)
	c := newTestCluster(t, directory, len(loaded.Processes))
	config, err := client.LoadConfig(c.GetClientConfigPath())
	RequireNoError(t, err)
	c.Genesis, c.ClientConfig = loaded.Genesis, config
	for _, member := range loaded.Processes {
		process := &Process{ProcessRecord: launcher.NewProcessRecord(loaded, member, launcher.Options{Executable: GetBinary(t)}), forbidsFaults: c.forbidsFaults}
		c.Processes = append(c.Processes, process)
		process.Start(t)
	}
	c.WaitUntilReady(t)
	return c
}

// Open is like Start, but runs `pollard up` on directory with only the given flags, on free ports.
func Open(t testing.TB, directory string, arguments ...string) *Cluster {
	t.Helper()
	c := newTestCluster(t, directory, DefaultProcessCount)
	c.Reopen(t, append([]string{reserveBasePort(t)}, arguments...)...)
	return c
}

func newTestCluster(t testing.TB, directory string, processCount int) *Cluster {
	AddProcesses(t, processCount)
	c := newCluster(directory)
	c.forbidsFaults = areFaultsForbidden(t)
	c.addToReport(t)
	t.Cleanup(func() {
		if t.Failed() {
			ExplainFailure(t)
		}
		if err := c.destroy(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			ExplainFailure(t)
			t.Log(c.formatLogs())
		}
	})
	return c
}

// GetShared returns a default cluster that all tests of the package share. They must not inject faults
// into it, and take their accounts from AllocateAccounts.
func GetShared(t testing.TB) *Cluster {
	t.Helper()
	WaitForCapacity(t, clientProcessCount)
	sharedClusterOnce.Do(func() {
		machineBudget.reservePermanently(sharedProcessCount)
		sharedCluster = newCluster(filepath.Join(temporaryDirectory, "shared"))
		sharedCluster.forbidsFaults = true
		sharedCluster.addToReport(t)
		sharedCluster.Reopen(t, append(Options{}.listArguments(), reserveBasePort(t))...)
	})
	sharedCluster.addToReport(t)
	if sharedCluster.Genesis == nil {
		t.Fatal("the shared cluster did not start")
	}
	return sharedCluster
}

func newCluster(directory string) *Cluster {
	return &Cluster{Directory: directory, up: &Process{ProcessRecord: launcher.ProcessRecord{Name: "up", LogFile: filepath.Join(directory, "logs", "up.log")}}}
}

func (o Options) listArguments() []string {
	arguments := []string{fmt.Sprint("--accounts=", cmp.Or(o.Accounts, 8000)), fmt.Sprint("--initial-balance=", cmp.Or(o.InitialBalance, InitialBalance))}
	if o.GenesisFile != "" {
		arguments = []string{"--genesis=" + o.GenesisFile}
	}
	return slices.Concat(arguments, []string{
		fmt.Sprint("--shards=", cmp.Or(o.Shards, 8)), fmt.Sprint("--nodes=", o.countNodes()), fmt.Sprint("--provers=", o.countProvers()),
	}, o.Arguments)
}

func (o Options) countNodes() int     { return cmp.Or(o.Nodes, 3) }
func (o Options) countProvers() int   { return cmp.Or(o.Provers, 2) }
func (o Options) countProcesses() int { return ordererCount + o.countNodes() + o.countProvers() }

// Reopen runs `pollard up` on the directory after Stop or KillAll, and waits until the cluster is ready.
// It replaces the elements of Processes.
func (c *Cluster) Reopen(t testing.TB, arguments ...string) {
	t.Helper()
	processesPath := filepath.Join(c.Directory, launcher.ProcessesFile)
	RequireNoError(t, os.RemoveAll(processesPath))
	c.up.Argv = append([]string{cmp.Or(c.Binary, GetBinary(t)), "up", "--data-dir", c.Directory}, arguments...)
	if c.forbidsFaults {
		c.up.enableSleepingProofs()
	}
	c.up.Start(t)
	var content []byte
	WaitUntil(t, func() (err error) {
		if !c.up.IsRunning() {
			Fatalf(t, "pollard up exited:\n%s", c.up.ReadLogTail(maxLogTailBytes))
		}
		if content, err = os.ReadFile(processesPath); err == nil {
			c.ClientConfig, err = client.LoadConfig(c.GetClientConfigPath())
		}
		return err
	})
	c.Processes = nil
	RequireNoError(t, json.Unmarshal(content, &c.Processes))
	for _, process := range c.Processes {
		var err error
		process.forbidsFaults = c.forbidsFaults
		process.handle, err = os.FindProcess(process.PID)
		RequireNoError(t, err)
	}
	c.Genesis = c.LoadDirectory(t).Genesis
}

// Stop sends SIGTERM to `pollard up` and SIGINT to restarted processes, and waits until all have ended.
func (c *Cluster) Stop(t testing.TB) {
	t.Helper()
	c.up.Terminate(t)
	for _, process := range c.Processes {
		process.stopWithSignal(t, os.Interrupt)
	}
}

// KillAll sends SIGKILL to every process at once, and then to `pollard up`, which has reaped them.
func (c *Cluster) KillAll(t testing.TB) {
	t.Helper()
	LogStep(t, "kill all processes")
	for _, process := range c.Processes {
		process.requireFaultsAllowed(t)
		process.signalIfRunning(os.Kill)
	}
	for _, process := range c.Processes {
		process.WaitForExit(t)
	}
	c.up.Kill(t)
}

// WaitUntilReady returns once every node reports that all shards, replicas and orderers are in service.
func (c *Cluster) WaitUntilReady(t testing.TB) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	RequireNoError(t, launcher.WaitUntilReady(ctx, c.ClientConfig, func(reason error) { LogStep(t, "waiting:", reason) }))
}

// GetProcess returns a process by its name, such as "node-1".
func (c *Cluster) GetProcess(name string) *Process {
	index := slices.IndexFunc(c.Processes, func(process *Process) bool { return process.Name == name })
	if index < 0 {
		panic(fmt.Sprintf("the cluster has no process %q", name))
	}
	return c.Processes[index]
}

// ListProcesses returns the processes of one role.
func (c *Cluster) ListProcesses(role wire.Role) []*Process {
	return slices.DeleteFunc(slices.Clone(c.Processes), func(process *Process) bool { return process.Role != role })
}

// LoadDirectory reads the cluster directory, with each process's settings and credentials.
func (c *Cluster) LoadDirectory(t testing.TB) *config.Cluster {
	t.Helper()
	directory, err := config.Open(c.Directory)
	RequireNoError(t, err)
	return directory
}

// AddProcess issues a config directory on free ports and starts the process with no data, after killing any
// process of the same name. The caller puts the returned addresses on the chain.
func (c *Cluster) AddProcess(t testing.TB, role wire.Role, name string) *config.Process {
	t.Helper()
	directory := c.LoadDirectory(t)
	member, orderers, err := directory.NewLocalMember(role, name)
	RequireNoError(t, err)
	config, err := directory.IssueProcess(member, orderers)
	RequireNoError(t, err)
	if !slices.ContainsFunc(c.Processes, func(process *Process) bool { return process.Name == name }) {
		AddProcesses(t, 1)
		c.Processes = append(c.Processes, &Process{ProcessRecord: launcher.ProcessRecord{Name: name}})
	}
	process := c.GetProcess(name)
	process.Kill(t)
	process.ProcessRecord = launcher.NewProcessRecord(directory, config, launcher.Options{Executable: GetBinary(t)})
	process.EraseData(t)
	process.Start(t)
	return config
}

// GetClientConfigPath returns the path of client.json.
func (c *Cluster) GetClientConfigPath() string { return filepath.Join(c.Directory, config.ClientFile) }

// NewClient returns an SDK client that routes to every node, and closes it at the end of the test.
func (c *Cluster) NewClient(t testing.TB) *client.Client {
	t.Helper()
	return openClient(t, c.ClientConfig, client.Options{Timeout: Timeout})
}

// NewNodeClient is like NewClient, but calls only the named node.
func (c *Cluster) NewNodeClient(t testing.TB, name string) *client.Client {
	t.Helper()
	config := c.ClientConfig
	config.Endpoints = []string{c.GetProcess(name).Endpoint}
	return openClient(t, config, client.Options{Timeout: Timeout, DisableDiscovery: true})
}

func openClient(t testing.TB, config client.Config, options client.Options) *client.Client {
	t.Helper()
	ledger, err := client.New(config, options)
	RequireNoError(t, err)
	t.Cleanup(ledger.Close)
	return ledger
}

// RunCommand runs a client command, such as "audit", with the cluster's --client-config.
func (c *Cluster) RunCommand(t testing.TB, arguments ...string) Result {
	t.Helper()
	return RunBinary(t, cmp.Or(c.Binary, GetBinary(t)), append(slices.Clone(arguments), "--client-config", c.GetClientConfigPath())...)
}

// AllocateAccounts returns count consecutive genesis accounts that no earlier call returned. Element i
// is on shard i modulo the shard count.
func (c *Cluster) AllocateAccounts(count int) []uint64 {
	shardCount := uint64(c.Genesis.GetShardCount())
	reservedCount := (uint64(count)/shardCount + 1) * shardCount
	first := c.allocatedAccounts.Add(reservedCount) - reservedCount + shardCount
	ids := make([]uint64, count)
	for index := range ids {
		ids[index] = first + uint64(index)
	}
	return ids
}

// destroy ends every process, and returns an error if one of them has panicked or found a data race.
func (c *Cluster) destroy() error {
	c.up.signalIfRunning(syscall.SIGTERM)
	for _, process := range c.Processes {
		process.signalIfRunning(os.Kill)
	}
	for deadline := time.Now().Add(destroyTimeout); c.up.IsRunning() || slices.ContainsFunc(c.Processes, (*Process).IsRunning); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			if c.up.IsRunning() {
				_ = syscall.Kill(-c.up.PID, syscall.SIGKILL) // The timeout is the error to report.
			}
			return fmt.Errorf("the cluster did not stop within %s", destroyTimeout)
		}
	}
	for _, record := range c.listLogs() {
		if crash := crashPattern.FindString(record.ReadLogTail(math.MaxInt)); crash != "" {
			return fmt.Errorf("%s has a crash:\n%.*s", record.Name, maxLogTailBytes, crash)
		}
	}
	return nil
}

func (c *Cluster) listLogs() (records []launcher.ProcessRecord) {
	directory := filepath.Dir(c.up.LogFile)
	entries, _ := os.ReadDir(directory) // A cluster that never started has no logs.
	for _, entry := range entries {
		records = append(records, launcher.ProcessRecord{Name: entry.Name(), LogFile: filepath.Join(directory, entry.Name())})
	}
	return records
}

func (c *Cluster) readLogs() (logs string) {
	for _, record := range c.listLogs() {
		logs += record.ReadLogTail(math.MaxInt)
	}
	return logs
}

func (c *Cluster) formatLogs() string {
	var text strings.Builder
	for _, record := range c.listLogs() {
		fmt.Fprintf(&text, "\n===== %s =====\n%s", record.Name, record.ReadLogTail(maxLogTailBytes))
	}
	return text.String()
}

// reserveBasePort returns a flag with ports that stay reserved while `pollard up` is stopped.
func reserveBasePort(t testing.TB) string {
	t.Helper()
	port, err := config.FindFreePorts(maxClusterPorts)
	RequireNoError(t, err)
	return fmt.Sprint("--base-port=", port)
}
