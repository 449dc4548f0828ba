package harness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/pollard-pay/pollard/internal/cluster/launcher"
)

// The main thread cannot exit, so no test may run on it.
func init() { runtime.LockOSThread() }

func TestProcessOutlivesTheThreadThatStartedIt(t *testing.T) {
	directory := t.TempDir()
	markerPath := filepath.Join(directory, "marker")
	process := &Process{ProcessRecord: launcher.ProcessRecord{
		Name: "child", LogFile: filepath.Join(directory, "child.log"),
		Argv: []string{"sh", "-c", `until [ -e "$0" ]; do sleep 0.05; done; echo survived`, markerPath},
	}}
	threadIDs := make(chan int)
	go func() {
		runtime.LockOSThread()
		process.Start(t)
		threadIDs <- syscall.Gettid()
	}()
	threadPath := fmt.Sprint("/proc/self/task/", ReceiveValue(t, threadIDs))
	WaitUntil(t, func() error {
		if _, err := os.Stat(threadPath); err == nil {
			return errors.New("the thread is still running")
		}
		return nil
	})

	RequireNoError(t, os.WriteFile(markerPath, nil, 0o600))
	process.WaitForExit(t)
	if output := process.ReadLogTail(maxLogTailBytes); output != "survived\n" {
		t.Fatalf("the child printed %q, expected \"survived\"", output)
	}
}
