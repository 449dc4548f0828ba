package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

const logTailBytes = 1 << 20

func requireExitWith(t *testing.T, process *harness.Process, expected string) {
	t.Helper()
	process.WaitForExit(t)
	if log := process.ReadLogTail(logTailBytes); !strings.Contains(log, expected) {
		t.Fatalf("the log of %s lacks %q:\n%s", process.Name, expected, log)
	}
}

// createFullPipe returns the path of a named pipe whose buffer is full, and a function that closes its only reader.
func createFullPipe(t *testing.T) (path string, closeReader func() error) {
	path = filepath.Join(t.TempDir(), "pipe")
	harness.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	descriptor, err := syscall.Open(path, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	harness.RequireNoError(t, err)
	for err == nil {
		_, err = syscall.Write(descriptor, make([]byte, 512))
	}
	return path, func() error { return syscall.Close(descriptor) }
}

// restartInShell runs script before the process, which is "$@" in it.
func restartInShell(t *testing.T, process *harness.Process, script string) {
	process.Argv = append([]string{"sh", "-c", script, "sh"}, process.Argv...)
	process.Restart(t)
}

func TestProcessesServeWithUnreadAndClosedStandardError(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shards: 1, Accounts: 10, Provers: 1})
	pipePath, closeReader := createFullPipe(t)
	for _, name := range []string{"orderer-1", "node-1", "prover-1"} {
		restartInShell(t, cluster.GetProcess(name), fmt.Sprintf(`exec "$@" 2>%q`, pipePath))
	}
	cluster.WaitUntilReady(t)
	ledger := cluster.NewNodeClient(t, "node-1")
	harness.RequireFinal(t, ledger, client.Transfer{From: 1, To: 2, Amount: 1})

	harness.RequireNoError(t, closeReader())
	harness.WaitUntil(t, func() error {
		if count := cluster.GetProcess("node-1").GetMetric(t, "pollard_log_lost_lines_total"); count == 0 {
			return fmt.Errorf("node-1 counts %v lost lines, expected more", count)
		}
		return nil
	})
	harness.RequireFinal(t, ledger, client.Transfer{From: 1, To: 2, Amount: 1})
	cluster.WaitUntilReady(t)
}

func TestProcessExitsAndRefillsAfterItsDataDirectoryIsMoved(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shards: 1, Accounts: 10, Provers: 1})
	harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{From: 1, To: 2, Amount: 1})
	for _, name := range []string{"orderer-1", "node-1"} {
		process := cluster.GetProcess(name)
		harness.RequireNoError(t, os.Rename(process.DataDirectory, process.DataDirectory+".old"))
		requireExitWith(t, process, "was deleted, moved or replaced")
		harness.RequireNoError(t, os.MkdirAll(filepath.Join(process.DataDirectory, ".snapshot", "hourly.0"), 0o700))
		process.Start(t)
	}
	cluster.WaitUntilReady(t)
	harness.RequireBalances(t, cluster.NewNodeClient(t, "node-1"), map[uint64]uint64{2: harness.InitialBalance + 1})
}
