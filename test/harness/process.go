package harness

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/cluster/launcher"
)

// Process is one process of a cluster. One goroutine at a time may control it.
type Process struct {
	launcher.ProcessRecord
	handle *os.Process
	// environment has further variables.
	environment   []string
	forbidsFaults bool
}

// Start runs the Argv of a process that has ended. It does not wait until the process serves.
func (p *Process) Start(t testing.TB) {
	t.Helper()
	LogStep(t, "start", p.Name)
	RequireNoError(t, p.StartFromThread(nil))
}

// StartFromThread is like Start, but first calls prepareThread on a thread whose attributes only this process inherits.
func (p *Process) StartFromThread(prepareThread func() error) error {
	logFile, err := p.OpenLog()
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(p.Argv[0], p.Argv[1:]...)
	command.Stdout, command.Stderr, command.Env = logFile, logFile, append(command.Environ(), p.environment...)
	if _, err := startChild(command, prepareThread); err != nil {
		return err
	}
	p.handle, p.PID = command.Process, command.Process.Pid
	return nil
}

// IsRunning reports whether the process exists, paused or not.
func (p *Process) IsRunning() bool {
	return p.handle != nil && p.handle.Signal(syscall.Signal(0)) == nil
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill(t testing.TB) {
	t.Helper()
	p.requireFaultsAllowed(t)
	p.stopWithSignal(t, syscall.SIGKILL)
}

// Terminate sends SIGTERM, upon which a node hands over its shards, and waits for the exit.
func (p *Process) Terminate(t testing.TB) { t.Helper(); p.stopWithSignal(t, syscall.SIGTERM) }

// Restart is Kill and then Start.
func (p *Process) Restart(t testing.TB) { t.Helper(); p.Kill(t); p.Start(t) }

// Pause sends SIGSTOP.
func (p *Process) Pause(t testing.TB) {
	t.Helper()
	p.requireFaultsAllowed(t)
	LogStep(t, "pause", p.Name)
	RequireNoError(t, p.handle.Signal(syscall.SIGSTOP))
}

// Resume sends SIGCONT.
func (p *Process) Resume(t testing.TB) {
	t.Helper()
	RequireNoError(t, p.handle.Signal(syscall.SIGCONT))
}

// EraseData empties the data directory of a process that has ended.
func (p *Process) EraseData(t testing.TB) {
	t.Helper()
	p.requireFaultsAllowed(t)
	RequireNoError(t, errors.Join(os.RemoveAll(p.DataDirectory), os.Mkdir(p.DataDirectory, 0o700)))
}

// WaitForExit returns once the process has ended.
func (p *Process) WaitForExit(t testing.TB) {
	t.Helper()
	WaitUntil(t, func() error {
		if p.IsRunning() {
			return fmt.Errorf("%s is still running", p.Name)
		}
		return nil
	})
}

// FetchMonitoringPage returns the body of a path such as /metrics or /readyz. Any status but 200 is an error.
func (p *Process) FetchMonitoringPage(path string) (string, error) { return p.fetchPage(path, Timeout) }

func (p *Process) fetchPage(path string, timeout time.Duration) (string, error) {
	response, err := (&http.Client{Timeout: timeout}).Get(p.MonitoringURL + path)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s of %s has status %s: %s", path, p.Name, response.Status, body)
	}
	return string(body), err
}

func (p *Process) stopWithSignal(t testing.TB, signal os.Signal) {
	t.Helper()
	LogStep(t, "stop", p.Name, "with signal", signal)
	p.signalIfRunning(signal)
	p.WaitForExit(t)
}

func (p *Process) signalIfRunning(signal os.Signal) {
	if p.handle != nil {
		_ = p.handle.Signal(signal) // It fails only if the process has ended.
	}
}
