// Package harness runs real Pollard clusters for tests: the real binary, as separate processes, on free
// loopback ports. A test package calls Main from its TestMain.
package harness

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	// Timeout bounds every wait. It only detects a hang, so it is generous enough for 2 busy cores.
	Timeout = 3 * time.Minute
	// BinaryVariable names an environment variable with the path of a binary to use instead of building one.
	BinaryVariable = "POLLARD_TEST_BINARY"

	pollInterval = 50 * time.Millisecond
)

var (
	// temporaryDirectory holds the shared cluster and the builds of earlier releases while Main runs.
	temporaryDirectory string
	// cacheDirectory holds the locks, and the binaries that all test packages share.
	cacheDirectory string
)

// Main waits for the other packages that call it on the same cores, runs the tests, stops the shared cluster and exits.
func Main(m *testing.M) {
	exitCode, err := runTests(m)
	if err != nil {
		fmt.Println("FAIL:", err)
		exitCode = 1
	}
	os.Exit(exitCode)
}

func runTests(m *testing.M) (exitCode int, err error) {
	// m.Run parses the command line, whose value overrides this one.
	if err := flag.Set("test.parallel", fmt.Sprint(maxWaitingTests)); err != nil {
		return 0, err
	}
	userDirectory, err := os.UserCacheDir()
	if err != nil {
		return 0, err
	}
	cacheDirectory = filepath.Join(userDirectory, "pollard-test")
	// Otherwise each successful command of a binary with the race detector ends with a second of sleep.
	if err := errors.Join(os.MkdirAll(cacheDirectory, 0o700), os.Setenv("GORACE", "atexit_sleep_ms=0 "+os.Getenv("GORACE"))); err != nil {
		return 0, err
	}
	cores, err := listCores()
	if err != nil {
		return 0, err
	}
	unlock, err := lockCores(cacheDirectory, cores)
	if err != nil {
		return 0, err
	}
	defer unlock()
	if temporaryDirectory, err = os.MkdirTemp("", "pollard-test-"); err != nil {
		return 0, err
	}
	exitCode = m.Run()
	if sharedCluster != nil {
		if err = sharedCluster.destroy(); err != nil || exitCode != 0 {
			fmt.Print(sharedCluster.formatLogs())
		}
	}
	return exitCode, errors.Join(err, os.RemoveAll(temporaryDirectory))
}

// HasRaceDetector reports whether the test, and so the binary from GetBinary, was built with -race.
func HasRaceDetector() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// GetBinary returns the path of the pollard binary. It is built once, with the race detector if the test has it.
func GetBinary(t testing.TB) string {
	t.Helper()
	WaitForCapacity(t, DefaultProcessCount)
	path, err := buildBinary()
	RequireNoError(t, err)
	return path
}

var buildBinary = sync.OnceValues(func() (string, error) {
	if temporaryDirectory == "" {
		return "", errors.New("TestMain must call harness.Main")
	}
	if path := os.Getenv(BinaryVariable); path != "" {
		return filepath.Abs(path)
	}
	root, err := findModuleRoot()
	if err != nil {
		return "", err
	}
	// go test invalidates a cached result when a directory that the test has read changes.
	for _, directory := range []string{"cmd", "internal", "test/harness/testproof"} {
		if err := filepath.WalkDir(filepath.Join(root, directory), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	overlay, err := writeOverlay(root, temporaryDirectory, listProofEdits(HasRaceDetector()))
	if err != nil {
		return "", err
	}
	// Go skips the link if the file is current. The copy is safe from a later build of changed sources.
	cachedPath := filepath.Join(cacheDirectory, fmt.Sprintf("pollard-%s-race-%t", filepath.Base(root), HasRaceDetector()))
	unlock, err := lockFile(cachedPath + ".lock")
	if err != nil {
		return "", err
	}
	defer unlock()
	path := filepath.Join(temporaryDirectory, "pollard")
	if output, err := exec.Command("go", "build", "-C", root, "-buildvcs=false", omitDebugInfoFlag, fmt.Sprint("-race=", HasRaceDetector()), overlay, "-o", cachedPath, "./cmd/pollard").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, runTool(root, "cp", cachedPath, path)
})

// Result is the outcome of one command.
type Result struct {
	Stdout, Stderr string
	ExitCode       int
}

// RunCommand runs the pollard binary to its end. A non-zero exit code does not fail the test.
func RunCommand(t testing.TB, arguments ...string) Result {
	t.Helper()
	return RunBinary(t, GetBinary(t), arguments...)
}

// RunBinary is RunCommand for another build.
func RunBinary(t testing.TB, binary string, arguments ...string) Result {
	t.Helper()
	WaitForCapacity(t, DefaultProcessCount)
	LogStep(t, "pollard", strings.Join(arguments, " "))
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	exited, err := startChild(command, nil)
	if err == nil {
		err = <-exited
	}
	if command.ProcessState == nil || ctx.Err() != nil {
		Fatalf(t, "pollard %q: %v\n%s%s", arguments, errors.Join(err, ctx.Err()), &stdout, &stderr)
	}
	return Result{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

// RequireSuccess fails the test unless the command succeeded, and returns its standard output.
func (r Result) RequireSuccess(t testing.TB) string {
	t.Helper()
	if r.ExitCode != 0 {
		Fatalf(t, "exit code %d, expected 0\n%s%s", r.ExitCode, r.Stdout, r.Stderr)
	}
	return r.Stdout
}

// RequireFailure fails the test unless the command failed and its output contains every expected text.
func (r Result) RequireFailure(t testing.TB, expected ...string) {
	t.Helper()
	if r.ExitCode == 0 || slices.ContainsFunc(expected, func(text string) bool { return !strings.Contains(r.Stdout+r.Stderr, text) }) {
		Fatalf(t, "exit code %d, expected a failure with %q\n%s%s", r.ExitCode, expected, r.Stdout, r.Stderr)
	}
}

// WaitUntil polls check until it returns nil. After Timeout, the test fails with its last error.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			Fatalf(t, "timeout after %s: %v", Timeout, err)
		}
	}
}

// RequireNoError fails the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		Fatalf(t, "%v", err)
	}
}

// ReceiveValue fails the test unless a value arrives within Timeout.
func ReceiveValue[T any](t *testing.T, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(Timeout):
		Fatalf(t, "timeout while waiting for a %T", value)
	}
	return value
}
