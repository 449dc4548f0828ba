// Package launcher runs every process of a local cluster as a child of this process.
package launcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// ProcessesFile lists the ProcessRecord of each child in the cluster directory.
	ProcessesFile = "processes.json"

	// stopTimeout is the time between SIGINT and SIGKILL.
	stopTimeout = 3 * time.Second
	// minBindingCores keeps workers unbound on a small machine, where a few other programs would starve all of them.
	minBindingCores = 16
	// maxLogExcerptBytes limits the log text in an error.
	maxLogExcerptBytes = 2000
)

// ProcessRecord describes one child. Running Argv restarts it.
type ProcessRecord struct {
	Name          string    `json:"name"`
	Role          wire.Role `json:"role"`
	PID           int       `json:"pid"`
	Argv          []string  `json:"argv"`
	DataDirectory string    `json:"data_dir"`
	LogFile       string    `json:"log_file"`
	Address       string    `json:"address"`
	Endpoint      string    `json:"endpoint,omitempty"`
	MonitoringURL string    `json:"monitoring_url"`
}

// Options configure Start.
type Options struct {
	// Executable is the pollard binary.
	Executable string
	// ProverWorkers is the number of workers of each prover. 0 divides the cores among the provers.
	ProverWorkers int
	// Output receives progress and the exits of children.
	Output io.Writer
}

// Launcher owns the children.
type Launcher struct {
	cluster *config.Cluster
	logger  *log.Logger
	records []ProcessRecord
	// running ends when the children are to stop.
	running      context.Context
	stopChildren context.CancelFunc
	children     sync.WaitGroup
}

// GetDefaultProverCount returns 2 provers, so that one can fail, or up to 4 on a large machine.
func GetDefaultProverCount() int { return min(max(runtime.GOMAXPROCS(0)/8, 2), 4) }

// NewProcessRecord returns the record of a process that is not yet started.
func NewProcessRecord(c *config.Cluster, process *config.Process, options Options) ProcessRecord {
	record := ProcessRecord{
		Name: process.Name, Role: process.Role, DataDirectory: c.GetDataDirectory(process.Name),
		LogFile: c.GetPath("logs", process.Name+".log"), Address: process.Advertise, Endpoint: process.Endpoint,
		MonitoringURL: process.GetMonitoringURL(),
	}
	record.Argv = []string{options.Executable, string(process.Role), "--config", process.Directory, "--data-dir", record.DataDirectory}
	if process.Role == wire.RoleProver {
		record.Argv = append(record.Argv, buildWorkerFlags(c, process, options)...)
	}
	return record
}

// GRPCListenVariable is the environment variable with the default of `pollard node --grpc-listen`.
const GRPCListenVariable = "POLLARD_GRPC_LISTEN"

// buildWorkerFlags gives a prover the requested number of workers, or else its own share of the cores.
func buildWorkerFlags(c *config.Cluster, process *config.Process, options Options) []string {
	if workerCount := cmp.Or(options.ProverWorkers, process.Workers); workerCount > 0 {
		return []string{"--workers", strconv.Itoa(workerCount)}
	}
	provers := c.ListProcesses(wire.RoleProver)
	workerCount := max(runtime.GOMAXPROCS(0)/len(provers), 1)
	flags := []string{"--workers", strconv.Itoa(workerCount)}
	// Under a CPU quota, other containers use the same cores.
	if runtime.GOMAXPROCS(0) == runtime.NumCPU() && runtime.NumCPU() >= minBindingCores {
		index := slices.IndexFunc(provers, func(prover *config.Process) bool { return prover.Name == process.Name })
		flags = append(flags, "--first-core", strconv.Itoa(index*workerCount))
	}
	return flags
}

// OpenLog opens the process's log file for appending.
func (r ProcessRecord) OpenLog() (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(r.LogFile), 0o700); err != nil {
		return nil, err
	}
	return os.OpenFile(r.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

// ReadLogTail returns the last maxBytes of the process's log, or the reason why it cannot.
func (r ProcessRecord) ReadLogTail(maxBytes int) string {
	content, err := os.ReadFile(r.LogFile)
	if err != nil {
		return err.Error()
	}
	return string(content[max(len(content)-maxBytes, 0):])
}

// Start starts the processes and returns once every shard accepts operations or is stuck. ProcessesFile and
// then cluster.ClientFile appear at that moment. The caller has locked the cluster directory.
func Start(ctx context.Context, c *config.Cluster, options Options) (*Launcher, error) {
	if err := checkResources(c); err != nil {
		return nil, err
	}
	if err := errors.Join(c.RemoveClientConfig(), os.RemoveAll(c.GetPath(ProcessesFile)), c.RenewProcessCertificates()); err != nil {
		return nil, err
	}
	l := &Launcher{cluster: c, logger: log.New(options.Output, "", 0)}
	l.running, l.stopChildren = context.WithCancel(context.Background())
	if err := l.startChildren(ctx, options); err != nil {
		l.Stop()
		if connect.CodeOf(err) == connect.CodeUnauthenticated {
			err = errors.Join(err, c.WriteClientConfig())
		}
		return nil, err
	}
	return l, nil
}

// Stop ends the children and waits for them.
func (l *Launcher) Stop() {
	l.stopChildren()
	l.children.Wait()
}

// checkResources finds an unusable data directory or port before any process has started.
func checkResources(c *config.Cluster) error {
	if err := c.CheckDataDirectories(); err != nil {
		return err
	}
	for _, process := range c.Processes {
		if !config.IsLoopback(process.Advertise) {
			return fmt.Errorf("%s is not a local cluster: %s has the address %s", c.Directory, process.Name, process.Advertise)
		}
		if err := process.CheckPortsFree(); err != nil {
			return fmt.Errorf("%w; choose other ports with --base-port", err)
		}
	}
	return nil
}

func (l *Launcher) startChildren(ctx context.Context, options Options) error {
	ctx, failStartup := context.WithCancelCause(ctx)
	defer failStartup(nil)
	l.logger.Printf("Starting %d orderers, %d nodes and %d provers", len(l.cluster.ListProcesses(wire.RoleOrderer)),
		len(l.cluster.ListProcesses(wire.RoleNode)), len(l.cluster.ListProcesses(wire.RoleProver)))
	for _, process := range l.cluster.Processes {
		if err := l.startChild(NewProcessRecord(l.cluster, process, options), failStartup); err != nil {
			return fmt.Errorf("start %s: %w", process.Name, err)
		}
	}
	config, err := l.cluster.BuildClientConfig()
	if err != nil {
		return err
	}
	if err := l.waitUntilUsable(ctx, config); err != nil {
		return err
	}
	return cmp.Or(datadir.WriteJSON(l.cluster.GetPath(ProcessesFile), l.records), l.cluster.WriteClientConfig())
}

func (l *Launcher) startChild(record ProcessRecord, onExit func(error)) error {
	// The child writes to the file directly, so it outlives a launcher that is killed.
	logFile, err := record.OpenLog()
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.CommandContext(l.running, record.Argv[0], record.Argv[1:]...)
	command.Stdout, command.Stderr, command.WaitDelay = logFile, logFile, stopTimeout
	if endpoint, ok := syntax.ParseURL(record.Endpoint); ok && record.Role == wire.RoleNode {
		// GetRouting tells callers the port that the system has chosen.
		command.Env = append(os.Environ(), GRPCListenVariable+"="+net.JoinHostPort(endpoint.Hostname(), "0"))
	}
	// Unlike SIGTERM, SIGINT skips a node's handover, which is pointless when all nodes stop.
	command.Cancel = func() error {
		return errors.Join(command.Process.Signal(os.Interrupt), command.Process.Signal(syscall.SIGCONT))
	}
	if err := command.Start(); err != nil {
		return err
	}
	record.PID = command.Process.Pid
	l.records = append(l.records, record)
	l.children.Go(func() {
		_ = command.Wait() // ProcessState holds the result.
		if l.running.Err() == nil {
			l.logger.Printf("%s (pid %d) exited (%s) and is not restarted; its log is %s", record.Name, record.PID, command.ProcessState, record.LogFile)
			onExit(fmt.Errorf("%s exited during startup; its log ends with:\n%s", record.Name, record.ReadLogTail(maxLogExcerptBytes)))
		}
	})
	return nil
}
